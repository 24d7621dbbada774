package importjob

import (
	"bytes"
	"context"
	"errors"
	"sort"
	"sync"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// checkUnstartedSegments refuses a cluster that has a selected key in a segment which has written nothing yet.
func (r *restorer) checkUnstartedSegments(ctx context.Context) error {
	unstarted, err := r.pass.fetchUnstarted(ctx)
	if err != nil {
		return err
	}
	for _, unselected := range r.selection.Complement(position.All()).Intervals() {
		unstarted.Remove(unselected)
	}
	var checkedSegments sync.Map
	workerCount := r.options.getWorkerCount()
	return job.ProcessConcurrently(ctx, workerCount, job.SplitScope(unstarted, segment.Segment{}, workerCount), func(ctx context.Context, unread position.Interval) error {
		for !unread.IsEmpty() {
			key, err := job.FindFirstKey(ctx, r.cluster, unread, r.prefix)
			if key == nil {
				return err
			}
			part := findSegment(position.OfKey(key), r.options.Segment.Count)
			if _, isChecked := checkedSegments.LoadOrStore(part, true); !isChecked {
				if err := r.checkSegmentHasStarted(ctx, part, key); err != nil {
					return err
				}
			}
			unread.Start = part.Interval().End
		}
		return nil
	})
}

func findSegment(target position.Position, segmentCount int) segment.Segment {
	return segment.Segment{Count: segmentCount, Index: sort.Search(segmentCount, func(index int) bool {
		return target.Less(position.Segment(uint64(index), uint64(segmentCount)).End)
	})}
}

// checkSegmentHasStarted refuses existingKey unless part has started meanwhile, or has exactly the records of the export.
// A segment finishes without a recorded start below feature level 1, with a mode flag, or in an earlier release.
func (r *restorer) checkSegmentHasStarted(ctx context.Context, part segment.Segment, existingKey []byte) error {
	unstarted, err := r.pass.fetchUnstarted(ctx)
	if err != nil || !unstarted.Overlaps(part.Interval()) {
		return err
	}
	scan := kvclient.ScanOptions{PageBytes: job.PageSize, Prefix: r.prefix}
	var intervals []position.Interval
	for _, selected := range job.SplitScope(r.selection, part, 1) {
		intervals = append(intervals, r.export.ListParts(selected)...) // As in restoreIntervals.
	}
	if !position.NewSet(intervals...).Contains(position.OfKey(existingKey)) {
		return newExistingKeyError(existingKey)
	}
	isSourceCluster := r.export.ClusterID == r.checkpoint.Scan.ClusterID
	err = job.ProcessConcurrently(ctx, 1, intervals, func(ctx context.Context, interval position.Interval) error {
		exported, existing := job.Source{Export: r.export}.NewCursor(interval, scan), job.Source{Cluster: r.cluster}.NewCursor(interval, scan)
		return job.MergeCursors(ctx, exported, existing, func(exportedRow, existingRow *page.Row) error {
			if exportedRow == nil || existingRow == nil || !bytes.Equal(exportedRow.Value, existingRow.Value) {
				return newExistingKeyError(existingKey)
			}
			if isSourceCluster && exportedRow.Version == existingRow.Version { // An import would have given it a new version.
				return newExistingKeyError(existingKey)
			}
			return nil
		})
	})
	if errors.Is(err, archive.ErrCorrupt) {
		return newExistingKeyError(existingKey)
	}
	return err
}
