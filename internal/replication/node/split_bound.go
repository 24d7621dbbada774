package node

import (
	"context"
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// noMedianRetryTicks is the period of an automatic split that finds no bound, as in a partition of one small tag.
const noMedianRetryTicks = 10 * group.TicksPerSecond

// findFallback returns where to split an interval that has too few records or tags for a median.
type findFallback func(position.Interval) (position.Position, bool)

// boundSearch chooses a bound in one view of a partition.
//
// Invariant: a new bound has key bytes, and so can divide a tag, only if the partition holds at least
// maxAtomicTagSize bytes with its hash. Atomic batches need all keys of their tag in one partition.
type boundSearch struct {
	replica          *replica
	engine           *storage.Engine
	view             *storage.View
	interval         position.Interval
	maxAtomicTagSize int64
}

// searchBound runs search on the partition of request. It returns a read error of search as reportReadError does.
func (s *splitter) searchBound(ctx context.Context, request *pb.SplitRequest, search func(boundSearch) error) error {
	if err := s.medianSlots.Acquire(ctx, 1); err != nil {
		return s.newAbandonedError()
	}
	defer s.medianSlots.Release(1)
	reader, err := callReplica(ctx, s.executor, request.PartitionId, func(_ *loop, r *replica, done func(Reader, error)) {
		if err := r.group.CheckChangeRequest(request.Epoch); err != nil {
			done(Reader{}, err)
			return
		}
		r.apply.afterCommit(func(committed statemachine.Committed) { done(Reader{replica: r, records: committed.Reader()}, nil) })
	})
	if err != nil {
		return err
	}
	view, interval, err := reader.records.OpenView(reader.records.GetInterval())
	if err != nil {
		return err
	}
	err = search(boundSearch{reader.replica, s.config.Engine, view, interval, s.config.Cluster.GetMaxAtomicTagSize()})
	if err = errors.Join(err, view.Close()); err != nil {
		return s.reportReadError(reader.replica, err)
	}
	return nil
}

// findMedian returns the permitted bound that is nearest to the median of the partition's records.
func (s *splitter) findMedian(ctx context.Context, request *pb.SplitRequest, fallback findFallback) (median position.Position, err error) {
	var isFound bool
	err = s.searchBound(ctx, request, func(search boundSearch) (err error) {
		if median, isFound, err = search.findMedian(); err == nil && !isFound {
			median, isFound = fallback(search.interval)
			s.executor.post(func(l *loop) { search.replica.splitRetryTick = l.environment.Tick + noMedianRetryTicks })
		}
		return err
	})
	if err == nil && !isFound {
		err = pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d has too few records to split, or only one tag below max-atomic-tag-size", request.PartitionId)
	}
	return median, err
}

// checkBound refuses a request whose position would divide a small tag.
func (s *splitter) checkBound(ctx context.Context, request *pb.SplitRequest) error {
	bound, err := position.Decode(request.Position)
	if err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "invalid split position: %v", err)
	}
	if bound.Key() == "" {
		return nil
	}
	var refusal error
	err = s.searchBound(ctx, request, func(search boundSearch) error {
		isPermitted, err := search.isPermitted(bound)
		if err == nil && !isPermitted && search.interval.Contains(bound) {
			refusal = pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d cannot split within hash %016x, whose records are below the max-atomic-tag-size of %s",
				request.PartitionId, bound.Hash(), humanize.IBytes(uint64(search.maxAtomicTagSize)))
		}
		return err
	})
	if err != nil {
		return err
	}
	return refusal
}

// findMedian moves a median inside a small tag to the end of that tag that has more bytes beyond it.
func (b boundSearch) findMedian() (median position.Position, isFound bool, err error) {
	median, isFound, err = b.view.FindMedian()
	if err != nil || !isFound {
		return median, false, err
	}
	if isPermitted, err := b.isPermitted(median); err != nil || isPermitted {
		return median, isPermitted, err
	}
	tag := position.OfHash(median.Hash())
	sizeBefore, errBefore := b.estimateSize(position.Interval{End: tag.Start})
	sizeAfter, errAfter := b.estimateSize(position.Interval{Start: tag.End, End: position.End()})
	if sizeBefore >= sizeAfter {
		return tag.Start, sizeBefore > 0, errors.Join(errBefore, errAfter)
	}
	return tag.End, true, errors.Join(errBefore, errAfter)
}

// isPermitted confirms a large estimate by reading the tag, because an estimate can miss recent deletions.
func (b boundSearch) isPermitted(bound position.Position) (bool, error) {
	if bound.Key() == "" || b.maxAtomicTagSize == 0 {
		return true, nil
	}
	tag := position.OfHash(bound.Hash())
	if size, err := b.estimateSize(tag); err != nil || size < b.maxAtomicTagSize {
		return false, err
	}
	return b.view.HasSize(tag.Intersect(b.interval), b.maxAtomicTagSize)
}

// estimateSize covers the part of interval that the partition owns.
func (b boundSearch) estimateSize(interval position.Interval) (int64, error) {
	if interval = interval.Intersect(b.interval); interval.IsEmpty() {
		return 0, nil
	}
	return b.engine.EstimateSize(storage.Span{Keyspace: storage.KeyspaceData, Interval: interval})
}
