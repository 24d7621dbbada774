package cuts

import (
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// A cut outlasts as many failures as a partition does, so it requires two pins of three or four voters, and three of five.
const minPinCount, maxPinCount = pb.ReplicationFactor/2 + 1, pb.MaxReplicationFactor/2 + 1

func countRequiredPins(route *pb.Route) int {
	return min(route.Partition.CountToleratedFailures()+1, maxPinCount)
}

// pinCounts says how many pins each position requires.
type pinCounts struct {
	// raised requires maxPinCount. The other positions require baseCount, which is minPinCount unless the cluster has fewer nodes.
	raised    position.Set
	baseCount int
}

func newPinCounts(routes []*pb.Route, nodeCount int) *pinCounts {
	counts := &pinCounts{baseCount: min(minPinCount, max(nodeCount, 1))}
	for _, route := range routes {
		if countRequiredPins(route) == maxPinCount {
			counts.raised.Add(route.Partition.Interval())
		}
	}
	return counts
}

// findCovered returns the positions that are in the set which getSet selects of as many results as they require pins.
func (c *pinCounts) findCovered(results []*pb.CutStepResult, getSet func(*pb.CutStepResult) []byte) *position.Set {
	covered := findCovered(results, getSet, c.baseCount)
	if c.raised.IsEmpty() {
		return covered
	}
	for _, interval := range c.raised.Intervals() {
		covered.Remove(interval)
	}
	for _, interval := range findCovered(results, getSet, maxPinCount).Intervals() {
		covered.Add(interval)
	}
	return covered
}
