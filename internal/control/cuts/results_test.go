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
		results := placeRandomly(random, 4, partitionCount, func(partition int) int {
			counts[partition] = random.IntN(4)
			return counts[partition]
		})
		for nodeCount := 1; nodeCount <= 2; nodeCount++ {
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

// BenchmarkFindCovered checks the pins of the largest supported cluster.
func BenchmarkFindCovered(b *testing.B) {
	results := placeRandomly(rand.New(rand.NewPCG(1, 1)), 1000, 50_000, func(int) int { return pb.ReplicationFactor })
	for b.Loop() {
		require.True(b, findCovered(results, (*pb.CutStepResult).GetIntervals, 2).Covers(position.All()))
	}
}
