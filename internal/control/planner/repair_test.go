package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newRepairState has five nodes, of which the fifth is lost, and partitions of equal size that their first voters lead.
func newRepairState(voters ...[]uint64) State {
	state := State{MaxMovesPerNode: 2, Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5, IsDown: true, IsEvacuated: true}}}
	for i, nodeIDs := range voters {
		state.Partitions = append(state.Partitions, Partition{ID: uint64(i + 2), NodeIDs: nodeIDs, LeaderNodeID: nodeIDs[0], Size: 1 << 30})
	}
	return state
}

func TestRepairAvoidsABusyTargetWhileAnotherStaysNearTheMean(t *testing.T) {
	findTargetID := func(busyNodeIDs []uint64, voters ...[]uint64) uint64 {
		state := newRepairState(append(voters, []uint64{1, 2, 5})...)
		for _, nodeID := range busyNodeIDs {
			state.Nodes[nodeID-1].IsBusy = true
		}
		actions := Plan(state).Actions
		require.Len(t, actions, 1)
		return actions[0].Move.AddNodeID
	}
	// Node 3 has the lower load, and is already a peer of both voters.
	nearMean := [][]uint64{{1, 2, 3}, {1, 2, 3}, {1, 2, 4}, {1, 2, 4}, {1, 2, 4}}
	require.EqualValues(t, 3, findTargetID(nil, nearMean...))
	require.EqualValues(t, 4, findTargetID([]uint64{3}, nearMean...))
	require.EqualValues(t, 3, findTargetID([]uint64{3, 4}, nearMean...))
	// An empty replacement that is busy with its snapshots still comes before a node above the mean.
	require.EqualValues(t, 3, findTargetID([]uint64{3}, []uint64{1, 2, 4}, []uint64{1, 2, 4}, []uint64{1, 2, 4}))
}

func TestNodeInARepairSendsNoBalancingMove(t *testing.T) {
	for name, test := range map[string]struct {
		other       Partition
		isRepairing bool
	}{
		"no other move":           {Partition{NodeIDs: []uint64{1, 2, 3}, LeaderNodeID: 1}, false},
		"sends a balancing move":  {Partition{NodeIDs: []uint64{1, 2, 4}, LeaderNodeID: 1, Move: Move{4, 3}}, false},
		"another node repairs":    {Partition{NodeIDs: []uint64{1, 2, 3}, LeaderNodeID: 2, Move: Move{3, 5}}, false},
		"starts to send a repair": {Partition{NodeIDs: []uint64{1, 2, 5}, LeaderNodeID: 1}, true},
		"sends a repair":          {Partition{NodeIDs: []uint64{1, 2, 3}, LeaderNodeID: 1, Move: Move{3, 5}}, true},
		"sends a missing voter":   {Partition{NodeIDs: []uint64{1, 2, 3}, LeaderNodeID: 1, Move: Move{AddNodeID: 3}}, true},
		"receives a repair":       {Partition{NodeIDs: []uint64{1, 2, 3}, LeaderNodeID: 2, Move: Move{1, 5}}, true},
	} {
		state := newRepairState(slices.Repeat([][]uint64{{1, 2, 3}}, 12)...)
		test.other.ID, test.other.Size = 100, 1<<30
		state.Partitions, state.IsBalancing = append(state.Partitions, test.other), true
		hasBalancingMove := slices.ContainsFunc(Plan(state).Actions, func(a Action) bool { return a.Move != Move{} && a.PartitionID != test.other.ID })
		require.Equal(t, !test.isRepairing, hasBalancingMove, name)
	}
}

func TestRepairUsesASecondProvisionalVoterOnlyWithoutAnotherHealthyTarget(t *testing.T) {
	for name, test := range map[string]struct {
		other          Node
		expectedNodeID uint64
	}{
		"healthy":  {Node{ID: 4}, 4},
		"impaired": {Node{ID: 4, IsImpaired: true}, 3},
		"down":     {Node{ID: 4, IsDown: true}, 3},
	} {
		for _, interruptedNodeID := range []uint64{0, 3} {
			// Node 3 is empty, and so the best target by load.
			state := newRepairState([]uint64{1, 2, 5}, []uint64{1, 2, 4})
			state.Nodes[1].IsProvisional, state.Nodes[2].IsProvisional, state.Nodes[3] = true, true, test.other
			state.Partitions[0].InterruptedNodeID = interruptedNodeID
			actions := Plan(state).Actions
			require.Len(t, actions, 1, name)
			require.Equal(t, Move{test.expectedNodeID, 5}, actions[0].Move, name)
		}
	}
}

func TestOptionalMovesKeepProvisionalNodesInAMinority(t *testing.T) {
	for name, prepare := range map[string]func(s *simulation){
		"balance":         func(*simulation) {},
		"zone separation": func(s *simulation) { s.getNode(4).Zone, s.getNode(5).Zone = "b", "c" },
		"degraded replica": func(s *simulation) {
			s.Nodes[0].IsDegraded, s.Nodes[0].IsImpaired, s.Nodes[1].IsDegraded, s.Nodes[1].IsImpaired = true, true, true, true
		},
	} {
		s := newSimulation(3, 30, "a")
		s.addNodes(2)
		prepare(s)
		countPartitionsOnBoth := func(isProvisional bool) (count int) {
			s.getNode(4).IsProvisional, s.getNode(5).IsProvisional = isProvisional, isProvisional
			s.settle(t)
			for _, p := range s.getDataPartitions() {
				count += toInt(slices.Contains(p.NodeIDs, 4) && slices.Contains(p.NodeIDs, 5))
			}
			return count
		}
		require.Zero(t, countPartitionsOnBoth(true), name)
		require.NotZero(t, countPartitionsOnBoth(false), name)
	}
}
