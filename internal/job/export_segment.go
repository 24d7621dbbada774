package job

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// exportSegment finishes options.Segment, and then the export if no other segment remains.
func exportSegment(ctx context.Context, cluster *kvclient.Client, store blob.Store, header archive.Header, options ExportOptions) (result ExportResult, err error) {
	checkHeader := func(existing archive.Header) error { return checkExportHeader(store, existing, header, options) }
	export, err := archive.JoinSegmented(ctx, store, header, checkHeader, func() *watermark.Set {
		monitor := monitorExport(ctx, cluster, position.All(), nil)
		defer monitor.Stop()
		return monitor.Summarize()
	})
	if err != nil {
		return result, err
	}
	run, err := export.StartRun(ctx, options.Segment.Index)
	if err == nil {
		defer run.Close()
		monitor := monitorExport(ctx, cluster, options.Segment.Interval(), run.Header.Watermarks)
		result.RecordCount, err = writeExportFiles(ctx, cluster, run, newMainPass(monitor, options), options)
		monitor.Stop()
	}
	result.WasFinished = errors.Is(err, archive.ErrSegmentFinished)
	if err != nil && !result.WasFinished {
		return result, err
	}
	result.UnfinishedSegmentCount, err = export.Finish(ctx, func(saved *watermark.Set) error {
		monitor := monitorExport(ctx, cluster, position.Interval{}, saved) // Only Check queries the partitions.
		defer monitor.Stop()
		monitor.MarkUsed(position.All())
		return monitor.Check(ctx)
	}, newCatchUp(cluster, store, options))
	return result, err
}
