package importjob

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// batch collects mutations, and owns their bytes.
type batch struct {
	mutations []kvclient.Mutation
	data      []byte
	maxCount  int
}

// canAdd reports whether a record fits. An empty batch admits any record.
func (b *batch) canAdd(key, value []byte) bool {
	return len(b.mutations) == 0 || (len(b.mutations) < b.maxCount && len(b.data)+len(key)+len(value) <= cap(b.data))
}

// add copies mutation into the batch.
func (b *batch) add(mutation kvclient.Mutation) {
	start := len(b.data)
	b.data = append(append(b.data, mutation.Key...), mutation.Value...)
	mutation.Key, mutation.Value = b.data[start:][:len(mutation.Key)], b.data[start+len(mutation.Key):]
	b.mutations = append(b.mutations, mutation)
}

func (b *batch) reset() { b.mutations, b.data = b.mutations[:0], b.data[:0] }

// WriteCounts holds what one run of an import or a copy did.
type WriteCounts struct {
	Written, Deleted int64
	// Skipped counts the records that the destination already had.
	Skipped int64
}

// batchWriter writes batches and counts their mutations. It is safe for concurrent use.
type batchWriter struct {
	cluster *kvclient.Client
	// isIfAbsent makes every put leave an existing key as it is.
	isIfAbsent bool
	limiter    *ratelimit.Limiter
	window     *writeWindow

	written, deleted, skipped atomic.Int64
}

func newBatchWriter(cluster *kvclient.Client, limiter *ratelimit.Limiter) *batchWriter {
	return &batchWriter{cluster: cluster, limiter: limiter, window: newWriteWindow()}
}

func (w *batchWriter) getMaxBatchCount() int {
	return w.limiter.GetBatchSize(job.BatchesPerSecond, kvclient.MaxBatchMutations)
}

// newBatch returns a batch that is full at size bytes, or at the burst of the rate limit.
func (w *batchWriter) newBatch(size int) *batch {
	return &batch{data: make([]byte, 0, size), maxCount: w.getMaxBatchCount()}
}

func (w *batchWriter) write(ctx context.Context, mutations []kvclient.Mutation) error {
	return w.writeWith(ctx, w.cluster.Batch, mutations)
}

type batchFunc func(context.Context, []kvclient.Mutation) (kvclient.BatchResult, error)

func (w *batchWriter) writeWith(ctx context.Context, writeBatch batchFunc, mutations []kvclient.Mutation) error {
	deleteCount, size := 0, 0
	for _, mutation := range mutations {
		size += len(mutation.Key) + len(mutation.Value)
		if mutation.Delete {
			deleteCount++
		}
	}
	return w.send(ctx, len(mutations)-deleteCount, deleteCount, size, func() (kvclient.BatchResult, error) { return writeBatch(ctx, mutations) })
}

// writeRun writes run, whose records are in interval.
func (w *batchWriter) writeRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error {
	var options []kvclient.WriteOption
	if w.isIfAbsent {
		options = append(options, kvclient.IfAbsent())
	}
	return w.send(ctx, run.RecordCount(), 0, len(run.Encode()), func() (kvclient.BatchResult, error) { return w.cluster.PutRun(ctx, run, interval, options...) })
}

// send calls write, which sends size bytes, once the rate limit and the window admit it.
func (w *batchWriter) send(ctx context.Context, putCount, deleteCount, size int, write func() (kvclient.BatchResult, error)) error {
	if size == 0 {
		return nil
	}
	if err := w.limiter.Wait(ctx, putCount+deleteCount, w.getMaxBatchCount()); err != nil {
		return err
	}
	return w.window.send(size, func() error {
		result, err := write()
		for attemptCount := 1; attemptCount < maxWriteAttempts && canRepeatWrite(err) && ctx.Err() == nil; attemptCount++ {
			result, err = write()
		}
		if err == nil {
			w.written.Add(int64(putCount - result.SkippedCount))
			w.deleted.Add(int64(deleteCount))
			w.skipped.Add(int64(result.SkippedCount))
		}
		return err
	})
}

// maxWriteAttempts bounds the calls for one write, each of which the client retries itself.
const maxWriteAttempts = 10

// canRepeatWrite reports whether the client gave up before its timeout, because the partition could
// no longer deduplicate the request. A job's writes are idempotent.
func canRepeatWrite(err error) bool {
	return errors.Is(err, kvclient.ErrOutcomeUnknown) && errors.Is(err, kvclient.ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded)
}

func (w *batchWriter) getCounts() WriteCounts {
	return WriteCounts{Written: w.written.Load(), Deleted: w.deleted.Load(), Skipped: w.skipped.Load()}
}
