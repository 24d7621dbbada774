package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// ImportExport writes the selected records of export to cluster, or resumes doing so. It checks
// every file that it needs before the first write, so a refusal changes nothing.
func ImportExport(ctx context.Context, cluster *kvclient.Client, export *archive.Export, options ImportOptions) (result ImportResult, err error) {
	if export.ClusterID == "" && len(export.Files) == 0 && options.AllowPartial {
		return result, newInputError("%s holds no part of an export; `telwick salvage` reads the directory of a node", export.Store)
	}
	if err := export.CheckComplete(); err != nil && !options.AllowPartial {
		return result, newPartialExportError(err)
	}
	// An export keeps its identity when it is moved, unless its manifest is lost.
	inputID := fmt.Sprintf("export of %s at %v", cmp.Or(export.ClusterID, export.Store.String()), export.StartTime.UTC())
	checkpoint, err := openImportCheckpoint(ctx, cluster, inputID, options)
	if err != nil {
		return result, err
	}
	unread, completed := checkpoint.Scan.Unread, checkpoint.getCompleted().Intervals()
	needed := position.NewSet(unread...)
	if options.AllowPartial {
		needed.Add(checkpoint.Scan.Interval)
	}
	r := &restorer{options: options, writers: newImportWriters(cluster, options)}
	if options.AllowPartial {
		export, err = omitCorruptCatchUp(ctx, export, options)
		if err != nil {
			return result, err
		}
	}
	if len(export.Prefix) > 0 {
		printNotice(options.Progress, "%s", export.DescribePrefix())
	}
	r.export, err = omitCorruptFiles(ctx, export, needed, options)
	if err != nil {
		return result, err
	}
	r.remaining.add(unread)
	err = checkpoint.run(ctx, cluster, func(ctx context.Context) error {
		if err := r.restoreIntervals(ctx, "import", r.writers.getFirstWriter(), unread); err != nil {
			return err
		}
		// The check comes last, so that a job that is often interrupted still advances.
		if err := r.repairIntervals(ctx, completed); err != nil {
			return err
		}
		return repairRecoveries(ctx, checkpoint.destination, options.Progress, r.repairIntervals)
	}, func() error {
		checkpoint.Scan.Unread = r.remaining.listIntervals()
		return checkpoint.save()
	})
	result = r.writers.getResult()
	result.IsResumed = checkpoint.isResumed
	for _, missing := range archive.FindMissing(r.export.Files).Intervals() {
		if missing.Overlaps(checkpoint.Scan.Interval) {
			result.Missing = append(result.Missing, missing.Intersect(checkpoint.Scan.Interval))
		}
	}
	if err == nil && result.IsEmpty() && !options.Segment.IsWhole() {
		result.HasRecordsElsewhere, err = hasSelectedRecord(ctx, r.export, options)
	}
	return result, err
}

// hasSelectedRecord searches all segments. It skips damaged files, which their own segments report.
func hasSelectedRecord(ctx context.Context, export *archive.Export, options ImportOptions) (bool, error) {
	for _, file := range export.FindFiles(options.getSelectedInterval()) {
		isFound, err := searchExport(ctx, export, file.Interval, options.isSelected)
		if isFound || (err != nil && !errors.Is(err, archive.ErrCorrupt)) {
			return isFound, err
		}
	}
	return false, nil
}

func newPartialExportError(cause error) error {
	return fmt.Errorf("%w; --allow-partial imports the intact files", cause)
}

// omitCorruptCatchUp keeps a damaged file of the catch-up from hiding the intact records below it.
func omitCorruptCatchUp(ctx context.Context, export *archive.Export, options ImportOptions) (*archive.Export, error) {
	intact, corruption, err := checkFiles(ctx, options.getWorkerCount(), export.CatchUpFiles, export.CheckFile)
	for _, err := range corruption {
		printNotice(options.Progress, "%v", err)
	}
	subset := *export
	subset.CatchUpFiles = intact
	return &subset, err
}

// omitCorruptFiles checks the files that overlap needed, and returns export without the damaged ones.
func omitCorruptFiles(ctx context.Context, export *archive.Export, needed *position.Set, options ImportOptions) (*archive.Export, error) {
	files := slices.DeleteFunc(slices.Clone(export.Files), func(file archive.File) bool { return !needed.Overlaps(file.Interval) })
	meter := progress.Start(options.Progress, "check", 0)
	defer meter.Stop()
	intact, corruption, err := checkFiles(ctx, options.getWorkerCount(), files, func(ctx context.Context, file archive.File) error {
		defer meter.Add(1/float64(len(files)), int(file.RecordCount))
		return export.CheckInterval(ctx, file.Interval)
	})
	if err != nil {
		return nil, err
	}
	for _, err := range corruption {
		if !options.AllowPartial {
			return nil, newPartialExportError(err)
		}
		printNotice(options.Progress, "%v", err)
	}
	subset := *export
	absent := archive.FindMissing(intact)
	subset.Files = slices.DeleteFunc(slices.Clone(export.Files), func(file archive.File) bool {
		return needed.Overlaps(file.Interval) && absent.Overlaps(file.Interval)
	})
	return &subset, nil
}

type restorer struct {
	export    *archive.Export
	options   ImportOptions
	writers   importWriters
	remaining remainingSet
}

func (r *restorer) repairIntervals(ctx context.Context, intervals []position.Interval) error {
	return r.restoreIntervals(ctx, "compare", r.writers.reconciler, intervals)
}

func (r *restorer) restoreIntervals(ctx context.Context, phase string, writer recordWriter, intervals []position.Interval) error {
	meter := startMeter(r.options.Progress, phase, r.options.Segment, intervals...)
	defer meter.Stop()
	var parts []position.Interval
	for _, interval := range intervals {
		for _, file := range r.export.FindFiles(interval) {
			parts = append(parts, file.Interval.Intersect(interval))
		}
	}
	// In position order, all workers would write to the same few partitions.
	rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })

	workerCount := r.options.getWorkerCount()
	pipeline, ctx := newRunPipeline(ctx, 2*workerCount)
	// The writes outlive the reader of their part, so they must not use its context.
	writeRun := func(run *kvclient.Run, covered position.Interval) error {
		if err := writer.writeRun(ctx, run, covered); err != nil {
			return err
		}
		r.remaining.remove(covered)
		meter.Add(covered.Fraction(), run.RecordCount())
		return nil
	}
	return pipeline.run(func() error {
		return processConcurrently(ctx, workerCount, parts, func(ctx context.Context, part position.Interval) error {
			return r.restorePart(ctx, part, pipeline, writeRun)
		})
	})
}

// restorePart cuts part into runs with consecutive intervals, and starts their writes.
func (r *restorer) restorePart(ctx context.Context, part position.Interval, pipeline *runPipeline, writeRun func(*kvclient.Run, position.Interval) error) error {
	cursor := r.export.NewCursor(part)
	defer cursor.Close()
	getMaxBlockRecords := r.writers.direct.getMaxBatchCount
	if len(r.options.Key) > 0 || len(r.options.Prefix) > 0 {
		getMaxBlockRecords = func() int { return 1 }
	}
	chunk, err := cursor.NextChunk(ctx, getMaxBlockRecords())
	for err == nil && !part.IsEmpty() {
		var run *kvclient.Run
		if run, err = pipeline.takeRun(ctx); err != nil {
			return err
		}
		var last position.Position
		for err == nil && chunk.First != nil && (!r.options.isSelected(chunk.First.Key) || addChunk(run, chunk, r.writers.direct.getMaxBatchCount())) {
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
		pipeline.startWrite(run, func() error { return writeRun(run, covered) })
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
