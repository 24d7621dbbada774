package cuts

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// placeRandomly gives each partition to getReplicaCount distinct nodes.
func placeRandomly(random *rand.Rand, nodeCount, partitionCount int, getReplicaCount func(partition int) int) (results []*pb.CutStepResult) {
	sets := make([]position.Set, nodeCount)
	for partition := range partitionCount {
		first := random.IntN(nodeCount)
		for replica := range getReplicaCount(partition) {
			sets[(first+replica)%nodeCount].Add(position.Segment(uint64(partition), uint64(partitionCount)))
		}
	}
	for i := range sets {
		results = append(results, &pb.CutStepResult{Intervals: pb.EncodeSet(&sets[i])})
	}
	return results
}

func TestFindCoveredCountsNodes(t *testing.T) {
	const partitionCount = 12
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var counts [partitionCount]int
		results := placeRandomly(random, 6, partitionCount, func(partition int) int {
			counts[partition] = random.IntN(6)
			return counts[partition]
		})
		for nodeCount := 1; nodeCount <= 3; nodeCount++ {
			expected := &position.Set{}
			for partition, count := range counts {
				if count >= nodeCount {
					expected.Add(position.Segment(uint64(partition), partitionCount))
				}
			}
			require.Equal(t, expected.Intervals(), findCovered(results, (*pb.CutStepResult).GetIntervals, nodeCount).Intervals())
		}
	}
}

func TestEachPartitionRequiresThePinsOfItsOwnVoters(t *testing.T) {
	voterCounts := []int{1, 3, 4, 5}
	var routes []*pb.Route
	for index, count := range voterCounts {
		interval := position.Segment(uint64(index), uint64(len(voterCounts)))
		routes = append(routes, &pb.Route{Partition: pb.NewDescriptor(uint64(index+2), interval, []uint64{1, 2, 3, 4, 5}[:count])})
	}
	upToFourVoters := position.Interval{End: routes[3].Partition.Interval().Start}
	for pinCount, expected := range map[int]*position.Set{1: {}, 2: position.NewSet(upToFourVoters), 3: position.NewSet(position.All())} {
		results := placeRandomly(rand.New(rand.NewPCG(1, 1)), 5, len(routes), func(int) int { return pinCount })
		actual := newPinCounts(routes, 5).findCovered(results, (*pb.CutStepResult).GetIntervals)
		require.ElementsMatch(t, expected.Intervals(), actual.Intervals(), "%d pins", pinCount)
	}
}

// BenchmarkFindCovered checks the pins of the largest supported cluster.
func BenchmarkFindCovered(b *testing.B) {
	results := placeRandomly(rand.New(rand.NewPCG(1, 1)), 1000, 50_000, func(int) int { return pb.ReplicationFactor })
	for b.Loop() {
		require.True(b, findCovered(results, (*pb.CutStepResult).GetIntervals, 2).Covers(position.All()))
	}
}
