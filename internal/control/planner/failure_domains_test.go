package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// countSharedRacks returns the number of partitions, the system partition included, that have two voters in one rack.
func (s *simulation) countSharedRacks() (count int) {
	for _, p := range s.Partitions {
		racks := map[[2]string]bool{}
		for _, nodeID := range p.NodeIDs {
			racks[[2]string{s.getNode(nodeID).Zone, s.getNode(nodeID).Rack}] = true
		}
		count += toInt(len(racks) < len(p.NodeIDs))
	}
	return count
}

func TestVotersThatShareAZoneGetDifferentRacks(t *testing.T) {
	for name, change := range map[string]func(s *simulation){
		"five replicas": func(s *simulation) { s.ReplicaCount = 5 },
		"a lost zone":   func(s *simulation) { s.destroyZone("c") },
	} {
		s := newSimulation(36, 216, "a", "b", "c")
		s.assignRacks(3)
		s.settle(t)
		s.IsBalancing = false
		change(s)
		s.settle(t)
		assert.Zero(t, s.countSharedRacks(), name)
		s.IsBalancing = true
		s.settle(t)
		assert.Zero(t, s.countSharedRacks(), name)
		assert.Less(t, computeDeviation(s.listSizes()), 0.1, name)
		s.addNodes(9)
		s.settle(t)
		assert.Zero(t, s.countSharedRacks(), name)
	}
}

func TestRacksThatAreNamedLaterAreSeparated(t *testing.T) {
	for _, zones := range [][]string{nil, {"a"}, {"a", "b"}, {"a", "b", "c"}} {
		s := newSimulation(30, 180, zones...)
		s.ReplicaCount = 5
		s.settle(t)
		zoneCount := s.countZones()
		s.assignRacks(5)
		assert.NotZero(t, s.countSharedRacks(), zones)
		s.settle(t)
		assert.Zero(t, s.countSharedRacks(), zones)
		assert.Equal(t, zoneCount, s.countZones(), zones)
	}
}

func TestZonesOutweighRacks(t *testing.T) {
	s := newSimulation(12, 72, "a", "b", "c")
	for i := range s.Nodes {
		if s.Nodes[i].Zone != "a" {
			s.Nodes[i].Rack = "only"
		}
	}
	s.ReplicaCount = 5
	s.settle(t)
	s.requireZoneCounts(t, 1, 2, 2)
}
