package job

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// exportPass is one scan of an export: the main one, or the catch-up, which has neither monitor nor catchUp.
type exportPass struct {
	name string
	// changes is nil to read every record.
	changes *kvclient.ChangeOptions
	monitor *continuity.Monitor
	// catchUp is nil also for a segment.
	catchUp archive.CatchUpFunc
}

func newMainPass(monitor *continuity.Monitor, options ExportOptions) exportPass {
	pass := exportPass{name: "export", monitor: monitor}
	if base := options.Base; base != nil {
		pass.changes = &kvclient.ChangeOptions{ClusterID: base.ClusterID, Since: archive.ListMarks(base.Files), Fallback: page.ProofUnchangedVersions, AcceptsUnchanged: true}
	}
	return pass
}

// checkBase refuses a base that an export of clusterID with o cannot continue.
func (o *ExportOptions) checkBase(ctx context.Context, clusterID string) error {
	switch {
	case o.Base == nil:
		return nil
	case o.Format != archive.FormatNative:
		return newInputError("--base needs the native format, because %s has no deletions", o.Format)
	case o.Base.ClusterID != clusterID:
		return newInputError("the base %s is of cluster %s, not %s: start a new chain without --base", o.Base.Store, o.Base.ClusterID, clusterID)
	case !bytes.Equal(o.Base.Prefix, o.Prefix):
		return newInputError("the base %s has the --prefix %q, not %q", o.Base.Store, o.Base.Prefix, o.Prefix)
	}
	return o.Base.CheckFileSizes(ctx)
}

// newCatchUp returns the step that stores what was written since an export read each interval.
//
// It begins after every interval has been read, and applies no deletion. So if a record moved by a put and
// then a delete, and the export lacks the old key, the put preceded the catch-up, which has the new key.
// Applying deletions would lose the records that move during the catch-up itself.
func newCatchUp(cluster *kvclient.Client, store blob.Store, options ExportOptions) archive.CatchUpFunc {
	return func(ctx context.Context, header archive.Header, files []archive.File) ([]archive.File, error) {
		if header.Format != archive.FormatNative {
			return nil, nil
		}
		marks := archive.ListMarks(files)
		current, err := cluster.FetchWatermarks(ctx, position.OfPrefix(options.Prefix))
		if err != nil || !slices.ContainsFunc(current, func(w watermark.Watermark) bool { return !marks.HasReached(w) }) {
			return nil, err
		}
		options.Segment = segment.Segment{}
		pass := exportPass{name: "catch up", changes: &kvclient.ChangeOptions{ClusterID: header.ClusterID, Since: marks, Fallback: page.ProofNone, AcceptsUnchanged: true}}
		catchUpFiles, err := archive.RunCatchUp(ctx, store, header, files, func(run *archive.Run) error {
			_, err := writeExportFiles(ctx, cluster, run, pass, options)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("catch up: %w", err)
		}
		return catchUpFiles, nil
	}
}
