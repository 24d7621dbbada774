// Package exportjob writes exports and continuous backups of a cluster.
package exportjob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/telwick/telwick/internal/base/interruption"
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

const (
	minHeartbeatInterval = time.Second
	// intervalPerSegment lengthens that interval and minStatusInterval, so that all processes together read the status and
	// send a heartbeat fewer than 200 times a second.
	intervalPerSegment = 5 * time.Millisecond
	// heartbeatsPerTimeout is the least number of heartbeats within ExportOptions.SilenceTimeout.
	heartbeatsPerTimeout = 4
	// Of two clocks that differ by more than maxClockDifference, one is wrong.
	maxClockDifference = time.Minute
)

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
	// CutID, unless it is empty, names the cut to read. The export fails once that is lost.
	CutID string
	// AllowInconsistent reads no cut. It excludes CutID.
	AllowInconsistent bool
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

// exporter is one process of an export. After the pass over its segment, which may be the whole order, it takes whichever step
// the status of the export assigns to it, until the manifest exists. Two processes may see different statuses and take the same
// step: a lease keeps them from sharing a part, and the other steps can be repeated.
type exporter struct {
	cluster   *kvclient.Client
	store     blob.Store
	options   ExportOptions
	clusterID string
	export    *archive.Unfinished
	silence   silenceDetector
	// updateCount counts the updates that the process has planned.
	updateCount int
	// lastCutLoss is the error with which the process last lost a cut, or nil.
	lastCutLoss error
	result      ExportResult
}

// Export writes every record of options.Segment to store, or resumes doing so.
func Export(ctx context.Context, cluster *kvclient.Client, store blob.Store, options ExportOptions) (ExportResult, error) {
	e := &exporter{cluster: cluster, store: store, options: options}
	if err := e.join(ctx); err != nil {
		return e.result, err
	}
	saveCtx := context.WithoutCancel(ctx)
	defer e.export.Close(saveCtx)
	if err := options.checkBase(ctx, e.clusterID); err != nil { // A prune may have missed the first checkpoint.
		return e.result, err
	}
	if err := e.runPass(ctx); err != nil {
		return e.result, err
	}
	workErr, leaseErr := job.RunWithCheckpoints(ctx, e.finishExport, func() error { return e.export.KeepLease(saveCtx) })
	if workErr != nil && leaseErr != nil {
		return e.result, fmt.Errorf("save progress: %w", leaseErr)
	}
	return e.result, workErr
}

// join sets e.export. The process that starts the export makes its cut.
func (e *exporter) join(ctx context.Context) error {
	options := &e.options
	header, err := options.newHeader(ctx, e.cluster)
	if err != nil {
		return err
	}
	e.clusterID = header.ClusterID
	if options.CutID != "" {
		if header.Cut, err = options.fetchNamedCut(ctx, e.cluster); err != nil {
			return err
		}
		if header.Cut.Time.Before(header.StartTime) { // An export has every write before its start.
			header.StartTime = header.Cut.Time
		}
	}
	var ownCut *archive.Cut
	baseline := continuity.RecordBaseline(e.cluster, position.All())
	e.export, err = archive.Join(ctx, e.store, archive.JoinOptions{
		Segment: options.Segment, Header: header,
		Plan: func(header *archive.Header) (err error) {
			if header.Cut == nil && !options.AllowInconsistent {
				if ownCut, err = e.createFirstCut(ctx); err != nil {
					return err
				}
				header.Cut = ownCut
			}
			header.Watermarks = e.fetchWatermarks(ctx, continuity.Options{Baseline: baseline})
			return interruption.GetError(ctx)
		},
		CheckHeader:            func(existing archive.Header) error { return checkExportHeader(e.store, existing, header, *options) },
		MaxStartTimeDifference: cmp.Or(options.MaxCheckpointAge, kvclient.DefaultMaxCheckpointAge),
		HeartbeatInterval:      min(minHeartbeatInterval+time.Duration(options.Segment.Count)*intervalPerSegment, options.SilenceTimeout/heartbeatsPerTimeout),
	})
	if ownCut != nil && (err != nil || e.export.GetCutID() != ownCut.ID) {
		e.deleteCut(ctx, ownCut)
	}
	return err
}

// fetchWatermarks returns the state of the available partitions, added to options.Saved. The pages of a cut do not
// reach a monitor, so only a call after the cut lets the export notice that the cluster has lost their writes.
func (e *exporter) fetchWatermarks(ctx context.Context, options continuity.Options) *watermark.Set {
	options.Interval, options.Advice = position.All(), exportRollbackAdvice
	monitor := continuity.Start(ctx, e.cluster, options)
	defer monitor.Stop()
	return monitor.Summarize()
}

// newHeader describes an export of cluster with o that starts now, provided that it can continue the base.
func (o *ExportOptions) newHeader(ctx context.Context, cluster *kvclient.Client) (archive.Header, error) {
	clusterID, err := cluster.GetClusterID(ctx)
	var clock kvclient.Clock
	if err == nil {
		err = o.checkBase(ctx, clusterID)
	}
	if err == nil {
		clock, err = retryBelowFeatureLevel(ctx, kvclient.ErrInvalidArgument, func() (kvclient.Clock, error) { return cluster.FetchClock(ctx) })
	}
	if offset := time.Until(clock.Now()); err == nil && offset.Abs() > maxClockDifference {
		job.PrintNotice(o.Progress, "warning: the cluster's clock is %v from this host's; the backup records the cluster's times", offset.Round(time.Second))
	}
	if err == nil && o.Base != nil {
		err = o.CheckBaseLink(o.BaseLink)
	}
	header := archive.Header{
		Format: o.Format, ClusterID: clusterID, StartTime: clock.Now(), SegmentCount: o.Segment.Count, Prefix: o.Prefix, Base: o.BaseLink,
	}
	if len(o.Prefix) > 0 {
		header.Salt = rand.Text()
	}
	return header, err
}

// prepareManifest fails unless manifest, of a whole export in store, may be written. It sets the link of this
// process, because the export or its base may have moved since the first session.
func (o *ExportOptions) prepareManifest(ctx context.Context, cluster *kvclient.Client, store blob.Store, manifest *archive.Manifest) error {
	clock, err := cluster.FetchClock(ctx)
	if err != nil {
		return err
	}
	_, manifest.EndTime = clock.GetBounds(time.Now()) // The parts have the times of their hosts.
	if time.Since(manifest.EndTime) > maxClockDifference {
		manifest.HostEndTime = time.Now().UTC()
	}
	if err := manifest.CountUpdatedRecords(ctx, store, o.Base); err != nil {
		return fmt.Errorf("count the records after the update: %w", err)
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
	case existing.GetNamedCutID() != requested.GetNamedCutID():
		return job.NewInputError("cannot resume the export in %s: it was started with another --cut (%s)", store, cmp.Or(existing.GetNamedCutID(), "none"))
	case existing.SegmentCount == 0 && requested.SegmentCount != 0:
		return job.NewInputError("cannot resume the export in %s: it was started without --segment", store)
	case existing.SegmentCount != requested.SegmentCount:
		return job.NewInputError("cannot resume the export in %s: it needs --segment I/%d", store, existing.SegmentCount)
	}
	age := requested.StartTime.Sub(existing.StartTime) // Both are from the cluster's clock.
	scan := kvclient.Checkpoint{ClusterID: existing.ClusterID, Interval: position.All(), StartTime: time.Now().Add(-age)}
	return scan.Validate(requested.ClusterID, kvclient.ScanOptions{}, options.MaxCheckpointAge)
}
