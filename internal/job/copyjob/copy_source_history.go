package copyjob

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// maxLockHeadCount keeps a lock small, and far below pb.MaxLockWatermarksSize unless its bounds have long keys.
	maxLockHeadCount = 128
	// truncatedHeadCount is the number of heads that release 0.4.0 has kept if not all fitted into one lock.
	truncatedHeadCount = 256
)

// historyPart is what a copy has seen of the source in one interval, as WriteLock.SourceWatermarks.
type historyPart struct {
	interval position.Interval
	encoded  []byte
}

// divideHistory returns the parts of seen that overlap needed. They lie within interval, and each fits into one lock.
// A boundary is chosen by its hash, so that most stay in place when the source splits.
func divideHistory(seen *watermark.Set, interval position.Interval, needed *position.Set) ([]historyPart, error) {
	if !needed.Overlaps(interval) {
		return nil, nil
	}
	clipped := seen.Clip(interval)
	heads := clipped.ListHeads()
	innerHeads := slices.DeleteFunc(heads, func(head watermark.SeenHead) bool { return !interval.Start.Less(head.Interval.Start) })
	if len(innerHeads) < maxLockHeadCount {
		encoded, err := json.Marshal(clipped)
		if err != nil || len(encoded) <= pb.MaxLockWatermarksSize {
			return []historyPart{{interval, encoded}}, err
		} else if len(innerHeads) == 0 {
			return nil, fmt.Errorf("the history of the source in the interval %s has %d bytes, and a lock holds %d",
				archive.FormatInterval(interval), len(encoded), pb.MaxLockWatermarksSize)
		}
	}
	boundary := slices.MinFunc(innerHeads, func(a, b watermark.SeenHead) int {
		return cmp.Compare(xxh3.Hash(a.Interval.Start.Encode()), xxh3.Hash(b.Interval.Start.Encode()))
	}).Interval.Start
	left, leftErr := divideHistory(&clipped, position.Interval{Start: interval.Start, End: boundary}, needed)
	right, rightErr := divideHistory(&clipped, position.Interval{Start: boundary, End: interval.End}, needed)
	return append(left, right...), cmp.Or(leftErr, rightErr)
}

// replaceLocks is kvclient.Client.ReplaceLocks with the lock of this process and the history seen. complete may change each new lock.
func (l *destinationLock) replaceLocks(ctx context.Context, locks []*pb.WriteLock, seen *watermark.Set, complete func(*pb.WriteLock)) error {
	var expected []*pb.WriteLock
	histories, all := map[position.Interval][]byte{}, position.NewSet(position.All())
	for _, lock := range locks {
		parts, err := divideHistory(seen, lock.Interval(), all)
		if err != nil {
			return err
		}
		for _, part := range parts {
			expected, histories[part.interval] = append(expected, lock.WithInterval(part.interval)), part.encoded
		}
	}
	return l.cluster.ReplaceLocks(ctx, expected, func(replaced *pb.WriteLock) *pb.WriteLock {
		held := l.held.WithInterval(replaced.Interval())
		held.SourceWatermarks = histories[replaced.Interval()]
		complete(held)
		return held
	})
}

// checkSourceHistory fails if the source has lost writes since the finished copy of lock, or since any
// earlier process of this copy. The destination may hold the only copy of them.
func (l *destinationLock) checkSourceHistory(ctx context.Context, lock *pb.WriteLock) error {
	// The --overwrite of a resumed copy was given before its own writes.
	isResumed := l.isOwn(lock) && !l.isAdopted
	if !isResumed && (l.options.Overwrite || (!l.isOwn(lock) && !l.isFinishedCopyOfSource(lock))) {
		return nil
	}
	seen, err := decodeSourceHistory(lock)
	if err != nil {
		return err
	}
	if !isResumed && (len(lock.SourceWatermarks) == 0 || isTruncated(seen, lock.Interval())) {
		return job.NewInputError("the last copy has not recorded every partition of the source in the interval %s, so a loss of writes there "+
			"cannot be ruled out: if the source was neither recovered nor restored since, pass --overwrite once", archive.FormatInterval(lock.Interval()))
	}
	err = l.verifySourceHistory(ctx, seen, lock.Interval())
	if _, isRollback := errors.AsType[*continuity.RollbackError](err); isRollback && !isResumed {
		return job.NewInputError("the source was recovered or restored since the last copy, so only the destination may have some of its writes, "+
			"as in the interval %s: export the destination, and then pass --overwrite once", archive.FormatInterval(lock.Interval()))
	}
	return err
}

// inheritSourceHistory stops a predecessor that holds one of inspected, and checks what that has copied since.
// The monitor then has those writes too, so that the acquisition drops none from the lock.
func (r *copyRun) inheritSourceHistory(ctx context.Context, inspected []*pb.WriteLock) error {
	held := slices.DeleteFunc(slices.Clone(inspected), func(lock *pb.WriteLock) bool { return !r.lock.isOwn(lock) || !lock.IsHeld() })
	if len(held) == 0 {
		return nil
	}
	if r.destination.GetFeatureLevel() >= feature.Level3 {
		for _, part := range divideAtFirstLock(held) {
			if err := r.destination.SetLockGeneration(ctx, part, r.lock.held.Generation); err != nil {
				return fmt.Errorf("lock the destination: %w", err)
			}
		}
	}
	locks, _, err := r.destination.FetchLocks(ctx, r.options.Segment.Interval())
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	// The monitor comes first: a write that the source still has afterwards is one that the monitor has seen.
	if err := r.sourceMonitor.Check(ctx); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	return job.ProcessConcurrently(ctx, kvclient.DefaultWorkers, locks, r.lock.checkSourceHistory)
}

// decodeSourceHistory returns an empty set if lock has no history.
func decodeSourceHistory(lock *pb.WriteLock) (*watermark.Set, error) {
	seen := &watermark.Set{}
	if len(lock.SourceWatermarks) > 0 {
		if err := json.Unmarshal(lock.SourceWatermarks, seen); err != nil {
			return nil, job.NewInputError("the destination's record of the last copy is unreadable: %v; %s", err, overwriteAdvice)
		}
	}
	return seen, nil
}

// verifySourceHistory returns a *continuity.RollbackError if the source has lost writes in interval since seen.
func (l *destinationLock) verifySourceHistory(ctx context.Context, seen *watermark.Set, interval position.Interval) error {
	if err := continuity.CheckOnce(ctx, l.source, continuity.Options{Interval: interval, Saved: seen, Advice: sourceRollbackAdvice}); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	return nil
}

// isTruncated reports whether release 0.4.0 has dropped heads of interval from seen.
func isTruncated(seen *watermark.Set, interval position.Interval) bool {
	heads, covered := seen.ListHeads(), &position.Set{}
	for _, head := range heads {
		covered.Add(head.Interval)
	}
	return len(heads) == truncatedHeadCount && !covered.Covers(interval)
}
