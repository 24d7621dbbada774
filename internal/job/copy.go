package job

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/page"
)

const (
	// DefaultCopyWorkers keeps 128 pages in flight, which is 1.6 GB/s of compared records at a round
	// trip of 80 ms.
	DefaultCopyWorkers = 32
	pagesPerCopyWorker = 4
)

// CopyOptions configures Copy.
type CopyOptions struct {
	CheckpointPath string
	// Delete also removes the keys that the source lacks.
	Delete  bool
	Workers int
	// MaxRate is in source records per second. Zero means no limit.
	MaxRate          float64
	MaxCheckpointAge time.Duration
	// Progress may be nil.
	Progress io.Writer
}

// Copy writes the records of source that destination lacks or has with another value, or resumes
// doing so.
func Copy(ctx context.Context, source, destination *client.Client, options CopyOptions) (WriteCounts, error) {
	scan := client.ParallelOptions{
		// Each page fits in one run.
		ScanOptions: client.ScanOptions{PageBytes: pageSize, PageRecords: page.TargetRunRecords, SkipCleanValues: true},
		Workers:     cmp.Or(options.Workers, DefaultCopyWorkers), MaxRate: options.MaxRate, MaxCheckpointAge: options.MaxCheckpointAge,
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
	copyErr, saveErr := runWithCheckpoints(ctx, func(ctx context.Context) error { return c.copyPages(ctx, source, scan) }, remaining.save)
	if saveErr == nil {
		saveErr = remaining.save()
	}
	if saveErr == nil && checkpoint.Scan.IsDone() {
		copyErr = nil // An interruption came too late to matter, and a rerun would be refused.
	}
	return c.writer.getCounts(), cmp.Or(saveErr, copyErr)
}

func openCopyCheckpoint(ctx context.Context, source, destination *client.Client, options CopyOptions, scan client.ParallelOptions) (*checkpointFile, error) {
	start, err := source.NewCheckpoint(ctx, scan.ScanOptions)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	destinationID, err := destination.GetClusterID(ctx)
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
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
