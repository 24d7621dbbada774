package importjob

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// ImportExport writes the selected records of export to cluster, or resumes doing so. It checks
// every file that it needs before the first write, so a refusal changes nothing.
func ImportExport(ctx context.Context, cluster *kvclient.Client, export *archive.Export, options ImportOptions) (result ImportResult, err error) {
	if err := options.startProcess(ctx, cluster); err != nil {
		return result, err
	}
	if export.ClusterID == "" && len(export.Files)+len(export.CatchUpFiles)+len(export.HoldFiles) == 0 && options.AllowPartial {
		return result, job.NewInputError("%s holds no part of an export; `telwick salvage` reads the directory of a node", export.Store)
	}
	if err := export.CheckComplete(); err != nil && !options.AllowPartial {
		return result, newPartialExportError(err)
	}
	if len(export.Prefix) > 0 {
		job.PrintNotice(options.Progress, "%s", export.DescribePrefix())
	}
	prefix, hasKeys := getSelectedPrefix(export, options)
	if !hasKeys {
		return result, options.latestStateErr
	}
	if export.IsIncremental() && (options.Mode == ImportOverwrite || options.Mode == ImportIfAbsent) {
		job.PrintNotice(options.Progress, "keys that were deleted since the base of %s stay in the cluster, if it has them; --delete removes them", export.Store)
	}
	checkpoint, err := openImportCheckpoint(ctx, cluster, identifyExport(export), options)
	if err != nil {
		return result, err
	}
	r := &restorer{
		cluster: cluster, export: export, checkpoint: checkpoint, options: options, prefix: prefix,
		selection: position.NewSet(options.getSelectedInterval().Intersect(position.OfPrefix(prefix))),
	}
	if err := r.resolveState(ctx); err != nil {
		return result, err
	}
	if err := r.prepareMode(ctx); err != nil {
		return result, err
	}
	if err := r.prepareState(ctx); err != nil {
		return result, err
	}
	if err := r.omitDamagedFiles(ctx); err != nil {
		return result, err
	}
	if err := r.selectHoldFiles(ctx); err != nil {
		return result, err
	}
	if err := r.prepareWriters(ctx); err != nil {
		return result, err
	}
	err = r.run(ctx)
	result = r.getResult()
	if err == nil && result.IsEmpty() && !options.Segment.IsWhole() {
		result.HasRecordsElsewhere, err = job.HasSelectedRecord(ctx, r.export, options.getSelectedInterval(), options.isSelected)
	}
	return result, err
}

// identifyExport returns the same identity after export is moved, unless its manifest is lost.
func identifyExport(export *archive.Export) inputIdentity {
	exportID := fmt.Sprintf("export of %s at %v", cmp.Or(export.ClusterID, export.Store.String()), export.StartTime.UTC())
	backupID := exportID // The merge of a chain has the start time of that chain.
	if export.Merge != nil {
		exportID += ", merged at " + archive.FormatTime(export.Merge.Time)
	}
	if !export.IsContinuous() {
		if export.IsConsistent && len(export.Prefix) > 0 { // All exports of one cut have its time.
			suffix := fmt.Sprintf(" with the prefix %q", export.Prefix)
			exportID, backupID = exportID+suffix, backupID+suffix
		}
		return inputIdentity{id: exportID, jobID: backupID, describeRecords: func(*importState) string { return exportID }}
	}
	// The backup may grow between the starts of two segments, whose states together would be one that never existed.
	input := inputIdentity{id: exportID, jobID: backupID, isGrowing: export.GetRequestedTime().IsZero(), describeRecords: func(state *importState) string {
		if state == nil || state.Rounds == nil {
			state = new(importState)
			state.selectState(export)
		}
		return exportID + " " + cmp.Or(state.CutID, fmt.Sprint(state.Rounds))
	}}
	if !export.GetRequestedTime().IsZero() {
		input.id += " --at " + archive.FormatTime(export.GetRequestedTime())
	}
	return input
}

// restorer is one run of the import of an export.
type restorer struct {
	cluster    *kvclient.Client
	export     *archive.Export
	checkpoint *importCheckpoint
	options    ImportOptions
	// selection and prefix describe the keys, of all segments, that options select and export can hold.
	selection *position.Set
	prefix    []byte

	writers importWriters
	// guard is nil unless the mode is ImportDelete, and merger also in a dry run.
	guard  *writejob.DeletionGuard
	merger *writejob.Reconciler
	// pacedCount is the number of the merger's unchanged records that the rate limit has admitted.
	pacedCount atomic.Int64
	remaining  remainingSet
	// contested holds the runs in which ImportDefault may have found an existing key.
	contested remainingSet
	holdCount int64
}

func (r *restorer) run(ctx context.Context) error {
	checkpoint := r.checkpoint
	unread, completed := checkpoint.Scan.Unread, checkpoint.getCompleted()
	r.remaining.add(unread)
	checkpoint.updateProgress = r.updateCheckpoint
	return checkpoint.run(ctx, r.writers, r.writers.reconciler.Deletions, func(ctx context.Context) error {
		if err := r.takeEarlierRecoveries(ctx); err != nil {
			return err
		}
		if err := r.restoreIntervals(ctx, "import", r.writeUnreadRun, unread); err != nil {
			return err
		}
		if r.options.DryRun && r.guard != nil {
			return cmp.Or(r.guard.ReportRefusal(ctx, r.writers.reconciler.GetCounts()), r.addHolds(ctx))
		}
		// The check comes last, so that a job that is often interrupted still advances.
		if err := r.repairIntervals(ctx, slices.Concat(completed.Intervals(), r.contested.listIntervals())); err != nil {
			return err
		}
		if err := r.addHolds(ctx); err != nil {
			return err
		}
		return writejob.RepairRecoveries(ctx, checkpoint.destination, r.options.Progress, r.repairRecovered)
	})
}

// takeEarlierRecoveries resets the count of deletions after a recovery since the previous run.
// That needs no repair of its own, because a resumed run compares every completed interval.
func (r *restorer) takeEarlierRecoveries(ctx context.Context) error {
	if r.merger == nil || r.checkpoint.destination.HasSeenRestore() {
		return nil
	}
	return writejob.RepairRecoveries(ctx, r.checkpoint.destination, r.options.Progress, func(ctx context.Context, _ []position.Interval) error {
		return r.merger.Deletions.ResetCount(ctx)
	})
}

func (r *restorer) repairRecovered(ctx context.Context, intervals []position.Interval) error {
	if r.merger != nil {
		if err := r.merger.Deletions.ResetCount(ctx); err != nil {
			return err
		}
	}
	if err := r.repairIntervals(ctx, intervals); err != nil {
		return err
	}
	return r.addHolds(ctx)
}

func (r *restorer) updateCheckpoint() {
	r.checkpoint.Scan.Unread = r.remaining.listIntervals()
	if r.merger != nil {
		state := r.merger.Deletions.GetState()
		if r.checkpoint.destination.HasSeenRestore() { // The next run repeats the lost deletions.
			state.Count, state.Unacknowledged = 0, nil
		}
		r.checkpoint.Import.Deletions = state
	}
}

func (r *restorer) getResult() ImportResult {
	result := r.writers.getResult()
	result.IsResumed, result.HoldCount = r.checkpoint.IsResumed, r.holdCount
	if r.merger != nil {
		result.Skipped = r.merger.GetCounts().Unchanged
	}
	if r.options.Mode == ImportDefault {
		result.Skipped, result.ConflictCount = 0, result.Compared.Kept
	}
	result.Missing = r.export.FindIncomplete(r.checkpoint.Scan.Interval).Intervals()
	return result
}

// runWriter stores a run, which has every selected record of its interval.
type runWriter func(context.Context, *kvclient.Run, position.Interval) error

func (r *restorer) repairIntervals(ctx context.Context, intervals []position.Interval) error {
	return r.restoreIntervals(ctx, "compare", r.writers.reconciler.WriteRun, intervals)
}

func (r *restorer) restoreIntervals(ctx context.Context, phase string, write runWriter, intervals []position.Interval) error {
	meter := job.StartMeter(r.options.Progress, phase, r.options.Segment, intervals...)
	defer meter.Stop()
	meter.CountTagsWith(ctx, job.Source{Export: r.export}.NewRecordCounter(nil))
	var parts []position.Interval
	for _, interval := range intervals {
		parts = append(parts, r.export.ListParts(interval)...)
	}
	// In position order, all workers would write to the same few partitions.
	rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })

	workerCount := r.options.getWorkerCount()
	pipeline, ctx := writejob.NewRunPipeline(ctx, 2*workerCount)
	// The writes outlive the reader of their part, so they must not use its context.
	writeRun := func(run *kvclient.Run, covered position.Interval) error {
		if err := write(ctx, run, covered); err != nil {
			return err
		}
		r.remaining.remove(covered)
		meter.AddInterval(covered, run.RecordCount())
		return nil
	}
	return pipeline.Run(func() error {
		return job.ProcessConcurrently(ctx, workerCount, parts, func(ctx context.Context, part position.Interval) error {
			return r.restorePart(ctx, part, pipeline, writeRun)
		})
	})
}

// restorePart cuts part into runs with consecutive intervals, and starts their writes.
func (r *restorer) restorePart(ctx context.Context, part position.Interval, pipeline *writejob.RunPipeline,
	writeRun func(*kvclient.Run, position.Interval) error) error {
	cursor := r.export.NewCursor(part)
	defer cursor.Close()
	getMaxBlockRecords := r.writers.direct.GetMaxBatchCount
	if len(r.options.Key) > 0 || len(r.options.Prefix) > 0 {
		getMaxBlockRecords = func() int { return 1 }
	}
	chunk, err := cursor.NextChunk(ctx, getMaxBlockRecords())
	for err == nil && !part.IsEmpty() {
		var run *kvclient.Run
		run, err = pipeline.TakeRun(ctx)
		if err != nil {
			return err
		}
		var last position.Position
		for err == nil && chunk.First != nil && (!r.options.isSelected(chunk.First.Key) || addChunk(run, chunk, r.writers.direct.GetMaxBatchCount())) {
			last = chunk.Last
			chunk, err = cursor.NextChunk(ctx, getMaxBlockRecords())
		}
		if err != nil {
			return err
		}
		covered := part
		if chunk.First != nil {
			covered.End = position.FindSeparator(last, chunk.First.Position())
		}
		part.Start = covered.End
		pipeline.StartWrite(run, func() error { return writeRun(run, covered) })
	}
	return err
}

// addChunk reports false, and adds nothing, if run is full.
func addChunk(run *kvclient.Run, chunk archive.Chunk, maxRunRecords int) bool {
	recordCount, size := 1, len(chunk.First.Key)+chunk.First.ValueSize
	if chunk.Block != nil {
		recordCount, size = chunk.Header.RecordCount, chunk.Header.RawSize()
	}
	switch {
	case !run.CanAdd(recordCount, size) || (run.RecordCount() > 0 && run.RecordCount()+recordCount > maxRunRecords):
		return false
	case chunk.Block != nil:
		run.AddBlock(chunk.Block, chunk.Header)
	default:
		run.Add(chunk.First.Key, chunk.First.Value)
	}
	return true
}
