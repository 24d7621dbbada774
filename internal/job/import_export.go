package job

import (
	"cmp"
	"context"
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
	if err := export.CheckComplete(); err != nil && !options.AllowPartial {
		return result, newPartialExportError(err)
	}
	// An export keeps its identity when it is moved, unless its manifest is lost.
	inputID := fmt.Sprintf("export of %s at %v", cmp.Or(export.ClusterID, export.Store.String()), export.StartTime.UTC())
	checkpoint, err := openImportCheckpoint(ctx, cluster, inputID, options)
	if err != nil {
		return result, err
	}
	unread := position.NewSet(checkpoint.Scan.Unread...)
	files, err := findIntactFiles(ctx, export, unread, options)
	if err != nil {
		return result, err
	}
	var parts []position.Interval
	for _, interval := range unread.Intervals() {
		for _, file := range files.FindFiles(interval) {
			parts = append(parts, file.Interval.Intersect(interval))
			unread.Remove(parts[len(parts)-1])
		}
	}
	// In position order, all workers would write to the same few partitions.
	rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })

	r := &restorer{
		export: export, options: options, writer: newBatchWriter(cluster, options.MaxRate), remaining: newRemainingSet(&checkpoint.checkpointFile),
		meter: progress.Start(options.Progress, "import", checkpoint.Scan.Progress()),
	}
	defer r.meter.Stop()
	err = checkpoint.run(ctx, func(ctx context.Context) error { return r.restoreParts(ctx, parts) }, r.remaining.save)
	return ImportResult{WriteCounts: r.writer.getCounts(), IsResumed: checkpoint.isResumed, Missing: unread.Intervals()}, err
}

func newPartialExportError(cause error) error {
	return fmt.Errorf("%w; --allow-partial imports the intact files", cause)
}

// findIntactFiles returns export with only the intact files that overlap unread.
func findIntactFiles(ctx context.Context, export *archive.Export, unread *position.Set, options ImportOptions) (*archive.Export, error) {
	files := slices.DeleteFunc(slices.Clone(export.Files), func(file archive.File) bool { return !unread.Overlaps(file.Interval) })
	meter := progress.Start(options.Progress, "check", 0)
	defer meter.Stop()
	intact, damage, err := checkFiles(ctx, options.getWorkerCount(), files, func(ctx context.Context, file archive.File) error {
		defer meter.Add(1/float64(len(files)), int(file.RecordCount))
		return export.CheckFile(ctx, file)
	})
	if err != nil {
		return nil, err
	}
	for _, err := range damage {
		if !options.AllowPartial {
			return nil, newPartialExportError(err)
		}
		printNotice(options.Progress, "%v", err)
	}
	subset := *export
	subset.Files = intact
	return &subset, nil
}

type restorer struct {
	export    *archive.Export
	options   ImportOptions
	writer    *batchWriter
	remaining *remainingSet
	meter     *progress.Meter
	pipeline  *runPipeline
}

func (r *restorer) restoreParts(ctx context.Context, parts []position.Interval) error {
	workerCount := r.options.getWorkerCount()
	r.pipeline, ctx = newRunPipeline(ctx, 2*workerCount)
	return r.pipeline.run(func() error {
		// The writes outlive the reader of their part, so they must not use its context.
		return processConcurrently(ctx, workerCount, parts, func(_ context.Context, part position.Interval) error { return r.restorePart(ctx, part) })
	})
}

// restorePart cuts part into runs with consecutive intervals, and starts their writes.
func (r *restorer) restorePart(ctx context.Context, part position.Interval) error {
	cursor := r.export.NewCursor(part)
	defer cursor.Close()
	maxRunRecords := r.writer.limiter.Burst()
	maxBlockRecords := maxRunRecords
	if len(r.options.Key) > 0 || len(r.options.Prefix) > 0 {
		maxBlockRecords = 1
	}
	chunk, err := cursor.NextChunk(ctx, maxBlockRecords)
	for err == nil && !part.IsEmpty() {
		var run *kvclient.Run
		if run, err = r.pipeline.takeRun(ctx); err != nil {
			return err
		}
		var last position.Position
		for err == nil && chunk.First != nil && (!r.options.isSelected(chunk.First.Key) || addChunk(run, chunk, maxRunRecords)) {
			last = chunk.Last
			chunk, err = cursor.NextChunk(ctx, maxBlockRecords)
		}
		if err != nil {
			return err
		}
		covered := part
		if chunk.First != nil {
			covered.End = position.FindSeparator(last, chunk.First.Position())
		}
		part.Start = covered.End
		r.pipeline.startWrite(run, func() error { return r.writeRun(ctx, run, covered) })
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
	case !run.CanAdd(recordCount, size) || run.RecordCount()+recordCount > maxRunRecords:
		return false
	case chunk.Block != nil:
		run.AddBlock(chunk.Block, chunk.Header)
	default:
		run.Add(chunk.First.Key, chunk.First.Value)
	}
	return true
}

func (r *restorer) writeRun(ctx context.Context, run *kvclient.Run, covered position.Interval) error {
	var options []kvclient.WriteOption
	if r.options.IfAbsent {
		options = append(options, kvclient.IfAbsent())
	}
	if err := r.writer.writeRun(ctx, run, covered, options...); err != nil {
		return err
	}
	r.remaining.remove(covered)
	r.meter.Add(covered.Fraction(), run.RecordCount())
	return nil
}
