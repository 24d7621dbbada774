package job

import (
	"context"
	"sync/atomic"

	"github.com/telwick/telwick/client"
)

// batch collects mutations, and owns their bytes.
type batch struct {
	mutations []client.Mutation
	data      []byte
}

// newBatch returns a batch that is full at size bytes.
func newBatch(size int) *batch { return &batch{data: make([]byte, 0, size)} }

// canAdd reports whether a record fits. An empty batch admits any record.
func (b *batch) canAdd(key, value []byte) bool {
	return len(b.mutations) == 0 || len(b.mutations) < client.MaxBatchMutations && len(b.data)+len(key)+len(value) <= cap(b.data)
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
	written, deleted, skipped atomic.Int64
}

func (w *batchWriter) write(ctx context.Context, mutations []client.Mutation) error {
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

func (w *batchWriter) getCounts() WriteCounts {
	return WriteCounts{Written: w.written.Load(), Deleted: w.deleted.Load(), Skipped: w.skipped.Load()}
}
