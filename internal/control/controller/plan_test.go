package controller

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/control/planner"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

func TestDecommissionedNodeThatStillRunsVotesAndGetsNoReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, table := startController(t, newStore(t))
		_, err := c.HandleReport(t.Context(), &pb.NodeReport{Node: makeRecord(4)})
		require.NoError(t, err)
		_, err = c.Drain(t.Context(), &pb.NodeRequest{NodeId: 4})
		require.NoError(t, err)
		sendLevelReports(t, c, make([]nodeLevels, 4)...)
		require.True(t, table.GetNode(4).IsRemoved())

		state, isDue := (&planLoop{Controller: c, advisor: health.NewAdvisor(), referenceTime: time.Now()}).captureState(0)
		require.True(t, isDue)
		// A late move has given it a replica, without which the partition has no quorum.
		state.Partitions = []planner.Partition{{ID: 2, NodeIDs: []uint64{1, 4}, LeaderNodeID: 1}}
		require.NotEmpty(t, planner.Plan(state).Actions)

		// The partition lacks a voter, and the only node without one may be wiped at any time.
		state.Nodes = append(state.Nodes[:2], state.Nodes[3])
		state.Partitions = []planner.Partition{{ID: 2, NodeIDs: []uint64{1, 2}, LeaderNodeID: 1}}
		require.Empty(t, planner.Plan(state).Actions)
	})
}

func TestPlannerLearnsThatANodeIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		_, err := c.HandleReport(t.Context(), &pb.NodeReport{Node: makeRecord(4), Health: &pb.HealthReport{IsBusy: true}})
		require.NoError(t, err)
		state, _ := (&planLoop{Controller: c, advisor: health.NewAdvisor(), referenceTime: time.Now()}).captureState(0)
		require.Len(t, state.Nodes, 4)
		for _, node := range state.Nodes {
			require.Equal(t, node.ID == 4, node.IsBusy, "node %d", node.ID)
		}
	})
}

func TestTargetOfARolledBackMoveIsPreferredOnlyAfterAChangeOfLeader(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := startController(t, newStore(t))
			_, err := c.HandleReport(t.Context(), &pb.NodeReport{Node: makeRecord(4)})
			require.NoError(t, err)
			route := makeRoute(2, position.All())
			moving, err := statemachine.StartMove(route.Partition, &pb.MoveRequest{AddNodeId: 4, RemoveNodeId: 3})
			require.NoError(t, err)
			rolledBack := &pb.Route{Partition: statemachine.EndMove(moving), Term: route.Term, LeaderNodeId: route.LeaderNodeId}
			var expectedNodeID uint64
			if hasNewLeader {
				rolledBack.Term, expectedNodeID = route.Term+1, 4
			}

			c.mu.Lock()
			defer c.mu.Unlock()
			c.mergeRouteLocked(route)
			c.mergeRouteLocked(&pb.Route{Partition: moving, Term: route.Term, LeaderNodeId: route.LeaderNodeId})
			c.mergeRouteLocked(rolledBack)
			partition := c.partitionsByID[moving.PartitionId]
			require.Equal(t, expectedNodeID, partition.describe(time.Now()).InterruptedNodeID)
			require.Equal(t, !hasNewLeader, time.Now().Before(c.nodes[4].impairedUntil))
			require.Zero(t, partition.describe(time.Now().Add(blockDuration+resumptionDuration)).InterruptedNodeID)
		})
	}
}

func TestPlannerIgnoresANodeWhoseJoinIsNotCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		c, _ := startController(t, store)
		store.startTerm()
		_, err := c.Register(t.Context(), makeRecord(4))
		require.Error(t, err)
		state, _ := (&planLoop{Controller: c, advisor: health.NewAdvisor(), referenceTime: time.Now()}).captureState(0)
		require.Len(t, state.Nodes, 3)
	})
}

func TestActionsBeyondOneBurstStartAtTheLimitedRateUntilTheNextPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const actionCount, spacing = 1000, 2 * time.Second
		c, _ := startController(t, newStore(t))
		loop := &planLoop{Controller: c, actionLimiter: rate.NewLimiter(maxActionsPerSecond, maxActionsPerSecond)}
		var actions []planner.Action
		var partitions []*partitionState
		c.mu.Lock()
		for index := range uint64(actionCount) {
			route := makeRoute(index+100, position.Segment(index, actionCount))
			partition := &partitionState{route: route, plannedEpoch: route.Partition.Epoch}
			c.partitionsByID[index+100], partitions = partition, append(partitions, partition)
			actions = append(actions, planner.Action{PartitionID: index + 100, LeaderNodeID: 1})
		}
		c.mu.Unlock()
		startTime := time.Now()
		require.NoError(t, loop.startActionsDuring(t.Context(), actions, spacing))
		require.Equal(t, spacing, time.Since(startTime))
		loop.actions.Wait()
		startedCount := slices.IndexFunc(partitions, func(partition *partitionState) bool { return partition.requested.LeaderNodeID == 0 })
		require.InDelta(t, 3*maxActionsPerSecond, startedCount, 20)
	})
}
