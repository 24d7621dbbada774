package exportjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

var (
	errRoundStalled    = fmt.Errorf("no partition has answered for %v", backupInterval)
	errSearchPostponed = errors.New("the next round continues the search")
)

// followRound reads the changes of a segment once, and commits them in one or more stored rounds. Any subset of
// its pages leaves a state from which the next round can continue.
//
// Where a node no longer remembers the keys written since a watermark, it searches every record. A search of the whole segment
// could outlast that memory, and so could each later one. So a round ends after maxSearchDuration, and the next
// one first reads the intervals that are already followed, which needs no search, and then searches on.
type followRound struct {
	*backupFollower
	clock kvclient.Clock
	// cut is nil if the round reads the live partitions.
	cut       *archive.Cut
	startTime time.Time

	// mutex is held during a commit, which therefore delays the next pages.
	mutex sync.Mutex
	// read holds the intervals of the pages.
	read *position.Set
	// commitErr ends the use of writer.
	commitErr error
	// commitTime and activityTime are the ends of the last commit, and of the last commit or page.
	commitTime, activityTime time.Time
	// searchStartTime is the arrival of the first page that a node has searched for, or zero.
	searchStartTime time.Time
}

// readPages returns nil if the pages cover the segment. The caller commits the last of them.
func (r *followRound) readPages(ctx context.Context) error {
	r.startTime = time.Now()
	r.commitTime, r.activityTime = r.startTime, r.startTime
	saveCtx, others := context.WithoutCancel(ctx), r.followed.Complement(r.options.Segment.Interval())
	scanErr, stallErr := job.RunWithCheckpoints(ctx, func(ctx context.Context) error {
		if err := r.scanIntervals(ctx, saveCtx, r.followed); err != nil {
			return err
		}
		return r.scanIntervals(ctx, saveCtx, others)
	}, func() error { return r.checkProgress(saveCtx) })
	if scanErr == nil {
		return nil
	}
	return cmp.Or(stallErr, scanErr)
}

func (r *followRound) scanIntervals(ctx, saveCtx context.Context, unread *position.Set) (err error) {
	if unread.IsEmpty() {
		return nil
	}
	scan := kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{
			Interval: new(r.options.Segment.Interval()), Prefix: r.options.Prefix, PageBytes: job.PageSize,
			Changes: &kvclient.ChangeOptions{ClusterID: r.backup.ClusterID, Fallback: page.ProofUnchangedVersions},
		},
		Workers: r.options.Workers, Limiter: r.options.Limiter,
	}
	r.mutex.Lock()
	scan.Changes.Since = r.writer.GetMarks()
	r.mutex.Unlock()
	if r.cut != nil {
		scan.Cut = r.cut.ID
	}
	if scan.Checkpoint, err = r.cluster.NewCheckpoint(ctx, scan.ScanOptions); err != nil {
		return err
	}
	scan.Checkpoint.Unread = unread.Intervals()
	return r.cluster.ScanParallel(ctx, scan, func(_ context.Context, p *kvclient.Page) error { return r.addPage(saveCtx, p) })
}

func (r *followRound) addPage(ctx context.Context, p *kvclient.Page) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.commitErr != nil {
		return r.commitErr
	}
	r.writer.AddPage(p)
	r.read.Add(p.Interval)
	r.activityTime = time.Now()
	r.recordCount.Add(int64(len(p.Records)))
	r.meter.Add(p.Interval.Fraction(), len(p.Records))
	if p.Deletions.Proof != page.ProofDeletedKeys && !p.Watermark.Interval.IsEmpty() {
		r.searchStartTime = cmp.Or(r.searchStartTime, r.activityTime)
		if time.Since(r.searchStartTime) > r.maxSearchDuration && !r.read.Covers(r.options.Segment.Interval()) {
			return errSearchPostponed
		}
	}
	if r.writer.IsFull() {
		return r.commit(ctx, false)
	}
	return nil
}

// checkProgress returns errRoundStalled, or else commits the pages of a long round.
func (r *followRound) checkProgress(ctx context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.activityTime) >= backupInterval && r.restartCount < maxRestartCount {
		return errRoundStalled
	}
	if time.Since(r.commitTime) < backupInterval {
		return nil
	}
	idleTime := time.Since(r.activityTime)
	err := r.commit(ctx, false)
	r.activityTime = time.Now().Add(-idleTime)
	return err
}

// commit requires r.mutex during a scan.
func (r *followRound) commit(ctx context.Context, isWhole bool) error {
	syncTime, _ := r.clock.GetBounds(r.startTime)
	_, endTime := r.clock.GetBounds(time.Now())
	if time.Since(endTime) > maxClockDifference {
		r.writer.SetHostEndTime(time.Now())
	}
	switch {
	case r.commitErr != nil:
	case r.cut != nil:
		r.commitErr = r.writer.CommitCut(ctx, *r.cut, isWhole)
	case isWhole:
		r.commitErr = r.writer.Commit(ctx, syncTime, endTime)
	default:
		r.commitErr = r.writer.Commit(ctx, time.Time{}, endTime)
	}
	if errors.Is(r.commitErr, archive.ErrFenced) {
		return fmt.Errorf("%w: %w", job.ErrSuperseded, r.commitErr)
	}
	r.commitTime, r.activityTime = time.Now(), time.Now()
	return r.commitErr
}
