package cuts

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// separateFailures returns the results that have no failure, and describes the first of the others.
func separateFailures(results []*pb.CutStepResult) (answers []*pb.CutStepResult, failure string) {
	for _, result := range results {
		switch {
		case result.Failure == "":
			answers = append(answers, result)
		case failure == "":
			failure = fmt.Sprintf("node %d did not answer: %s", result.NodeId, result.Failure)
		}
	}
	return answers, failure
}

func listNodeIDs(results []*pb.CutStepResult) []uint64 {
	nodeIDs := make([]uint64, len(results))
	for i, result := range results {
		nodeIDs[i] = result.NodeId
	}
	return nodeIDs
}

// omitNodes returns those of nodeIDs that have none of results.
func omitNodes(nodeIDs []uint64, results []*pb.CutStepResult) []uint64 {
	hasResult := make(map[uint64]bool, len(results))
	for _, result := range results {
		hasResult[result.NodeId] = true
	}
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint64) bool { return hasResult[nodeID] })
}

func getRoundTrip(result *pb.CutStepResult) time.Duration {
	return time.Duration(result.RoundTripUs) * time.Microsecond
}

func compareRoundTrips(a, b *pb.CutStepResult) int { return cmp.Compare(a.RoundTripUs, b.RoundTripUs) }

func selectResults(results []*pb.CutStepResult, isSelected func(*pb.CutStepResult) bool) []*pb.CutStepResult {
	return slices.DeleteFunc(slices.Clone(results), func(result *pb.CutStepResult) bool { return !isSelected(result) })
}

func hasOverlap(encoded []byte, positions *position.Set) bool {
	return slices.ContainsFunc(pb.AppendIntervals(nil, encoded), positions.Overlaps)
}

// findCovered returns the positions that are in the set which getSet selects of at least nodeCount results.
func findCovered(results []*pb.CutStepResult, getSet func(*pb.CutStepResult) []byte, nodeCount int) *position.Set {
	var intervals []position.Interval
	for _, result := range results {
		intervals = pb.AppendIntervals(intervals, getSet(result))
	}
	slices.SortFunc(intervals, func(a, b position.Interval) int { return a.Start.Compare(b.Start) })
	// maxEnds holds the nodeCount greatest ends so far, in ascending order. The intervals of one node are
	// disjoint, so those that extend beyond the current start are on different nodes.
	covered, maxEnds := &position.Set{}, make([]position.Position, nodeCount)
	for _, interval := range intervals {
		if maxEnds[0].Less(interval.End) {
			maxEnds[0] = interval.End
			slices.SortFunc(maxEnds, position.Position.Compare)
		}
		covered.Add(position.Interval{Start: interval.Start, End: maxEnds[0]})
	}
	return covered
}
