package importjob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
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
	Mode      ImportMode     `json:"mode,omitempty"`
	Deletions *deletionState `json:"deletions,omitempty"`
	// Rounds identifies the state of a continuous backup, which may have grown by the time of a resume.
	Rounds []int `json:"rounds,omitempty"`
}

// defaultImportLifetime is how long the records of a segment of ImportDefault are known to be its own.
const defaultImportLifetime = 30 * 24 * time.Hour

// newImportPass returns nil for the modes that refuse no cluster.
func newImportPass(cluster *kvclient.Client, inputID string, options ImportOptions) *sharedPass {
	description := fmt.Sprintf("import of %s, key=%q, prefix=%q, mode=%s", inputID, options.Key, options.Prefix, options.Mode)
	switch options.Mode {
	case ImportDefault:
		return newSharedPass(cluster, description, defaultImportLifetime, options.Process)
	case ImportDelete:
		return newSharedPass(cluster, description, cmp.Or(options.MaxCheckpointAge, kvclient.DefaultMaxCheckpointAge), options.Process)
	}
	return nil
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
	isInterrupted := checkpoint.isResumed && !r.completion.isAfter(checkpoint.Scan.StartTime)
	if isInterrupted && checkpoint.Import == nil && mode == ImportDefault {
		r.options.Mode = ImportOverwrite
		return nil
	}
	isExempt := isInterrupted && checkpoint.Import != nil && checkpoint.Import.Mode == ImportDefault
	checkpoint.Import = cmp.Or(checkpoint.Import, &importState{})
	checkpoint.Import.Mode = mode
	if mode != ImportDefault || isExempt {
		return nil
	}
	err := r.checkSelectionIsEmpty(ctx)
	if err == nil {
		err = r.checkUnstartedSegments(ctx)
	}
	return r.applyRefusal(err)
}

// applyRefusal returns err, except that a dry run only prints a refusal.
func (r *restorer) applyRefusal(err error) error {
	if r.options.DryRun && pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		job.PrintNotice(r.options.Progress, "the import would be refused: %v", err)
		return nil
	}
	return err
}

// prepareState refuses a stale state. It keeps an import of a continuous backup at the state with which it began, and checks the rounds of that.
func (r *restorer) prepareState(ctx context.Context) (err error) {
	if !r.export.IsContinuous() {
		return r.applyRefusal(r.checkStateIsCurrent())
	}
	state := cmp.Or(r.checkpoint.Import, &importState{})
	if state.Rounds != nil && !r.completion.isAfter(r.checkpoint.Scan.StartTime) {
		r.export, err = r.export.AtSequences(ctx, state.Rounds)
		if err != nil {
			return err
		}
		job.PrintNotice(r.options.Progress, "as in the interrupted import, %s", r.export.DescribeState())
	}
	if err := r.applyRefusal(r.checkStateIsCurrent()); err != nil {
		return err
	}
	state.Rounds, r.export = r.export.ListSequences(), r.export.Focus(r.getReadInterval())
	return r.export.CheckChanges(ctx, r.getReadInterval())
}

func (r *restorer) mustCountDeletions() bool {
	return r.options.Mode == ImportDelete && r.checkpoint.Import.Deletions == nil
}

// getReadInterval returns the part of the export that the run may read. The count of deletions covers all segments.
func (r *restorer) getReadInterval() position.Interval {
	if r.mustCountDeletions() {
		return r.options.getSelectedInterval()
	}
	return r.checkpoint.Scan.Interval
}

// checkStateIsCurrent refuses a mode that would undo writes which precede the requested time, and which the state lacks.
func (r *restorer) checkStateIsCurrent() error {
	if mode := r.options.Mode; !r.export.IsStale() || r.options.AllowStale || (mode != ImportOverwrite && mode != ImportDelete) {
		return nil
	}
	return job.NewInputError("the state may lack every write since %s, and --%s would undo those too: choose another backup or --at, or pass --allow-stale",
		archive.FormatTime(r.export.GetSyncTime()), r.options.Mode)
}

// checkSelectionIsEmpty refuses a cluster that has a selected key in the segment. Elsewhere, the other segments
// may already have written theirs, so it checks only that the export has the first key of each of a few intervals.
func (r *restorer) checkSelectionIsEmpty(ctx context.Context) error {
	workerCount := r.options.getWorkerCount()
	intervals := job.SplitScope(r.selection, r.options.Segment, workerCount)
	own := r.options.Segment.Interval()
	// Without --at, the segments may import different states of a continuous backup.
	if !r.export.IsContinuous() || !r.export.GetRequestedTime().IsZero() {
		others := r.selection.Clone()
		others.Remove(own)
		intervals = append(intervals, job.SplitScope(others, segment.Segment{}, workerCount)...)
	}
	return job.ProcessConcurrently(ctx, workerCount, intervals, func(ctx context.Context, interval position.Interval) error {
		key, err := job.FindFirstKey(ctx, r.cluster, interval, r.prefix)
		if key == nil {
			return err
		}
		if !own.Contains(position.OfKey(key)) {
			if isForeign, err := isForeignKey(ctx, r.export, key); !isForeign {
				return err
			}
		}
		return newExistingKeyError(key)
	})
}

func newExistingKeyError(key []byte) error {
	return job.NewInputError("the cluster already has selected keys, such as %.200q. If --endpoints is the right cluster, pass --if-absent "+
		"to keep its records, --overwrite to replace them, or --delete to also remove the keys that the export lacks", key)
}

// isForeignKey reports whether no import of export can have written key. A damaged file proves nothing, and its own segment reports it.
func isForeignKey(ctx context.Context, export *archive.Export, key []byte) (bool, error) {
	selection := ImportOptions{Key: key}
	if len(export.FindIncomplete(selection.getSelectedInterval()).Intervals()) > 0 {
		return false, nil
	}
	isFound, err := job.SearchExport(ctx, export, selection.getSelectedInterval(), selection.isSelected)
	if errors.Is(err, archive.ErrCorrupt) {
		return false, nil
	}
	return err == nil && !isFound, err
}

// prepareWriters also applies the limit on deletions.
func (r *restorer) prepareWriters(ctx context.Context) (err error) {
	mode := r.options.Mode
	r.writers = newImportWriters(r.cluster, r.options, mode == ImportIfAbsent || (mode == ImportDefault && !r.options.DryRun))
	r.writers.reconciler.prefix = r.prefix
	if mode != ImportDelete && !r.options.DryRun { // prepareMode may have replaced ImportDefault.
		return r.pass.recordStart(ctx)
	}
	if mode != ImportDelete {
		return nil
	}
	r.guard, err = r.newDeletionGuard(ctx)
	if err != nil || r.options.DryRun {
		return err
	}
	budget, err := r.guard.planBudget(ctx, r.checkpoint.Import.Deletions)
	if err != nil {
		return err
	}
	budget.saveCheckpoint = r.saveCheckpoint
	r.merger, r.writers.reconciler.deletions = &reconciler{writer: r.writers.direct, prefix: r.prefix, deletions: budget}, budget
	return nil
}

// getReadableSelection leaves out the intervals for which r.export has no file. The pass skips them too.
func (r *restorer) getReadableSelection() *position.Set {
	scope := r.selection.Clone()
	for _, missing := range r.export.FindIncomplete(position.All()).Intervals() {
		scope.Remove(missing)
	}
	return scope
}

func (r *restorer) newDeletionGuard(ctx context.Context) (*deletionGuard, error) {
	hasRecord, err := job.HasSelectedRecord(ctx, r.export, r.options.getSelectedInterval(), r.options.isSelected)
	return &deletionGuard{
		source: job.Source{Export: r.export}, isSourceEmpty: !hasRecord, destination: r.cluster, scope: r.getReadableSelection(), prefix: r.prefix,
		maxDeletes: r.options.MaxDeletes, workerCount: r.options.getWorkerCount(), Process: r.options.Process,
		advice: "check the export, the selection and --endpoints", pass: r.pass, checkClaim: r.checkpoint.checkClaim,
	}, err
}

// writeUnreadRun is the runWriter for the intervals that no earlier run has completed.
func (r *restorer) writeUnreadRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error {
	if r.merger != nil {
		return r.mergeRun(ctx, run, interval)
	}
	skippedCount := r.writers.direct.skipped.Load()
	err := r.writers.getFirstWriter().writeRun(ctx, run, interval)
	// A skip in a concurrent run costs only a needless comparison of this one.
	if r.options.Mode == ImportDefault && r.writers.direct.skipped.Load() != skippedCount {
		r.contested.add([]position.Interval{interval})
	}
	return err
}

// mergeRun also charges the rate limit for the records that need no write.
func (r *restorer) mergeRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error {
	if err := r.merger.writeRun(ctx, run, interval); err != nil {
		return err
	}
	pacedCount, unchangedCount := r.pacedCount.Load(), r.merger.unchanged.Load()
	if !r.pacedCount.CompareAndSwap(pacedCount, unchangedCount) {
		return nil // Another run has charged, and the next one charges the rest.
	}
	return r.options.Limiter.Wait(ctx, int(unchangedCount-pacedCount), r.writers.direct.getMaxBatchCount())
}
