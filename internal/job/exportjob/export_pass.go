package exportjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// exportPass is one scan of options.Segment: the main one, or the catch-up.
type exportPass struct {
	name    string
	cluster *kvclient.Client
	options ExportOptions
	// changes is nil to read every record.
	changes *kvclient.ChangeOptions
	// monitor supplies the watermarks of the checkpoints.
	monitor *continuity.Monitor
	// deletions is nil in a catch-up, and without a readable base.
	deletions *baseReaders
	// passKeys is nil except in the catch-up of JSON Lines, which omits those keys.
	passKeys *baseReaders
}

func newMainPass(cluster *kvclient.Client, monitor *continuity.Monitor, options ExportOptions) *exportPass {
	pass := &exportPass{name: "export", cluster: cluster, options: options, monitor: monitor}
	if base := options.Base; base != nil {
		pass.changes = &kvclient.ChangeOptions{
			ClusterID: base.ClusterID, Since: archive.ListMarks(base.Files), Fallback: page.ProofUnchangedVersions, AcceptsUnchanged: true,
		}
		if !base.LacksIdentity {
			pass.deletions = newBaseReaders(base.WithoutValues())
		}
	}
	return pass
}

// runCatchUp stores what was written since the pass read each interval of catchUp.Segment.
//
// It begins after every interval of the whole order has been read, and applies no deletion. So if a record
// moved by a put and then a delete, and the export lacks the old key, the put preceded the catch-up, which has
// the new key. Applying deletions would lose the records that move during the catch-up itself.
func runCatchUp(ctx context.Context, cluster *kvclient.Client, catchUp *archive.CatchUp, options ExportOptions) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("catch up: %w", err)
		}
	}()
	saved, err := catchUp.ReadWatermarks(ctx)
	if err != nil {
		return err
	}
	interval := catchUp.Segment.Interval().Intersect(position.OfPrefix(options.Prefix))
	monitor := monitorExport(ctx, cluster, position.Interval{}, continuity.GetSavedWatermarks(saved)) // Only Check queries the partitions.
	defer monitor.Stop()
	monitor.MarkUsed(interval)
	current, err := cluster.FetchWatermarks(ctx, interval)
	if err == nil {
		err = monitor.Check(ctx)
	}
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(current, func(w watermark.Watermark) bool { return !catchUp.Marks.HasReached(w) }) {
		return catchUp.Skip(ctx)
	}
	session, err := catchUp.StartSession(ctx)
	if errors.Is(err, archive.ErrPartFinished) {
		return nil
	} else if err != nil {
		return err
	}
	defer session.Close()
	options.Segment, options.Format = catchUp.Segment, catchUp.GetFormat()
	pass := &exportPass{
		name: "catch up", cluster: cluster, options: options, monitor: monitor,
		changes: &kvclient.ChangeOptions{ClusterID: session.Header.ClusterID, Since: catchUp.Marks, Fallback: page.ProofNone},
	}
	if options.Format == archive.FormatJSONLines {
		pass.passKeys = newBaseReaders(catchUp.Pass)
		defer pass.passKeys.close()
	}
	if err := pass.writeFiles(ctx, session); err != nil {
		return err
	}
	_, err = session.Finish(context.WithoutCancel(ctx))
	return err
}

// writeFiles commits files for every interval that session lacks. An error ends the session.
func (p *exportPass) writeFiles(ctx context.Context, session *archive.Session) error {
	options := &p.options
	checkpoint, err := p.cluster.NewCheckpoint(ctx, kvclient.ScanOptions{Prefix: options.Prefix})
	if err != nil {
		return err
	}
	checkpoint.Unread = archive.FindMissingIn(session.Files, options.Segment.Interval()).Intervals()
	meter := job.StartMeter(options.Progress, p.name, options.Segment, checkpoint.Unread...)
	defer meter.Stop()
	if p.changes == nil {
		meter.CountTagsWith(ctx, job.Source{Cluster: p.cluster}.NewRecordCounter(options.Prefix))
	}
	defer p.deletions.close()
	session.SkipsDeletedKeyCount = p.deletions == nil

	scan := kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{
			Prefix: options.Prefix, Changes: p.changes, PageBytes: job.PageSize, SkipCleanValues: options.Format == archive.FormatNative,
		},
		Workers: options.Workers, HasLongVisits: true, Checkpoint: checkpoint, Limiter: options.Limiter,
	}
	saveCtx, files := context.WithoutCancel(ctx), newFileStager(ctx, session, p.deletions, cmp.Or(options.Workers, kvclient.DefaultWorkers))
	scanErr, saveErr := job.RunWithCheckpoints(ctx, func(ctx context.Context) error {
		err := p.cluster.ScanParallel(ctx, scan, func(ctx context.Context, page *kvclient.Page) error {
			meter.AddInterval(page.Interval, len(page.Records))
			if p.passKeys != nil {
				filtered, err := p.passKeys.omitBaseKeys(ctx, page)
				if err != nil {
					return err
				}
				page = filtered
			}
			return files.appendPage(ctx, page)
		})
		if err == nil {
			files.finishFiles() // The saves keep the lease meanwhile.
			// The catch-up checks only the partitions of the prefix.
			err = p.monitor.CheckUsedUnanswered(ctx)
		}
		return err
	}, func() error {
		staged, uploadErr := files.takeStaged()
		session.Header.Watermarks = p.monitor.Summarize()
		return cmp.Or(session.Commit(saveCtx, staged), uploadErr)
	})
	if saveErr == nil {
		files.finishFiles()
	} else {
		files.abortFiles()
	}
	staged, uploadErr := files.takeStaged()
	session.Header.Watermarks = p.monitor.Summarize()
	scanErr = cmp.Or(scanErr, uploadErr)
	if scanErr == nil && saveErr == nil {
		saveErr = session.Commit(saveCtx, staged)
		if saveErr == nil {
			return nil
		}
	}
	return AbandonSession(saveCtx, session, staged, scanErr, saveErr)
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
