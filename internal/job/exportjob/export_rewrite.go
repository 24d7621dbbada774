package exportjob

import (
	"bytes"
	"cmp"
	"context"
	"runtime"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// recordOverhead is about the memory of a record besides its key and value.
const recordOverhead = 64

// selectUpdateKind gives JSON Lines one update of their own. If that loses its cut too, reading every record may take
// longer than a cut lasts, so native updates follow, provided that the process can read those back.
func (e *exporter) selectUpdateKind(result *archive.Result) archive.UpdateKind {
	switch {
	case e.options.Format == archive.FormatNative:
		return archive.UpdateNative
	case !result.HasUpdates() || e.options.AllowInconsistent || !encryption.CanDecryptOutput(e.store):
		return archive.UpdateJSONLines
	case result.CanRewrite:
		return archive.UpdateRewrite
	}
	return archive.UpdateNative
}

// rewritePart finishes the part with the records and the holds of w.earlier. If that has lost a file, it leaves gaps.
func (w *partWriter) rewritePart(ctx context.Context) (*archive.Manifest, error) {
	if w.earlier != nil {
		w.session.Header.HoldFiles, w.session.InheritedMarks = w.earlier.HoldFiles, w.earlier.ListMarks()
		if err := w.writeFiles(ctx, nil); err != nil {
			return nil, err
		}
	}
	return w.export.FinishPart(context.WithoutCancel(ctx), w.session)
}

// scanEarlierState is kvclient.Client.ScanParallel for the records of w.earlier.
func (w *partWriter) scanEarlierState(ctx context.Context, scan kvclient.ParallelOptions, visit func(context.Context, *kvclient.Page) error) error {
	var intervals []position.Interval
	files := w.earlier.UpdateFiles
	if len(w.earlier.EarlierUpdates) > 0 {
		files = w.earlier.EarlierUpdates[0] // It has most of the bytes.
	}
	for _, file := range files {
		for _, unread := range scan.Checkpoint.Unread {
			if unread.Overlaps(file.Interval) {
				intervals = append(intervals, unread.Intersect(file.Interval))
			}
		}
	}
	idleWorkers := make(chan int, cmp.Or(scan.Workers, kvclient.DefaultWorkers))
	for worker := range cap(idleWorkers) {
		idleWorkers <- worker
	}
	return job.ProcessConcurrently(ctx, min(cap(idleWorkers), runtime.GOMAXPROCS(0)), intervals, func(ctx context.Context, interval position.Interval) error {
		worker := <-idleWorkers
		defer func() { idleWorkers <- worker }()
		cursor := w.earlier.NewCursor(interval)
		defer cursor.Close()
		row, err := cursor.Next(ctx)
		for err == nil && !interval.IsEmpty() {
			p := &kvclient.Page{Interval: interval, Worker: worker}
			for size := 0; row != nil && size < job.PageSize; row, err = cursor.Next(ctx) {
				p.Records = append(p.Records, page.Record{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Version: row.Version})
				size += len(row.Key) + len(row.Value) + recordOverhead
			}
			if p.IsContinued = row != nil; p.IsContinued {
				p.Interval.End = position.FindSeparator(position.OfKey(p.Records[len(p.Records)-1].Key), row.Position())
			}
			if interval.Start = p.Interval.End; err == nil {
				err = visit(ctx, p)
			}
		}
		return err
	})
}
