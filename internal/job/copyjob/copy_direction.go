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
func (l *destinationLock) checkSourceLocks(ctx context.Context) error {
	interval := position.All()
	if l.record.IsAdmitted() {
		interval = l.options.Segment.Interval()
	}
	locks, _, err := l.source.FetchLocks(ctx, interval)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	locks = slices.DeleteFunc(locks, func(lock *pb.WriteLock) bool { return !lock.IsHeld() })
	for _, lock := range locks {
		if lock.SourceClusterId == l.destinationID {
			return job.NewInputError("the job %q is copying the destination to the source: %s", lock.JobName, directionAdvice)
		}
	}
	if len(locks) > 0 && l.held.Generation == 0 {
		job.PrintNotice(l.options.Progress, "the source is the destination of the unfinished job %q, so it may lack records", locks[0].JobName)
	}
	return nil
}
