package writejob

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// By default a pass may delete minDeletionLimit keys, or one in keysPerDeletion if that is more.
const (
	minDeletionLimit = 1000
	keysPerDeletion  = 10
)

// keyCounts compares the keys of a destination with those of its source.
type keyCounts struct {
	// extra counts the keys of the destination that the source lacks.
	destination, extra int64
}

// DeletionGuard decides how many keys the --delete of a copy or an import may remove.
type DeletionGuard struct {
	Source        job.Source
	IsSourceEmpty bool
	Record        *Record
	// Scope and Prefix select the keys that all segments together may delete.
	Scope  *position.Set
	Prefix []byte
	// MaxDeletes is nil unless the user chose the limit.
	MaxDeletes  *int64
	WorkerCount int
	// Advice says what to check after a refusal.
	Advice string
	job.Process
}

func computeDefaultLimit(counts keyCounts) int64 {
	return max(minDeletionLimit, counts.destination/keysPerDeletion)
}

// checkCounts refuses an implausible job, whose segments together have counts.
func (g *DeletionGuard) checkCounts(counts keyCounts) error {
	advice, limit := g.Advice+", or allow it with --max-deletes", *cmp.Or(g.MaxDeletes, new(computeDefaultLimit(counts)))
	switch {
	case g.MaxDeletes == nil && g.IsSourceEmpty:
		return job.NewInputError("the source is empty, so --delete would empty the destination: %s", advice)
	case counts.extra > limit:
		return job.NewInputError("--delete would remove %d of the destination's %d keys, and the limit is %d: %s",
			counts.extra, counts.destination, limit, advice)
	}
	return nil
}

// ResumeBudget returns the budget of a process for which Record.HasReservation is true. It counts no keys.
func (g *DeletionGuard) ResumeBudget(saved DeletionState) (*DeletionBudget, error) {
	budget := newDeletionBudget(g.Record, g.MaxDeletes, saved)
	budget.mergeState(g.Record.getInheritedState())
	budget.reservedCount = g.Record.GetUnfinishedState().GetReservedDeletionCount()
	return budget, g.checkCounts(keyCounts{})
}

// PlanBudget counts the keys of both sides. saved, which may be nil, holds the deletions of earlier processes,
// which start from zero if the destination hasLostWrites.
func (g *DeletionGuard) PlanBudget(ctx context.Context, saved *DeletionState, hasLostWrites bool) (*DeletionBudget, error) {
	if err := g.checkCounts(keyCounts{}); err != nil {
		return nil, err
	}
	if saved == nil || hasLostWrites {
		saved = &DeletionState{}
	}
	budget := newDeletionBudget(g.Record, g.MaxDeletes, *saved)
	if budget.ignoresEarlierCount = hasLostWrites; !hasLostWrites {
		budget.mergeState(g.Record.getInheritedState())
	}
	own, err := g.countKeys(ctx, "count deletions", g.Scope, g.Segment, budget)
	if err != nil {
		return nil, err
	}
	return budget, g.planReservation(ctx, budget, own)
}

// ReportRefusal prints a notice if a job would be refused whose dry run found differences.
func (g *DeletionGuard) ReportRefusal(ctx context.Context, differences DifferenceCounts) error {
	budget := newDeletionBudget(g.Record, g.MaxDeletes, DeletionState{})
	err := g.planReservation(ctx, budget, keyCounts{destination: differences.Changed + differences.Unchanged + differences.Extra, extra: differences.Extra})
	if err == nil {
		takeover := &pb.JobUpdate{State: &pb.SegmentState{}, Takeover: &pb.JobTakeover{}}
		budget.fillTakeover(takeover)
		_, err = g.Record.preview(ctx, takeover)
	}
	if IsRefusal(err) {
		job.PrintNotice(g.Progress, "the pass would be refused: %v", err)
		return nil
	}
	return err
}

// planReservation makes budget reserve the segment's own extra keys. The process that admits the
// job also counts those of the other segments, so that none writes if another would be refused.
func (g *DeletionGuard) planReservation(ctx context.Context, budget *DeletionBudget, own keyCounts) error {
	earlierCount := budget.count
	if !budget.ignoresEarlierCount {
		earlierCount = max(earlierCount, g.Record.getInheritedState().GetDeletionCount())
	}
	budget.reservedCount = earlierCount + own.extra
	return g.Record.RunCheck(ctx, func() error {
		if g.Record.HasCountedAllSegments() {
			return g.checkCounts(keyCounts{})
		}
		var others keyCounts
		if !g.Segment.IsWhole() {
			scope := g.Scope.Clone()
			scope.Remove(g.Segment.Interval())
			var err error
			if others, err = g.countKeys(ctx, "count deletions of other segments", scope, segment.Segment{}, budget); err != nil {
				return err
			}
		}
		whole := keyCounts{destination: earlierCount + own.destination + others.destination, extra: budget.reservedCount + others.extra}
		budget.defaultLimit = computeDefaultLimit(whole)
		return g.checkCounts(whole)
	})
}

// countKeys leaves out the extra keys whose deletion budget has counted.
func (g *DeletionGuard) countKeys(ctx context.Context, phase string, scope *position.Set, part segment.Segment, budget *DeletionBudget) (keyCounts, error) {
	intervals := job.SplitScope(scope, part, g.WorkerCount)
	meter := job.StartMeter(g.Progress, phase, part, intervals...)
	defer meter.Stop()
	meter.CountTagsWith(ctx, job.Source{Cluster: g.Record.cluster}.NewRecordCounter(g.Prefix))
	var total, extra atomic.Int64
	scan := kvclient.ScanOptions{KeysOnly: true, PageBytes: job.PageSize, Prefix: g.Prefix}
	err := job.ProcessConcurrently(ctx, g.WorkerCount, intervals, func(ctx context.Context, interval position.Interval) error {
		tracker := job.IntervalTracker{Meter: meter, Remaining: interval}
		defer tracker.Finish()
		existing := &job.ClusterCursor{Cluster: g.Record.cluster, Unread: interval, Options: scan}
		if err := existing.FillRecords(ctx); err != nil || len(existing.Records) == 0 {
			return err
		}
		return job.MergeCursors(ctx, g.Source.NewCursor(interval, scan), existing, func(sourceRow, existingRow *page.Row) error {
			tracker.Advance(cmp.Or(sourceRow, existingRow))
			if sourceRow == nil && budget.isCounted(existingRow) {
				return nil
			}
			if existingRow != nil {
				total.Add(1)
			}
			if sourceRow == nil {
				extra.Add(1)
			}
			return nil
		})
	})
	return keyCounts{destination: total.Load(), extra: extra.Load()}, err
}
