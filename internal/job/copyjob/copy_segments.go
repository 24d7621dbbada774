package copyjob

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
