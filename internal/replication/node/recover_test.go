package node

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/control/recoveryplan"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

func (c *testCluster) sealNode(nodeID uint64) *pb.SealReport {
	report, err := c.nodes[nodeID].Seal()
	require.NoError(c.t, err)
	return report
}

// planReports omits the system partition, which a test cluster lacks. routes are those of the directory.
func planReports(t *testing.T, timeline uint64, reports []*pb.SealReport, routes ...*pb.Route) *pb.RecoveryPlan {
	input := recoveryplan.Input{Reports: reports, Directory: directory.New(), Timeline: timeline, Time: time.Now()}
	input.Directory.MergeRoutes(routes)
	plan, err := recoveryplan.Plan(input)
	require.NoError(t, err)
	plan.Intervals = plan.Intervals[1:]
	return plan
}

func (c *testCluster) planRecovery(getReport func(nodeID uint64) *pb.SealReport, routes ...*pb.Route) *pb.RecoveryPlan {
	var reports []*pb.SealReport
	for _, nodeID := range c.listRunningNodes() {
		reports = append(reports, getReport(nodeID))
	}
	return planReports(c.t, c.plan.GetTimeline()+1, reports, routes...)
}

func (c *testCluster) previewRecovery() *pb.RecoveryPlan {
	return c.planRecovery(func(nodeID uint64) *pb.SealReport {
		report, err := c.nodes[nodeID].ReportSpans(c.t.Context())
		require.NoError(c.t, err)
		return report
	})
}

// sealWithout destroys absentIDs, and returns the plan for the other nodes, which it seals.
func (c *testCluster) sealWithout(absentIDs []uint64, routes ...*pb.Route) *pb.RecoveryPlan {
	for _, nodeID := range absentIDs {
		c.crashNode(nodeID)
	}
	for nodeID, node := range c.nodes {
		if node.Node == nil {
			c.lostNodes.Store(nodeID, true)
		}
	}
	return c.planRecovery(c.sealNode, routes...)
}

// activatePlan restarts the running nodes without their unsynced writes.
func (c *testCluster) activatePlan(plan *pb.RecoveryPlan) {
	c.plan = plan
	nodeIDs := c.listRunningNodes()
	for _, nodeID := range nodeIDs {
		c.crashNode(nodeID)
	}
	c.network.Heal()
	for _, nodeID := range nodeIDs {
		c.startNode(nodeID)
	}
}

// recoverWithout destroys absentIDs, and recovers the cluster on the nodes that run.
func (c *testCluster) recoverWithout(absentIDs []uint64, routes ...*pb.Route) []*pb.RebuiltInterval {
	c.activatePlan(c.sealWithout(absentIDs, routes...))
	return c.plan.Intervals
}

// addReplicas repairs rebuilt with those of nodeIDs that run and have no replica of it.
func (c *testCluster) addReplicas(rebuilt *pb.RebuiltInterval, nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		if c.nodes[nodeID].Node != nil && rebuilt.Partition.FindMemberOnNode(nodeID) == nil {
			c.startMove(rebuilt.Partition.PartitionId, nodeID, 0)
			c.waitForMove(rebuilt.Partition.PartitionId)
		}
	}
}

func getSourceID(rebuilt *pb.RebuiltInterval) uint64 { return rebuilt.Partition.Members[0].NodeId }

func filterKeys(keys []string, interval position.Interval) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !interval.Contains(position.OfKey([]byte(key))) })
}

// requireRebuiltKeys requires that each of intervals serves its keys.
func (c *testCluster) requireRebuiltKeys(intervals []*pb.RebuiltInterval, keys []string) {
	c.t.Helper()
	servedCount := 0
	for _, rebuilt := range intervals {
		served := filterKeys(keys, rebuilt.Partition.Interval())
		c.requireKeys(served, getSourceID(rebuilt))
		servedCount += len(served)
	}
	require.Equal(c.t, len(keys), servedCount)
}

func TestRecoveryRebuildsPartitionFromOneSurvivor(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		last := c.newPut("versioned", "")
		last.IsSequential = true // Both followers get it at once.
		oldVersion, leaderID, followerIDs := c.write(last).BaseVersion, c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		time.Sleep(5 * time.Millisecond) // The survivor has the last entry, and not its commit index.
		require.Empty(t, c.previewRecovery().Intervals)

		rebuilt := c.recoverWithout([]uint64{leaderID, followerIDs[1]})[0]
		require.Equal(t, pb.Quorum_QUORUM_LOST, rebuilt.Quorum)
		c.requireKeys(keys, followerIDs[0])
		_, err := c.tryWrite(c.newPut("unreplicated", ""))
		require.Error(t, err, "a write with one replica")
		c.addReplicas(rebuilt, 4, 5)
		require.Equal(t, oldVersion, c.write(last).BaseVersion, "a retry")
		require.Greater(t, c.write(c.newPut("versioned", "")).BaseVersion, oldVersion)
		c.requireKeys(keys, 4, 5)
	})
}

func TestRecoveryKeepsAPartitionWhoseQuorumServes(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		require.Empty(t, c.recoverWithout([]uint64{1}))
		c.requireKeys(append(keys, c.putKeys("later", 1)...), 2, 3)
	})
}

func TestRecoveryKeepsWritesThatStorageHasNotReceived(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		keys := c.putKeys("key", 3)
		leader := c.nodes[leaderID].Node
		require.True(t, queryLoop(leader.executor, func(l *loop) bool { return l.replicas.find(firstPartitionID).apply.applier.HasPendingBatch() }))
		c.sealNode(leaderID)
		c.recoverWithout(followerIDs)
		c.requireKeys(keys, leaderID)
	})
}

// isolateWithKeys returns keys that node 3 has, and cuts it off. Node 1 leads.
func (c *testCluster) isolateWithKeys() []string {
	keys := c.putKeys("key", 20)
	c.requireKeys(keys, 3)
	c.isolateNode(3)
	return keys
}

func TestRecoveryOnSurvivorThatMissedAMove(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.isolateWithKeys()
		lostVersion := c.write(c.newPut("versioned", "")).BaseVersion
		c.startMove(firstPartitionID, 4, 2)
		c.waitForMove(firstPartitionID)
		c.waitForRemoval(2)
		lostEpoch := c.waitForLeader(firstPartitionID).Partition.Epoch
		rebuilt := c.recoverWithout([]uint64{1, 4})[0]
		require.Equal(t, pb.Quorum_QUORUM_LOST, rebuilt.Quorum)
		require.Greater(t, rebuilt.Partition.RecoveryEpoch, lostEpoch)
		c.requireKeys(keys, 3)
		c.addReplicas(rebuilt, 2)
		require.Greater(t, c.write(c.newPut("versioned", "")).BaseVersion, lostVersion)
	})
}

func TestRecoveryOnSurvivorThatMissedASplit(t *testing.T) {
	for name, isRightKnown := range map[string]bool{"both sides are known": true, "only the left side is known": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				keys := c.isolateWithKeys()
				split := c.splitFirstPartition()
				routes := []*pb.Route{split.Left}
				if isRightKnown {
					routes = append(routes, split.Right)
				}
				rebuilt := c.recoverWithout([]uint64{1, 2}, routes...)
				synctest.Wait() // No sync follows the copy of the disk.
				c.crashNode(3)
				c.startNode(3)
				c.requireKeys(keys, 3)
				require.Len(t, rebuilt, 2)
				require.Equal(t, split.Right.Partition.Interval(), rebuilt[1].Partition.Interval())
			})
		})
	}
}

func TestRecoveryContinuesARightSideFromItsOwnReplica(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.isolateWithKeys()
		right := c.splitFirstPartition().Right.Partition
		c.startMove(right.PartitionId, 4, 2)
		c.waitForMove(right.PartitionId)
		laterKeys := filterKeys(c.putKeys("later", 20), right.Interval())
		c.requireKeys(laterKeys, 4)
		rebuilt := c.recoverWithout([]uint64{1, 2})
		require.Equal(t, []uint64{3, 4}, []uint64{getSourceID(rebuilt[0]), getSourceID(rebuilt[1])})
		c.requireRebuiltKeys(rebuilt, append(keys, laterKeys...))
	})
}

func TestRecoveryKeepsBothSidesOfAnUncommittedSplit(t *testing.T) {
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
		require.Len(t, c.recoverWithout([]uint64{2, 3}), 2)
		c.requireKeys(keys, 1)
	})
}

// The crash undoes the split in the store, and no replica starts before the plan. The right side's log has acknowledged writes.
func TestRecoveryKeepsTheLogOfARightSideThatACrashHasUndone(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys, leaderID, followerIDs := c.putKeys("key", 20), c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		right := c.splitFirstPartition().Right.Partition
		require.Equal(t, leaderID, c.waitForLeader(right.PartitionId).LeaderNodeId)
		for index := range 20 {
			if key := fmt.Sprint("later", index); right.Interval().Contains(position.OfKey([]byte(key))) {
				c.write(c.newPut(key, key))
				keys = append(keys, key)
			}
		}
		for _, nodeID := range append(followerIDs, leaderID) {
			c.crashNode(nodeID)
		}
		var report *pb.SealReport
		c.nodes[leaderID].beforeStart = func(config Config) {
			stored, err := loadStoredData(config.Engine)
			require.NoError(t, err)
			require.Len(t, stored.replicas, 1)
			report, err = ReportStoredSpans(config)
			require.NoError(t, err)
			c.plan = planReports(t, 1, []*pb.SealReport{report})
			require.NoError(t, ApplyPlan(config.Engine, config.Log, leaderID, c.plan, config.Logger))
		}
		c.startNode(leaderID)
		require.Equal(t, right.PartitionId, report.Spans[1].Applied.PartitionId)
		c.requireKeys(keys, leaderID)
	})
}

func TestLossTimePrecedesTheEntriesOfADeposedLeader(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"one attempt": false, "restart after a seal": true} {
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
					c.sealNode(leaderID)
					c.restartIsolated(leaderID)
				}
				rebuilt := c.recoverWithout(followerIDs)[0]
				c.requireKeys([]string{"uncommitted"}, leaderID)
				require.WithinRange(t, time.UnixMilli(rebuilt.LastWriteTime), startTime, isolationTime)
			})
		})
	}
}

// waitForJointStage returns as soon as a node has applied the promotion of a learner of the first partition.
func (c *testCluster) waitForJointStage(nodeID uint64) {
	c.waitUntil("the configuration is joint", func() bool {
		return statemachine.GetMoveStage(c.getReport(nodeID, firstPartitionID).Route.Partition) == statemachine.StageJoint
	})
}

func TestRecoveryCountsNoQuorumOfAnUncommittedChange(t *testing.T) {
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
		rebuilt := c.recoverWithout(followerIDs)
		require.NotZero(t, rebuilt[0].Partition.RecoveryEpoch)
		c.requireRebuiltKeys(rebuilt, keys)
	})
}

// loseThirdVoter returns keys, of which the last are only in the logs, after a power failure from which node 1 does not return.
func (c *testCluster) loseThirdVoter() []string {
	keys := c.putKeys("key", 20)
	c.splitFirstPartition()
	keys = append(keys, c.putKeys("later", 20)...)
	for nodeID := range uint64(3) {
		c.crashNode(nodeID + 1)
		c.markers[nodeID+1] = &lineage.Marker{}
	}
	c.startNode(2)
	c.startNode(3)
	time.Sleep(time.Second)
	return keys
}

func TestSecondRecoveryContinuesFromAReplacedReplica(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys := c.loseThirdVoter()
		time.Sleep(time.Minute)
		first := c.recoverWithout(nil)
		routes := c.plan.ListRoutes()
		c.directoryRoute.Store(routes[0])
		time.Sleep(time.Minute)
		sourceID := getSourceID(first[0])
		second := c.recoverWithout([]uint64{sourceID}, routes...)
		require.Equal(t, pb.Quorum_QUORUM_LOST, second[0].Quorum)
		require.Len(t, second[0].Partition.Recoveries, 2)
		c.requireKeys(filterKeys(keys, second[0].Partition.Interval())[:3], getSourceID(second[0]))
	})
}

func TestRebuiltReplicaWaitsOnADiskFromBeforeThePlanWasApplied(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		keys := c.isolateWithKeys()
		plan := c.sealWithout([]uint64{1, 2})
		oldDisk := c.copyDisk(3)
		c.activatePlan(plan)
		c.requireKeys(keys, 3)
		c.crashNode(3)
		c.nodes[3].disk = oldDisk
		c.startNode(3)
		c.requireNoService(keys[0], 3)
	})
}

func TestPlanIsAppliedAfterACrashAtAnyFileOperation(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys := c.loseThirdVoter()
		c.plan = c.sealWithout(nil)
		for _, rebuilt := range c.plan.Intervals {
			require.Equal(t, pb.Quorum_QUORUM_PRESENT, rebuilt.Quorum)
		}
		nodeID := getSourceID(c.plan.Intervals[0])
		node, marker := c.nodes[nodeID], cloneMarker(c.markers[nodeID])
		var mutex sync.Mutex
		var images []*vfs.MemFS
		node.beforeFileOperation.Store(new(func(operation errorfs.Op) {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.HasPrefix(operation.Path, "member") {
				mutex.Lock()
				defer mutex.Unlock()
				images = append(images, node.disk.CrashClone(vfs.CrashCloneCfg{}))
			}
		}))
		require.NoError(t, ApplyPlan(node.config.Engine, node.config.Log, nodeID, c.plan, slog.New(slog.DiscardHandler)))
		require.NoError(t, node.config.Log.Sync())
		node.beforeFileOperation.Store(nil)
		mutex.Lock()
		defer mutex.Unlock()
		require.Greater(t, len(images), 5)
		for _, image := range append(images, c.copyDisk(nodeID)) {
			c.crashNode(nodeID)
			c.nodes[nodeID].disk, c.markers[nodeID] = image, cloneMarker(marker)
			c.startNode(nodeID)
			c.requireKeys(filterKeys(keys, c.plan.Intervals[0].Partition.Interval()), nodeID)
		}
	})
}

func TestReplacedRecordsAreQuarantinedOnlyIfTheSnapshotLacksTheirWrites(t *testing.T) {
	for name, hasOwnWrite := range map[string]bool{"prefix": false, "deposed leader": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				replacedID, otherIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
				if hasOwnWrite {
					c.replaceUncommittedPut()
				} else {
					c.putKeys("key", 3)
					replacedID, otherIDs[0] = otherIDs[0], replacedID
					c.isolateNode(replacedID)
					c.putKeys("later", 3)
				}
				c.requireKeys(c.putKeys("last", 1), otherIDs...)
				c.crashNode(otherIDs[0])
				c.rebootNode(otherIDs[1])
				rebuilt := c.recoverWithout(nil)[0]
				require.Equal(t, otherIDs[1], getSourceID(rebuilt))
				c.addReplicas(rebuilt, replacedID)
				names, _ := c.nodes[replacedID].disk.List("store/" + storage.QuarantineDirectory) // The directory may be absent.
				require.Equal(t, hasOwnWrite, len(names) > 0)
				require.Empty(t, c.nodes[replacedID].retained.listSpans())
			})
		})
	}
}

func TestMissingVoterOfAReplacedPartitionDoesNotDelayReadiness(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node, replaced, rebuilt := c.nodes[4], pb.NewDescriptor(7, position.All(), []uint64{1, 2, 4}), pb.NewDescriptor(8, position.All(), []uint64{1})
		rebuilt.Epoch, rebuilt.Recoveries = 1<<pb.TimelineEpochBits, []*pb.RecoveryRecord{{Timeline: 1}}
		time.Sleep(10 * time.Second)
		node.ObserveDescriptors([]*pb.Descriptor{replaced})
		require.False(t, node.IsReady())
		c.directoryRoute.Store(&pb.Route{Partition: rebuilt})
		require.True(t, node.IsReady())
	})
}

func TestReplacedReplicaThatDiffersIsQuarantinedAndNeverContinues(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		c.requireKeys(keys, 2, 3)
		c.crashNode(1)
		c.isolateNode(3)
		_, err := callReplica(t.Context(), c.nodes[3].executor, firstPartitionID, func(l *loop, r *replica, done func(bool, error)) {
			l.lifecycle.quarantineReplica(r, "it differs", func() { done(true, nil) })
		})
		require.NoError(t, err)
		rebuilt := c.recoverWithout(nil)[0]
		require.Equal(t, pb.Quorum_QUORUM_LOST, rebuilt.Quorum)
		report, err := c.nodes[3].ReportSpans(t.Context())
		require.NoError(t, err)
		require.Empty(t, report.Spans)
		c.addReplicas(rebuilt, 3)
		c.requireKeys(keys, 3)
		names, err := c.nodes[3].disk.List("store/" + storage.QuarantineDirectory)
		require.NoError(t, err)
		require.NotEmpty(t, names)
	})
}

// appendEntries adds normal entries with data to the log of the sealed or stopped first partition.
func appendEntries(log *raftlog.Log, data ...[]byte) {
	stored := log.OpenGroup(log.ListGroups()[0])
	for _, encoded := range data {
		lastIndex, _ := stored.LastIndex() // Neither call fails.
		lastTerm, _ := stored.Term(lastIndex)
		stored.Append(nil, []*raftpb.Entry{{Term: &lastTerm, Index: new(lastIndex + 1), Data: encoded}})
	}
}

// restartWithEntries restarts nodeID, which is cut off, with further uncommitted entries.
func (c *testCluster) restartWithEntries(nodeID uint64, data ...[]byte) {
	c.crashNode(nodeID)
	c.nodes[nodeID].beforeStart = func(config Config) { appendEntries(config.Log, data...) }
	c.startNode(nodeID)
	time.Sleep(time.Second)
}

func TestPlanFollowsEveryChangeOfTheDescriptorInALog(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys := c.isolateWithKeys()
		midpoint, _ := position.All().FindMidpoint()
		c.restartWithEntries(3, pb.Marshal(&pb.Command{FailedCheck: &pb.FailedCheck{Time: 1}}), pb.Marshal(&pb.Command{ReadOnly: &pb.ReadOnlyRequest{Epoch: 2, IsReadOnly: true}}),
			pb.Marshal(&pb.Command{Split: &pb.Split{Epoch: 3, Position: midpoint.Encode(), RightPartitionId: 9}}))
		rebuilt := c.recoverWithout([]uint64{1, 2})
		require.Len(t, rebuilt, 2)
		c.requireKeys(keys, 3)
		for _, side := range rebuilt {
			require.True(t, side.Partition.IsReadOnly)
			require.Len(t, side.Partition.FailedChecks, 1)
		}
	})
}

func TestIntervalWhoseSourceCannotApplyItsLogWaitsForAnotherRecovery(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys := c.isolateWithKeys()
		c.crashNode(1)
		c.markers[3] = &lineage.Marker{}
		c.restartWithEntries(3, []byte("no command"))
		c.sealNode(2)
		first := c.recoverWithout(nil)[0]
		require.Equal(t, pb.Quorum_QUORUM_PRESENT, first.Quorum)
		require.Equal(t, uint64(3), getSourceID(first))
		c.crashNode(3)
		c.startNode(3)
		require.Nil(t, c.getReport(3, first.Partition.PartitionId))
		second := c.recoverWithout(nil, c.plan.ListRoutes()...)
		require.Equal(t, pb.Quorum_QUORUM_LOST, second[0].Quorum)
		c.requireRebuiltKeys(second, keys)
	})
}
