package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// targetFileSize bounds what the restore of one key reads.
	targetFileSize = 64 << 20
	// A file stays open for at most fileAgeInSaves save intervals and is committed by the next
	// save, so a killed export loses at most 5 s of work.
	fileAgeInSaves = 3
)

// ExportOptions configures Export.
type ExportOptions struct {
	Format  archive.Format
	Workers int
	// MaxRate is in records per second. Zero means no limit.
	MaxRate          float64
	MaxCheckpointAge time.Duration
	// Progress may be nil.
	Progress io.Writer
}

// exporter turns pages into files, and commits them.
type exporter struct {
	// ctx is never cancelled, so that an interrupted export still saves what it has read.
	ctx       context.Context
	run       *archive.Run
	monitor   *continuity.Monitor
	startTime time.Time
	encoders  []archive.Encoder // By Page.Worker.
	uploads   errgroup.Group

	mutex sync.Mutex
	// idle holds the open files to which no page is being appended, by the end of their interval.
	idle map[position.Position]*archive.FileWriter
	// finished holds the staged files that no checkpoint names yet.
	finished  []archive.StagedFile
	uploadErr error
	// isMerging is set until the results of the last planned merges are in finished.
	isMerging bool
}

// Export writes every record of cluster to store, or resumes doing so.
func Export(ctx context.Context, cluster *kvclient.Client, store blob.Store, options ExportOptions) (*archive.Manifest, error) {
	checkpoint, err := cluster.NewCheckpoint(ctx, kvclient.ScanOptions{})
	if err != nil {
		return nil, err
	}
	run, monitor, err := startExportRun(ctx, cluster, store, checkpoint, options)
	defer monitor.Stop()
	if err != nil {
		return nil, err
	}
	defer run.Close()
	checkpoint.Unread = archive.FindMissing(run.Files).Intervals()
	meter := progress.Start(options.Progress, "export", checkpoint.Progress())
	defer meter.Stop()

	workerCount := cmp.Or(options.Workers, kvclient.DefaultWorkers)
	e := &exporter{
		ctx: context.WithoutCancel(ctx), run: run, monitor: monitor, startTime: time.Now(),
		encoders: make([]archive.Encoder, workerCount), idle: map[position.Position]*archive.FileWriter{},
	}
	e.uploads.SetLimit(workerCount)
	scan := kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{PageBytes: pageSize, SkipCleanValues: options.Format == archive.FormatNative},
		Workers:     options.Workers, HasLongVisits: true, Checkpoint: checkpoint, MaxCheckpointAge: options.MaxCheckpointAge, MaxRate: options.MaxRate,
	}
	return e.finish(runWithCheckpoints(ctx, func(ctx context.Context) error {
		return cluster.ScanParallel(ctx, scan, func(_ context.Context, page *kvclient.Page) error {
			meter.Add(page.Interval.Fraction(), len(page.Records))
			return e.appendPage(page)
		})
	}, e.saveProgress))
}

// startExportRun gives checkpoint the start time of a resumed export. It always returns a monitor.
func startExportRun(ctx context.Context, cluster *kvclient.Client, store blob.Store, checkpoint *kvclient.Checkpoint, options ExportOptions) (*archive.Run, *continuity.Monitor, error) {
	monitorOptions := continuity.Options{
		Interval: position.All(),
		Advice:   "This export cannot be completed: start one with a new --output. `import --allow-partial` restores the records that it has.",
	}
	monitor := continuity.Start(ctx, cluster, monitorOptions)
	header := archive.Header{Format: options.Format, ClusterID: checkpoint.ClusterID, StartTime: checkpoint.StartTime, Watermarks: monitor.Summarize()}
	run, err := archive.StartRun(ctx, store, header, func(existing archive.Header) error {
		if existing.Format != header.Format {
			return newInputError("cannot resume the export in %s: it has the format %s, not %s", store, existing.Format, header.Format)
		}
		checkpoint.ClusterID, checkpoint.StartTime = existing.ClusterID, existing.StartTime
		monitorOptions.Saved = continuity.GetSavedWatermarks(existing.Watermarks)
		return checkpoint.Validate(header.ClusterID, kvclient.ScanOptions{}, options.MaxCheckpointAge)
	})
	if err == nil && monitorOptions.Saved != nil {
		monitor = continuity.Start(ctx, cluster, monitorOptions)
	}
	return run, monitor, err
}

// appendPage continues the file that ends where page starts, or starts a new one.
func (e *exporter) appendPage(page *kvclient.Page) (err error) {
	e.mutex.Lock()
	file := e.idle[page.Interval.Start]
	delete(e.idle, page.Interval.Start)
	e.mutex.Unlock()
	if file == nil {
		file, err = e.run.CreateFile(page.Interval.Start)
		if err != nil {
			return err
		}
		file.IsContinuation = page.IsContinuation
	}
	if err := file.Append(&e.encoders[page.Worker], page.Interval.End, page.Records, page.CleanBlocks()); err != nil {
		file.Abort()
		return err
	}
	e.mutex.Lock()
	// A file whose reader has moved on waits for a page that never comes, so their number is bounded.
	isKeptOpen := !e.isDue(file) && len(e.idle) < 4*len(e.encoders)+kvclient.MaxAutomaticReaders
	if isKeptOpen {
		e.idle[page.Interval.End] = file
	}
	e.mutex.Unlock()
	if !isKeptOpen {
		e.uploads.Go(func() error { return e.finishFile(file) })
	}
	return nil
}

func (e *exporter) isDue(file *archive.FileWriter) bool {
	return file.Size() >= targetFileSize || file.Age() >= fileAgeInSaves*getSaveInterval(e.startTime)
}

func (e *exporter) finishFile(file *archive.FileWriter) error {
	return e.recordUpload(file.Finish(e.ctx))
}

func (e *exporter) mergeFiles(groups [][]archive.File) error {
	err := processConcurrently(e.ctx, len(e.encoders), groups, func(ctx context.Context, group []archive.File) error {
		return e.recordUpload(e.run.MergeFiles(ctx, group))
	})
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isMerging = false
	return err
}

func (e *exporter) recordUpload(finished archive.StagedFile, err error) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err == nil {
		e.finished = append(e.finished, finished)
	}
	e.uploadErr = cmp.Or(e.uploadErr, err)
	return err
}

// saveProgress never waits for an upload, because its commits also keep the export's lease.
func (e *exporter) saveProgress() error {
	e.mutex.Lock()
	for end, file := range e.idle {
		if e.isDue(file) && e.uploads.TryGo(func() error { return e.finishFile(file) }) {
			delete(e.idle, end)
		}
	}
	files, uploadErr, isMerging := e.finished, e.uploadErr, e.isMerging
	e.finished = nil
	e.mutex.Unlock()
	e.run.Header.Watermarks = e.monitor.Summarize()
	if err := cmp.Or(e.run.Commit(e.ctx, files), uploadErr); err != nil || isMerging {
		return err
	}
	if groups, _ := e.run.PlanMerges(); len(groups) > 0 {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.isMerging = e.uploads.TryGo(func() error { return e.mergeFiles(groups) })
	}
	return nil
}

// mergeRemainingFiles requires that no upload is in progress, and commits every file.
func (e *exporter) mergeRemainingFiles() error {
	if err := e.run.Commit(e.ctx, e.finished); err != nil {
		return err
	}
	e.finished = nil
	groups := slices.Concat(e.run.PlanMerges())
	if len(groups) == 0 {
		return nil
	}
	mergeErr, saveErr := runWithCheckpoints(e.ctx, func(context.Context) error { return e.mergeFiles(groups) }, func() error { return e.run.Commit(e.ctx, nil) })
	if err := cmp.Or(saveErr, mergeErr); err != nil {
		return err
	}
	return e.run.Commit(e.ctx, e.finished)
}

// finish ends the run once no page and no save is in progress.
func (e *exporter) finish(scanErr, saveErr error) (*archive.Manifest, error) {
	for _, file := range e.idle {
		if saveErr != nil {
			file.Abort()
		} else {
			e.uploads.Go(func() error { return e.finishFile(file) })
		}
	}
	scanErr = cmp.Or(scanErr, e.uploads.Wait())
	e.run.Header.Watermarks = e.monitor.Summarize()
	switch {
	case saveErr != nil:
	case scanErr != nil:
		saveErr = e.run.Release(e.ctx, e.finished)
	default:
		saveErr = e.mergeRemainingFiles()
		if saveErr == nil {
			return e.run.Finish(e.ctx)
		}
	}
	if errors.Is(saveErr, archive.ErrFenced) {
		return nil, errors.Join(saveErr, e.run.DiscardFiles(e.ctx))
	}
	if saveErr != nil {
		return nil, fmt.Errorf("save progress: %w", saveErr)
	}
	return nil, scanErr
}
