package exportjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
)

// partWriter writes the pass of a segment, or that segment's share of an update.
type partWriter struct {
	*exporter
	session  *archive.Session
	isUpdate bool
	// isRewrite makes the part store the records of earlier, and not those of the cluster.
	isRewrite bool
	// earlier is the state whose changes the part stores, or nil if it stores every record.
	earlier *archive.Export
	// monitor supplies the watermarks of the checkpoints.
	monitor *continuity.Monitor
	// holdFile passes the result of writeHolds to the next checkpoint.
	holdFile atomic.Pointer[archive.File]
}

// writePart finishes the part. If its cut is lost, a native part goes on without one, as the base of the next update. One
// of JSON Lines then stops, because the next update replaces it. An error ends the session.
func (w *partWriter) writePart(ctx context.Context) (*archive.Manifest, error) {
	header := &w.session.Header
	w.monitor = continuity.Start(ctx, w.cluster, continuity.Options{
		Interval: w.session.GetSegment().Interval(), Saved: continuity.GetSavedWatermarks(header.Watermarks), Advice: exportRollbackAdvice,
	})
	defer w.monitor.Stop()
	if w.isRewrite {
		return w.rewritePart(ctx)
	}
	needsLiveRead := w.options.AllowInconsistent || header.Format == archive.FormatNative
	if header.Cut != nil && !w.options.AllowInconsistent {
		switch err := w.writeFiles(ctx, header.Cut); {
		case err == nil:
			return w.export.FinishPart(context.WithoutCancel(ctx), w.session)
		case !isReplaceableCutLoss(err, header.Cut):
			return nil, err
		default:
			w.lastCutLoss = err
			job.PrintNotice(w.options.Progress, "%v; the export continues, and ends with a new cut", err)
		}
	}
	w.deleteCut(ctx, header.Cut) // No other segment gains from reading it.
	if needsLiveRead {
		if err := w.writeFiles(ctx, nil); err != nil {
			return nil, err
		}
	}
	return w.export.FinishPart(context.WithoutCancel(ctx), w.session)
}

func isReplaceableCutLoss(err error, cut *archive.Cut) bool {
	return errors.Is(err, kvclient.ErrCutLost) && !cut.IsNamed
}

// newScan returns the options that read the intervals which the session lacks, as of cut unless that is nil.
func (w *partWriter) newScan(ctx context.Context, cut *archive.Cut) (scan kvclient.ParallelOptions, err error) {
	options := &w.options
	scan = kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{Prefix: options.Prefix, PageBytes: job.PageSize, SkipCleanValues: w.session.Header.Format == archive.FormatNative},
		Workers:     options.Workers, HasLongVisits: true, Limiter: options.Limiter,
	}
	if cut != nil {
		scan.Cut = cut.ID
	}
	scan.Checkpoint, err = w.cluster.NewCheckpoint(ctx, scan.ScanOptions)
	if err != nil {
		return scan, err
	}
	scan.Checkpoint.Unread = archive.FindMissingIn(w.session.Files, w.session.GetSegment().Interval()).Intervals()
	if w.earlier != nil {
		scan.Changes = &kvclient.ChangeOptions{
			ClusterID: w.earlier.ClusterID, Since: w.earlier.ListMarks(), Fallback: page.ProofUnchangedVersions, AcceptsUnchanged: true,
		}
	}
	return scan, nil
}

// writeFiles commits files for every interval that the session lacks, as of cut unless that is nil. An error ends
// the session, unless it is the loss of a cut that the export can replace.
func (w *partWriter) writeFiles(ctx context.Context, cut *archive.Cut) error {
	session, options, name := w.session, &w.options, "export"
	scan, err := w.newScan(ctx, cut)
	if err != nil {
		return err
	}
	if w.isUpdate {
		name = "update"
	}
	meter := job.StartMeter(options.Progress, name, session.GetSegment(), scan.Checkpoint.Unread...)
	defer meter.Stop()
	if w.earlier == nil {
		meter.CountTagsWith(ctx, job.Source{Cluster: w.cluster}.NewRecordCounter(options.Prefix))
	}
	var deletions *baseReaders
	if options.Base != nil && !options.Base.LacksIdentity {
		deletions = newBaseReaders(w.earlier.WithoutValues())
		defer deletions.close()
	}
	session.SkipsDeletedKeyCount, session.CutID = deletions == nil, scan.Cut
	scanPages := w.cluster.ScanParallel
	if w.isRewrite {
		session.CutID, scanPages = session.Header.Cut.ID, w.scanEarlierState
	}
	lease := startCutLease(ctx, w.cluster, cut)
	defer lease.end(session)

	hasHolds := cut == nil || session.Header.HasHoldsOf(cut.ID, session.GetSegment().Interval())
	saveCtx, files := context.WithoutCancel(ctx), newFileStager(ctx, session, deletions, cmp.Or(options.Workers, kvclient.DefaultWorkers))
	scanErr, saveErr := job.RunWithCheckpoints(ctx, func(ctx context.Context) error {
		readers, ctx := errgroup.WithContext(ctx)
		var hasScanEnded atomic.Bool
		if !hasHolds {
			readers.Go(func() error { return w.writeHolds(ctx, cut, &hasScanEnded) })
		}
		readers.Go(func() error {
			defer hasScanEnded.Store(true)
			return scanPages(ctx, scan, func(ctx context.Context, page *kvclient.Page) error {
				meter.AddInterval(page.Interval, len(page.Records))
				return files.appendPage(ctx, page)
			})
		})
		err := readers.Wait()
		if err == nil || errors.Is(err, kvclient.ErrCutLost) {
			files.finishFiles() // The saves keep the lease meanwhile.
		}
		return err
	}, func() error {
		staged, uploadErr := files.takeStaged()
		w.updateHeader()
		defer lease.recordCommit(session)
		return cmp.Or(session.Commit(saveCtx, staged), uploadErr)
	})
	if saveErr == nil {
		files.finishFiles()
	} else {
		files.abortFiles()
	}
	staged, uploadErr := files.takeStaged()
	w.updateHeader()
	if saveErr == nil && uploadErr == nil && (scanErr == nil || isReplaceableCutLoss(scanErr, cut)) {
		if saveErr = session.Commit(saveCtx, staged); saveErr == nil {
			return scanErr
		}
	}
	return AbandonSession(saveCtx, session, staged, cmp.Or(uploadErr, scanErr), saveErr)
}

// writeHolds stores the legal holds of the part. An export without a cut reads them at its end instead.
// It retries an unavailable partition until the scan has ended, because the scan may reach that partition hours later.
func (w *partWriter) writeHolds(ctx context.Context, cut *archive.Cut, hasScanEnded *atomic.Bool) error {
	holds := holdExport{cluster: w.cluster, store: w.store, interval: w.session.GetSegment().Interval(), prefix: w.options.Prefix, cut: cut}
	for {
		isLastAttempt := hasScanEnded.Load()
		file, _, err := holds.writeFile(ctx)
		if err == nil {
			w.holdFile.Store(&file)
		}
		if isLastAttempt || ctx.Err() != nil || !errors.Is(err, kvclient.ErrUnavailable) {
			return err
		}
	}
}

// updateHeader precedes each commit.
func (w *partWriter) updateHeader() {
	w.session.Header.Watermarks = w.monitor.Summarize()
	if file := w.holdFile.Load(); file != nil {
		w.session.Header.HoldFiles = []archive.File{*file}
	}
}

// AbandonSession ends a session whose work or whose save has failed, and returns the error to report. It commits staged if it can.
func AbandonSession(ctx context.Context, session *archive.Session, staged []archive.StagedFile, workErr, saveErr error) error {
	if saveErr == nil {
		saveErr = session.Release(ctx, staged)
	}
	switch {
	case errors.Is(saveErr, archive.ErrFenced):
		return errors.Join(saveErr, session.DiscardFiles(ctx))
	case saveErr != nil:
		return fmt.Errorf("save progress: %w", saveErr)
	}
	return workErr
}
