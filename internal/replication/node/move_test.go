package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// Node 1 has the longest log, and alone knows that it has become a learner. Node 3 is lost, so nodes
// 2 and 4 have no majority of the old voters without node 1.
func TestDemotedReplicaEndsTheJointConfigurationOfTheOthers(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		moving, err := statemachine.StartMove(pb.NewDescriptor(firstPartitionID, position.All(), []uint64{1, 2, 3}), &pb.MoveRequest{AddNodeId: 4, RemoveNodeId: 1})
		require.NoError(t, err)
		joint := statemachine.EnterJoint(moving)
		for nodeID := range c.nodes {
			c.crashNode(nodeID)
		}
		c.lostNodes.Store(uint64(3), true)
		for _, nodeID := range []uint64{1, 2, 4} {
			c.nodes[nodeID].disk = vfs.NewCrashableMem()
			state := statemachine.New(joint)
			if nodeID == 1 {
				require.True(t, state.ApplyDescriptor(statemachine.LeaveJoint(joint)))
				state.SetApplied(state.AppliedIndex()+1, state.AppliedTerm())
			}
			engine, err := storage.Open(storage.Options{FS: c.nodes[nodeID].disk, Directory: "store", MemorySize: 16 << 20})
			require.NoError(t, err)
			metadata := state.EncodeMetadata()
			metadata[inheritedSequenceName] = []byte{1} // The replica is complete at the node's first start.
			require.NoError(t, engine.Replace(storage.Replacement{PartitionID: firstPartitionID, Metadata: metadata}))
			require.NoError(t, engine.Close())
			c.startNode(nodeID)
		}
		require.ElementsMatch(t, []uint64{2, 3, 4}, c.waitForMove(firstPartitionID))
		c.requireKeys(c.putKeys("key", 3), 2, 4)
	})
}

func TestMoveEndsAfterLossOfAnyParticipantAtAnyStage(t *testing.T) {
	for _, stage := range []statemachine.MoveStage{statemachine.StageCatchingUp, statemachine.StageJoint, statemachine.StageDemoted} {
		for _, removedID := range []uint64{1, 2} { // Node 1 leads.
			for lostID := uint64(1); lostID <= 4; lostID++ {
				t.Run(fmt.Sprintf("stage=%d/removed=%d/lost=%d", stage, removedID, lostID), func(t *testing.T) {
					runCluster(t, 4, func(_ *testing.T, c *testCluster) { interruptMove(c, stage, removedID, lostID) })
				})
			}
		}
	}
}

func interruptMove(c *testCluster, stage statemachine.MoveStage, removedID, lostID uint64) {
	keys := c.putKeys("before", 5)
	c.startMove(firstPartitionID, 4, removedID)
	c.waitUntil("the move reaches the stage", func() bool {
		return slices.ContainsFunc([]uint64{1, 2, 3, 4}, func(nodeID uint64) bool {
			report := c.getReport(nodeID, firstPartitionID)
			return report != nil && statemachine.GetMoveStage(report.Route.Partition) == stage
		})
	})
	c.crashNode(lostID)
	members := c.waitForMove(firstPartitionID)
	require.Len(c.t, members, pb.ReplicationFactor)
	// Only the leader that added the learner can exempt it from waiting for the lost voter.
	isRolledBack := stage == statemachine.StageCatchingUp && (lostID == 4 || lostID == 1)
	require.Equal(c.t, !isRolledBack, slices.Contains(members, 4))
	keys = append(keys, c.putKeys("after", 5)...)
	c.startNode(lostID)
	c.requireKeys(keys, members...)
	for nodeID := range c.nodes {
		if !slices.Contains(members, nodeID) {
			c.waitForRemoval(nodeID)
		}
	}
}

func TestReplicaMovesAwayAndBack(t *testing.T) {
	runCluster(t, 4, func(_ *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		for _, move := range [][2]uint64{{4, 1}, {1, 4}, {4, 2}, {2, 3}} {
			c.startMove(firstPartitionID, move[0], move[1])
			c.requireKeys(keys, c.waitForMove(firstPartitionID)...)
		}
	})
}

func TestPageAfterRemovalIsRefused(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		reader, err := c.nodes[2].WaitForBarrier(t.Context(), position.Start())
		require.NoError(t, err)
		c.startMove(firstPartitionID, 4, 2)
		c.waitForRemoval(2)
		_, _, _, err = reader.ReadPage(position.All(), storage.PageOptions{})
		require.True(t, pb.HasCode(err, pb.Code_CODE_NOT_OWNER), "error: %v", err)
		require.Nil(t, pb.ToError(err).Routes[0].Partition.FindMemberOnNode(2))
		_, err = reader.readKeys(t.Context(), &pb.GetRequest{Keys: [][]byte{[]byte(keys[0])}})
		require.True(t, pb.HasCode(err, pb.Code_CODE_NOT_OWNER), "error of a point read: %v", err)
	})
}

func TestPageAfterSplitEndsAtTheNewBound(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putKeys("key", 20)
		node := c.nodes[c.waitForLeader(firstPartitionID).LeaderNodeId]
		reader, err := node.WaitForBarrier(t.Context(), position.Start())
		require.NoError(t, err)
		bound := c.splitFirstPartition().Left.Partition.Interval().End
		for from := position.Start(); from != bound; {
			body, next, _, err := reader.ReadPage(position.Interval{Start: from, End: position.End()}, storage.PageOptions{})
			require.NoError(t, err)
			body.Release()
			require.False(t, bound.Less(next), "next %v is past the bound %v", next, bound)
			from = next
		}
		_, _, _, err = reader.ReadPage(position.Interval{Start: bound, End: position.End()}, storage.PageOptions{})
		require.True(t, pb.HasCode(err, pb.Code_CODE_NOT_OWNER), "error: %v", err)
	})
}

func TestPartitionSplitsBySize(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.splitSize.Store(256 << 10)
		for i := range 100 {
			c.write(c.newPut(fmt.Sprint("key", i), strings.Repeat("x", 10<<10)))
		}
		time.Sleep(30 * time.Second)
		reports := c.nodes[1].ListReplicas()
		require.GreaterOrEqual(t, len(reports), 4)
		require.LessOrEqual(t, len(reports), 12)
	})
}

func TestAutomaticSizeSplitsAWidePartitionAtItsMidpoint(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.splitSize.Store(0)
		leader := c.nodes[c.waitForLeader(firstPartitionID).LeaderNodeId]
		time.Sleep(5 * time.Second)
		require.Len(t, leader.ListReplicas(), 1)
		leader.executor.post(func(l *loop) { l.replicas.find(firstPartitionID).size.FinishEstimate(100 << 20) })
		time.Sleep(30 * time.Second)
		require.Len(t, leader.ListReplicas(), 2)
		require.InDelta(t, 0.5, c.waitForLeader(firstPartitionID).Partition.Interval().Fraction(), 1e-9)
	})
}

func TestOneRecordAboveSplitSizeSplitsNothing(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.splitSize.Store(1 << 10)
		c.write(c.newPut("key", strings.Repeat("v", 8<<10)))
		time.Sleep(time.Minute)
		require.Len(t, c.nodes[1].ListReplicas(), 1)
	})
}

func TestPartitionSplitsByLoad(t *testing.T) {
	// 50 keys with values of largeSize exceed a sixteenth of splitSize, and 170 stay below splitSize.
	const splitSize, largeSize = 1 << 20, 2 << 10
	for name, test := range map[string]struct{ keyCount, valueSize, expectedCount int }{
		"hot tag": {50, largeSize, 2}, "hot key": {1, splitSize / 8, 1}, "sequential keys": {1000, largeSize, 1}, "small partition": {50, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.splitSize.Store(splitSize)
				for i := 0; i < 170 && len(c.nodes[1].ListReplicas()) == 1; i++ {
					request := c.newPut(fmt.Sprintf("{hot}%03d", i%test.keyCount), "")
					for ordinal := uint32(1); ordinal < 100; ordinal++ {
						request.Mutations = append(request.Mutations, &pb.Mutation{Key: request.Mutations[0].Key, Ordinal: ordinal})
					}
					request.Mutations[len(request.Mutations)-1].Value = make([]byte, test.valueSize)
					c.write(request)
					time.Sleep(100 * time.Millisecond)
				}
				require.Len(t, c.nodes[1].ListReplicas(), test.expectedCount)
				if bound := c.waitForLeader(firstPartitionID).Partition.Interval().End; !bound.IsEnd() {
					require.Equal(t, position.HashKey([]byte("hot")), bound.Hash())
				}
			})
		})
	}
}

// loseKey deletes key from one replica's storage, behind Raft's back.
func (c *testCluster) loseKey(nodeID uint64, key string) {
	node := c.nodes[nodeID]
	c.getValue(nodeID, key) // The read commits the pending batch.
	batch := node.config.Engine.NewBatch()
	batch.Delete(storage.KeyspaceData, position.HashKey([]byte(key)), []byte(key))
	require.NoError(c.t, batch.Commit())
}

func (c *testCluster) checkPartition() *pb.CheckResponse {
	target := c.getTarget(c.waitForLeader(firstPartitionID).LeaderNodeId)
	response, err := wire.MethodCheck.Call(c.t.Context(), c.pool, target, &pb.PartitionRequest{PartitionId: firstPartitionID})
	require.NoError(c.t, err)
	return response
}

func TestCheckRebuildsTheMinorityReplicaAndKeepsItsData(t *testing.T) {
	for corruptID := uint64(1); corruptID <= 2; corruptID++ { // Node 1 leads.
		t.Run(fmt.Sprint("node=", corruptID), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				keys := c.putKeys("key", 10)
				require.False(t, c.checkPartition().HasDifference)
				c.loseKey(corruptID, keys[3])
				require.Equal(t, []uint64{corruptID}, c.checkPartition().MinorityNodeIds)
				require.Len(t, c.nodes[corruptID].ListAlarms(), 1)
				c.requireKeys(keys, corruptID)
				require.False(t, c.checkPartition().HasDifference)
				names, err := c.nodes[corruptID].disk.List("store/set-aside")
				require.NoError(t, err)
				require.Len(t, names, 2, "the records and their history")
				for nodeID, node := range c.nodes {
					require.Empty(t, node.ListAlarms(), "node %d after the rebuild", nodeID)
				}
			})
		})
	}
}

func TestBackgroundCheckFindsALostKey(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		c.requireKeys(keys, 3)
		c.loseKey(3, keys[0])
		time.Sleep(2*c.GetCheckInterval() + time.Minute)
		c.requireKeys(keys, 3)
	})
}

// The duration is virtual, so it is exact on any machine.
func TestMovingTheLeaderBarelyDelaysWrites(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		for addedID := uint64(4); c.sequence.Load() < 400; {
			removedID := c.waitForLeader(firstPartitionID).LeaderNodeId
			c.startMove(firstPartitionID, addedID, removedID)
			for range 40 {
				startTime := time.Now()
				c.write(c.newPut("key", "value"))
				require.Less(t, time.Since(startTime), group.TickInterval)
			}
			c.waitForRemoval(removedID)
			addedID = removedID
		}
	})
}
