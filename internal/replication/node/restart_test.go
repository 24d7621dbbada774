package node

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// rebootNode is a power loss, which also clears the boot marker.
func (c *testCluster) rebootNode(nodeID uint64) {
	c.crashNode(nodeID)
	c.markers[nodeID] = &lineage.Marker{}
	c.startNode(nodeID)
}

func TestPeersOfADeadNodeRestartAndRepairIt(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 5)
		c.splitFirstPartition()
		c.crashNode(1)
		time.Sleep(5 * time.Second)
		for _, nodeID := range []uint64{2, 3, 2} {
			c.rebootNode(nodeID)
			startTime := time.Now()
			keys = append(keys, c.putKeys(fmt.Sprint("after", len(keys)), 5)...)
			require.Less(t, time.Since(startTime), 5*time.Second)
		}
		c.startMove(firstPartitionID, 4, 1)
		require.ElementsMatch(t, []uint64{2, 3, 4}, c.waitForMove(firstPartitionID))
		c.requireKeys(keys, 2, 3)
		require.Zero(t, c.waitForLeader(firstPartitionID).Partition.RecoveryEpoch)
	})
}

// After the power loss, the store holds the descriptor from before the move, which lacks the dead node.
func TestExclusionOutlastsTheReplayOfAMove(t *testing.T) {
	runCluster(t, 4, func(_ *testing.T, c *testCluster) {
		keys := c.putKeys("key", 5)
		c.startMove(firstPartitionID, 4, 1)
		c.waitForMove(firstPartitionID)
		c.crashNode(4)
		time.Sleep(5 * time.Second)
		c.rebootNode(2)
		c.requireKeys(keys, 2, 3)
	})
}

func TestPowerLossBesideADeadNodeWaitsUntilARecovery(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 5)
		c.crashNode(1)
		c.rebootNode(2)
		c.lostNodes.Store(uint64(1), false)
		c.requireNoService(keys[0], 2, 3)
		require.Equal(t, []uint64{1}, c.getReport(2, firstPartitionID).AwaitedNodeIds)

		rebuilt := c.recoverWithout(nil)[0]
		require.Equal(t, pb.Quorum_QUORUM_PRESENT, rebuilt.Quorum)
		require.Zero(t, rebuilt.Partition.RecoveryEpoch)
		c.addReplicas(rebuilt, 2, 3, 4)
		require.Greater(t, c.write(c.newPut("later", "")).BaseVersion, uint64(1<<48), "the versions of any lost writes are skipped")
		c.requireKeys(keys, 2, 3, 4)
	})
}

// fillLog overwrites key until the shared log has grown by size, and lets the nodes reclaim it.
func (c *testCluster) fillLog(key string, size int) {
	const valueSize = 16 << 10
	for range size / valueSize {
		c.write(c.newPut(key, strings.Repeat("x", valueSize)))
	}
	time.Sleep(2 * time.Second)
}

func findKeyIn(descriptor *pb.Descriptor) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("located", i); descriptor.Interval().Contains(position.OfKey([]byte(key))) {
			return key
		}
	}
}

func TestNodeThatMissedASplitReplacesADeadOne(t *testing.T) {
	runCluster(t, 4, func(_ *testing.T, c *testCluster) {
		keys, followerIDs := c.putKeys("key", 20), c.listFollowers()
		isolatedID, deadID := followerIDs[0], followerIDs[1]
		time.Sleep(time.Second)
		c.isolateNode(isolatedID)
		c.fillLog(findKeyIn(c.splitFirstPartition().Left.Partition), 3<<20)
		time.Sleep(5 * time.Second)
		c.crashNode(deadID)
		c.network.ResetConnections(formatHost(isolatedID))
		c.network.Heal()
		c.requireKeys(keys, isolatedID)
	})
}

// The corrupt replica accepts an earlier snapshot, because its log continues from it. The node reclaims
// its log before the data is replaced, or after that and before a crash.
func TestReplicaRebuiltFromALaggingPeerKeepsItsLog(t *testing.T) {
	for name, slowPoint := range map[string]testhook.Point{"before": testhook.BeforeReplace, "after": testhook.AfterReplace} {
		t.Run("reclaim "+name+" the replacement", func(t *testing.T) {
			runCluster(t, 3, func(_ *testing.T, c *testCluster) { rebuildFromLaggingPeer(c, slowPoint) })
		})
	}
}

func rebuildFromLaggingPeer(c *testCluster, slowPoint testhook.Point) {
	c.putKeys("key", 20)
	split := c.splitFirstPartition()
	key, fillerKey := findKeyIn(split.Left.Partition), findKeyIn(split.Right.Partition)
	leaderID, followerIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
	corruptID, laggingID := followerIDs[0], followerIDs[1]
	c.fillLog(fillerKey, 900<<10)
	c.isolateNode(laggingID)
	c.write(c.newPut(key, key))
	c.fillLog(fillerKey, 500<<10)

	c.crashNode(leaderID)
	var hasReachedPoint atomic.Bool
	c.nodes[corruptID].onPoint.Store(new(func(point testhook.Point) {
		if point == slowPoint {
			hasReachedPoint.Store(true)
			time.Sleep(10 * time.Second)
		}
	}))
	c.nodes[corruptID].markCorrupt(statemachine.GetSpan(split.Left.Partition), errors.New("checksum mismatch"))
	c.network.ResetConnections(formatHost(laggingID))
	c.network.Heal()
	c.waitUntil("the snapshot is being installed", hasReachedPoint.Load)
	c.fillLog(fillerKey, 1500<<10)
	if slowPoint == testhook.AfterReplace {
		c.crashNode(corruptID)
		c.startNode(corruptID)
	}
	// Only the log of the rebuilt replica holds the key.
	c.requireKeys([]string{key}, corruptID, laggingID)
}
