package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

// The durations in these tests are virtual, so they are exact on any machine.

// startLaggingMove returns once node 4 has a snapshot, and lacks 20 MiB of entries, of which the leader caches 8.
func (c *testCluster) startLaggingMove() {
	started, resume := c.pauseSnapshots()
	c.startMove(firstPartitionID, 4, 2)
	<-started
	for index := range 1280 {
		c.write(c.newPut(fmt.Sprint("key", index%10), strings.Repeat("x", 16<<10)))
	}
	resume()
	for testutil.ToFloat64(c.nodes[4].metrics.snapshotsInstalled) == 0 {
		time.Sleep(time.Millisecond)
	}
}

func TestLearnerCatchesUpInTheBackground(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.startLaggingMove()
		getSendWaitTime := func() (total time.Duration) {
			for _, node := range c.nodes {
				total += node.config.Scheduler.GetStats().SendWaitTime
			}
			return total
		}
		startTime, snapshotWaitTime := time.Now(), getSendWaitTime()
		require.ElementsMatch(t, []uint64{1, 3, 4}, c.waitForMove(firstPartitionID))
		// The wait is about half of the move, whose other steps have fixed durations.
		require.Greater(t, getSendWaitTime()-snapshotWaitTime, time.Since(startTime)/3, "the time for which the log waited for the send window")
		require.Less(t, time.Since(startTime), 4*time.Second)
	})
}

func TestLearnerCatchesUpWithWritesThatExceedTheBackgroundRate(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.startLaggingMove()
		load := c.startLoad(8, 16<<10, 4*time.Millisecond)
		defer load.stop()
		startTime := time.Now()
		require.ElementsMatch(t, []uint64{1, 3, 4}, c.waitForMove(firstPartitionID))
		require.Less(t, time.Since(startTime), 2*time.Second)
		require.Equal(t, 1.0, testutil.ToFloat64(c.nodes[4].metrics.snapshotsInstalled))
	})
}
