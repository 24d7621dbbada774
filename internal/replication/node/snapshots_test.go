package node

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
)

// pauseSnapshots stops the snapshots of node 1 after their headers. started is closed by the first.
func (c *testCluster) pauseSnapshots() (started <-chan struct{}, resume func()) {
	reached, resumed := make(chan struct{}), make(chan struct{})
	markReached := sync.OnceFunc(func() { close(reached) })
	c.nodes[1].onPoint.Store(new(func(point testhook.Point) {
		if point == testhook.SnapshotAfterView {
			markReached()
			<-resumed
		}
	}))
	return reached, sync.OnceFunc(func() { close(resumed) })
}

// The durations in these tests are virtual, so they are exact on any machine. Node 1 leads.
func TestSnapshotEndsSoonAfterEitherSideLosesPower(t *testing.T) {
	for name, test := range map[string]struct{ failedID, survivorID uint64 }{"recipient": {4, 1}, "sender": {1, 4}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				c.putKeys("key", 10)
				started, resume := c.pauseSnapshots()
				defer resume()
				c.startMove(firstPartitionID, 4, 2)
				<-started
				survivor := c.nodes[test.survivorID]
				countTransfers := func() int { return survivor.loop.snapshots.sendCount + len(survivor.loop.replicas.incoming) }
				require.Equal(t, 1, queryLoop(survivor.executor, countTransfers))

				startTime := time.Now()
				c.isolateNode(test.failedID)
				c.nodes[test.failedID].host.PowerOff()
				resume()
				c.waitUntil("the transfer ends", func() bool { return queryLoop(survivor.executor, countTransfers) == 0 })
				require.Less(t, time.Since(startTime), 5*time.Second)
			})
		})
	}
}

func TestSnapshotBetweenLiveNodesOutlastsAPause(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		started, resume := c.pauseSnapshots()
		defer resume()
		c.startMove(firstPartitionID, 4, 2)
		<-started
		time.Sleep(45 * time.Second)
		recipient := c.nodes[4]
		require.Equal(t, 1, queryLoop(recipient.executor, func() int { return len(recipient.loop.replicas.incoming) }))
		resume()
		require.ElementsMatch(t, []uint64{1, 3, 4}, c.waitForMove(firstPartitionID))
		require.Equal(t, 1.0, testutil.ToFloat64(c.nodes[1].metrics.snapshotsSent))
		c.requireKeys(keys, 4)
	})
}
