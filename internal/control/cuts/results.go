package cuts

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// intervalGetter selects a field of a result, whose intervals are disjoint.
type intervalGetter func(*pb.CutStepResult) []*pb.EncodedInterval

func getIntervals(result *pb.CutStepResult) []*pb.EncodedInterval    { return result.Intervals }
func getLedIntervals(result *pb.CutStepResult) []*pb.EncodedInterval { return result.LedIntervals }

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

// selectNodes returns the results with an interval that overlaps positions.
func selectNodes(results []*pb.CutStepResult, positions *position.Set, get intervalGetter) []*pb.CutStepResult {
	overlaps := func(interval *pb.EncodedInterval) bool { return positions.Overlaps(interval.Decode()) }
	return slices.DeleteFunc(slices.Clone(results), func(result *pb.CutStepResult) bool { return !slices.ContainsFunc(get(result), overlaps) })
}

// findCovered returns the positions that at least nodeCount of results have. nodeCount is 1 or 2.
func findCovered(results []*pb.CutStepResult, get intervalGetter, nodeCount int) *position.Set {
	var intervals []position.Interval
	for _, result := range results {
		for _, interval := range get(result) {
			intervals = append(intervals, interval.Decode())
		}
	}
	if nodeCount <= 1 {
		return position.NewSet(intervals...)
	}
	slices.SortFunc(intervals, func(a, b position.Interval) int { return a.Start.Compare(b.Start) })
	covered := &position.Set{}
	var maxEnd position.Position
	for _, interval := range intervals {
		covered.Add(position.Interval{Start: interval.Start, End: position.Min(interval.End, maxEnd)})
		maxEnd = position.Max(maxEnd, interval.End)
	}
	return covered
}
