package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fillNodes sets each node's capacity so that its replicas use usedFraction of it.
func (s *simulation) fillNodes(usedFraction float64) {
	for i, size := range s.listSizes() {
		s.Nodes[i].CapacityBytes = uint64(size / usedFraction)
	}
}

func (s *simulation) countUnrepaired(partitions []Partition) (count int) {
	for _, p := range partitions {
		count += toInt(slices.ContainsFunc(p.NodeIDs, func(nodeID uint64) bool { return s.getNode(nodeID).IsDown }))
	}
	return count
}

func TestRepairOfALostZoneLeavesHeadroom(t *testing.T) {
	for _, nodeCount := range []int{6, 9, 60} {
		for usedFraction, shouldFit := range map[float64]bool{0.5: true, 0.7: false, 0.95: false} {
			s := newSimulation(nodeCount, 20*nodeCount, "a", "b", "c")
			s.IsBalancing = false
			s.fillNodes(usedFraction)
			s.destroyZone("c")
			s.settle(t)
			for _, n := range s.Nodes {
				if !n.IsDown {
					require.GreaterOrEqual(t, float64(n.AvailableBytes)/float64(n.CapacityBytes), min(headroomFraction, 0.999-usedFraction), "node %d of %d", n.ID, nodeCount)
				}
			}
			unrepairedCount := s.countUnrepaired(s.getDataPartitions())
			require.Equal(t, shouldFit, unrepairedCount == 0, "%d nodes, %v used", nodeCount, usedFraction)
			assert.Equal(t, unrepairedCount, Plan(s.State).WithheldRepairCount)
			assert.Zero(t, s.countUnrepaired(s.Partitions[:1])*toInt(nodeCount > 6), "the system partition needs no room")

			s.addNodes(nodeCount)
			s.settle(t)
			assert.Zero(t, s.countUnrepaired(s.Partitions))
			assert.Zero(t, Plan(s.State).WithheldRepairCount)
		}
	}
}

func TestRepairOfAWidespreadLossWithoutZonesLeavesHeadroom(t *testing.T) {
	for name, lostIDs := range map[string][]uint64{"ring": {1, 2, 3}, "scattered": {1, 5, 9}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulationWith(initialPlacements[name], 1, 12, 240)
			s.IsBalancing = false
			s.fillNodes(0.8)
			for _, nodeID := range lostIDs {
				s.destroyNode(nodeID)
			}
			s.settle(t)
			assert.NotZero(t, Plan(s.State).WithheldRepairCount)
			for _, n := range s.Nodes {
				assert.True(t, n.IsDown || float64(n.AvailableBytes) >= headroomFraction*float64(n.CapacityBytes), "node %d", n.ID)
			}
		})
	}
}

func TestHeadroomAppliesOnlyToAVoterThatLeavesItsZone(t *testing.T) {
	const gibibyte = 1 << 30
	for name, test := range map[string]struct {
		target                    Node
		isRepaired, isNamedAsFull bool
	}{
		"same zone, little room":  {Node{Zone: "c", CapacityBytes: 100 * gibibyte, AvailableBytes: 2 * gibibyte}, true, false},
		"other zone, little room": {Node{Zone: "a", CapacityBytes: 100 * gibibyte, AvailableBytes: 10 * gibibyte}, false, true},
		"other zone, enough room": {Node{Zone: "a", CapacityBytes: 100 * gibibyte, AvailableBytes: 12 * gibibyte}, true, false},
		"other zone, no report":   {Node{Zone: "a", IsUnreported: true}, false, false},
	} {
		for _, interruptedNodeID := range []uint64{0, 3} {
			state := newRepairState([]uint64{1, 2, 5})
			test.target.ID, state.Partitions[0].InterruptedNodeID = 3, interruptedNodeID
			state.Nodes[0].Zone, state.Nodes[1].Zone, state.Nodes[2], state.Nodes[3].IsDown, state.Nodes[4].Zone = "a", "b", test.target, true, "c"
			plan := Plan(state)
			assert.Len(t, plan.Actions, toInt(test.isRepaired), name)
			assert.Equal(t, toInt(test.isNamedAsFull), plan.WithheldRepairCount, name)
		}
	}
}

func TestRepairOfOneNodeFillsNoDisk(t *testing.T) {
	s := newSimulation(4, 80)
	s.IsBalancing = false
	s.fillNodes(0.8)
	s.destroyNode(1)
	s.settle(t)
	for _, n := range s.Nodes[1:] {
		assert.NotZero(t, n.AvailableBytes, "node %d", n.ID)
	}
	unrepairedCount := s.countUnrepaired(s.getDataPartitions())
	assert.InDelta(t, 15, unrepairedCount, 5, "of 60 replicas, about 45 fit")
	assert.Equal(t, unrepairedCount, Plan(s.State).WithheldRepairCount)
	s.addNodes(1)
	s.settle(t)
	assert.Zero(t, s.countUnrepaired(s.Partitions))
}

func TestDrainFillsNoDisk(t *testing.T) {
	s := newSimulation(4, 80)
	s.IsBalancing = false
	s.fillNodes(0.8)
	s.getNode(1).IsEvacuated = true
	s.settle(t)
	for _, n := range s.Nodes {
		assert.NotZero(t, n.AvailableBytes, "node %d", n.ID)
	}
	assert.Equal(t, s.countEvacuatedReplicas(), Plan(s.State).WithheldRepairCount)
}
