package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// blockedSplit is a split that the stale node has not applied. Its right side has moved from the
// former node to node 4. The stale node, the former node and the peer, which has both sides, are down.
type blockedSplit struct {
	staleID, peerID, formerID uint64
	left, right               *pb.Route
	leftKeys, rightKeys       []string
}

// blockMissedSplit crashes a follower before it learns of the commit of its last write, which is in the left side.
func (c *testCluster) blockMissedSplit() blockedSplit {
	keys, leaderID, followerIDs := c.putKeys("key", 20), c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
	firstKey := slices.MinFunc(keys, func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
	c.crashNode(followerIDs[1])
	c.write(c.newPut(firstKey, "outdated"))
	c.write(c.newPut(firstKey, firstKey))
	c.crashNode(followerIDs[0])
	c.startNode(followerIDs[1])
	time.Sleep(3 * time.Second)
	return c.blockSplit(blockedSplit{staleID: followerIDs[0], peerID: leaderID, formerID: followerIDs[1], right: c.splitFirstPartition().Right}, keys)
}

// blockSplit completes s, which has its nodes and the right side.
func (c *testCluster) blockSplit(s blockedSplit, keys []string) blockedSplit {
	rightID := s.right.Partition.PartitionId
	c.startMove(rightID, 4, s.formerID)
	require.Contains(c.t, c.waitForMove(rightID), uint64(4))
	time.Sleep(time.Second)
	s.left, s.right = c.waitForLeader(firstPartitionID), c.waitForLeader(rightID)
	for _, key := range keys {
		if s.right.Partition.Interval().Contains(position.OfKey([]byte(key))) {
			s.rightKeys = append(s.rightKeys, key)
		} else {
			s.leftKeys = append(s.leftKeys, key)
		}
	}
	c.crashNode(s.peerID)
	c.crashNode(s.formerID)
	return s
}

// requireRightSide starts the stale node, and requires the right side to serve within 5 s.
func (c *testCluster) requireRightSide(s blockedSplit) {
	c.t.Helper()
	start := time.Now()
	c.startNode(s.staleID)
	c.write(c.newPut(s.rightKeys[0], s.rightKeys[0]))
	require.Less(c.t, time.Since(start), 5*time.Second)
	c.requireKeys(s.rightKeys, s.staleID, 4)
}

func (c *testCluster) hasFirstPartitionLog(nodeID uint64) bool {
	ids := queryLoop(c.nodes[nodeID].executor, func(l *loop) []raftlog.GroupID { return l.config.Log.ListGroups() })
	return slices.ContainsFunc(ids, func(id raftlog.GroupID) bool { return id.PartitionID == firstPartitionID })
}

func TestEachSideOfAMissedSplitServesWithItsOwnQuorum(t *testing.T) {
	for name, level := range map[string]feature.Level{"base level": feature.Base, "newest level": feature.Newest} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				s := c.blockMissedSplit()
				c.featureLevel.Store(uint32(level))
				c.requireRightSide(s)
				// The log, with the evidence of the left side, outlasts its reclamation, a restart and the search for orphans.
				c.fillLog(findKeyIn(s.right.Partition), 6<<20)
				c.crashNode(s.staleID)
				c.requireRightSide(s)
				time.Sleep(3 * orphanSearchSeconds * time.Second)
				c.startNode(s.peerID)
				c.requireKeys(slices.Concat(s.leftKeys, s.rightKeys), s.staleID, s.peerID)
				require.Empty(t, c.nodes[s.staleID].ListRetainedSpans())
			})
		})
	}
}

func TestCrashDuringAnUnloadingLosesNoSide(t *testing.T) {
	for operationCount, isFinished := int32(1), false; !isFinished; operationCount += 5 {
		runCluster(t, 5, func(_ *testing.T, c *testCluster) {
			s := c.blockMissedSplit()
			c.startNode(s.staleID)
			var disk atomic.Pointer[vfs.MemFS]
			var count atomic.Int32
			stale := c.nodes[s.staleID]
			captureDisk := func() { disk.CompareAndSwap(nil, stale.disk.CrashClone(vfs.CrashCloneCfg{})) }
			stale.onPoint.Store(new(func(point testhook.Point) {
				if point == testhook.AfterReplace {
					stale.beforeFileOperation.Store(nil)
					captureDisk()
				} else if point == testhook.BeforeReplace && disk.Load() == nil {
					stale.beforeFileOperation.Store(new(func(errorfs.Op) {
						if count.Add(1) == operationCount {
							captureDisk()
						}
					}))
				}
			}))
			c.waitUntil("the disk is captured", func() bool { return disk.Load() != nil })
			c.crashNode(s.staleID)
			c.nodes[s.staleID].disk, isFinished = disk.Load(), count.Load() < operationCount
			c.requireRightSide(s)
			c.startNode(s.formerID)
			c.requireKeys(s.leftKeys, s.staleID)
		})
	}
}

func TestRecoveryFromAnUnloadedReplicaHasItsUnappliedWrites(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		s := c.blockMissedSplit()
		c.requireRightSide(s)
		c.crashNode(s.staleID)
		c.requireRightSide(s)
		c.write(c.newPut(s.rightKeys[0], "newer"))

		outdated := statemachine.New(s.left.Partition)
		require.ErrorContains(t, snapshotTransfers{c.nodes[s.staleID].shared}.ReserveSpan(outdated, 0), "precedes the retained records")
		c.lostNodes.Store(s.peerID, true)
		c.lostNodes.Store(s.formerID, true)
		_, err := wire.MethodRecover.Call(t.Context(), c.pool, c.getTarget(s.staleID),
			&pb.RecoverRequest{PartitionId: firstPartitionID, Routes: []*pb.Route{s.left}, RetainedStart: s.left.Partition.Start})
		require.NoError(t, err)
		c.requireKeys(s.leftKeys, s.staleID)
		require.Equal(t, "newer", c.getValue(s.staleID, s.rightKeys[0]))
	})
}

func TestUnloadedReplicaIsDeletedAfterItsRemoval(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		s := c.blockMissedSplit()
		c.requireRightSide(s)
		c.isolateNode(s.staleID)
		c.startNode(s.peerID)
		c.startNode(s.formerID)
		c.startMove(firstPartitionID, 5, s.staleID)
		c.waitForMove(firstPartitionID)
		time.Sleep(3 * orphanSearchSeconds * time.Second)
		require.True(t, c.hasFirstPartitionLog(s.staleID))
		c.directoryRoute.Store(c.waitForLeader(firstPartitionID))
		c.waitUntil("the log is dropped", func() bool { return !c.hasFirstPartitionLog(s.staleID) })
		require.False(t, c.isStored(s.staleID, s.leftKeys[0]))
	})
}

func TestReplicaWithoutEvidenceIsNotUnloaded(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		s := c.blockMissedSplit()
		c.markers[s.staleID] = &lineage.Marker{}
		c.startNode(s.staleID)
		time.Sleep(20 * time.Second)
		require.NotNil(t, c.getReport(s.staleID, firstPartitionID))
	})
}

func TestSnapshotOfTheRightSideCommitsItsSplit(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		split := c.commitSplit()
		c.crashNode(split.holderID)
		c.network.ResetConnections(formatHost(split.laggingID))
		c.network.Heal()
		right := c.nodes[split.leaderID].routes.local.Locate(c.getReport(split.leaderID, firstPartitionID).Route.Partition.Interval().End)
		s := c.blockSplit(blockedSplit{staleID: split.holderID, peerID: split.leaderID, formerID: split.laggingID, right: right}, split.keys)
		c.requireRightSide(s)
		require.Equal(t, s.left.Partition.End, c.getReport(s.staleID, firstPartitionID).GetRoute().GetPartition().GetEnd())
	})
}

func TestSplitOfADeposedLeaderIsNotCommitted(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		keys, route, followerIDs := c.putKeys("key", 20), c.waitForLeader(firstPartitionID), c.listFollowers()
		c.isolateNode(route.LeaderNodeId)
		_, err := wire.MethodSplit.Call(t.Context(), c.pool, c.getTarget(route.LeaderNodeId), &pb.SplitRequest{PartitionId: firstPartitionID, Epoch: route.Partition.Epoch})
		require.Error(t, err)
		report := c.getReport(route.LeaderNodeId, firstPartitionID)
		require.Greater(t, report.LastIndex, report.AppliedIndex)
		c.crashNode(route.LeaderNodeId)
		c.network.ResetConnections(formatHost(route.LeaderNodeId))
		c.network.Heal()
		s := c.blockSplit(blockedSplit{staleID: route.LeaderNodeId, peerID: followerIDs[0], formerID: followerIDs[1], right: c.splitFirstPartition().Right}, keys)
		c.requireRightSide(s)
		require.Len(t, c.nodes[s.staleID].ListReplicas(), 1)
		c.startNode(s.formerID)
		c.requireKeys(s.leftKeys, s.staleID)
	})
}
