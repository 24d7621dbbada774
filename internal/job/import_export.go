package job

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/position"
)

// restoreBatchSize fills two write requests to one partition.
const restoreBatchSize = 512 << 10

// ImportExport writes the selected records of export to cluster, or resumes doing so. It checks
// every file that it needs before the first write, so a refusal changes nothing.
func ImportExport(ctx context.Context, cluster *client.Client, export *archive.Export, options ImportOptions) (result ImportResult, err error) {
	if err := export.CheckComplete(); err != nil && !options.AllowPartial {
		return result, newPartialExportError(err)
	}
	inputID := fmt.Sprintf("%s, exported from %q at %v", export.Store, export.ClusterID, export.StartTime.UTC())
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
	// freeBatches bounds the batches that are being filled or written.
	freeBatches chan *batch
	tasks       *errgroup.Group
}

func (r *restorer) restoreParts(ctx context.Context, parts []position.Interval) error {
	workerCount := r.options.getWorkerCount()
	r.freeBatches = make(chan *batch, 4*workerCount)
	for range cap(r.freeBatches) {
		r.freeBatches <- r.writer.newBatch(restoreBatchSize)
	}
	r.tasks, ctx = errgroup.WithContext(ctx)
	r.tasks.Go(func() error {
		// The writes outlive the reader of their part, so they must not use its context.
		return processConcurrently(ctx, workerCount, parts, func(_ context.Context, part position.Interval) error { return r.restorePart(ctx, part) })
	})
	return r.tasks.Wait()
}

// restorePart cuts part into batches, and starts their writes.
func (r *restorer) restorePart(ctx context.Context, part position.Interval) error {
	cursor := r.export.NewCursor(part)
	defer cursor.Close()
	row, err := cursor.Next(ctx)
	for err == nil && !part.IsEmpty() {
		var pending *batch
		select {
		case pending = <-r.freeBatches:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		for ; row != nil && pending.canAdd(row.Key, row.Value); row, err = cursor.Next(ctx) {
			if r.options.isSelected(row.Key) {
				pending.add(client.Mutation{Key: row.Key, Value: row.Value, IfAbsent: r.options.IfAbsent})
			}
		}
		if err != nil {
			return err
		}
		covered := part
		if row != nil {
			covered.End = row.Position()
		}
		part.Start = covered.End
		r.tasks.Go(func() error { return r.writeBatch(ctx, pending, covered) })
	}
	return err
}

func (r *restorer) writeBatch(ctx context.Context, pending *batch, covered position.Interval) error {
	if err := r.writer.write(ctx, pending.mutations); err != nil {
		return err
	}
	r.remaining.remove(covered)
	r.meter.Add(covered.Fraction(), len(pending.mutations))
	pending.reset()
	r.freeBatches <- pending
	return nil
}
