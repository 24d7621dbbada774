// Package exportjob writes exports and continuous backups of a cluster.
package exportjob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// deploy/backup/telwick-backup matches the start of exportRollbackAdvice.
const exportRollbackAdvice = "This export cannot be completed: start one with a new --output. `import --allow-partial` restores the records that it has."

// maxCatchUpAttempts bounds the wait for a process that has been taken over.
const maxCatchUpAttempts = 60

// ErrEmptyExport reports that an export has no record, and therefore no manifest.
var ErrEmptyExport = errors.New("the export has no record")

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
	// CheckBaseLink fails unless a reader of the output finds a whole chain through the link. Base requires it.
	CheckBaseLink func(archive.BaseLink) error
	// AllowEmpty finishes an export whose whole state has no record.
	AllowEmpty bool
	// NoWait ends the process of a segment after its pass, unless every other pass is finished.
	NoWait bool
	// SilenceTimeout is how long the process of a segment waits for a sign of life of another.
	SilenceTimeout time.Duration
	job.Process
}

// ExportResult describes what one process has finished.
type ExportResult struct {
	// Pass describes all sessions of the process's segment. It is nil if an earlier process had finished its pass.
	Pass *archive.Manifest
	// Whole is nil unless this process has written the manifest.
	Whole *archive.Manifest
	// UnfinishedSegmentCount is 0 once the manifest exists.
	UnfinishedSegmentCount int
}

// Export writes every record of options.Segment to store, or resumes doing so.
func Export(ctx context.Context, cluster *kvclient.Client, store blob.Store, options ExportOptions) (result ExportResult, err error) {
	header, err := options.newHeader(ctx, cluster)
	if err != nil {
		return result, err
	}
	if !options.Segment.IsWhole() {
		return exportSegment(ctx, cluster, store, header, options)
	}
	monitor := monitorExport(ctx, cluster, position.All(), nil)
	defer func() { monitor.Stop() }()
	header.Watermarks = monitor.Summarize()
	var saved *watermark.Set
	session, err := archive.StartSession(ctx, store, header, func(existing archive.Header) error {
		saved = continuity.GetSavedWatermarks(existing.Watermarks)
		return checkExportHeader(store, existing, header, options)
	})
	if err != nil {
		return result, err
	}
	defer session.Close()
	if err := options.checkBase(ctx, header.ClusterID); err != nil { // A prune may have missed the first checkpoint.
		return result, err
	}
	if saved != nil {
		monitor = monitorExport(ctx, cluster, position.All(), saved)
	}
	if err := newMainPass(cluster, monitor, options).writeFiles(ctx, session); err != nil {
		return result, err
	}
	monitor.Stop()
	result.Whole, err = finishWholeExport(ctx, cluster, store, session, options)
	result.Pass = result.Whole
	return result, err
}

// newHeader describes an export of cluster with o that starts now, provided that it can continue the base.
func (o *ExportOptions) newHeader(ctx context.Context, cluster *kvclient.Client) (archive.Header, error) {
	clusterID, err := cluster.GetClusterID(ctx)
	if err == nil {
		err = o.checkBase(ctx, clusterID)
	}
	if err == nil && o.Base != nil {
		err = o.CheckBaseLink(o.BaseLink)
	}
	header := archive.Header{
		Format: o.Format, ClusterID: clusterID, StartTime: time.Now().UTC(), SegmentCount: o.Segment.Count, Prefix: o.Prefix, Base: o.BaseLink,
	}
	if len(o.Prefix) > 0 {
		header.Salt = rand.Text()
	}
	return header, err
}

// finishWholeExport runs the catch-up after the pass of session, and writes the manifest.
func finishWholeExport(ctx context.Context, cluster *kvclient.Client, store blob.Store, session *archive.Session,
	options ExportOptions) (*archive.Manifest, error) {
	saveCtx := context.WithoutCancel(ctx)
	catchUp, manifest := session.NewCatchUp(), session.BuildManifest()
	workErr, saveErr := job.RunWithCheckpoints(ctx, func(ctx context.Context) (err error) {
		err = RetryWhileTaken(ctx, func() error { return runCatchUp(ctx, cluster, catchUp, options) })
		if err == nil {
			manifest.CatchUpFiles, err = catchUp.ListFiles(ctx)
		}
		if err != nil {
			return err
		}
		return options.prepareManifest(ctx, cluster, store, manifest)
	}, func() error { return session.Commit(saveCtx, nil) })
	if saveErr == nil && errors.Is(workErr, ErrEmptyExport) {
		return nil, cmp.Or(session.DeleteExport(saveCtx), workErr)
	}
	if workErr == nil && saveErr == nil {
		saveErr = session.Commit(saveCtx, nil) // A process that was taken over leaves the manifest to its successor.
	}
	if workErr != nil || saveErr != nil {
		return nil, AbandonSession(saveCtx, session, nil, workErr, saveErr)
	}
	session.CatchUpFiles, session.Header.Base = manifest.CatchUpFiles, manifest.Base
	return session.Finish(saveCtx)
}

// RetryWhileTaken runs the catch-up of the export's owner. Any other writer of that catch-up is a process that has
// been taken over, and that stops at its next commit to the export's own log.
func RetryWhileTaken(ctx context.Context, writeCatchUp func() error) error {
	for range maxCatchUpAttempts {
		if err := writeCatchUp(); !archive.IsTaken(err) {
			return err
		}
		if err := wakeup.Sleep(ctx, archive.MaxCommitInterval); err != nil {
			return err
		}
	}
	return errors.New("catch up: an earlier process of the export is still writing")
}

// prepareManifest fails unless manifest, of a whole export in store, may be written. It sets the link of this
// process, because the export or its base may have moved since the first session.
func (o *ExportOptions) prepareManifest(ctx context.Context, cluster *kvclient.Client, store blob.Store, manifest *archive.Manifest) error {
	if err := checkContinuity(ctx, cluster, position.OfPrefix(o.Prefix), manifest.Watermarks); err != nil {
		return err
	}
	if err := o.checkHasRecords(ctx, cluster, store, manifest); err != nil || o.Base == nil {
		return err
	}
	manifest.Base = o.BaseLink
	return o.CheckBaseLink(manifest.Base)
}

// checkHasRecords returns ErrEmptyExport if manifest describes no record, unless o allows that.
func (o *ExportOptions) checkHasRecords(ctx context.Context, cluster *kvclient.Client, store blob.Store, manifest *archive.Manifest) error {
	if o.AllowEmpty {
		return nil
	}
	if o.Base != nil && o.Base.LacksIdentity {
		// The state cannot be read back, so the cluster answers for it.
		for _, err := range cluster.Scan(ctx, kvclient.ScanOptions{Prefix: o.Prefix, KeysOnly: true, PageRecords: 1}) {
			return err
		}
		return ErrEmptyExport
	}
	hasRecords, err := manifest.HasRecords(ctx, store, o.Base)
	if err == nil && !hasRecords {
		return ErrEmptyExport
	}
	return err
}

// checkBase refuses a base that an export of clusterID with o cannot continue.
func (o *ExportOptions) checkBase(ctx context.Context, clusterID string) error {
	switch {
	case o.Base == nil:
		return nil
	case o.Format != archive.FormatNative:
		return job.NewInputError("--base needs the native format, because %s has no deletions", o.Format)
	case o.Base.ClusterID != clusterID:
		return job.NewInputError("the base %s is of cluster %s, not %s: start a new chain without --base", o.Base.Store, o.Base.ClusterID, clusterID)
	case !bytes.Equal(o.Base.Prefix, o.Prefix):
		return job.NewInputError("the base %s has the --prefix %q, not %q", o.Base.Store, o.Base.Prefix, o.Prefix)
	}
	return o.Base.CheckFileSizes(ctx)
}

func monitorExport(ctx context.Context, cluster *kvclient.Client, interval position.Interval, saved *watermark.Set) *continuity.Monitor {
	return continuity.Start(ctx, cluster, continuity.Options{Interval: interval, Saved: saved, Advice: exportRollbackAdvice})
}

// checkExportHeader refuses to resume or join existing, unless it is the export that requested describes.
func checkExportHeader(store blob.Store, existing, requested archive.Header, options ExportOptions) error {
	switch {
	case existing.Merge != nil:
		return job.NewInputError("cannot resume the export in %s: it is the output of `backup merge`", store)
	case existing.Format != requested.Format:
		return job.NewInputError("cannot resume the export in %s: it has the format %s, not %s", store, existing.Format, requested.Format)
	case !bytes.Equal(existing.Prefix, requested.Prefix):
		return job.NewInputError("cannot resume the export in %s: it has the --prefix %q, not %q", store, existing.Prefix, requested.Prefix)
	case existing.Base.ManifestSHA256 != requested.Base.ManifestSHA256:
		return job.NewInputError("cannot resume the export in %s: it was started with another --base (%s)", store, cmp.Or(existing.Base.Location, "none"))
	case existing.SegmentCount == 0 && requested.SegmentCount != 0:
		return job.NewInputError("cannot resume the export in %s: it was started without --segment", store)
	case existing.SegmentCount != requested.SegmentCount:
		return job.NewInputError("cannot resume the export in %s: it needs --segment I/%d", store, existing.SegmentCount)
	}
	scan := kvclient.Checkpoint{ClusterID: existing.ClusterID, Interval: position.All(), StartTime: existing.StartTime}
	return scan.Validate(requested.ClusterID, kvclient.ScanOptions{}, options.MaxCheckpointAge)
}
