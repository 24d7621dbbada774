package exportjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// backupInterval is the time between two rounds, and between the commits of a longer one.
	backupInterval = 5 * time.Second
	// maxCurrentLag allows for the interval, the age of a shared cut, and the round.
	maxCurrentLag = 3 * backupInterval
	// cutTimeout outlasts the loss of a node, which therefore causes no round without a cut. After such a round,
	// outageCutTimeout applies.
	cutTimeout       = 10 * time.Second
	outageCutTimeout = 3 * time.Second
	// After maxLostCutCount cuts in a row were lost during their rounds, one round does without a cut.
	maxLostCutCount = 3
	// A round that gets no page for backupInterval starts again, so that an unavailable partition does not delay the
	// others. After maxRestartCount such rounds one waits for the client's timeout, in case a page is only slow.
	maxRestartCount = 11
	// minSearchDuration is how long a round searches records before the next one takes over; see followRound.
	minSearchDuration = 20 * time.Second
)

// FollowExport appends the changes of options.Segment since options.Base to the continuous backup in store. It
// returns only with an error, and outlasts any unavailability of the cluster.
func FollowExport(ctx context.Context, cluster *kvclient.Client, store blob.Store, options ExportOptions) error {
	header, err := options.newHeader(ctx, cluster)
	if err != nil {
		return err
	}
	options.MaxCheckpointAge = math.MaxInt64
	backup, err := archive.StartContinuous(ctx, store, header, func(existing archive.Header) error {
		return checkExportHeader(store, existing, header, options)
	})
	if err == nil {
		err = options.Base.CheckFileSizes(ctx) // From here on, a concurrent prune sees that the base is needed.
	}
	if err == nil {
		err = options.CheckBaseLink(backup.Base) // The stored link cannot be replaced.
	}
	if err != nil {
		return err
	}
	f := &backupFollower{
		cluster: cluster, options: options, backup: backup, cuts: cutFeed{cluster, options.Prefix}, maxSearchDuration: minSearchDuration, followed: &position.Set{},
	}
	if f.writer, err = backup.TakeOver(ctx, options.Segment, options.Base); err != nil {
		return err
	}
	// The base may have later writes than any cut that precedes this process.
	f.minCutTime = cmp.Or(f.writer.GetEndTime(), header.StartTime)
	lag := header.StartTime.Sub(cmp.Or(f.writer.GetSyncTime(), options.Base.StartTime))
	f.meter = progress.StartFollowing(options.Progress, options.Segment.Interval().Fraction(), time.Now().Add(-lag), maxCurrentLag, func() string {
		return fmt.Sprintf("%d records read", f.recordCount.Load())
	})
	defer f.meter.Stop()
	for checker := newBackupChecker(f); ; {
		if err := f.runRound(ctx); err != nil {
			return err
		}
		if err := checker.checkIfDue(ctx); err != nil {
			return err
		}
	}
}

// backupFollower is one process of a continuous backup.
type backupFollower struct {
	cluster     *kvclient.Client
	options     ExportOptions
	backup      *archive.Continuous
	writer      *archive.RoundWriter
	cuts        cutFeed
	meter       *progress.Meter
	recordCount atomic.Int64

	// The other fields pass from one round to the next. The next cut is due at cutDueTime, and must end after the cluster's time minCutTime.
	cutDueTime, minCutTime time.Time
	// uncutStartTime is the start of the last round if that had no cut, and otherwise zero.
	uncutStartTime time.Time
	// roundDuration is that of the last round.
	roundDuration time.Duration
	// restartCount and lostCutCount count the consecutive rounds that have stalled, and that have lost their cut.
	restartCount, lostCutCount int
	// followed holds the intervals that the last round has read.
	followed          *position.Set
	maxSearchDuration time.Duration
}

// runRound returns nil unless the job must end.
func (f *backupFollower) runRound(ctx context.Context) error {
	r, err := f.startRound(ctx)
	if err == nil {
		if r.cut != nil {
			defer f.cuts.keepCut(ctx, *r.cut, r.clock)()
		}
		if err = r.readPages(ctx); err == nil {
			err = r.readHolds(ctx)
		}
		if commitErr := r.commit(context.WithoutCancel(ctx), err == nil); commitErr != nil {
			return commitErr
		}
		f.finishRound(r, err)
	}
	switch {
	case err == nil || errors.Is(err, errSearchPostponed):
		return nil
	case ctx.Err() != nil || (!errors.Is(err, errRoundStalled) && !errors.Is(err, kvclient.ErrCutLost) && !kvclient.IsRetryable(err)):
		return err
	}
	job.PrintNotice(f.options.Progress, "follow: the round is incomplete, and starts again: %v", err)
	return nil
}

// startRound waits until a round is due, and chooses its cut.
func (f *backupFollower) startRound(ctx context.Context) (r *followRound, err error) {
	if err := wakeup.Sleep(ctx, min(time.Until(f.cutDueTime), backupInterval)); err != nil {
		return nil, err
	}
	r = &followRound{backupFollower: f, read: &position.Set{}}
	if r.clock, err = f.cluster.FetchClock(ctx); err != nil {
		return nil, err
	}
	if endTime := f.writer.GetEndTime(); endTime.Sub(r.clock.Now()) > maxClockDifference {
		return nil, job.NewInputError("the last round of %s is dated %s, and the time is %s. One of those clocks is wrong, and --at could select no new state: choose a new --output",
			f.backup.Store, archive.FormatTime(endTime), archive.FormatTime(r.clock.Now()))
	}
	if !f.options.AllowInconsistent {
		cut, err := f.waitForCut(ctx, r.clock)
		switch isUncut := !f.uncutStartTime.IsZero(); {
		case err == nil:
			if isUncut {
				job.PrintNotice(f.options.Progress, "follow: the rounds have cuts again")
			}
			r.cut, f.uncutStartTime = &cut, time.Time{}
			return r, nil
		case ctx.Err() != nil:
			return nil, interruption.GetError(ctx)
		case !isUncut:
			job.PrintNotice(f.options.Progress, "follow: continuing without cuts, so reading the next states needs --allow-inconsistent: %v", err)
		}
	}
	err = wakeup.Sleep(ctx, time.Until(f.uncutStartTime.Add(backupInterval)))
	f.uncutStartTime = time.Now()
	return r, err
}

func (f *backupFollower) waitForCut(ctx context.Context, clock kvclient.Clock) (archive.Cut, error) {
	if f.lostCutCount == maxLostCutCount {
		return archive.Cut{}, fmt.Errorf("%d cuts in a row were lost", maxLostCutCount)
	}
	timeout := cutTimeout
	if !f.uncutStartTime.IsZero() {
		timeout = outageCutTimeout
	}
	return f.cuts.waitForCut(ctx, cutChoice{clock: clock, after: f.minCutTime, mustSkip: f.roundDuration > backupInterval}, timeout, f.roundDuration)
}

// finishRound prepares the round after r, whose pages ended with err and are committed.
func (f *backupFollower) finishRound(r *followRound, err error) {
	_, f.minCutTime = r.clock.GetBounds(time.Now())
	f.cutDueTime, f.roundDuration = time.Time{}, time.Since(r.startTime)
	switch {
	case r.cut == nil && err == nil:
		f.meter.FinishRound(r.startTime)
	case r.cut == nil:
	case err == nil:
		f.minCutTime, f.cutDueTime = r.cut.GetEndTime(), r.clock.ToLocal(r.cut.Time.Add(backupInterval))
		f.meter.FinishRound(r.clock.ToLocal(r.cut.Time))
	default: // The backlog would fail in the same way, or outdate the intervals that r has read.
		f.minCutTime = slices.MaxFunc([]time.Time{r.cut.GetEndTime(), f.minCutTime.Add(-maxSharedCutAge)}, time.Time.Compare)
	}
	restartCount, lostCutCount := 0, 0
	switch {
	case errors.Is(err, kvclient.ErrCutLost):
		lostCutCount = f.lostCutCount + 1
	case errors.Is(err, errSearchPostponed):
		if r.read.Fraction() <= f.followed.Fraction() { // The nodes remember too few keys, so only a longer round can finish.
			f.maxSearchDuration *= 2
		}
	case err != nil:
		restartCount = (f.restartCount + 1) % (maxRestartCount + 1)
	}
	f.restartCount, f.lostCutCount, f.followed = restartCount, lostCutCount, r.read
}
