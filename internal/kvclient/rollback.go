package kvclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// initialWatermarkDelay spares a short scan in order the requests to the partitions that it does not read.
const initialWatermarkDelay = 500 * time.Millisecond

// RollbackError is the ErrRolledBack of ScanParallel.
type RollbackError struct {
	Rollbacks []watermark.Rollback
	// Checkpoint covers every handled page outside Rollbacks.
	Checkpoint *Checkpoint
}

// newRollbackError takes over checkpoint.
func newRollbackError(checkpoint *Checkpoint, rollbacks []watermark.Rollback) *RollbackError {
	for _, rollback := range rollbacks {
		checkpoint.Unread = append(checkpoint.Unread, rollback.Interval)
	}
	return &RollbackError{Rollbacks: rollbacks, Checkpoint: checkpoint}
}

func (e *RollbackError) Error() string {
	text := fmt.Sprintf("%v: %v", ErrRolledBack, e.Rollbacks[0])
	if len(e.Rollbacks) > 1 {
		text += fmt.Sprintf(" (the first of %d intervals)", len(e.Rollbacks))
	}
	return text
}

// Unwrap returns ErrRolledBack.
func (e *RollbackError) Unwrap() error { return ErrRolledBack }

// startScanMonitor returns the check of each page of a scan in order, which fails with ErrRolledBack if the partition
// of the page may have lost writes since now. Until ctx ends, a goroutine of group queries the unread partitions.
func (c *Client) startScanMonitor(ctx context.Context, group *sync.WaitGroup, interval position.Interval) (checkPage func(*Page) error, err error) {
	if _, err := c.GetClusterID(ctx); err != nil {
		return nil, err
	}
	monitor, firstPageRead := watermark.NewMonitor(c, watermark.Set{}, watermark.RecordBaseline(c, interval)), wakeup.NewSignal()
	group.Go(func() {
		select {
		case <-firstPageRead:
			if wakeup.Sleep(ctx, initialWatermarkDelay) == nil {
				monitor.ObserveAvailable(ctx, monitor.ListUnanswered()...)
			}
		case <-time.After(watermark.InitialTimeout): // Until then, a failover multiplies no requests.
		case <-ctx.Done():
		}
		monitor.ObserveUnanswered(ctx, nil)
	})
	return func(p *Page) error {
		firstPageRead.Notify()
		w := p.Watermark
		if w.Interval = w.Interval.Intersect(interval); w.Interval.IsEmpty() {
			return nil
		}
		err := monitor.Observe(ctx, w)
		if rollbacks := monitor.ListRollbacks(w.Interval); len(rollbacks) > 0 {
			return wrapf(ErrRolledBack, "%v", rollbacks[0])
		}
		return err
	}, nil
}

func (c *Checkpoint) getMatchingInterval() position.Interval {
	return c.Interval.Intersect(position.OfPrefix(c.Prefix))
}

// cloneWatermarks returns Watermarks and Unanswered without the intervals that the caller has added to c.Unread, whose scan starts again.
func (c *Checkpoint) cloneWatermarks() (watermark.Set, []position.Interval) {
	issued, repeated := position.NewSet(c.IssuedUnread...), position.NewSet()
	for _, interval := range c.Unread {
		for _, added := range issued.Complement(interval).Intervals() {
			repeated.Add(added)
		}
		issued.Remove(interval)
	}
	watermarks, unanswered := c.Watermarks.Clone(), position.NewSet(c.Unanswered...)
	for _, interval := range repeated.Intervals() {
		watermarks.Remove(interval)
		unanswered.Remove(interval)
	}
	for _, head := range watermarks.ListHeads() {
		if repeated.Covers(head.Interval.Intersect(c.getMatchingInterval())) {
			watermarks.RemoveHead(head)
		}
	}
	return watermarks, unanswered.Intervals()
}

// FindRollbacks returns the parts of the range of checkpoint that may have lost writes since its scan
// started. It sends a request to each partition there, and more after a change of leader or a split.
func (c *Client) FindRollbacks(ctx context.Context, checkpoint *Checkpoint) ([]watermark.Rollback, error) {
	clusterID, err := c.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	if checkpoint.ClusterID != clusterID {
		return nil, checkpoint.newClusterMismatchError(clusterID)
	}
	watermarks, unanswered := checkpoint.cloneWatermarks()
	return findRollbacks(ctx, watermark.NewMonitor(c, watermarks, &watermark.Baseline{}), checkpoint.getMatchingInterval(), unanswered)
}

// findRollbacks makes every check of monitor in matching. unanswered is Checkpoint.Unanswered.
func findRollbacks(ctx context.Context, monitor *watermark.Monitor, matching position.Interval, unanswered []position.Interval) ([]watermark.Rollback, error) {
	if _, err := monitor.ObserveAll(ctx, matching); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(monitor.ListRollbacks(matching), watermark.Rollback.IsRestore) {
		for _, interval := range unanswered {
			monitor.Update(func(seen *watermark.Set) { seen.MarkRestored(interval) })
		}
	}
	return monitor.ListRollbacks(matching), nil
}
