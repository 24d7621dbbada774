package importjob

import (
	"cmp"
	"context"
	"math/rand/v2"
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

// deletionGuard decides how many keys the --delete of a copy or an import may remove.
type deletionGuard struct {
	source        job.Source
	isSourceEmpty bool
	destination   *kvclient.Client
	// scope and prefix select the keys that all segments together may delete.
	scope  *position.Set
	prefix []byte
	// maxDeletes is nil unless the user chose the limit.
	maxDeletes  *int64
	workerCount int
	// advice says what to check after a refusal.
	advice string
	pass   *sharedPass
	// runID, unless it is 0, is the run in pass that a new budget continues.
	runID uint64
	// checkClaim, unless it is nil, fails if another process has replaced this one, whose reservation would then replace that of the other.
	checkClaim func() error
	job.Process
}

func newCopyDeletionGuard(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (*deletionGuard, error) {
	sourceID, err := source.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	isSourceEmpty, err := job.IsIntervalEmpty(ctx, source, position.All())
	return &deletionGuard{
		source: job.Source{Cluster: source}, isSourceEmpty: isSourceEmpty, destination: destination, scope: position.NewSet(position.All()),
		maxDeletes: options.MaxDeletes, workerCount: cmp.Or(options.Workers, kvclient.DefaultWorkers), Process: options.Process,
		advice: "check that --endpoints is the source and --to the destination",
		pass:   newSharedPass(destination, "copy of "+sourceID, cmp.Or(options.MaxCheckpointAge, kvclient.DefaultMaxCheckpointAge), options.Process),
	}, err
}

// planDeletions returns the budget of a copy.
func planDeletions(ctx context.Context, source, destination *kvclient.Client, saved *deletionState, runID uint64, options CopyOptions) (*deletionBudget, error) {
	guard, err := newCopyDeletionGuard(ctx, source, destination, options)
	if err != nil {
		return nil, err
	}
	guard.runID = runID
	return guard.planBudget(ctx, saved)
}

// chooseLimit returns how many keys a pass may delete, or refuses an implausible pass.
func (g *deletionGuard) chooseLimit(counts keyCounts) (int64, error) {
	advice := g.advice + ", or allow it with --max-deletes"
	limit := max(minDeletionLimit, counts.destination/keysPerDeletion)
	switch {
	case g.maxDeletes != nil:
		limit = *g.maxDeletes
	case g.isSourceEmpty:
		return 0, job.NewInputError("the source is empty, so --delete would empty the destination: %s", advice)
	}
	if counts.extra > limit {
		return 0, job.NewInputError("--delete would remove %d of the destination's %d keys, and the limit is %d: %s",
			counts.extra, counts.destination, limit, advice)
	}
	return limit, nil
}

// planBudget counts the keys of both sides, unless an earlier run has saved a limit that still applies.
func (g *deletionGuard) planBudget(ctx context.Context, saved *deletionState) (*deletionBudget, error) {
	if _, err := g.chooseLimit(keyCounts{}); err != nil {
		return nil, err
	}
	if saved != nil && (g.maxDeletes != nil || !saved.IsExplicit) {
		state := *saved
		state.IsExplicit = g.maxDeletes != nil
		state.PassLimit = *cmp.Or(g.maxDeletes, &saved.PassLimit)
		state.Limit += (state.PassLimit - saved.PassLimit) / int64(g.Segment.GetProcessCount())
		if g.Segment.IsWhole() {
			state.Limit = *cmp.Or(g.maxDeletes, &saved.Limit)
		}
		return g.restoreBudget(state), nil
	}
	counts, err := g.countKeys(ctx, "count deletions", g.scope, g.Segment)
	if err != nil {
		return nil, err
	}
	return g.newBudget(ctx, counts, *cmp.Or(saved, &deletionState{}), false)
}

func (g *deletionGuard) restoreBudget(state deletionState) *deletionBudget {
	if g.pass != nil && state.RunID == 0 {
		state.RunID = cmp.Or(g.runID, rand.Uint64())
	}
	budget := newDeletionBudget(state)
	budget.pass = g.pass
	return budget
}

// reportRefusal prints a notice if a pass would be refused whose dry run found differences.
func (g *deletionGuard) reportRefusal(ctx context.Context, differences DifferenceCounts) error {
	_, err := g.newBudget(ctx, keyCounts{destination: differences.Changed + differences.Unchanged + differences.Extra, extra: differences.Extra}, deletionState{}, true)
	if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		job.PrintNotice(g.Progress, "the pass would be refused: %v", err)
		return nil
	}
	return err
}

// newBudget decides for the whole pass, so that no segment writes if another would be refused. It counts
// the others' keys, and reserves its own extra keys in g.pass, which also has those that the others have deleted.
// A segment may delete its own extra keys, and at most an equal share of the unused limit.
// state holds the deletions of earlier runs.
func (g *deletionGuard) newBudget(ctx context.Context, own keyCounts, state deletionState, isDryRun bool) (*deletionBudget, error) {
	own = keyCounts{destination: own.destination + state.Count, extra: own.extra + state.Count}
	var others keyCounts
	if !g.Segment.IsWhole() {
		scope := g.scope.Clone()
		scope.Remove(g.Segment.Interval())
		var err error
		others, err = g.countKeys(ctx, "count deletions of other segments", scope, segment.Segment{})
		if err != nil {
			return nil, err
		}
	}
	whole := keyCounts{destination: own.destination + others.destination, extra: own.extra + others.extra}
	passLimit, err := g.chooseLimit(whole)
	if err != nil {
		return nil, err
	}
	state.Limit = own.extra + (passLimit-whole.extra)/int64(g.Segment.GetProcessCount())
	state.PassLimit, state.IsExplicit = passLimit, g.maxDeletes != nil
	if g.pass != nil {
		state.PlannedCount = own.extra
	}
	if g.checkClaim != nil {
		if err := g.checkClaim(); err != nil {
			return nil, err
		}
	}
	budget := g.restoreBudget(state)
	return budget, budget.reserveInPass(ctx, state.Count, isDryRun)
}

func (g *deletionGuard) countKeys(ctx context.Context, phase string, scope *position.Set, part segment.Segment) (keyCounts, error) {
	intervals := job.SplitScope(scope, part, g.workerCount)
	meter := job.StartMeter(g.Progress, phase, part, intervals...)
	defer meter.Stop()
	meter.CountTagsWith(ctx, job.Source{Cluster: g.destination}.NewRecordCounter(g.prefix))
	var total, extra atomic.Int64
	scan := kvclient.ScanOptions{KeysOnly: true, PageBytes: job.PageSize, Prefix: g.prefix}
	err := job.ProcessConcurrently(ctx, g.workerCount, intervals, func(ctx context.Context, interval position.Interval) error {
		tracker := job.IntervalTracker{Meter: meter, Remaining: interval}
		defer tracker.Finish()
		existing := &job.ClusterCursor{Cluster: g.destination, Unread: interval, Options: scan}
		if err := existing.FillRecords(ctx); err != nil || len(existing.Records) == 0 {
			return err
		}
		return job.MergeCursors(ctx, g.source.NewCursor(interval, scan), existing, func(sourceRow, existingRow *page.Row) error {
			tracker.Advance(cmp.Or(sourceRow, existingRow))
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
