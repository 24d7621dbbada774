package job

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/page"
)

// DefaultCopyWorkers keeps about 32 MiB in flight, which fills 1.5 Gbit/s at a round trip of 80 ms:
// a page takes two round trips, to compare and to write.
const DefaultCopyWorkers = 32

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
		ScanOptions: client.ScanOptions{PageBytes: pageSize},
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
	writer := newBatchWriter(destination, 0)
	copyErr, saveErr := runWithCheckpoints(ctx, func(ctx context.Context) error {
		return source.ScanParallel(ctx, scan, func(ctx context.Context, sourcePage *client.Page) error {
			if err := copyPage(ctx, sourcePage, writer, options.Delete); err != nil {
				return fmt.Errorf("destination: %w", err)
			}
			remaining.remove(sourcePage.Interval)
			meter.Add(sourcePage.Interval.Fraction(), len(sourcePage.Records))
			return nil
		})
	}, remaining.save)
	if saveErr == nil {
		saveErr = remaining.save()
	}
	if saveErr == nil && checkpoint.Scan.IsDone() {
		copyErr = nil // An interruption came too late to matter, and a rerun would be refused.
	}
	return writer.getCounts(), cmp.Or(saveErr, copyErr)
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

// copyPage makes the destination agree with sourcePage in its interval.
func copyPage(ctx context.Context, sourcePage *client.Page, writer *batchWriter, shouldDelete bool) error {
	var mutations []client.Mutation
	size := 0
	flush := func() error {
		err := writer.write(ctx, mutations)
		mutations, size = mutations[:0], 0
		return err
	}
	existing := &clusterCursor{cluster: writer.cluster, unread: sourcePage.Interval, options: client.ScanOptions{ValueDigests: true}}
	digest := make([]byte, 0, page.ValueDigestSize)
	err := mergeCursors(ctx, &clusterCursor{records: sourcePage.Records}, existing, func(sourceRow, existingRow *page.Row) error {
		switch {
		case sourceRow == nil && !shouldDelete:
			return nil
		case sourceRow == nil:
			// The destination's page is released before the batch is sent; the source's is not.
			mutations, size = append(mutations, client.Mutation{Key: bytes.Clone(existingRow.Key), Delete: true}), size+len(existingRow.Key)
		case existingRow != nil && bytes.Equal(page.AppendValueDigest(digest, sourceRow.Value), existingRow.Value):
			writer.skipped.Add(1)
		default:
			mutations, size = append(mutations, client.Mutation{Key: sourceRow.Key, Value: sourceRow.Value}), size+len(sourceRow.Key)+len(sourceRow.Value)
		}
		if len(mutations) < client.MaxBatchMutations && size < client.MaxBatchSize/2 {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}
