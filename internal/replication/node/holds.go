package node

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/position"
)

const defaultHoldMemory = 512 << 20

// listHolds reads the holds of a replica after its read barrier, or those of a pin.
func (s *service) listHolds(ctx context.Context, query *pb.HoldQuery) (*pb.ListHoldsResponse, error) {
	interval, err := pb.DecodeInterval(query.From, query.End)
	if err != nil || interval.IsEmpty() {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the interval of the query is empty or malformed")
	}
	table, watermark, err := s.findHolds(ctx, query.CutId, interval.Start)
	if err != nil {
		return nil, err
	}
	owned, _ := pb.DecodeInterval(watermark.Start, watermark.End)
	if !owned.Contains(interval.Start) { // The partition has split during the barrier.
		return nil, s.newNotOwnerError(interval.Start)
	}
	interval = interval.Intersect(owned)
	page, next := &pb.HoldPage{}, interval.End
	if query.IsSummary {
		summary := table.Summarize(interval)
		page.Count, page.Digest = summary.Count, summary.Digest
	} else {
		page.Holds, next = table.ReadPage(interval, query.CaseId)
	}
	isOfOtherCase := func(h hold.Hold) bool { return query.CaseId != "" && h.Case != query.CaseId }
	page.InheritedHolds = hold.Append(nil, slices.DeleteFunc(table.ListInherited(interval.Start), isOfOtherCase)...)
	page.Next = next.Encode()
	return &pb.ListHoldsResponse{Page: page, Watermark: watermark}, nil
}

// GetHolds returns the holds of the replica as it passed the barrier.
func (r *Reader) GetHolds() *hold.Table { return r.holds }

func (s *service) findHolds(ctx context.Context, cutID uint64, p position.Position) (*hold.Table, *pb.Watermark, error) {
	if cutID != 0 {
		reader, err := s.pins.OpenReader(cutID, p, nil, nil)
		if err != nil {
			return nil, nil, err
		}
		return reader.GetHolds(), reader.GetWatermark(), nil
	}
	reader, err := s.waitForBarrier(ctx, p)
	if err != nil {
		return nil, nil, err
	}
	return reader.holds, reader.AddHead(reader.watermark), nil
}

// checkHoldMemory refuses further holds once those of the node's replicas take Config.HoldMemory. change may be nil.
func (l *loop) checkHoldMemory(g *group.Group, change *pb.HoldChange) error {
	if change == nil || change.IsRemoval || !g.IsLeader() {
		return nil
	}
	size, limit := int64(len(change.Holds)), cmp.Or(l.config.HoldMemory, defaultHoldMemory)
	for r := range l.replicas.running {
		size += int64(r.apply.applier.GetHolds().GetMemorySize())
	}
	if size <= limit {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_TOO_LARGE, "the holds of node %d have reached %s, which is its limit: hold prefixes in place of keys, raise --memory, or add nodes",
		l.config.NodeID, humanize.IBytes(uint64(limit)))
}

// logHoldRemoval names no key, since a log outlasts an erasure. It ignores any request other than a removal.
func logHoldRemoval(logger *slog.Logger, message string, request *pb.WriteRequest) {
	change := request.HoldChange
	if !change.GetIsRemoval() {
		return
	}
	holds, _ := hold.Decode(change.Holds)
	slices.SortFunc(holds, func(a, b hold.Hold) int { return strings.Compare(a.Case, b.Case) })
	for len(holds) > 0 {
		count := slices.IndexFunc(holds, func(h hold.Hold) bool { return h.Case != holds[0].Case })
		if count < 0 {
			count = len(holds)
		}
		logger.Info(message, "case", holds[0].Case, "count", count, "partition", request.PartitionId, "by_copy", holds[0].SourceID != 0)
		holds = holds[count:]
	}
}
