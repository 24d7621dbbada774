package writejob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// maxConcurrentGets bounds the point reads of one batch, which the client combines into requests.
const maxConcurrentGets = 256

// RecordWriter stores records in a cluster. It is safe for concurrent use.
type RecordWriter interface {
	Write(ctx context.Context, mutations []kvclient.Mutation) error
	WriteRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error
}

// DifferenceCounts compares the records of a job with those that its destination had.
type DifferenceCounts struct {
	Created, Changed, Unchanged int64
	// Kept counts those of Unchanged that have another value, and were left so by a writer with IsIfAbsent.
	Kept int64
	// Extra counts the keys that only the destination had.
	Extra int64
}

// Reconciler is a RecordWriter that writes only what the cluster lacks or has with another value.
type Reconciler struct {
	Writer *BatchWriter
	// Prefix is common to every key that matters.
	Prefix []byte
	// IsDryRun leaves the cluster unchanged.
	IsDryRun bool
	// Forecast is nil outside a dry run.
	Forecast *HoldForecast
	// Deletions, unless it is nil, admits the deletion of the keys that a run's interval has besides.
	Deletions *DeletionBudget
	// DeletionLimiter, unless it is nil, paces those deletions for a writer without a limiter.
	DeletionLimiter *ratelimit.Limiter
	// PrepareWrite, unless it is nil, precedes the first write of each WriteRun.
	PrepareWrite func(context.Context, ...position.Interval) error

	created, changed, unchanged, kept, extra atomic.Int64
}

// countRecord counts one record, and reports whether to write it.
func (r *Reconciler) countRecord(ctx context.Context, key []byte, isPresent, isEqual bool) (shouldWrite bool, err error) {
	switch {
	case !isPresent:
		r.created.Add(1)
	case isEqual:
		r.unchanged.Add(1)
		return false, nil
	case r.Writer.IsIfAbsent:
		r.unchanged.Add(1)
		r.kept.Add(1)
		return false, nil
	default:
		r.changed.Add(1)
		err = r.Forecast.addChange(ctx, key)
	}
	return !r.IsDryRun, err
}

// GetCounts returns what the reconciler has found so far.
func (r *Reconciler) GetCounts() DifferenceCounts {
	return DifferenceCounts{Created: r.created.Load(), Changed: r.changed.Load(), Unchanged: r.unchanged.Load(), Kept: r.kept.Load(), Extra: r.extra.Load()}
}

// Write requires that mutations are puts.
func (r *Reconciler) Write(ctx context.Context, mutations []kvclient.Mutation) error {
	lastByKey := make(map[string]kvclient.Mutation, len(mutations))
	for _, mutation := range mutations {
		lastByKey[string(mutation.Key)] = mutation
	}
	var mutex sync.Mutex
	var differing []kvclient.Mutation
	err := job.ProcessConcurrently(ctx, maxConcurrentGets, slices.Collect(maps.Values(lastByKey)), func(ctx context.Context, mutation kvclient.Mutation) error {
		existing, err := r.Writer.Cluster.Client.Get(ctx, mutation.Key)
		if err != nil && !errors.Is(err, kvclient.ErrNotFound) {
			return err
		}
		shouldWrite, err := r.countRecord(ctx, mutation.Key, err == nil, bytes.Equal(existing.Value, mutation.Value))
		if shouldWrite {
			mutex.Lock()
			defer mutex.Unlock()
			differing = append(differing, mutation)
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.Writer.Write(ctx, differing)
}

// WriteRun makes interval hold the records of run.
func (r *Reconciler) WriteRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error {
	existing := &job.ClusterCursor{Cluster: r.Writer.Cluster.Client, Unread: interval, Options: kvclient.ScanOptions{ValueDigests: true, Prefix: r.Prefix}}
	blocks := run.Encode()
	if err := existing.FillRecords(ctx); err != nil {
		return err
	}
	prepareWrite := sync.OnceValue(func() error {
		if r.PrepareWrite == nil {
			return nil
		}
		return r.PrepareWrite(ctx, interval)
	})
	var err error
	if len(existing.Records) == 0 && !r.IsDryRun {
		r.created.Add(int64(run.RecordCount()))
	} else {
		run, err = r.compareRun(ctx, blocks, existing, prepareWrite)
	}
	if err == nil && run.RecordCount() > 0 {
		err = prepareWrite()
	}
	if err != nil {
		return err
	}
	return r.Writer.WriteRun(ctx, run, interval)
}

// compareRun returns the records of blocks that must be written, and deletes the extra keys.
func (r *Reconciler) compareRun(ctx context.Context, blocks []byte, existing job.Cursor, prepareWrite func() error) (*kvclient.Run, error) {
	differing, extra := new(kvclient.Run), &deletionBatch{Batch: r.Writer.NewBatch(0)}
	digest := make([]byte, 0, page.ValueDigestSize)
	source := job.NewBlockCursor(blocks)
	var differingRows []*page.Row
	err := job.MergeCursors(ctx, source, existing, func(row, existingRow *page.Row) error {
		if row == nil {
			if err := prepareWrite(); err != nil {
				return err
			}
			return r.addExtraKey(ctx, extra, existingRow)
		}
		isEqual := existingRow != nil && bytes.Equal(page.AppendValueDigest(digest, row.Value), existingRow.Value)
		shouldWrite, err := r.countRecord(ctx, row.Key, existingRow != nil, isEqual)
		if shouldWrite {
			differingRows = append(differingRows, row)
		}
		if len(source.Rows) == 0 {
			addBlockRows(differing, source, differingRows)
			differingRows = differingRows[:0]
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return differing, r.deleteKeys(ctx, extra)
}

// addBlockRows adds rows of the current block of source to run. It copies a whole column block without compressing it again.
func addBlockRows(run *kvclient.Run, source *job.BlockCursor, rows []*page.Row) {
	header := source.Decoder.Header()
	if len(rows) == header.RecordCount && header.Kind == block.KindColumns {
		run.AddBlock(source.CurrentBlock, header)
		return
	}
	for _, row := range rows {
		run.Add(row.Key, row.Value)
	}
}

// deletionBatch has a result of DeletionBudget.identifyRecord for each mutation.
type deletionBatch struct {
	*Batch
	hashes []uint64
}

func (r *Reconciler) addExtraKey(ctx context.Context, extra *deletionBatch, row *page.Row) error {
	r.extra.Add(1)
	if r.Forecast != nil && r.Forecast.DeletesExtraKeys {
		return r.Forecast.addChange(ctx, row.Key)
	}
	if r.Deletions == nil {
		return nil
	}
	extra.Add(kvclient.Mutation{Key: row.Key, Delete: true})
	extra.hashes = append(extra.hashes, r.Deletions.identifyRecord(row))
	if len(extra.Mutations) < r.DeletionLimiter.GetBatchSize(job.BatchesPerSecond, extra.maxCount) && len(extra.data) < job.PageSize {
		return nil
	}
	return r.deleteKeys(ctx, extra)
}

// PaceDeletions waits until DeletionLimiter admits count deletions.
func (r *Reconciler) PaceDeletions(ctx context.Context, count int) error {
	return r.DeletionLimiter.Wait(ctx, count, r.DeletionLimiter.GetBatchSize(job.BatchesPerSecond, kvclient.MaxBatchMutations))
}

func (r *Reconciler) deleteKeys(ctx context.Context, extra *deletionBatch) error {
	if len(extra.Mutations) == 0 {
		return nil
	}
	defer extra.Reset()
	hashes := extra.hashes
	extra.hashes = nil
	if err := r.PaceDeletions(ctx, len(extra.Mutations)); err != nil {
		return err
	}
	// The wait precedes the count, so that a waiting batch takes no room in the job's record.
	if err := r.Writer.waitForRateLimit(ctx, len(extra.Mutations)); err != nil {
		return err
	}
	return r.Deletions.sendDeletions(ctx, extra.Mutations, hashes, func(deletions []kvclient.Mutation) error {
		return r.Writer.writeWith(ctx, r.Writer.Cluster.WriteBulkBatch, deletions)
	})
}

// MaxRepairCount bounds the recoveries of its destination that one run of a job outlasts.
const MaxRepairCount = 10

// RepairRecoveries calls repair until no interval has been recovered since the job last wrote to it.
func RepairRecoveries(ctx context.Context, destination *continuity.Monitor, notices io.Writer, repair func(context.Context, []position.Interval) error) error {
	for range MaxRepairCount {
		recovered, err := destination.TakeRecovered(ctx)
		if err != nil || len(recovered) == 0 {
			return err
		}
		for _, interval := range recovered {
			job.PrintNotice(notices, "repeating the interval %s, which was recovered", archive.FormatInterval(interval))
		}
		if err := repair(ctx, recovered); err != nil {
			return err
		}
	}
	return fmt.Errorf("the destination was recovered %d times during this run", MaxRepairCount)
}
