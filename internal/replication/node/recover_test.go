package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

func TestRecoverRebuildsPartitionFromOneSurvivor(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		last := c.newPut("versioned", "")
		last.IsSequential = true // Both followers get it at once.
		oldVersion := c.write(last).BaseVersion
		survivorID, request := c.listFollowers()[0], &pb.RecoverRequest{PartitionId: firstPartitionID}
		time.Sleep(5 * time.Millisecond) // The survivor has the last entry, and not its commit index.
		_, err := wire.MethodRecover.Call(t.Context(), c.pool, c.getTarget(survivorID), request)
		require.True(t, pb.HasCode(err, pb.Code_CODE_FAILED_PRECONDITION), "error: %v", err)
		for _, nodeID := range []uint64{1, 2, 3} {
			if nodeID != survivorID {
				c.crashNode(nodeID)
				c.lostNodes.Store(nodeID, true)
			}
		}
		_, err = wire.MethodRecover.Call(t.Context(), c.pool, c.getTarget(survivorID), request)
		require.NoError(t, err)
		c.requireKeys(keys, survivorID)
		_, err = c.tryWrite(c.newPut("unreplicated", ""))
		require.Error(t, err, "a write with one replica")
		for _, nodeID := range []uint64{4, 5} {
			c.startMove(firstPartitionID, nodeID, 0)
			c.waitForMove(firstPartitionID)
		}
		require.Greater(t, c.write(c.newPut("versioned", "")).BaseVersion, oldVersion)
		c.requireKeys(keys, 4, 5)
	})
}

func TestRecoverKeepsWritesThatStorageHasNotReceived(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		keys := c.putKeys("key", 3)
		for _, nodeID := range followerIDs {
			c.lostNodes.Store(nodeID, true)
		}
		leader := c.nodes[leaderID].Node
		require.True(t, queryLoop(leader.executor, func(l *loop) bool { return l.replicas.find(firstPartitionID).apply.applier.HasPendingBatch() }))
		_, err := wire.MethodRecover.Call(t.Context(), c.pool, c.getTarget(leaderID), &pb.RecoverRequest{PartitionId: firstPartitionID})
		require.NoError(t, err)
		c.requireKeys(keys, leaderID)
	})
}

// recoverOnNode destroys lostNodeIDs, and recovers the first partition on survivorID, which learns
// of routes only from the request.
func (c *testCluster) recoverOnNode(survivorID uint64, lostNodeIDs []uint64, routes ...*pb.Route) *pb.RecoverResponse {
	for _, nodeID := range lostNodeIDs {
		c.crashNode(nodeID)
		c.lostNodes.Store(nodeID, true)
	}
	response, err := wire.MethodRecover.Call(c.t.Context(), c.pool, c.getTarget(survivorID), &pb.RecoverRequest{PartitionId: firstPartitionID, Routes: routes})
	require.NoError(c.t, err)
	return response
}

func TestRecoveredRouteIsInTheDirectoryBeforeTheResponse(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.isolateWithKeys()
		expected := c.recoverOnNode(3, []uint64{1, 2}).Route.Partition.RecoveryEpoch
		route, isMerged := c.mergedRoutes.Load(uint64(firstPartitionID))
		require.True(t, isMerged)
		require.NotZero(t, expected)
		require.Equal(t, expected, route.(*pb.Route).Partition.RecoveryEpoch)
	})
}

// isolateWithKeys returns keys that node 3 has, and cuts it off. Node 1 leads.
func (c *testCluster) isolateWithKeys() []string {
	keys := c.putKeys("key", 20)
	c.requireKeys(keys, 3)
	c.isolateNode(3)
	return keys
}

func TestRecoverOnSurvivorThatMissedAMove(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.isolateWithKeys()
		lostVersion := c.write(c.newPut("versioned", "")).BaseVersion
		c.startMove(firstPartitionID, 4, 2)
		c.waitForMove(firstPartitionID)
		c.waitForRemoval(2)
		c.recoverOnNode(3, []uint64{1, 4}, c.waitForLeader(firstPartitionID))
		c.requireKeys(keys, 3)

		c.network.Heal()
		c.startMove(firstPartitionID, 2, 0)
		c.waitForMove(firstPartitionID)
		require.Greater(t, c.write(c.newPut("versioned", "")).BaseVersion, lostVersion)
	})
}

func TestRecoverOnSurvivorThatMissedASplit(t *testing.T) {
	for name, isRightKnown := range map[string]bool{"both sides are known": true, "only the left side is known": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				keys := c.isolateWithKeys()
				split := c.splitFirstPartition()
				routes := []*pb.Route{split.Left}
				if isRightKnown {
					routes = append(routes, split.Right)
				}
				c.recoverOnNode(3, []uint64{1, 2}, routes...)
				c.crashNode(3)
				c.startNode(3)
				c.requireKeys(keys, 3)
				right := c.nodes[3].routes.local.Locate(split.Right.Partition.Interval().Start).Partition
				require.Equal(t, split.Right.Partition.Interval(), right.Interval())
				require.Equal(t, isRightKnown, right.PartitionId == split.Right.Partition.PartitionId)
			})
		})
	}
}

func TestRecoverLeavesRightSideThatHasAnotherSurvivor(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.isolateWithKeys()
		split := c.splitFirstPartition()
		rightID := split.Right.Partition.PartitionId
		c.startMove(rightID, 4, 2)
		c.waitForMove(rightID)
		c.recoverOnNode(3, []uint64{1, 2}, split.Left, c.waitForLeader(rightID))
		require.Equal(t, split.Left.Partition.Interval(), c.waitForLeader(firstPartitionID).Partition.Interval())
		require.Nil(t, c.getReport(3, rightID))
		isRight := func(key string) bool { return split.Right.Partition.Interval().Contains(position.OfKey([]byte(key))) }
		c.requireKeys(slices.DeleteFunc(keys, isRight), 3)
	})
}

func TestRecoverIgnoresSplitThatIsNotCommitted(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys, route := c.putKeys("key", 20), c.waitForLeader(firstPartitionID)
		c.isolateNode(1)
		midpoint, _ := route.Partition.Interval().FindMidpoint()
		// A split request would first wait for the isolated peers, until the leader has stepped down.
		_, err := callReplica(t.Context(), c.nodes[1].executor, firstPartitionID, func(l *loop, r *replica, done func(bool, error)) {
			split := &pb.Split{Epoch: route.Partition.Epoch, Position: midpoint.Encode(), RightPartitionId: firstPartitionID + 1}
			if err := r.group.ProposeSplit(split, func(err error) { done(false, err) }); err != nil {
				done(false, err)
			}
			l.runEffects(r)
		})
		require.True(t, pb.HasCode(err, pb.Code_CODE_UNAVAILABLE), "error: %v", err)
		c.recoverOnNode(1, []uint64{2, 3})
		c.requireKeys(keys, 1)
	})
}

func TestLossTimePrecedesTheEntriesOfADeposedLeader(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"one attempt": false, "restart after the log is applied": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leaderID, followerIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
				startTime := time.Now().Truncate(time.Millisecond)
				c.putKeys("committed", 1)
				c.isolateNode(leaderID)
				isolationTime := time.Now()
				time.Sleep(200 * time.Millisecond)
				request := c.newPut("uncommitted", "uncommitted")
				request.PartitionId = firstPartitionID
				_, err := wire.MethodWrite.Call(t.Context(), c.pool, c.getTarget(leaderID), request)
				require.Error(t, err)
				if isInterrupted {
					c.interruptRecovery(leaderID)
				}
				response := c.recoverOnNode(leaderID, followerIDs)
				c.requireKeys([]string{"uncommitted"}, leaderID)
				require.WithinRange(t, time.UnixMilli(response.LastWriteTime), startTime, isolationTime)
			})
		})
	}
}

// commitRecoverableEntries runs a recovery on nodeID until it has applied its whole log.
func (c *testCluster) commitRecoverableEntries(nodeID uint64) {
	c.waitUntil("the log is applied", func() bool {
		isApplied, _ := callReplica(c.t.Context(), c.nodes[nodeID].executor, firstPartitionID, func(l *loop, r *replica, done func(bool, error)) {
			r.apply.afterCommit(func(committed statemachine.Committed) {
				done(recoverer{l}.storeLossTime(r, committed.State()) && r.group.CommitRecoverableEntries(), nil)
			})
		})
		return isApplied
	})
}

// interruptRecovery restarts a node after a recovery has applied and flushed its whole log.
func (c *testCluster) interruptRecovery(nodeID uint64) {
	c.commitRecoverableEntries(nodeID)
	require.NoError(c.t, c.nodes[nodeID].config.Engine.Flush())
	c.crashNode(nodeID)
	c.startNode(nodeID)
	time.Sleep(time.Second) // The pool drops its connection to the earlier process.
}

// waitForJointStage returns as soon as a node has applied the promotion of a learner of the first partition.
func (c *testCluster) waitForJointStage(nodeID uint64) {
	c.waitUntil("the configuration is joint", func() bool {
		return statemachine.GetMoveStage(c.getReport(nodeID, firstPartitionID).Route.Partition) == statemachine.StageJoint
	})
}

func TestRecoverIgnoresAnUncommittedChangeThatWouldRestoreAQuorum(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys, leaderID, followerIDs := c.putKeys("key", 5), c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		c.network.SetConditions(simnet.Conditions{MinDelay: 10 * time.Millisecond, MaxDelay: 11 * time.Millisecond})
		c.startMove(firstPartitionID, 4, followerIDs[0])
		c.waitForJointStage(leaderID)
		c.waitUntil("the leader proposes the end of the joint configuration", func() bool {
			report := c.getReport(leaderID, firstPartitionID)
			return report.LastIndex > report.AppliedIndex
		})
		c.isolateNode(leaderID)
		require.NotZero(t, c.recoverOnNode(leaderID, followerIDs).Route.Partition.RecoveryEpoch)
		c.requireKeys(keys, leaderID)
	})
}

func TestMoveRemovesNoMemberBeforeItsForcedLossIsRecorded(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		leaderID, lostID := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()[0]
		c.crashNode(lostID)
		time.Sleep(10 * time.Second)
		c.startMove(firstPartitionID, 4, lostID)
		c.waitForJointStage(leaderID)
		c.lostNodes.Store(lostID, true)
		require.NotContains(t, c.waitForMove(firstPartitionID), lostID)
		require.NotZero(t, c.waitForLeader(firstPartitionID).Partition.RecoveryEpoch)
	})
}

func TestForcedLossIsRecordedBeforeAWriteWhileALearnerIsSilent(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		lostID := c.listFollowers()[0]
		c.crashNode(lostID)
		c.startMove(firstPartitionID, 5, lostID) // Node 5 has never sent a message.
		c.lostNodes.Store(lostID, true)
		require.NotZero(t, c.write(c.newPut("key", "")).Watermark.RecoveryEpoch)
	})
}
