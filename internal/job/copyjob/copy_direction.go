package copyjob

import (
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// checkSourceLocks refuses to copy a source back to the cluster that an unfinished copy fills it from.
// It needs an answer from every partition of the source or, once the job is admitted, of the segment.
// It reports whether the last copy to the source was a cut-over from the destination.
func (l *destinationLock) checkSourceLocks(ctx context.Context) (isFailBack bool, err error) {
	interval := position.All()
	if l.record.IsAdmitted() {
		interval = l.options.Segment.Interval()
	}
	locks, _, err := l.source.FetchLocks(ctx, interval)
	if err != nil {
		return false, fmt.Errorf("source: %w", err)
	}
	isFailBack = slices.ContainsFunc(locks, func(lock *pb.WriteLock) bool { return lock.CutOver != nil && lock.SourceClusterId == l.destinationID })
	locks = slices.DeleteFunc(locks, func(lock *pb.WriteLock) bool { return !lock.IsHeld() })
	for _, lock := range locks {
		if lock.SourceClusterId == l.destinationID {
			return false, job.NewInputError("the job %q is copying the destination to the source: %s", lock.JobName, directionAdvice)
		}
	}
	if len(locks) > 0 && l.held.Generation == 0 {
		job.PrintNotice(l.options.Progress, "the source is the destination of the unfinished job %q, so it may lack records", locks[0].JobName)
	}
	return isFailBack, nil
}

// checkWritableOldCluster refuses a fail-back that would erase the writes which the old cluster acknowledges until it is locked.
func (l *destinationLock) checkWritableOldCluster(locks []*pb.WriteLock) error {
	// Without --overwrite, such a write refuses the copy.
	if !l.options.Overwrite || !slices.ContainsFunc(locks, l.mayHaveForeignWrites) {
		return nil
	}
	return job.NewInputError("the destination is the old cluster of a cut-over, and accepts writes that this copy would erase: set read-only on there, " +
		"check with `telwick diff` that it has nothing to keep, and run this command with --lock-only. Then set read-only off, and repeat it without that flag")
}
