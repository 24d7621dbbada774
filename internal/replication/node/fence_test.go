package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/lineage"
)

// requireNoService requires that nodeIDs answer no read and apply no write for a minute.
func (c *testCluster) requireNoService(key string, nodeIDs ...uint64) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, nodeID := range nodeIDs {
			result, err := c.tryGet(nodeID, key)
			require.Error(c.t, err, "node %d returned %q", nodeID, result.GetValue())
			require.False(c.t, c.getReport(nodeID, firstPartitionID).GetIsLeader(), "node %d leads", nodeID)
		}
	}
}

func TestOldDiskAndLaggingReplicaRefuseToServe(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.write(c.newPut("key", "old"))
		leaderID, followers := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		restoredID, laggingID := followers[0], followers[1]
		time.Sleep(time.Second)
		oldDisk := c.copyDisk(restoredID)
		c.isolateNode(laggingID)
		c.write(c.newPut("key", "new"))

		c.crashNode(restoredID)
		c.network.ResetConnections(formatHost(laggingID))
		c.network.Heal()
		c.isolateNode(leaderID)
		c.nodes[restoredID].disk = oldDisk
		c.startNode(restoredID)
		c.requireNoService("key", restoredID, laggingID)
		require.Equal(t, []uint64{leaderID}, c.getReport(restoredID, firstPartitionID).AwaitedNodeIds)

		c.network.Heal()
		for nodeID := range c.nodes {
			require.Equal(t, "new", c.getValue(nodeID, "key"))
		}
	})
}

// isolateLeaderDuringCatchUp gives a restored replica every answer, and then cuts off the only voter
// that has the value "new".
func (c *testCluster) isolateLeaderDuringCatchUp() (leaderID, restoredID uint64) {
	c.write(c.newPut("key", "old"))
	leaderID, followers := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
	restoredID, laggingID := followers[0], followers[1]
	time.Sleep(time.Second)
	oldDisk := c.copyDisk(restoredID)
	c.network.Block(formatHost(leaderID), formatHost(laggingID))
	c.write(c.newPut("key", "new"))

	c.crashNode(restoredID)
	c.nodes[restoredID].disk = oldDisk
	c.startNode(restoredID)
	c.waitUntil("the probes are answered", func() bool {
		restored := c.nodes[restoredID]
		state := queryLoop(restored.executor, func(l *loop) fence.Fence { return l.replicas.find(firstPartitionID).group.Fence() })
		return !state.IsProbing()
	})
	c.isolateNode(leaderID)
	c.requireNoService("key", restoredID, laggingID)
	return leaderID, restoredID
}

func TestOldDiskVotesOnlyForLogsThatReachItsFloor(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		_, restoredID := c.isolateLeaderDuringCatchUp()
		c.network.Heal()
		require.Equal(t, "new", c.getValue(restoredID, "key"))
	})
}

func TestRecoveryEndsACatchUpThatOnlyTheLostNodeCouldFinish(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID, restoredID := c.isolateLeaderDuringCatchUp()
		require.Equal(t, []uint64{leaderID}, c.getReport(restoredID, firstPartitionID).AwaitedNodeIds)
		rebuilt := c.recoverWithout([]uint64{leaderID})[0]
		require.Equal(t, pb.Quorum_QUORUM_LOST, rebuilt.Quorum, "the marker shows the old disk")
		c.addReplicas(rebuilt, 1, 2, 3)
		require.NotZero(t, c.write(c.newPut("later", "")).Watermark.RecoveryEpoch)
	})
}

// The old disk names two voters that have been replaced, so neither can confirm its log.
func TestOldDiskWithReplacedPeersRefusesToServe(t *testing.T) {
	for _, lostIDs := range [][]uint64{nil, {1}, {1, 2}} {
		runCluster(t, 5, func(t *testing.T, c *testCluster) {
			const restoredID, witnessID, laggingID = 3, 4, 5
			c.write(c.newPut("key", "old"))
			oldDisk := c.copyDisk(restoredID)
			for _, formerID := range []uint64{1, 2} {
				c.startMove(firstPartitionID, formerID+3, formerID)
				c.waitForMove(firstPartitionID)
				c.waitForRemoval(formerID)
				c.crashNode(formerID)
				if slices.Contains(lostIDs, formerID) {
					c.lostNodes.Store(formerID, true)
				} else {
					c.startNode(formerID)
				}
			}
			time.Sleep(time.Second)
			c.isolateNode(laggingID)
			c.write(c.newPut("key", "new"))

			c.crashNode(restoredID)
			c.network.ResetConnections(formatHost(laggingID))
			c.network.Heal()
			c.isolateNode(witnessID)
			c.nodes[restoredID].disk = oldDisk
			c.startNode(restoredID)
			c.requireNoService("key", restoredID, laggingID)

			c.network.Heal()
			require.Equal(t, "new", c.getValue(restoredID, "key"))
		})
	}
}

// The old disk names a voter that is lost, and one that was cut off before it was replaced. That one
// confirms the old descriptor.
func TestOldDiskAndOutdatedReplicaDoNotReviveOldVoters(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		restoreDiskBesideOutdatedReplica(t, isForced)
	}
}

func restoreDiskBesideOutdatedReplica(t *testing.T, isForced bool) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		const lostID, outdatedID, restoredID = 1, 2, 3
		c.write(c.newPut("key", "old"))
		time.Sleep(time.Second)
		oldDisk := c.copyDisk(restoredID)
		c.isolateNode(outdatedID)
		time.Sleep(5 * time.Second)
		c.startMove(firstPartitionID, 4, outdatedID)
		c.waitForMove(firstPartitionID)
		c.crashNode(lostID)
		c.lostNodes.Store(uint64(lostID), isForced)
		c.startMove(firstPartitionID, 5, lostID)
		c.waitForMove(firstPartitionID)
		c.write(c.newPut("key", "new"))
		route := c.waitForLeader(firstPartitionID)

		c.crashNode(restoredID)
		c.network.ResetConnections(formatHost(outdatedID))
		c.network.Heal()
		c.isolateNode(4)
		c.isolateNode(5)
		c.nodes[restoredID].disk = oldDisk
		c.startNode(restoredID)
		if isForced {
			c.directoryRoute.Store(route)
		}
		c.requireNoService("key", restoredID)

		c.network.Heal()
		require.Equal(t, "new", c.getValue(restoredID, "key"))
	})
}

func TestNodeIsNotReadyWhileAVoterIsFencedOrMissing(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		requireReadyOnlyAfterHealing := func(nodeID uint64) {
			for range 100 {
				require.False(t, c.nodes[nodeID].IsReady(), "node %d", nodeID)
				time.Sleep(group.TickInterval)
			}
			c.network.Heal()
			c.waitUntil("the node is ready", c.nodes[nodeID].IsReady)
			require.NotNil(t, c.getReport(nodeID, firstPartitionID))
			require.False(t, c.getReport(nodeID, firstPartitionID).IsFenced)
		}
		c.crashNode(2)
		c.isolateNode(2)
		c.startNode(2)
		requireReadyOnlyAfterHealing(2)

		diskWithoutReplica := c.copyDisk(4)
		c.startMove(firstPartitionID, 4, 1)
		c.waitForMove(firstPartitionID)
		c.crashNode(4)
		c.isolateNode(4)
		c.nodes[4].disk = diskWithoutReplica
		c.startNode(4)
		c.nodes[4].ObserveDescriptors([]*pb.Descriptor{c.waitForLeader(firstPartitionID).Partition})
		requireReadyOnlyAfterHealing(4)
	})
}

// A directory keeps the first descriptor of an epoch that it receives, which can be that of a lost history.
func TestVoterPassesItsFenceAlthoughItsDirectoryHasItsIDOnAnotherNode(t *testing.T) {
	runCluster(t, 4, func(_ *testing.T, c *testCluster) {
		keys := c.putKeys("key", 5)
		restartedID, lost := c.listFollowers()[0], proto.CloneOf(c.waitForLeader(firstPartitionID).Partition)
		lost.FindMemberOnNode(restartedID).NodeId = 4
		c.directoryRoute.Store(&pb.Route{Partition: lost})
		c.crashNode(restartedID)
		c.startNode(restartedID)
		c.nodes[restartedID].ObserveDescriptors([]*pb.Descriptor{lost})
		c.waitUntil("the node is ready", c.nodes[restartedID].IsReady)
		c.requireKeys(keys, restartedID)
	})
}

func TestOldDiskCatchesUpUnderTheSameLeader(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		keys := c.putKeys("first", 5)
		restoredID := c.listFollowers()[0]
		oldDisk := c.copyDisk(restoredID)
		keys = append(keys, c.putKeys("second", 20)...)
		c.splitFirstPartition()
		keys = append(keys, c.putKeys("third", 20)...)
		c.crashNode(restoredID)
		c.nodes[restoredID].disk = oldDisk
		c.startNode(restoredID)
		c.requireKeys(keys, restoredID)
		c.waitUntil("the node is ready", c.nodes[restoredID].IsReady)
	})
}

// A commit index needs no sync, so the voters can forget that the demoted replica was removed.
func TestVotersDoNotWaitForADemotedReplicaThatWasRemoved(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.write(c.newPut("key", "value"))
		removedID := c.listFollowers()[0]
		c.startMove(firstPartitionID, 4, removedID)
		c.waitForRemoval(removedID)
		for nodeID := range c.nodes {
			c.crashNode(nodeID)
			c.markers[nodeID] = &lineage.Marker{}
		}
		for nodeID := range c.nodes {
			c.startNode(nodeID)
		}
		require.Equal(t, "value", c.getValue(4, "key"))
	})
}
