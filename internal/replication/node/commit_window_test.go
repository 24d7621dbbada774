// These tests write hundreds of MiB, which takes minutes under the race detector.
//go:build !race

package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// The callers do not slow down, and offer about four times the 60 puts a second that the disks sustain.
func TestOpenLoopOverloadKeepsTheWriteRate(t *testing.T) {
	const putsPerSecond, warmUpSeconds, measuredSeconds, minSuccessesPerSecond = 250, 15, 10, 15
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
		for nodeID := range c.nodes {
			c.delayFileOperations(nodeID, errorfs.OpFileWrite, ".sst", func() { time.Sleep(8 * time.Millisecond) })
		}
		var successCount, refusalCount atomic.Int64
		c.sendPutsAtRate(leaderID, (warmUpSeconds+measuredSeconds)*putsPerSecond, 32<<10, time.Second/putsPerSecond, func(index int, _ time.Duration, err error) {
			if pb.HasCode(err, pb.Code_CODE_OVERLOADED) {
				refusalCount.Add(1)
			} else if err == nil && index >= warmUpSeconds*putsPerSecond {
				successCount.Add(1)
			}
		})
		require.Positive(t, refusalCount.Load(), "the load must exceed the capacity")
		t.Logf("%d puts succeeded in %d s", successCount.Load(), measuredSeconds)
		require.Greater(t, successCount.Load(), int64(measuredSeconds*minSuccessesPerSecond))
	})
}

func TestWritesBehindTimedOutEntriesAreRefused(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		for _, followerID := range c.listFollowers() {
			defer c.stallFlushes(followerID)()
		}
		load := c.startLoad(1, 256<<10, 0)
		defer load.stop()
		// At one write for each timeout, the entries stay far below group.MaxInflightSize.
		time.Sleep(20 * time.Second)
		require.Positive(t, load.refusalCount.Load())
	})
}
