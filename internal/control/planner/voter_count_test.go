package planner

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// listZoneCounts returns the numbers of p's voters in each zone, in ascending order.
func (s *simulation) listZoneCounts(p Partition) []int {
	counts := map[string]int{}
	for _, nodeID := range p.NodeIDs {
		counts[s.getNode(nodeID).Zone]++
	}
	return slices.Sorted(maps.Values(counts))
}

func (s *simulation) requireZoneCounts(t *testing.T, expected ...int) {
	t.Helper()
	for _, p := range s.getDataPartitions() {
		require.Equal(t, expected, s.listZoneCounts(p), "partition %d", p.ID)
	}
}

func TestReplicaCountChangesEitherWay(t *testing.T) {
	for _, nodeCount := range []int{5, 6, 9, 60} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			s := newSimulation(nodeCount, 6*nodeCount, "a", "b", "c")
			s.IsBalancing, s.ReplicaCount = false, 5
			s.settle(t)
			s.requireZoneCounts(t, 1, 2, 2)
			assert.Equal(t, 2*6*nodeCount, s.moveCount)
			s.IsBalancing = true
			s.settle(t)
			s.requireZoneCounts(t, 1, 2, 2)
			assert.Less(t, computeDeviation(s.listSizes()), 0.1)
			assert.LessOrEqual(t, s.getMaxPeerCount(), PeerLimit)

			s.IsBalancing, s.ReplicaCount = false, 3
			s.settle(t)
			s.requireZoneCounts(t, 1, 1, 1)
			assert.Zero(t, s.movedSize)
			assert.Len(t, s.Partitions[0].NodeIDs, 5)
		})
	}
}

func TestFiveVotersKeepADeadOneUntilItCanBeReplaced(t *testing.T) {
	s := newSimulation(5, 10, "a", "b", "c")
	s.ReplicaCount = 5
	s.settle(t)
	s.destroyNode(3)
	s.settle(t)
	s.requireZoneCounts(t, 1, 2, 2)
	s.addNodes(1)
	s.settle(t)
	s.requireZoneCounts(t, 1, 2, 2)
	assert.Zero(t, s.countEvacuatedReplicas())
}

func TestEnlargementLeavesHeadroom(t *testing.T) {
	s := newSimulation(9, 90, "a", "b", "c")
	s.fillNodes(0.7)
	s.IsBalancing, s.ReplicaCount = false, 5
	s.settle(t)
	smallCount := 0
	for _, p := range s.getDataPartitions() {
		require.Contains(t, [][]int{{1, 1, 1}, {1, 2, 2}}, s.listZoneCounts(p))
		smallCount += toInt(len(p.NodeIDs) == 3)
	}
	assert.NotZero(t, smallCount)
	assert.Equal(t, smallCount, Plan(s.State).WithheldRepairCount)
	for _, n := range s.Nodes {
		assert.GreaterOrEqual(t, float64(n.AvailableBytes), headroomFraction*float64(n.CapacityBytes), "node %d", n.ID)
	}
}

func TestVoterCountNeverLowersAvailability(t *testing.T) {
	for name, test := range map[string]struct {
		zones                      string
		voterIDs, downIDs, deadIDs []uint64
		expected                   []Move
	}{
		"all voters are up":                     {"abcab", []uint64{1, 2, 3}, nil, nil, []Move{{AddNodeID: 4}}},
		"a voter is down":                       {"abcabc", []uint64{1, 2, 3}, []uint64{3}, nil, nil},
		"the fifth node is down":                {"abcab", []uint64{1, 2, 3}, []uint64{5}, nil, nil},
		"one zone would have three voters":      {"abcaa", []uint64{1, 2, 3}, nil, nil, nil},
		"only one zone has nodes that are up":   {"abcaabc", []uint64{1, 2, 3}, []uint64{6, 7}, nil, nil},
		"four voters, one down, and a fifth":    {"abcab", []uint64{1, 2, 3, 4}, []uint64{3}, nil, []Move{{AddNodeID: 5}}},
		"four voters, one down, and no fifth":   {"abcab", []uint64{1, 2, 3, 4}, []uint64{3, 5}, nil, []Move{{RemoveNodeID: 3}}},
		"four voters, one dead, and no target":  {"abcabc", []uint64{1, 2, 3, 4}, []uint64{5, 6}, []uint64{3}, []Move{{RemoveNodeID: 3}}},
		"four voters, one dead, and one target": {"abcabc", []uint64{1, 2, 3, 4}, []uint64{5}, []uint64{3}, []Move{{AddNodeID: 6}}},
	} {
		for _, partitionID := range []uint64{pb.SystemPartitionID, 2} {
			state := State{ReplicaCount: 5, MaxMovesPerNode: 2, Partitions: []Partition{{ID: partitionID, NodeIDs: test.voterIDs, LeaderNodeID: 1}}}
			for i, zone := range test.zones {
				nodeID := uint64(i + 1)
				isDead := slices.Contains(test.deadIDs, nodeID)
				state.Nodes = append(state.Nodes, Node{ID: nodeID, Zone: string(zone), IsDown: isDead || slices.Contains(test.downIDs, nodeID), IsEvacuated: isDead})
			}
			if partitionID == pb.SystemPartitionID {
				state.ReplicaCount = 3
			}
			expected := test.expected
			if state.ReplicaCount == 5 && test.zones == "abcaa" {
				expected = []Move{{AddNodeID: 4}} // The setting asks for it.
			}
			var moves []Move
			for _, action := range Plan(state).Actions {
				moves = append(moves, action.Move)
			}
			assert.Equal(t, expected, moves, "%s, partition %d", name, partitionID)
		}
	}
}

func TestEachPartitionChangesBetweenThreeAndFiveVotersInOneAction(t *testing.T) {
	for _, maxMoves := range []int{1, 2} {
		s := newSimulation(9, 90, "a", "b", "c")
		s.IsBalancing, s.AllowsSecondMove, s.MaxMovesPerNode = false, true, maxMoves
		for _, zoneCounts := range [][]int{{1, 2, 2}, {1, 1, 1}} {
			s.ReplicaCount = zoneCounts[0] + zoneCounts[1] + zoneCounts[2]
			s.electLeaders()
			actions := Plan(s.State).Actions
			require.NotEmpty(t, actions)
			for _, action := range actions {
				require.NotZero(t, action.SecondMove, "%+v", action)
			}
			s.settle(t)
			s.requireZoneCounts(t, zoneCounts...)
		}
	}
}

func TestAnyClusterSettlesWithAnOddVoterCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := drawSimulation(t, 3, 16, 60)
		s.AllowsSecondMove = rapid.Bool().Draw(t, "allowsSecondMove")
		s.assignRacks(rapid.IntRange(0, 3).Draw(t, "racks"))
		if rapid.Bool().Draw(t, "isSmall") {
			s.fillNodes(0.6)
		}
		for range rapid.IntRange(1, 6).Draw(t, "events") {
			n := &s.Nodes[rapid.IntRange(0, len(s.Nodes)-1).Draw(t, "node")]
			switch rapid.IntRange(0, 4).Draw(t, "event") {
			case 0:
				s.addNodes(1)
			case 1:
				n.IsDown = !n.IsDown
			case 2:
				s.destroyNode(n.ID)
			}
			s.ReplicaCount = rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")
			s.settle(t)
			for _, p := range s.Partitions {
				require.Contains(t, []int{3, 5}, len(p.NodeIDs), "partition %d", p.ID)
			}
		}
	})
}
