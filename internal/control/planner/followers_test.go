package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// countActiveFollowers returns the mean number of active followers of a leader, and the most leaders for which one node is active.
func (s *simulation) countActiveFollowers() (meanCount float64, maxLeaderCount int) {
	links, isLeader, leaderCounts := map[[2]uint64]bool{}, map[uint64]bool{}, make([]int, len(s.Nodes)+1)
	for _, p := range s.getDataPartitions() {
		voterIDs := slices.Sorted(slices.Values(p.NodeIDs))
		for i := range len(voterIDs) / 2 {
			link := [2]uint64{p.LeaderNodeID, voterIDs[(slices.Index(voterIDs, p.LeaderNodeID)+1+i)%len(voterIDs)]}
			leaderCounts[link[1]] += toInt(!links[link])
			links[link], isLeader[p.LeaderNodeID] = true, true
		}
	}
	return float64(len(links)) / float64(len(isLeader)), slices.Max(leaderCounts)
}

func TestEachNodeOfANewClusterIsActiveForOneLeader(t *testing.T) {
	for _, zones := range [][]string{nil, {"a", "b", "c"}, {"c", "b", "a"}, {"a", "a", "b", "b", "c", "c"}} {
		for _, nodeCount := range []int{6, 12, 600} {
			followerCount, leaderCount := newSimulation(nodeCount, 6*nodeCount, zones...).countActiveFollowers()
			assert.Equal(t, 1.0, followerCount, "%d nodes in zones %v", nodeCount, zones)
			if len(zones) == 3 {
				assert.Equal(t, 1, leaderCount, "%d nodes in zones %v", nodeCount, zones)
			}
			assert.LessOrEqual(t, leaderCount, 2, "%d nodes in zones %v", nodeCount, zones)
		}
	}
}

func TestScatteredClusterGroupsItsFollowersWithoutAMove(t *testing.T) {
	t.Parallel()
	s := newHashedSimulation(PlaceScattered, 600)
	before, _ := s.countActiveFollowers()
	assert.Less(t, len(Plan(s.State).Actions), maxGroupingTransfers+maxChainLength)
	s.settle(t)
	after, _ := s.countActiveFollowers()
	assert.Zero(t, s.moveCount)
	assert.Less(t, after, before/2)
	assert.Less(t, computeDeviation(s.listLeaderCounts()), 0.17)
}

func TestFollowersAreGroupedAgainAfterAMaintenanceOfEachZone(t *testing.T) {
	s := newHashedSimulation(PlaceRing, 60)
	for _, zone := range []string{"a", "b", "c", "none"} {
		for i := range s.Nodes {
			s.Nodes[i].IsInMaintenance = s.Nodes[i].Zone == zone
		}
		s.settle(t)
		require.Zero(t, s.moveCount)
	}
	followerCount, _ := s.countActiveFollowers()
	assert.Less(t, followerCount, 1.2)
}

func TestNoiseInSizesDoesNotKeepLeadershipsMoving(t *testing.T) {
	s := newSimulationWith(PlaceScattered, 1, 30, 240, "a", "b", "c")
	sizes, transferCount := slices.Clone(s.Partitions), 0
	for round := range 60 {
		for i := range s.Partitions {
			s.Partitions[i].Size = uint64(float64(sizes[i].Size) * (0.97 + 0.06*s.random.Float64()))
		}
		if s.settle(t); round >= 30 {
			transferCount += s.transferCount
		}
	}
	assert.LessOrEqual(t, transferCount, 30, "transfers in the last 30 rounds")
}

func TestLeadershipsOfAnyClusterReachAFixedPoint(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := drawSimulation(t, 3, 30, 200)
		s.ReplicaCount = rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")
		s.assignRacks(rapid.IntRange(0, 3).Draw(t, "racks"))
		skew, scanRate := rapid.SampledFrom([]uint{1, 4, 30}).Draw(t, "skew"), rapid.SampledFrom([]float64{0, 1e4, 1e6}).Draw(t, "scanRate")
		for i := range s.Partitions {
			p := &s.Partitions[i]
			p.Size >>= s.random.UintN(skew)
			p.LeaderNodeID, p.ScanRate = p.NodeIDs[s.random.IntN(len(p.NodeIDs))], scanRate/float64(1+s.random.IntN(30))
		}
		s.addNodes(rapid.IntRange(0, 5).Draw(t, "added"))
		s.getNode(1).IsImpaired = rapid.Bool().Draw(t, "isImpaired")
		s.settle(t)
		require.Empty(t, Plan(s.State).Actions)
	})
}
