package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// MethodGetHistory lets a node judge its quarantined data.
var MethodGetHistory = wire.NewMethod[*pb.HistoryRequest, *pb.SpanHistory](105, "GetHistory", wire.RoleNode)

func (s *service) getHistory(ctx context.Context, request *pb.HistoryRequest) (*pb.SpanHistory, error) {
	p, err := position.Decode(request.Position)
	if err != nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "history position: %v", err)
	}
	reader, err := s.waitForBarrier(ctx, p)
	if err != nil {
		return nil, err
	}
	return callLoop(ctx, s.executor, func(_ *loop, done func(*pb.SpanHistory, error)) { done(reader.replica.describeHistory(), nil) })
}

// describeHistory runs on the loop, or while a replacement has stopped r.
func (r *replica) describeHistory() *pb.SpanHistory {
	return r.apply.applier.DescribeHistory(r.group.Descriptor())
}

// takeQuarantineTime returns the Unix time in milliseconds, and never the same twice. Two copies from one replica would otherwise share a file.
func (s *shared) takeQuarantineTime() int64 {
	for {
		last := s.lastQuarantineTime.Load()
		if next := max(last+1, s.config.Hooks.Now().UnixMilli()); s.lastQuarantineTime.CompareAndSwap(last, next) {
			return next
		}
	}
}

// quarantineSpan copies the records of span, which history has made, to a file that is named after the replica. staged
// is nil, or the snapshot that replaces them. It must not be called from the loop.
func (s *shared) quarantineSpan(span storage.Span, staged *storage.Staged, history *pb.SpanHistory, replicaID uint64) error {
	s.quarantineCopyCount.Add(1)
	defer s.quarantineCopyCount.Add(-1)
	name := fmt.Sprintf("partition-%d-replica-%d-%d", history.PartitionId, replicaID, s.takeQuarantineTime())
	path, err := s.config.Engine.Quarantine(span, name)
	if errors.Is(err, syscall.ENOSPC) && staged != nil {
		path, err = s.config.Engine.QuarantineBelowReserve(span, name, staged)
	}
	if err != nil {
		return fmt.Errorf("the damaged data in %v could not be quarantined: %w", span, err)
	}
	s.config.Logger.Error("the data of a damaged or replaced replica is quarantined", "partition", history.PartitionId, "replica", replicaID, "path", path)
	history.Start, history.End = span.Interval.Start.Encode(), span.Interval.End.Encode()
	if err := s.config.Engine.StoreQuarantineHistory(name, history.EncodeWithChecksum()); err != nil {
		s.config.Logger.Warn("quarantined data will be judged by its versions alone", "path", path, "error", err)
	}
	return nil
}

// IsQuarantining reports whether a replica's files are being written to the quarantine.
func (n *Node) IsQuarantining() bool { return n.quarantineCopyCount.Load() > 0 }

// SetLostWrites replaces the result of ListLostWrites.
func (n *Node) SetLostWrites(reports []*pb.LostWrites) { n.lostWrites.Store(&reports) }

// ListLostWrites describes the quarantined data that holds writes which the cluster lacks.
func (n *Node) ListLostWrites() []*pb.LostWrites {
	return *cmp.Or(n.lostWrites.Load(), new([]*pb.LostWrites))
}
