package writejob

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// Batch collects mutations, and owns their bytes.
type Batch struct {
	Mutations []kvclient.Mutation
	data      []byte
	maxCount  int
	writer    *BatchWriter
}

// CanAdd reports whether a record fits. An empty batch admits any record.
func (b *Batch) CanAdd(key, value []byte) bool {
	return len(b.Mutations) == 0 || (len(b.Mutations) < b.maxCount && len(b.data)+len(key)+len(value) <= cap(b.data))
}

// Add copies mutation into the batch.
func (b *Batch) Add(mutation kvclient.Mutation) {
	start := len(b.data)
	b.data = append(append(b.data, mutation.Key...), mutation.Value...)
	mutation.Key, mutation.Value = b.data[start:][:len(mutation.Key)], b.data[start+len(mutation.Key):]
	b.Mutations = append(b.Mutations, mutation)
}

// Reset empties the batch, and adapts it to the present rate limit.
func (b *Batch) Reset() {
	b.Mutations, b.data, b.maxCount = b.Mutations[:0], b.data[:0], b.writer.GetMaxBatchCount()
}

// WriteCounts holds what one run of an import or a copy did.
type WriteCounts struct {
	Written, Deleted int64
	// Skipped counts the records that the destination already had.
	Skipped int64
}

// BatchWriter writes batches and counts their mutations. It is safe for concurrent use.
type BatchWriter struct {
	// Cluster may change while no write is in progress.
	Cluster kvclient.Writer
	// IsIfAbsent makes every put leave an existing key as it is.
	IsIfAbsent bool
	// Held collects the keys that a legal hold has refused, which fail no write.
	Held    *HeldKeys
	limiter *ratelimit.Limiter
	window  *writeWindow

	written, deleted, skipped atomic.Int64
}

// NewBatchWriter returns a writer without a lock or a grant. limiter may be nil.
func NewBatchWriter(cluster *kvclient.Client, limiter *ratelimit.Limiter) *BatchWriter {
	return &BatchWriter{Cluster: kvclient.Writer{Client: cluster}, Held: &HeldKeys{}, limiter: limiter, window: newWriteWindow()}
}

// Fork returns a writer with counts of its own, which shares the held keys, the rate limit and the window of w.
func (w *BatchWriter) Fork() *BatchWriter {
	return &BatchWriter{Cluster: w.Cluster, IsIfAbsent: w.IsIfAbsent, Held: w.Held, limiter: w.limiter, window: w.window}
}

// CountSkipped adds a record that its caller has left out.
func (w *BatchWriter) CountSkipped() { w.skipped.Add(1) }

// GetMaxBatchCount returns the burst of the rate limit, in records.
func (w *BatchWriter) GetMaxBatchCount() int {
	return w.limiter.GetBatchSize(job.BatchesPerSecond, kvclient.MaxBatchMutations)
}

// NewBatch returns a batch that is full at size bytes, or at the burst of the rate limit.
func (w *BatchWriter) NewBatch(size int) *Batch {
	return &Batch{data: make([]byte, 0, size), maxCount: w.GetMaxBatchCount(), writer: w}
}

// Write applies mutations as one batch.
func (w *BatchWriter) Write(ctx context.Context, mutations []kvclient.Mutation) error {
	if err := w.waitForRateLimit(ctx, len(mutations)); err != nil {
		return err
	}
	return w.writeWith(ctx, w.Cluster.Batch, mutations)
}

func (w *BatchWriter) waitForRateLimit(ctx context.Context, count int) error {
	if count == 0 {
		return nil
	}
	return w.limiter.Wait(ctx, count, w.GetMaxBatchCount())
}

type batchFunc func(context.Context, []kvclient.Mutation) (kvclient.BatchResult, error)

// writeWith must follow waitForRateLimit.
func (w *BatchWriter) writeWith(ctx context.Context, writeBatch batchFunc, mutations []kvclient.Mutation) error {
	deleteCount, size := 0, 0
	for _, mutation := range mutations {
		size += len(mutation.Key) + len(mutation.Value)
		if mutation.Delete {
			deleteCount++
		}
	}
	failures, err := w.send(len(mutations)-deleteCount, deleteCount, size, w.repeatUnderNewGrant(ctx, func() (kvclient.BatchResult, error) {
		return writeBatch(ctx, mutations)
	}))
	if kvclient.IsHeld(err) {
		return w.recordHeld(ctx, mutations, failures)
	}
	return err
}

// WriteRun writes run, whose records are in interval.
func (w *BatchWriter) WriteRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error {
	if err := w.waitForRateLimit(ctx, run.RecordCount()); err != nil {
		return err
	}
	var options []kvclient.WriteOption
	if w.IsIfAbsent {
		options = append(options, kvclient.IfAbsent())
	}
	failures, err := w.send(run.RecordCount(), 0, len(run.Encode()), w.repeatUnderNewGrant(ctx, func() (kvclient.BatchResult, error) {
		return w.Cluster.PutRun(ctx, run, interval, options...)
	}))
	if !kvclient.IsHeld(err) {
		return err
	}
	puts, err := listRunPuts(ctx, run)
	if err != nil {
		return err
	}
	return w.recordHeld(ctx, puts, failures)
}

// send calls write, which sends size bytes, once the window admits it. With kvclient.ErrHeld, it counts the refused mutations as applied.
func (w *BatchWriter) send(putCount, deleteCount, size int, write func() (kvclient.BatchResult, error)) (failures []kvclient.Failure, err error) {
	if size == 0 {
		return nil, nil
	}
	err = w.window.send(size, func() error {
		result, err := write()
		if failures = result.Failures; err == nil || kvclient.IsHeld(err) {
			w.written.Add(int64(putCount - result.SkippedCount))
			w.deleted.Add(int64(deleteCount))
			w.skipped.Add(int64(result.SkippedCount))
		}
		return err
	})
	return failures, err
}

// maxWriteAttempts bounds the calls for one write, each of which the client retries itself.
const maxWriteAttempts = 10

// repeatUnderNewGrant returns write, which a writer with a grant repeats once its earlier attempts are revoked. A job's writes are idempotent.
func (w *BatchWriter) repeatUnderNewGrant(ctx context.Context, write func() (kvclient.BatchResult, error)) func() (kvclient.BatchResult, error) {
	return func() (kvclient.BatchResult, error) {
		for attemptCount := 1; ; attemptCount++ {
			result, err := write()
			if w.Cluster.Grant == nil || !NeedsNewAuthority(err) || attemptCount == maxWriteAttempts || w.Cluster.Grant.RevokeUnknownWrites(ctx) != nil {
				return result, err
			}
		}
	}
}

// NeedsNewAuthority reports whether the client gave a write up before its timeout, because the partition could not deduplicate
// it, or a hold has refused its retry. An earlier attempt may still apply, so the job may go on only under a new lock generation or grant.
func NeedsNewAuthority(err error) bool {
	return errors.Is(err, kvclient.ErrOutcomeUnknown) && (errors.Is(err, kvclient.ErrUnavailable) || errors.Is(err, kvclient.ErrHeld)) && !errors.Is(err, context.DeadlineExceeded)
}

// GetCounts returns what the writer has done so far.
func (w *BatchWriter) GetCounts() WriteCounts {
	return WriteCounts{Written: w.written.Load(), Deleted: w.deleted.Load(), Skipped: w.skipped.Load()}
}
