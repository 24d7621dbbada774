package job

import (
	"context"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

// batch collects mutations, and owns their bytes.
type batch struct {
	mutations []client.Mutation
	data      []byte
	maxCount  int
}

// canAdd reports whether a record fits. An empty batch admits any record.
func (b *batch) canAdd(key, value []byte) bool {
	return len(b.mutations) == 0 || len(b.mutations) < b.maxCount && len(b.data)+len(key)+len(value) <= cap(b.data)
}

// add copies mutation into the batch.
func (b *batch) add(mutation client.Mutation) {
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
	cluster                   *client.Client
	limiter                   *rate.Limiter
	written, deleted, skipped atomic.Int64
}

// newBatchWriter returns a writer of at most maxRate mutations a second, or of any rate if it is 0.
func newBatchWriter(cluster *client.Client, maxRate float64) *batchWriter {
	if maxRate == 0 {
		return &batchWriter{cluster: cluster, limiter: rate.NewLimiter(rate.Inf, client.MaxBatchMutations)}
	}
	// Batches of a tenth of a second keep the checkpoint close to the writes.
	return &batchWriter{cluster: cluster, limiter: rate.NewLimiter(rate.Limit(maxRate), int(min(max(maxRate/10, 1), client.MaxBatchMutations)))}
}

// newBatch returns a batch that is full at size bytes, or at the burst of the rate limit.
func (w *batchWriter) newBatch(size int) *batch {
	return &batch{data: make([]byte, 0, size), maxCount: w.limiter.Burst()}
}

func (w *batchWriter) write(ctx context.Context, mutations []client.Mutation) error {
	if err := w.limiter.WaitN(ctx, len(mutations)); err != nil {
		return err
	}
	result, err := w.cluster.Batch(ctx, mutations)
	if err != nil {
		return err
	}
	deleteCount := 0
	for i := range mutations {
		if mutations[i].Delete {
			deleteCount++
		}
	}
	w.written.Add(int64(len(mutations) - deleteCount - result.SkippedCount))
	w.deleted.Add(int64(deleteCount))
	w.skipped.Add(int64(result.SkippedCount))
	return nil
}

// writeRun writes run, whose records are in interval and within the burst of the rate limit.
func (w *batchWriter) writeRun(ctx context.Context, run *client.Run, interval position.Interval, options ...client.WriteOption) error {
	if err := w.limiter.WaitN(ctx, run.RecordCount()); err != nil {
		return err
	}
	result, err := w.cluster.PutRun(ctx, run, interval, options...)
	if err != nil {
		return err
	}
	w.written.Add(int64(run.RecordCount() - result.SkippedCount))
	w.skipped.Add(int64(result.SkippedCount))
	return nil
}

func (w *batchWriter) getCounts() WriteCounts {
	return WriteCounts{Written: w.written.Load(), Deleted: w.deleted.Load(), Skipped: w.skipped.Load()}
}
