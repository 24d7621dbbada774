package copyjob

import (
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// fetchOtherLocks returns the locks outside the segment of this process.
func (l *destinationLock) fetchOtherLocks(ctx context.Context) (others []*pb.WriteLock, err error) {
	for _, interval := range position.NewSet(l.options.Segment.Interval()).Complement(position.All()).Intervals() {
		locks, _, err := l.cluster.FetchLocks(ctx, interval)
		if err != nil {
			return nil, fmt.Errorf("destination: %w", err)
		}
		others = append(others, locks...)
	}
	return others, nil
}

// checkOtherSegments refuses to admit a job if another of its segments would need --overwrite, or is locked by a copy of another source.
func (l *destinationLock) checkOtherSegments(ctx context.Context) error {
	if l.record.IsAdmitted() || l.state.CopyID != 0 || l.state.PrecedesLocks {
		return nil
	}
	locks, err := l.fetchOtherLocks(ctx)
	if err != nil {
		return err
	}
	return job.ProcessConcurrently(ctx, l.cluster.GetFanOut(), locks, func(ctx context.Context, lock *pb.WriteLock) error {
		if lock.IsHeld() && lock.SourceClusterId != l.held.SourceClusterId {
			return l.checkHistory(lock)
		}
		if lock.IsHeld() || l.options.Overwrite {
			return nil
		}
		other := destinationLock{source: l.source, cluster: l.cluster, state: &lockState{}, held: l.held}
		return other.checkReplaceable(ctx, []*pb.WriteLock{lock}, false)
	})
}

// checkFinishedSegments verifies what the heads of the destination do not show of the other segments, which have all finished:
// that the source still has what they have read, and that the destination still has their holds. It also checks the holds
// of this segment against ownHoldDigest, since others may have run after its last comparison.
func (r *copyRun) checkFinishedSegments(ctx context.Context, ownHoldDigest uint64) error {
	locks, err := r.lock.fetchOtherLocks(ctx)
	if err != nil {
		return err
	}
	locks = slices.DeleteFunc(locks, func(lock *pb.WriteLock) bool { return lock.SourceClusterId != r.lock.held.SourceClusterId })
	err = job.ProcessConcurrently(ctx, kvclient.DefaultWorkers, locks, func(ctx context.Context, lock *pb.WriteLock) error {
		seen, err := decodeSourceHistory(lock)
		if err != nil {
			return err
		}
		return r.lock.verifySourceHistory(ctx, seen, lock.Interval())
	})
	if err != nil {
		return err
	}
	segmentCount := r.options.Segment.GetProcessCount()
	locks = append(locks, (&pb.WriteLock{HoldDigest: ownHoldDigest}).WithInterval(r.options.Segment.Interval()))
	indexes := make([]int, segmentCount)
	for index := range indexes {
		indexes[index] = index
	}
	lacksHolds := make([]bool, segmentCount)
	err = job.ProcessConcurrently(ctx, kvclient.DefaultWorkers, indexes, func(ctx context.Context, index int) (err error) {
		lacksHolds[index], err = r.hasLostHolds(ctx, position.Segment(uint64(index), uint64(segmentCount)), locks)
		return err
	})
	if err != nil || !slices.Contains(lacksHolds, true) {
		return err
	}
	lost := &writejob.LostSegmentsError{SegmentCount: segmentCount, Cause: "the destination lacks legal holds in finished segments"}
	for _, index := range indexes {
		if lacksHolds[index] {
			lost.Indexes = append(lost.Indexes, uint32(index))
		}
	}
	return lost
}

// hasLostHolds reports whether the holds of the destination in segment have changed since its finish, and lack one of the source.
func (r *copyRun) hasLostHolds(ctx context.Context, segment position.Interval, locks []*pb.WriteLock) (bool, error) {
	digest, err := computeHoldDigest(ctx, r.destination, segment)
	if err != nil {
		return false, fmt.Errorf("destination: %w", err)
	}
	if slices.ContainsFunc(locks, func(lock *pb.WriteLock) bool { return lock.HoldDigest == digest && lock.Interval().Overlaps(segment) }) {
		return false, nil
	}
	holds := r.newHoldCopier()
	holds.query.Interval = segment
	differences, err := holds.findDifferences(ctx)
	return differences.hasUnenforced, err
}
