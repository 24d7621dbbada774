package planner

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (s *simulation) listVoterSets() (sets [][]uint64) {
	for _, p := range s.getDataPartitions() {
		sets = append(sets, slices.Sorted(slices.Values(p.NodeIDs)))
	}
	slices.SortFunc(sets, slices.Compare)
	return slices.CompactFunc(sets, slices.Equal)
}

// estimateQuorumLoss returns the probability that some partition loses its quorum when failedCount nodes fail at once.
func (s *simulation) estimateQuorumLoss(failedCount int) float64 {
	const trialCount = 200_000
	setsByNode := make([][][]uint64, len(s.Nodes)+1)
	for _, set := range s.listVoterSets() {
		for _, nodeID := range set {
			setsByNode[nodeID] = append(setsByNode[nodeID], set)
		}
	}
	lossCount, failedIDs := 0, make([]uint64, 0, failedCount)
	lacksQuorum := func(set []uint64) bool {
		count := 0
		for _, nodeID := range set {
			count += toInt(slices.Contains(failedIDs, nodeID))
		}
		return count > len(set)/2
	}
	for range trialCount {
		for failedIDs = failedIDs[:0]; len(failedIDs) < failedCount; {
			if n := s.Nodes[s.random.IntN(len(s.Nodes))]; !n.IsEvacuated && !slices.Contains(failedIDs, n.ID) {
				failedIDs = append(failedIDs, n.ID)
			}
		}
		lossCount += toInt(slices.ContainsFunc(failedIDs, func(nodeID uint64) bool { return slices.ContainsFunc(setsByNode[nodeID], lacksQuorum) }))
	}
	return float64(lossCount) / trialCount
}

// replaceRandomNodes replaces count nodes one after another. Each is repaired before its replacement joins.
func (s *simulation) replaceRandomNodes(t require.TestingT, count int) {
	for range count {
		n := s.Nodes[s.random.IntN(len(s.Nodes))]
		for n.IsEvacuated {
			n = s.Nodes[s.random.IntN(len(s.Nodes))]
		}
		s.destroyNode(n.ID)
		s.settle(t)
		s.addNodes(1)
		s.Nodes[len(s.Nodes)-1].Zone = n.Zone
		s.settle(t)
	}
}

// newHashedSimulation has six partitions a node, whose sizes differ by 4%, as equal hash intervals make them.
func newHashedSimulation(place func([]Node, int) [][]uint64, nodeCount int) *simulation {
	s := newSimulationWith(place, 1, nodeCount, 6*nodeCount, "a", "b", "c")
	for i := range s.Partitions {
		s.Partitions[i].Size = 300<<20 + s.random.Uint64N(12<<20)
	}
	return s
}

func TestReplacementsKeepTheSetsOfVotersFew(t *testing.T) {
	t.Parallel()
	s := newHashedSimulation(PlaceRing, 600)
	s.settle(t)
	assert.Len(t, s.listVoterSets(), 600)
	assert.Less(t, s.estimateQuorumLoss(6), 0.1)
	s.replaceRandomNodes(t, 120)
	assert.Less(t, len(s.listVoterSets()), 900)
	assert.Less(t, s.estimateQuorumLoss(6), 0.15)
	followerCount, _ := s.countActiveFollowers()
	assert.Less(t, followerCount, 1.4)
}

// BenchmarkFailureOfOnePercent reports the placement of 600 nodes, not a time.
func BenchmarkFailureOfOnePercent(b *testing.B) {
	for _, name := range []string{"ring", "scattered"} {
		for _, replicaCount := range []int{3, 5} {
			for _, replacedCount := range []int{0, 120} {
				b.Run(fmt.Sprintf("%s/replicas=%d/replaced=%d", name, replicaCount, replacedCount), func(b *testing.B) {
					s := newHashedSimulation(initialPlacements[name], 600)
					s.ReplicaCount = replicaCount
					s.settle(b)
					s.replaceRandomNodes(b, replacedCount)
					followerCount, _ := s.countActiveFollowers()
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(len(s.listVoterSets())), "sets")
					b.ReportMetric(100*s.estimateQuorumLoss(6), "%-quorum-lost")
					b.ReportMetric(followerCount, "active-followers")
				})
			}
		}
	}
}
