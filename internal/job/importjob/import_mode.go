package importjob

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// ImportMode says what an import does with the records that the cluster already has. Checkpoints
// store it, and each value but the default is the name of its flag.
type ImportMode string

const (
	// ImportDefault overwrites with text. With an export it refuses a cluster that has a selected key,
	// and keeps the records that other clients write meanwhile.
	ImportDefault ImportMode = ""
	// ImportOverwrite replaces existing records.
	ImportOverwrite ImportMode = "overwrite"
	// ImportIfAbsent keeps existing records.
	ImportIfAbsent ImportMode = "if-absent"
	// ImportDelete is ImportOverwrite, and also deletes the selected keys that an export lacks.
	ImportDelete ImportMode = "delete"
)

// importState is the part of a checkpoint that only the import of an export has. A checkpoint without
// it is of a release in which ImportDefault overwrote.
type importState struct {
	// Mode is that of the latest run. It may change, because a resumed run compares every completed interval.
	Mode      ImportMode              `json:"mode,omitempty"`
	Deletions *writejob.DeletionState `json:"deletions,omitempty"`
	// Rounds identifies the state of a continuous backup, which may have grown by the time of a resume.
	Rounds []int `json:"rounds,omitempty"`
	// CutID is empty unless that state is a cut, which several rounds can share.
	CutID string `json:"cut_id,omitempty"`
}

// selectState records export, which is a state of a continuous backup.
func (s *importState) selectState(export *archive.Export) {
	s.Rounds = export.ListSequences()
	if export.Cut != nil {
		s.CutID = export.Cut.ID
	}
}

// getSelectedPrefix returns the prefix of the keys that options select and export can hold. It
// reports false if there are no such keys.
func getSelectedPrefix(export *archive.Export, options ImportOptions) (prefix []byte, hasKeys bool) {
	prefix, other := options.Prefix, export.Prefix
	if len(prefix) < len(other) {
		prefix, other = other, prefix
	}
	return prefix, bytes.HasPrefix(prefix, other) && (len(options.Key) == 0 || bytes.HasPrefix(options.Key, prefix))
}

// prepareMode records the mode in the checkpoint, and applies the refusal of ImportDefault.
func (r *restorer) prepareMode(ctx context.Context) error {
	checkpoint, mode := r.checkpoint, r.options.Mode
	if checkpoint.IsResumed && checkpoint.Import == nil && mode == ImportDefault {
		r.options.Mode = ImportOverwrite
		return nil
	}
	isExempt := checkpoint.IsResumed && checkpoint.Import != nil && checkpoint.Import.Mode == ImportDefault
	checkpoint.Import = cmp.Or(checkpoint.Import, &importState{})
	checkpoint.Import.Mode = mode
	if mode != ImportDelete {
		checkpoint.Import.Deletions = nil // This run reserves none. The record keeps their count.
	}
	if mode != ImportDefault || isExempt {
		return nil
	}
	return r.options.applyRefusal(r.options.record.RunCheck(ctx, func() error { return r.checkSelectionIsEmpty(ctx) }))
}

// resolveState keeps an import of a continuous backup at the state with which it began, and refuses that state unless it is a cut.
func (r *restorer) resolveState(ctx context.Context) (err error) {
	if latest, state := r.export, r.checkpoint.resumed.Import; latest.IsContinuous() && state != nil && state.Rounds != nil {
		if r.export, err = latest.AtSequences(ctx, state.Rounds); err != nil {
			return err
		}
		job.PrintNotice(r.options.Progress, "as in the interrupted import, %s", r.export.DescribeState())
		if err := r.options.applyRefusal(r.checkResumedState(latest)); err != nil {
			return err
		}
	} else if r.options.latestStateErr != nil {
		return r.options.latestStateErr
	}
	if r.options.AllowInconsistent {
		return nil
	}
	return r.export.CheckCut(ctx)
}

// prepareState refuses a stale state. It records the state of a continuous backup in the checkpoint, and checks the rounds of that.
func (r *restorer) prepareState(ctx context.Context) error {
	if err := r.options.applyRefusal(r.checkStateIsCurrent()); err != nil || !r.export.IsContinuous() {
		return err
	}
	cmp.Or(r.checkpoint.Import, &importState{}).selectState(r.export)
	r.export = r.export.Focus(r.getReadInterval())
	return r.export.CheckChanges(ctx, r.getReadInterval())
}

func (r *restorer) mustCountDeletions() bool {
	return r.options.Mode == ImportDelete && (r.checkpoint.Import.Deletions == nil || !r.options.record.HasReservation())
}

// getReadInterval returns the part of the export that the run may read. The count of deletions that admits the job covers all segments.
func (r *restorer) getReadInterval() position.Interval {
	if r.mustCountDeletions() && !r.options.record.HasCountedAllSegments() {
		return r.options.getSelectedInterval()
	}
	return r.checkpoint.Scan.Interval
}

// checkStateIsCurrent refuses a mode that would undo writes which precede the requested time, and which the state lacks.
func (r *restorer) checkStateIsCurrent() error {
	if !r.export.IsStale() || !r.needsCurrentState() {
		return nil
	}
	return job.NewInputError("the state may lack every write since %s, and --%s would undo those too: choose another backup or --at, or pass --allow-stale",
		archive.FormatTime(r.export.GetSyncTime()), r.options.Mode)
}

func (r *restorer) needsCurrentState() bool {
	return !r.options.AllowStale && (r.options.Mode == ImportOverwrite || r.options.Mode == ImportDelete)
}

// checkResumedState refuses a state that has become stale, unless the run continues work that an earlier one has begun in the same mode.
func (r *restorer) checkResumedState(latest *archive.Export) error {
	resumed := r.checkpoint.resumed
	isContinued := resumed.Import.Mode == r.options.Mode && len(resumed.getCompleted().Intervals()) > 0
	if isContinued || !r.needsCurrentState() || !latest.GetRequestedTime().IsZero() || !r.export.LagsBehind(latest) {
		return nil
	}
	return job.NewInputError("the checkpoint %s selects a state that lacks every write since %s, and --%s would undo those: "+
		"remove the checkpoint to import the latest state, or pass --allow-stale", r.checkpoint.file.Path, archive.FormatTime(r.export.GetSyncTime()), r.options.Mode)
}

// checkSelectionIsEmpty refuses a cluster that has a selected key in any segment, unless the job has been admitted.
func (r *restorer) checkSelectionIsEmpty(ctx context.Context) error {
	if r.options.record.IsAdmitted() {
		return nil
	}
	workerCount := r.options.getWorkerCount()
	intervals := job.SplitScope(r.selection, segment.Segment{}, workerCount)
	return job.ProcessConcurrently(ctx, workerCount, intervals, func(ctx context.Context, interval position.Interval) error {
		key, err := job.FindFirstKey(ctx, r.cluster, interval, r.prefix)
		if key == nil {
			return err
		}
		return job.NewInputError("the cluster already has selected keys, such as %.200q. If --endpoints is the right cluster, pass --if-absent "+
			"to keep its records, --overwrite to replace them, or --delete to also remove the keys that the export lacks", key)
	})
}

// prepareWriters also applies the limit on deletions.
func (r *restorer) prepareWriters(ctx context.Context) (err error) {
	mode := r.options.Mode
	r.writers = newImportWriters(r.cluster, r.options, mode == ImportIfAbsent || (mode == ImportDefault && !r.options.DryRun))
	r.writers.reconciler.Prefix = r.prefix
	if mode != ImportDelete {
		return nil
	}
	r.guard, err = r.newDeletionGuard(ctx)
	if err != nil || r.options.DryRun {
		return err
	}
	budget, err := r.prepareBudget(ctx)
	r.merger, r.writers.reconciler.Deletions = &writejob.Reconciler{Writer: r.writers.direct, Prefix: r.prefix, Deletions: budget}, budget
	return err
}

func (r *restorer) prepareBudget(ctx context.Context) (*writejob.DeletionBudget, error) {
	saved := r.checkpoint.Import.Deletions
	if saved == nil {
		return r.guard.PlanBudget(ctx, nil, false)
	}
	// A loss of writes may have brought the deleted keys back, which would then count twice.
	err := continuity.CheckOnce(ctx, r.cluster, continuity.Options{
		Interval: r.checkpoint.Scan.Interval, Saved: continuity.GetSavedWatermarks(r.checkpoint.Watermarks),
	})
	_, hasLostWrites := errors.AsType[*continuity.RollbackError](err)
	if err != nil && !hasLostWrites {
		return nil, err
	}
	if hasLostWrites = hasLostWrites || r.checkpoint.HasSeenRestore; !hasLostWrites && !r.mustCountDeletions() {
		return r.guard.ResumeBudget(*saved)
	}
	return r.guard.PlanBudget(ctx, saved, hasLostWrites)
}

// getReadableSelection leaves out the intervals for which r.export has no file. The pass skips them too.
func (r *restorer) getReadableSelection() *position.Set {
	scope := r.selection.Clone()
	for _, missing := range r.export.FindIncomplete(position.All()).Intervals() {
		scope.Remove(missing)
	}
	return scope
}

func (r *restorer) newDeletionGuard(ctx context.Context) (guard *writejob.DeletionGuard, err error) {
	guard = &writejob.DeletionGuard{
		Source: job.Source{Export: r.export}, Record: r.options.record, Scope: r.getReadableSelection(), Prefix: r.prefix,
		MaxDeletes: r.options.MaxDeletes, WorkerCount: r.options.getWorkerCount(), Process: r.options.Process,
		Advice: "check the export, the selection and --endpoints",
	}
	if r.options.record.IsAdmitted() { // An export does not change.
		return guard, nil
	}
	hasRecord, err := job.HasSelectedRecord(ctx, r.export, r.options.getSelectedInterval(), r.options.isSelected)
	guard.IsSourceEmpty = !hasRecord
	return guard, err
}

// writeUnreadRun is the runWriter for the intervals that no earlier run has completed.
func (r *restorer) writeUnreadRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error {
	if r.merger != nil {
		return r.mergeRun(ctx, run, interval)
	}
	skippedCount := r.writers.direct.GetCounts().Skipped
	err := r.writers.getFirstWriter().WriteRun(ctx, run, interval)
	// A skip in a concurrent run costs only a needless comparison of this one.
	if r.options.Mode == ImportDefault && r.writers.direct.GetCounts().Skipped != skippedCount {
		r.contested.add([]position.Interval{interval})
	}
	return err
}

// mergeRun also charges the rate limit for the records that need no write.
func (r *restorer) mergeRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error {
	if err := r.merger.WriteRun(ctx, run, interval); err != nil {
		return err
	}
	pacedCount, unchangedCount := r.pacedCount.Load(), r.merger.GetCounts().Unchanged
	if !r.pacedCount.CompareAndSwap(pacedCount, unchangedCount) {
		return nil // Another run has charged, and the next one charges the rest.
	}
	return r.options.Limiter.Wait(ctx, int(unchangedCount-pacedCount), r.writers.direct.GetMaxBatchCount())
}
