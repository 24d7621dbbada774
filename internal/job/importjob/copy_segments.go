package importjob

import (
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/job"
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

// checkOtherSegments refuses a new copy if another of its segments would need --overwrite, or is locked by a copy of another source.
func (l *destinationLock) checkOtherSegments(ctx context.Context) error {
	if l.state.CopyID != 0 || l.state.PrecedesLocks {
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
		other := newDestinationLock(l.source, l.cluster, l.held.SourceClusterId, &lockState{}, CopyOptions{})
		refusal := other.checkReplaceable(ctx, []*pb.WriteLock{lock}, false)
		if !pb.HasCode(refusal, pb.Code_CODE_INVALID_ARGUMENT) {
			return refusal
		}
		// The records may be those of a segment that has started meanwhile, and has passed this check itself.
		current, _, err := l.cluster.FetchLocks(ctx, lock.Interval())
		if err != nil {
			return fmt.Errorf("destination: %w", err)
		}
		for _, part := range current {
			if part.Generation != lock.Generation {
				return nil
			}
		}
		return refusal
	})
}
