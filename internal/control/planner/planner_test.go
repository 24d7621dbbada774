package planner

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestInitialPlacementIsEvenAndSeparatesZones(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 5, 6, 9, 16, 96, 600} {
		for name, place := range initialPlacements {
			t.Run(fmt.Sprintf("%s/nodes=%d", name, nodeCount), func(t *testing.T) {
				var zones []string
				if nodeCount%3 == 0 {
					zones = []string{"a", "b", "c"}
				}
				s := newSimulationWith(place, 1, nodeCount, 6*nodeCount, zones...)
				assert.Equal(t, slices.Repeat([]float64{18}, nodeCount), s.listReplicaCounts())
				assert.LessOrEqual(t, slices.Max(s.listLeaderCounts()), 7.0)
				assert.GreaterOrEqual(t, slices.Min(s.listLeaderCounts()), 5.0)
				assert.LessOrEqual(t, s.getMaxPeerCount(), 2*initialCopysetsPerNode)
				assert.Len(t, s.Partitions[0].NodeIDs, countSystemVoters(nodeCount))
				if zones != nil {
					assert.Equal(t, 3, s.countZones())
				}
				for i := range s.Partitions {
					s.Partitions[i].Size = 0
				}
				s.settle(t)
				assert.Zero(t, s.moveCount, "moves in a new cluster")
			})
		}
	}
}

// Initial members that run different builds must agree, so this result must never change.
func TestInitialPlacementIsStable(t *testing.T) {
	nodes := []Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}, {ID: 3, Zone: "c"}, {ID: 4, Zone: "a"}, {ID: 5}}
	assert.Equal(t, "[1 2 3 5 4] [[4 5 2] [3 1 5] [2 3 4] [1 2 3]]", fmt.Sprint(PlaceSystemPartition(nodes), PlaceScattered(nodes, 4)))
}

func TestLargeClusterGrowsAndLosesAZone(t *testing.T) {
	t.Parallel()
	s := newSimulation(667, 50_000, "a", "b", "c")
	s.MaxMovesPerNode = 8
	checkSettled := func(event string, maxMovedShare float64) {
		s.settle(t)
		s.log(t, event)
		assert.Less(t, computeDeviation(s.listSizes()), 0.1, event)
		assert.Less(t, computeDeviation(s.listLeaderCounts()), 0.15, event)
		assert.LessOrEqual(t, s.getMaxPeerCount(), relaxedPeerLimit, event)
		assert.Less(t, s.movedSize/s.getTotalSize(), maxMovedShare, event)
		assert.Zero(t, s.countEvacuatedReplicas(), event)
	}
	checkSettled("bootstrap", 0.01)
	// Each event must move a third of the bytes.
	s.addNodes(333)
	checkSettled("growth by half to 1,000 nodes", 0.36)
	assert.Equal(t, 3, s.countZones())
	s.destroyZone("a")
	checkSettled("loss of a zone", 0.37)
	assert.Equal(t, 2, s.countZones())
}

func TestPeerCountsStayBoundedWhileNodesAreReplaced(t *testing.T) {
	t.Parallel()
	s := newSimulation(60, 1200, "a", "b", "c")
	s.MaxMovesPerNode = 8
	for nodeID := uint64(1); nodeID <= 90; nodeID++ {
		s.destroyNode(nodeID)
		s.settle(t)
		s.addNodes(1)
		s.settle(t)
		require.LessOrEqual(t, s.getMaxPeerCount(), PeerLimit+2, "after replacing node %d", nodeID)
		require.Less(t, computeDeviation(s.listSizes()), 0.1, "after replacing node %d", nodeID)
	}
	assert.Equal(t, 3, s.countZones())
}

func TestNewZoneReceivesOneReplicaOfEachPartition(t *testing.T) {
	s := newSimulation(8, 200, "a", "b")
	s.zones = []string{"c"}
	s.addNodes(4)
	s.settle(t)
	assert.Equal(t, 3, s.countZones())
	assert.Less(t, computeDeviation(s.listSizes()), 0.1)
}

func TestRepairRunsWithoutTheBalancerAndWaitsForEvacuation(t *testing.T) {
	s := newSimulation(6, 36)
	s.IsBalancing = false
	s.addNodes(1)
	s.getNode(1).IsDown = true
	s.settle(t)
	assert.Zero(t, s.moveCount+s.transferCount)

	s.destroyNode(1)
	expectedCount := s.countEvacuatedReplicas()
	s.settle(t)
	assert.Equal(t, expectedCount, s.moveCount)
	assert.Zero(t, s.countEvacuatedReplicas())
}

func TestRepairNeedsAQuorumAndATarget(t *testing.T) {
	s := newSimulation(3, 6)
	s.destroyNode(1)
	assert.Empty(t, Plan(State{Nodes: s.Nodes, Partitions: s.Partitions, MaxMovesPerNode: 2}).Actions, "no target")
	s.addNodes(1)
	s.getNode(2).IsDown = true
	assert.Empty(t, Plan(s.State).Actions, "no quorum")
}

func TestRepairUsesAnImpairedNodeOnlyIfThereIsNoOther(t *testing.T) {
	s := newSimulation(3, 6)
	s.addNodes(2)
	s.destroyNode(1)
	s.getNode(4).IsImpaired = true
	s.settle(t)
	assert.Equal(t, []float64{6, 6, 0, 6}, s.listReplicaCounts())
	s.destroyNode(2)
	s.settle(t)
	assert.Equal(t, []float64{6, 6, 6}, s.listReplicaCounts())
}

func TestVoterCountsAreCorrected(t *testing.T) {
	s := newSimulation(4, 2)
	s.Partitions[1].NodeIDs, s.Partitions[2].NodeIDs = []uint64{2}, []uint64{1, 2, 3, 4}
	s.settle(t)
	for _, p := range s.Partitions {
		assert.Len(t, p.NodeIDs, 3, "partition %d", p.ID)
	}
	s.addNodes(1)
	s.settle(t)
	assert.Len(t, s.Partitions[0].NodeIDs, 5)
	s.destroyNode(1)
	s.settle(t)
	assert.Len(t, s.Partitions[0].NodeIDs, 3)
	assert.Zero(t, s.countEvacuatedReplicas())
}

func TestPinnedPartitionsAreRepairedButNotBalanced(t *testing.T) {
	s := newSimulation(3, 18)
	for i := range s.Partitions {
		s.Partitions[i].IsPinned = true
	}
	s.addNodes(1)
	s.settle(t)
	assert.Zero(t, s.moveCount)
	s.getNode(1).IsEvacuated = true
	s.settle(t)
	assert.Zero(t, s.countEvacuatedReplicas())
}

func TestHotPartitionsGetSeparateLeaders(t *testing.T) {
	s := newSimulation(3, 18)
	hot := s.Partitions[1:4]
	for i := range hot {
		hot[i].LeaderNodeID, hot[i].ScanRate = 1, 1e6
	}
	s.settle(t)
	assert.ElementsMatch(t, []uint64{1, 2, 3}, []uint64{hot[0].LeaderNodeID, hot[1].LeaderNodeID, hot[2].LeaderNodeID})
}

func TestSharedPassesTransferNoLeadership(t *testing.T) {
	s := newSimulation(30, 600)
	s.settle(t)
	// Each node serves all jobs from one partition, and the rates of its earlier ones decay.
	nextRates := map[uint64]float64{}
	for i := range s.Partitions[1:] {
		p := &s.Partitions[i+1]
		p.ScanRate = cmp.Or(nextRates[p.LeaderNodeID], 1e5*(1+s.random.Float64()/2))
		nextRates[p.LeaderNodeID] = p.ScanRate / 2
	}
	expected := slices.Clone(s.Partitions)
	s.settle(t)
	assert.Equal(t, expected, s.Partitions)
}

func TestNoiseInSizesDoesNotKeepReplicasMoving(t *testing.T) {
	s := newSimulation(30, 600)
	s.addNodes(15)
	s.settle(t)
	sizes := slices.Clone(s.Partitions)
	moveCount := 0
	for round := range 60 {
		for i := range s.Partitions {
			s.Partitions[i].Size = uint64(float64(sizes[i].Size) * (0.97 + 0.06*s.random.Float64()))
		}
		if s.settle(t); round >= 30 {
			moveCount += s.moveCount
		}
	}
	assert.LessOrEqual(t, moveCount, 3, "moves in the last 30 rounds")
}

func TestAnyClusterSettlesWithEveryReplicaOnALiveNode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := drawSimulation(t, 4, 20, 100)
		for i := range s.Partitions {
			s.Partitions[i].Size >>= s.random.UintN(rapid.SampledFrom([]uint{1, 4, 30}).Draw(t, "skew"))
		}
		s.addNodes(rapid.IntRange(0, 10).Draw(t, "added"))
		s.destroyNode(1)
		s.settle(t)
		require.Zero(t, s.countEvacuatedReplicas())
		for _, p := range s.getDataPartitions() {
			require.Len(t, p.NodeIDs, minVoterCount)
		}
	})
}

func BenchmarkPlan(b *testing.B) {
	s := newSimulation(1000, 50_000, "a", "b", "c")
	s.settle(b)
	run := func(b *testing.B) {
		for b.Loop() {
			Plan(s.State)
		}
	}
	b.Run("grouping", run)
	s.IsGrouping = false
	b.Run("settled", run)
	s.destroyZone("a")
	s.electLeaders()
	b.Run("zone-lost", run)
	s = newSimulation(667, 50_000, "a", "b", "c")
	s.addNodes(333)
	b.Run("growing", run)
	for _, replicaCount := range []int{3, 5} {
		s = newHashedSimulation(PlaceScattered, 1000)
		s.ReplicaCount = replicaCount
		s.settle(b)
		b.Run(fmt.Sprintf("partitions=6000/replicas=%d/grouping", replicaCount), run)
		s.IsGrouping = false
		b.Run(fmt.Sprintf("partitions=6000/replicas=%d/settled", replicaCount), run)
	}
}

func TestSmallClusterMovesOnlyWhatItMust(t *testing.T) {
	s := newSimulation(3, 18)
	for i := range s.Partitions {
		s.Partitions[i].Size = 0
	}
	s.addNodes(2)
	s.settle(t)
	assert.ElementsMatch(t, []float64{10, 11, 11, 11, 11}, s.listReplicaCounts())
	assert.LessOrEqual(t, s.moveCount, 2+22, "2 voters of the system partition, and at most 22 replicas")
}

// Zone a has fewer nodes, so both stay above the mean. Their sizes differ only by estimation errors.
func TestNodesOfASmallZoneExchangeNoReplicasOverASmallDifference(t *testing.T) {
	state := State{MaxMovesPerNode: 2, IsBalancing: true}
	for index, zone := range []string{"a", "a", "b", "b", "b", "c", "c", "c"} {
		state.Nodes = append(state.Nodes, Node{ID: uint64(index + 1), Zone: zone})
	}
	for index := range uint64(60) {
		state.Partitions = append(state.Partitions, Partition{ID: index + 2, NodeIDs: []uint64{1 + index%2, 3 + index%3, 6 + index%3}, Size: 100 << 20})
	}
	for index := range uint64(3) {
		state.Partitions = append(state.Partitions, Partition{ID: index + 100, NodeIDs: []uint64{1, 3 + index, 6 + index}, Size: 1 << 20})
	}
	for _, action := range Plan(state).Actions {
		require.Zero(t, action.Move, action.Reason)
	}
}

func TestRepairReturnsToTheTargetOfAnInterruptedMove(t *testing.T) {
	s := newSimulation(6, 36)
	s.destroyNode(1)
	for _, targetID := range []uint64{4, 5, 6} {
		partitions := []Partition{{ID: 2, NodeIDs: []uint64{1, 2, 3}, LeaderNodeID: 2, InterruptedNodeID: targetID}}
		planTarget := func() uint64 {
			return Plan(State{Nodes: s.Nodes, Partitions: partitions, MaxMovesPerNode: 2}).Actions[0].Move.AddNodeID
		}
		assert.Equal(t, targetID, planTarget())
		s.getNode(targetID).IsDown = true
		assert.NotEqual(t, targetID, planTarget())
		s.getNode(targetID).IsDown = false
	}
}
