package recoveryplan

import (
	"cmp"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// part is the system partition, or an interval that no span and no committed descriptor divides.
type part struct {
	interval position.Interval
	isSystem bool
	// committed is the newest committed descriptor of the interval, or nil.
	committed *pb.Descriptor
	// candidates holds the spans that contain the interval, in the order of their nodes.
	candidates []*candidate
	// source is nil if there is no candidate.
	source *candidate
	// isForked means that candidates may have acknowledged writes of different histories.
	isForked bool
}

// candidate is a span and the report of its node.
type candidate struct {
	*pb.HeldSpan
	report *pb.SealReport
}

func compareNodeIDs(a, b *pb.SealReport) int { return cmp.Compare(a.NodeId, b.NodeId) }

func compareDirectoryVersions(a, b *pb.SealReport) int {
	return cmp.Compare(a.DirectoryVersion, b.DirectoryVersion)
}

// divideSpans returns the system partition, and parts that cover the order.
func (p *planner) divideSpans() (system *part, data []*part) {
	system = &part{interval: position.All(), isSystem: true, committed: p.committed.GetRoute(pb.SystemPartitionID).GetPartition()}
	bounds := p.listBounds()
	for index, start := range bounds[:len(bounds)-1] {
		data = append(data, &part{interval: position.Interval{Start: start, End: bounds[index+1]}, committed: p.committed.Locate(start).GetPartition()})
	}
	for _, report := range p.Reports {
		for _, span := range report.Spans {
			parts, added := []*part{system}, &candidate{span, report}
			if interval := span.Interval(); !span.Applied.IsSystem() {
				first, _ := slices.BinarySearchFunc(bounds, interval.Start, position.Position.Compare)
				limit, _ := slices.BinarySearchFunc(bounds, interval.End, position.Position.Compare)
				parts = data[first:limit]
			}
			for _, part := range parts {
				part.candidates = append(part.candidates, added)
			}
		}
	}
	return system, data
}

// listBounds returns distinct positions in order, from position.Start to position.End.
func (p *planner) listBounds() []position.Position {
	bounds := []position.Position{position.Start()}
	for start := position.Start(); start != position.End(); {
		_, located := p.committed.LocateInterval(start)
		bounds, start = append(bounds, located.End), located.End
	}
	for _, report := range p.Reports {
		for _, span := range report.Spans {
			interval := span.Interval()
			bounds = append(bounds, interval.Start, interval.End)
		}
	}
	slices.SortFunc(bounds, position.Position.Compare)
	return slices.Compact(bounds)
}

// groupLinkedParts divides parts at the bounds that lie inside no stored replica. Neighbours of one committed
// partition stay together too, so that a plan replaces a partition as a whole.
func groupLinkedParts(parts []*part) (groups [][]*part) {
	first, end := 0, position.Start()
	for index, part := range parts {
		if index > first && !part.interval.Start.Less(end) && part.committed != parts[index-1].committed {
			groups, first = append(groups, parts[first:index]), index
		}
		for _, c := range part.candidates {
			if appliedEnd := c.Applied.Interval().End; !c.isRetained() && end.Less(appliedEnd) {
				end = appliedEnd
			}
		}
	}
	return append(groups, parts[first:])
}

// mergeEqualParts joins the neighbours that only a span other than their source divides.
func mergeEqualParts(parts []*part) (merged []*part) {
	for _, next := range parts {
		if count := len(merged); count > 0 {
			if last := merged[count-1]; last.source == next.source && last.committed == next.committed && last.classifyQuorum() == next.classifyQuorum() {
				last.interval.End, last.candidates = next.interval.End, slices.Concat(last.candidates, next.candidates)
				continue
			}
		}
		merged = append(merged, next)
	}
	return merged
}

func (p *part) listHolderNodeIDs() (nodeIDs []uint64) {
	for _, c := range p.candidates {
		nodeIDs = append(nodeIDs, c.report.NodeId)
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}
