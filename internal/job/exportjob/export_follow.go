package exportjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
)

const (
	// backupInterval is the time between the starts of two rounds, and between the commits of a longer one.
	backupInterval = 5 * time.Second
	// A round that gets no page for backupInterval starts again, so that an unavailable partition does not delay the
	// others. After maxRestartCount such rounds one waits for the client's timeout, in case a page is only slow.
	maxRestartCount = 11
)

var errRoundStalled = fmt.Errorf("no partition has answered for %v", backupInterval)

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
	f := &backupFollower{cluster: cluster, clusterID: header.ClusterID, options: options}
	f.writer, err = backup.TakeOver(ctx, options.Segment, options.Base)
	if err != nil {
		return err
	}
	syncTime := cmp.Or(f.writer.GetSyncTime(), options.Base.StartTime)
	f.meter = progress.StartFollowing(options.Progress, options.Segment.Interval().Fraction(), syncTime, func() string {
		return fmt.Sprintf("%d records read", f.recordCount.Load())
	})
	defer f.meter.Stop()
	return job.RunRounds(ctx, backupInterval, func() (bool, error) { return false, f.runRound(ctx) })
}

// backupFollower is one process of a continuous backup.
type backupFollower struct {
	cluster     *kvclient.Client
	clusterID   string
	options     ExportOptions
	meter       *progress.Meter
	recordCount atomic.Int64
	// restartCount is the number of consecutive rounds that have stalled.
	restartCount int

	// mutex is held during a commit, which therefore delays the next pages.
	mutex  sync.Mutex
	writer *archive.RoundWriter
	// commitErr ends the use of writer.
	commitErr error
	// commitTime and activityTime are the ends of the last commit, and of the last commit or page.
	commitTime, activityTime time.Time
}

// runRound commits what it has read even if it cannot finish, since any prefix of the pages leaves a valid state.
func (f *backupFollower) runRound(ctx context.Context) error {
	scan := kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{
			Interval: new(f.options.Segment.Interval()), Prefix: f.options.Prefix, PageBytes: job.PageSize,
			Changes: &kvclient.ChangeOptions{ClusterID: f.clusterID, Since: f.writer.GetMarks(), Fallback: page.ProofUnchangedVersions},
		},
		Workers: f.options.Workers, Limiter: f.options.Limiter,
	}
	startTime, saveCtx := time.Now(), context.WithoutCancel(ctx)
	f.commitTime, f.activityTime = startTime, startTime
	scanErr, stallErr := job.RunWithCheckpoints(ctx, func(ctx context.Context) error {
		return f.cluster.ScanParallel(ctx, scan, func(_ context.Context, p *kvclient.Page) error { return f.addPage(saveCtx, p) })
	}, func() error { return f.checkProgress(saveCtx) })
	if scanErr == nil {
		if err := f.commit(saveCtx, startTime); err != nil {
			return err
		}
		f.restartCount = 0
		f.meter.FinishRound(startTime)
		return nil
	}
	if err := f.commit(saveCtx, time.Time{}); err != nil {
		return err
	}
	if ctx.Err() != nil || (stallErr == nil && !kvclient.IsRetryable(scanErr)) {
		return scanErr
	}
	f.restartCount = (f.restartCount + 1) % (maxRestartCount + 1)
	job.PrintNotice(f.options.Progress, "follow: the round is incomplete, and starts again: %v", cmp.Or(stallErr, scanErr))
	return nil
}

func (f *backupFollower) addPage(ctx context.Context, p *kvclient.Page) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.commitErr != nil {
		return f.commitErr
	}
	f.writer.AddPage(p)
	f.activityTime = time.Now()
	f.recordCount.Add(int64(len(p.Records)))
	f.meter.Add(p.Interval.Fraction(), len(p.Records))
	if f.writer.IsFull() {
		return f.commit(ctx, time.Time{})
	}
	return nil
}

// checkProgress returns errRoundStalled, or else commits the pages of a long round.
func (f *backupFollower) checkProgress(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.activityTime) >= backupInterval && f.restartCount < maxRestartCount {
		return errRoundStalled
	}
	if time.Since(f.commitTime) < backupInterval {
		return nil
	}
	idleTime := time.Since(f.activityTime)
	err := f.commit(ctx, time.Time{})
	f.activityTime = time.Now().Add(-idleTime)
	return err
}

// commit requires f.mutex during a scan.
func (f *backupFollower) commit(ctx context.Context, syncTime time.Time) error {
	if f.commitErr == nil {
		f.commitErr = f.writer.Commit(ctx, syncTime, time.Now())
	}
	if errors.Is(f.commitErr, archive.ErrFenced) {
		return fmt.Errorf("%w: %w", job.ErrSuperseded, f.commitErr)
	}
	f.commitTime, f.activityTime = time.Now(), time.Now()
	return f.commitErr
}
