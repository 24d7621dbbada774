package node

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// pauseAfterSegment stops a node's transfer after its first segment, until resume.
func (c *testCluster) pauseAfterSegment(nodeID uint64) (paused <-chan struct{}, resume func()) {
	pausedChannel, resumed := make(chan struct{}), make(chan struct{})
	markPaused := sync.OnceFunc(func() { close(pausedChannel) })
	c.nodes[nodeID].onPoint.Store(new(func(point testhook.Point) {
		if point == testhook.SnapshotAfterSegment {
			markPaused()
			<-resumed
		}
	}))
	return pausedChannel, sync.OnceFunc(func() { close(resumed) })
}

func TestMoveResumesItsSnapshot(t *testing.T) {
	// Node 1 leads, and node 4 replaces node 2.
	for name, interrupt := range map[string]func(c *testCluster, resume func()){
		"broken connection": func(c *testCluster, _ func()) { c.network.ResetConnections(formatHost(4)) },
		"restart of the sender": func(c *testCluster, _ func()) {
			c.crashNode(1)
			c.network.ResetConnections(formatHost(4))
			c.startNode(1)
		},
		"restart of the recipient": func(c *testCluster, resume func()) {
			c.nodes[4].host.Kill()
			resume()
			c.stopNode(4)
			time.Sleep(10 * time.Second)
			c.startNode(4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				keys := c.putKeys("key", 50)
				paused, resume := c.pauseAfterSegment(4)
				defer resume()
				started, resumeSender := c.pauseSnapshots()
				c.startMove(firstPartitionID, 4, 2)
				<-started
				time.Sleep(15 * time.Second) // The recipient flushes after the segment of a transfer that is this slow.
				resumeSender()
				<-paused
				deletion := c.newPut(keys[0], "")
				deletion.Mutations[0] = &pb.Mutation{Key: []byte(keys[0]), Delete: true}
				c.write(deletion)
				c.write(c.newPut(keys[1], "overwritten"))
				added := c.putKeys("added", 10)
				time.Sleep(20 * time.Second)
				for nodeID := uint64(1); nodeID <= 3; nodeID++ {
					require.NoError(t, c.nodes[nodeID].config.Engine.Rewrite(storage.Span{Keyspace: storage.KeyspaceData, Interval: position.All()}))
				}
				interrupt(c, resume)
				resume()

				require.ElementsMatch(t, []uint64{1, 3, 4}, c.waitForMove(firstPartitionID))
				require.Equal(t, 1.0, testutil.ToFloat64(c.nodes[4].metrics.snapshotsResumed))
				c.requireKeys(append(added, keys[2:]...), 4)
				require.Empty(t, c.getValue(4, keys[0]))
				require.Equal(t, "overwritten", c.getValue(4, keys[1]))
				require.False(t, c.checkPartition().HasDifference)
			})
		})
	}
}

func TestLogOutlastsASlowSnapshot(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("changes leader=", changesLeader), func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				paused, resume := c.pauseAfterSegment(4)
				defer resume()
				c.startMove(firstPartitionID, 4, 2)
				<-paused
				// This is 10 times the log's RetainedSize.
				for index := range 100 {
					c.write(c.newPut(fmt.Sprint("key", index), strings.Repeat("x", 100<<10)))
					time.Sleep(200 * time.Millisecond)
				}
				if changesLeader {
					c.nodes[1].Drain(t.Context())
				}
				resume()
				require.ElementsMatch(t, []uint64{1, 3, 4}, c.waitForMove(firstPartitionID))
				require.Equal(t, 1.0, testutil.ToFloat64(c.nodes[4].metrics.snapshotsInstalled))
				for _, nodeID := range []uint64{1, 3} {
					node := c.nodes[nodeID]
					c.waitUntil("the log is truncated", func() bool {
						return queryLoop(node.executor, func(l *loop) int64 { return l.config.Log.GetSize() + l.config.Log.GetArchivedSize() }) < 2<<20
					})
				}
			})
		})
	}
}

func TestSnapshotThatOutlastsTheLogIsUpdatedBeforeItIsInstalled(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 50)
		paused, resume := c.pauseSnapshots()
		c.startMove(firstPartitionID, 4, 2)
		<-paused
		// This is 50 times the log's RetainedSize.
		for range 100 {
			c.write(c.newPut("large", strings.Repeat("x", 512<<10)))
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(35 * time.Second)
		resume()
		require.ElementsMatch(t, []uint64{1, 3, 4}, c.waitForMove(firstPartitionID))
		require.Equal(t, 1.0, testutil.ToFloat64(c.nodes[4].metrics.snapshotsInstalled))
		require.Equal(t, 1.0, testutil.ToFloat64(c.nodes[4].metrics.snapshotsResumed))
		c.requireKeys(keys, 4)
		require.False(t, c.checkPartition().HasDifference)
	})
}

// The transfer of a move that was rolled back continues, and a decommission must not end before it.
func TestNodeThatReceivesASnapshotCountsAsPurging(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.putKeys("key", 50)
		require.False(t, c.nodes[4].IsPurging())
		paused, resume := c.pauseAfterSegment(4)
		defer resume()
		c.startMove(firstPartitionID, 4, 2)
		<-paused
		require.True(t, c.nodes[4].IsPurging())
		resume()
		c.waitForMove(firstPartitionID)
		require.False(t, c.nodes[4].IsPurging())
	})
}
