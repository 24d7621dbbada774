package job

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
)

// Each worker reads one page of the source at a time, and keeps several in flight to the destination.
// The most pages carry 1.6 GB/s of records at a round trip of 80 ms; the fewest fill a local link.
const (
	pagesPerCopyWorker = 4
	minCopyWorkers     = 6
	maxCopyWorkers     = 32
	// setupTimePerWorker is a share of the first request to a cluster, which takes two or more round trips.
	setupTimePerWorker = 4 * time.Millisecond
)

// CopyOptions configures Copy.
type CopyOptions struct {
	CheckpointPath string
	// Delete also removes the keys that the source lacks.
	Delete bool
	// Workers is 0 to follow the round trips to both clusters, which needs clients that are not yet connected.
	Workers int
	// MaxRate is in source records per second. Zero means no limit.
	MaxRate          float64
	MaxCheckpointAge time.Duration
	// Progress may be nil.
	Progress io.Writer
}

// Copy writes the records of source that destination lacks or has with another value, or resumes
// doing so.
func Copy(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (WriteCounts, error) {
	sourceWorkers, err := estimateCopyWorkers(ctx, source)
	if err != nil {
		return WriteCounts{}, fmt.Errorf("source: %w", err)
	}
	destinationWorkers, err := estimateCopyWorkers(ctx, destination)
	if err != nil {
		return WriteCounts{}, fmt.Errorf("destination: %w", err)
	}
	scan := kvclient.ParallelOptions{
		// Each page fits in one run.
		ScanOptions: kvclient.ScanOptions{PageBytes: pageSize, PageRecords: page.TargetRunRecords, SkipCleanValues: true},
		Workers:     cmp.Or(options.Workers, sourceWorkers), MaxRate: options.MaxRate, MaxCheckpointAge: options.MaxCheckpointAge,
	}
	checkpoint, err := openCopyCheckpoint(ctx, source, destination, options, scan)
	if err != nil {
		return WriteCounts{}, err
	}
	scan.Checkpoint = new(*checkpoint.Scan)
	meter := progress.Start(options.Progress, "copy", scan.Checkpoint.Progress())
	defer meter.Stop()
	remaining := newRemainingSet(checkpoint)
	c := &copier{writer: newBatchWriter(destination, 0), shouldDelete: options.Delete, remaining: remaining, meter: meter}
	runCount := pagesPerCopyWorker * cmp.Or(options.Workers, destinationWorkers)
	if scan.MaxRate > 0 {
		scan.Workers = max(scan.Workers, runCount/pagesPerCopyWorker)
		runCount = scan.Workers // One page for each worker is the burst of one second.
	}
	copyErr, saveErr := runWithCheckpoints(ctx, func(ctx context.Context) error { return c.copyPages(ctx, source, scan, runCount) }, remaining.save)
	if saveErr == nil {
		saveErr = remaining.save()
	}
	if saveErr == nil && checkpoint.Scan.IsDone() {
		copyErr = nil // An interruption came too late to matter, and a rerun would be refused.
	}
	return c.writer.getCounts(), cmp.Or(saveErr, copyErr)
}

// estimateCopyWorkers connects to cluster. Only a distant one needs many pages, and their memory.
func estimateCopyWorkers(ctx context.Context, cluster *kvclient.Client) (int, error) {
	startTime := time.Now()
	_, err := cluster.GetClusterID(ctx)
	return min(max(int(time.Since(startTime)/setupTimePerWorker), minCopyWorkers), maxCopyWorkers), err
}

func openCopyCheckpoint(ctx context.Context, source, destination *kvclient.Client, options CopyOptions, scan kvclient.ParallelOptions) (*checkpointFile, error) {
	start, err := source.NewCheckpoint(ctx, scan.ScanOptions)
	if err != nil {
		return nil, err
	}
	destinationID, err := destination.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	if destinationID == start.ClusterID {
		return nil, newInputError("the source and the destination are the same cluster, %s", destinationID)
	}
	checkpoint := &checkpointFile{Job: fmt.Sprintf("copy(to=%s, delete=%t)", destinationID, options.Delete), Scan: start, path: options.CheckpointPath}
	if err := checkpoint.resume(scan); err != nil {
		return nil, err
	}
	if checkpoint.Scan.IsDone() {
		return nil, newInputError("the copy of checkpoint %s has finished: name a new --checkpoint for another pass", options.CheckpointPath)
	}
	return checkpoint, checkpoint.save()
}
