package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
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
	Format           archive.Format
	Workers          int
	MaxCheckpointAge time.Duration
	// Prefix selects the keys that start with it.
	Prefix []byte
	// Base, which must be complete, makes the export incremental unless it is nil. BaseLink then leads to it.
	Base     *archive.Export
	BaseLink archive.BaseLink
	Process
}

// exporter turns pages into files, and commits them.
type exporter struct {
	// ctx is never cancelled, so that an interrupted export still saves what it has read.
	ctx       context.Context
	run       *archive.Run
	pass      exportPass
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

// ExportResult describes a finished export, or one finished segment.
type ExportResult struct {
	// RecordCount covers all runs of the segment. It is 0 if WasFinished is set.
	RecordCount int64
	// WasFinished reports that an earlier run had finished the segment.
	WasFinished bool
	// UnfinishedSegmentCount is 0 once the manifest exists.
	UnfinishedSegmentCount int
}

// Export writes every record of options.Segment to store, or resumes doing so.
func Export(ctx context.Context, cluster *kvclient.Client, store blob.Store, options ExportOptions) (result ExportResult, err error) {
	clusterID, err := cluster.GetClusterID(ctx)
	if err != nil {
		return result, err
	}
	if err := options.checkBase(ctx, clusterID); err != nil {
		return result, err
	}
	header := archive.Header{
		Format: options.Format, ClusterID: clusterID, StartTime: time.Now().UTC(), SegmentCount: options.Segment.Count, Prefix: options.Prefix, Base: options.BaseLink,
	}
	if !options.Segment.IsWhole() {
		return exportSegment(ctx, cluster, store, header, options)
	}
	monitor := monitorExport(ctx, cluster, position.All(), nil)
	defer func() { monitor.Stop() }()
	header.Watermarks = monitor.Summarize()
	var saved *watermark.Set
	run, err := archive.StartRun(ctx, store, header, func(existing archive.Header) error {
		saved = continuity.GetSavedWatermarks(existing.Watermarks)
		return checkExportHeader(store, existing, header, options)
	})
	if err != nil {
		return result, err
	}
	defer run.Close()
	if saved != nil {
		monitor = monitorExport(ctx, cluster, position.All(), saved)
	}
	pass := newMainPass(monitor, options)
	pass.catchUp = newCatchUp(cluster, store, options)
	result.RecordCount, err = writeExportFiles(ctx, cluster, run, pass, options)
	return result, err
}

func monitorExport(ctx context.Context, cluster *kvclient.Client, interval position.Interval, saved *watermark.Set) *continuity.Monitor {
	return continuity.Start(ctx, cluster, continuity.Options{
		Interval: interval, Saved: saved,
		Advice: "This export cannot be completed: start one with a new --output. `import --allow-partial` restores the records that it has.",
	})
}

// checkExportHeader refuses to resume or join existing, unless it is the export that requested describes.
func checkExportHeader(store blob.Store, existing, requested archive.Header, options ExportOptions) error {
	switch {
	case existing.Format != requested.Format:
		return newInputError("cannot resume the export in %s: it has the format %s, not %s", store, existing.Format, requested.Format)
	case !bytes.Equal(existing.Prefix, requested.Prefix):
		return newInputError("cannot resume the export in %s: it has the --prefix %q, not %q", store, existing.Prefix, requested.Prefix)
	case existing.Base.ManifestSHA256 != requested.Base.ManifestSHA256:
		return newInputError("cannot resume the export in %s: it was started with another --base (%s)", store, cmp.Or(existing.Base.Location, "none"))
	case existing.SegmentCount == 0 && requested.SegmentCount != 0:
		return newInputError("cannot resume the export in %s: it was started without --segment", store)
	case existing.SegmentCount != requested.SegmentCount:
		return newInputError("cannot resume the export in %s: it needs --segment I/%d", store, existing.SegmentCount)
	}
	scan := kvclient.Checkpoint{ClusterID: existing.ClusterID, Interval: position.All(), StartTime: existing.StartTime}
	return scan.Validate(requested.ClusterID, kvclient.ScanOptions{}, options.MaxCheckpointAge)
}

// writeExportFiles finishes run, and returns the number of records in all files of its segment.
func writeExportFiles(ctx context.Context, cluster *kvclient.Client, run *archive.Run, pass exportPass, options ExportOptions) (int64, error) {
	checkpoint, err := cluster.NewCheckpoint(ctx, kvclient.ScanOptions{Prefix: options.Prefix})
	if err != nil {
		return 0, err
	}
	checkpoint.Unread = archive.FindMissingIn(run.Files, options.Segment.Interval()).Intervals()
	meter := startMeter(options.Progress, pass.name, options.Segment, checkpoint.Unread...)
	defer meter.Stop()

	workerCount := cmp.Or(options.Workers, kvclient.DefaultWorkers)
	e := &exporter{
		ctx: context.WithoutCancel(ctx), run: run, pass: pass, startTime: time.Now(),
		encoders: make([]archive.Encoder, workerCount), idle: map[position.Position]*archive.FileWriter{},
	}
	e.uploads.SetLimit(workerCount)
	scan := kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{Prefix: options.Prefix, Changes: pass.changes, PageBytes: pageSize, SkipCleanValues: options.Format == archive.FormatNative},
		Workers:     options.Workers, HasLongVisits: true, Checkpoint: checkpoint, Limiter: options.Limiter,
	}
	scanErr, saveErr := runWithCheckpoints(ctx, func(ctx context.Context) error {
		return cluster.ScanParallel(ctx, scan, func(_ context.Context, page *kvclient.Page) error {
			meter.Add(page.Interval.Fraction(), len(page.Records))
			return e.appendPage(page)
		})
	}, e.saveProgress)
	return e.finish(ctx, scanErr, saveErr)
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
	if err := file.AppendPage(&e.encoders[page.Worker], page); err != nil {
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
	e.updateHeader()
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

func (e *exporter) updateHeader() {
	if e.pass.monitor != nil {
		e.run.Header.Watermarks = e.pass.monitor.Summarize()
	}
}

// runCatchUp requires that every file is committed. It keeps the lease of the run meanwhile.
func (e *exporter) runCatchUp(ctx context.Context) (catchUpErr, saveErr error) {
	// The files are complete, so a recovery from now on takes nothing from them.
	e.pass.monitor.Stop()
	header, files := e.run.Header, slices.Clone(e.run.Files)
	return runWithCheckpoints(ctx, func(ctx context.Context) (err error) {
		e.run.CatchUpFiles, err = e.pass.catchUp(ctx, header, files)
		return err
	}, func() error { return e.run.Commit(e.ctx, nil) })
}

// finish ends the run once no page and no save is in progress.
func (e *exporter) finish(ctx context.Context, scanErr, saveErr error) (recordCount int64, err error) {
	for _, file := range e.idle {
		if saveErr != nil {
			file.Abort()
		} else {
			e.uploads.Go(func() error { return e.finishFile(file) })
		}
	}
	scanErr = cmp.Or(scanErr, e.uploads.Wait())
	e.updateHeader()
	if saveErr == nil && scanErr == nil {
		saveErr = e.mergeRemainingFiles()
		if saveErr == nil && e.pass.catchUp != nil {
			scanErr, saveErr = e.runCatchUp(ctx)
		}
	}
	switch {
	case saveErr != nil:
	case scanErr != nil:
		saveErr = e.run.Release(e.ctx, e.finished)
	default:
		_, err = e.run.Finish(e.ctx)
		return archive.CountRecords(e.run.Files), err
	}
	if errors.Is(saveErr, archive.ErrFenced) {
		return 0, errors.Join(saveErr, e.run.DiscardFiles(e.ctx))
	}
	if saveErr != nil {
		return 0, fmt.Errorf("save progress: %w", saveErr)
	}
	return 0, scanErr
}
