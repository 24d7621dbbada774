package node

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/position"
)

func TestNodeThatMissedASplitRestartsBeforeTheRightSideArrives(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys, followerIDs := c.putKeys("key", 20), c.listFollowers()
		isolatedID, deadID := followerIDs[0], followerIDs[1]
		time.Sleep(time.Second)
		c.isolateNode(isolatedID)
		split := c.splitFirstPartition()
		c.fillLog(findKeyIn(split.Left.Partition), 3<<20)
		c.network.ResetConnections(formatHost(isolatedID))
		c.network.Heal()
		for c.getReport(isolatedID, firstPartitionID).GetRoute().GetPartition().GetEpoch() < split.Left.Partition.Epoch {
			time.Sleep(time.Millisecond)
		}
		require.Nil(t, c.getReport(isolatedID, split.Right.Partition.PartitionId))
		c.crashNode(isolatedID)
		c.crashNode(deadID)
		c.startNode(isolatedID)
		c.requireKeys(keys, isolatedID)
	})
}

func TestOrphanedLogTakesTheInheritedFenceWithIt(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const nodeID, orphanedPartitionID = 1, 99
		right := pb.NewDescriptor(orphanedPartitionID, position.All(), []uint64{1, 2, 3})
		findFence := func() *fence.Fence { return c.nodes[nodeID].vacated.findFence(right) }
		queryLoop(c.nodes[nodeID].executor, func(l *loop) bool {
			left := l.replicas.find(firstPartitionID).group
			l.vacated.add(left)
			l.config.Log.OpenGroup(raftlog.GroupID{PartitionID: orphanedPartitionID, ReplicaID: left.ReplicaID()}).Reset(1, 1, &raftpb.HardState{})
			return true
		})
		require.NoError(t, c.nodes[nodeID].vacated.save())
		c.putKeys("key", 5)
		time.Sleep(time.Second)
		c.crashNode(nodeID)
		c.startNode(nodeID)
		require.NotNil(t, findFence())

		time.Sleep(2 * orphanSearchSeconds * time.Second)
		c.crashNode(nodeID)
		c.startNode(nodeID)
		require.Nil(t, findFence())
	})
}

// Replica IDs repeat across partitions.
func TestOrphanedLogKeepsTheInheritedFenceOfAnotherInterval(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const nodeID, orphanedPartitionID = 1, 99
		split, n := c.splitFirstPartition(), c.nodes[nodeID]
		time.Sleep(time.Second)
		midpoint, _ := split.Right.Partition.Interval().FindMidpoint()
		orphan := pb.NewDescriptor(orphanedPartitionID, position.Interval{Start: midpoint, End: position.All().End}, []uint64{1, 2, 3})
		orphan.Epoch = split.Right.Partition.Epoch + 1
		n.routes.local.MergeRoutes([]*pb.Route{{Partition: orphan}})
		queryLoop(n.executor, func(l *loop) bool {
			left := l.replicas.find(firstPartitionID).group
			l.vacated.add(left)
			l.vacated.add(l.replicas.find(split.Right.Partition.PartitionId).group)
			l.config.Log.OpenGroup(raftlog.GroupID{PartitionID: orphanedPartitionID, ReplicaID: left.ReplicaID()}).Reset(1, 1, &raftpb.HardState{})
			return true
		})
		require.NotNil(t, n.vacated.findFence(orphan))
		time.Sleep(2 * orphanSearchSeconds * time.Second)
		require.Nil(t, n.vacated.findFence(orphan))
		require.NotNil(t, n.vacated.findFence(split.Left.Partition))
	})
}

// A crash can undo the drop of a removed replica's log, whose entries would then be copied into new log files.
func TestLogOfARemovedReplicaIsDroppedAtTheStart(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		nodeID := c.listFollowers()[0]
		listLogs := func() []raftlog.GroupID {
			return queryLoop(c.nodes[nodeID].executor, func(l *loop) []raftlog.GroupID { return l.config.Log.ListGroups() })
		}
		id := listLogs()[0]
		c.startMove(firstPartitionID, 4, nodeID)
		c.waitForRemoval(nodeID)
		time.Sleep(time.Second)
		queryLoop(c.nodes[nodeID].executor, func(l *loop) bool {
			l.config.Log.OpenGroup(id).Reset(1, 1, &raftpb.HardState{})
			return true
		})
		time.Sleep(1500 * time.Millisecond)
		require.Len(t, listLogs(), 1)
		c.crashNode(nodeID)
		c.startNode(nodeID)
		time.Sleep(500 * time.Millisecond)
		require.Empty(t, listLogs())
	})
}

func TestReplicaNamesVotersThatAnsweredAndThenDied(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		const rebootedID, survivorID, excludedID, witnessID = 1, 2, 3, 4
		keys := c.putKeys("key", 5)
		c.crashNode(excludedID)
		time.Sleep(5 * time.Second)
		c.crashNode(witnessID)
		c.rebootNode(rebootedID)
		time.Sleep(time.Second)
		c.crashNode(survivorID)
		c.startNode(excludedID)
		time.Sleep(2 * time.Second)
		c.crashNode(excludedID)
		time.Sleep(5 * time.Second)
		require.ElementsMatch(t, []uint64{survivorID, excludedID}, c.getReport(rebootedID, firstPartitionID).AwaitedNodeIds)

		c.startNode(survivorID)
		c.requireKeys(keys, rebootedID)
	})
}

func TestRightSideThatOnlyTheStoreHoldsKeepsItsEvidence(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		s := c.commitSplit()
		holder, stallEnd := c.nodes[s.holderID], make(chan struct{})
		holder.beforeFileOperation.Store(new(func(operation errorfs.Op) {
			if strings.HasPrefix(operation.Path, "log") {
				<-stallEnd
			}
		}))
		c.waitUntil("the split is applied", func() bool { return len(holder.ListReplicas()) == 2 })
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, holder.config.Engine.Flush())
		// The stalled sync finishes before the node can stop, so the marker is copied together with the disk.
		disk, marker := c.copyDisk(s.holderID), &lineage.Marker{}
		reflect.ValueOf(marker).Elem().Set(reflect.ValueOf(c.markers[s.holderID]).Elem())
		holder.host.Kill()
		close(stallEnd)
		c.stopNode(s.holderID)
		c.nodes[s.holderID].disk, c.markers[s.holderID] = disk, marker
		c.startNode(s.holderID)
		c.requireKeys(s.keys, s.holderID)
	})
}
