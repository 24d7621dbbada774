package workload

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/wakeup"
)

const (
	loadBatchSize    = 1000
	loadConcurrency  = 6
	auditChunkSize   = 64
	auditConcurrency = 256
	auditRetryDelay  = 200 * time.Millisecond
)

// load writes revision 0 of the shard's keys, and its part of the deleted run.
func (w *writer) load(ctx context.Context) error {
	err := w.writeBatches(ctx, w.shard.loadedCount, func(offset int) client.Mutation {
		w.loadedKeyCount.Add(1)
		return client.Mutation{Key: w.shard.formatKey(offset), Value: w.generateValue(w.shard.getIndex(offset), 0)}
	})
	if err != nil {
		return err
	}
	runLength := computeShare(w.DeletedKeyCount, w.Index, len(w.WriterAddresses))
	formatKey := func(offset int) []byte { return fmt.Appendf(nil, "%s%d/%010d", deletedRunPrefix, w.Index, offset) }
	err = w.writeBatches(ctx, runLength, func(offset int) client.Mutation {
		return client.Mutation{Key: formatKey(offset), Value: w.generateValue(uint64(offset), 0)}
	})
	if err != nil {
		return err
	}
	return w.writeBatches(ctx, runLength, func(offset int) client.Mutation {
		return client.Mutation{Key: formatKey(offset), Delete: true}
	})
}

// writeBatches fails on an unknown outcome, after which a late write could change the loaded state.
func (w *writer) writeBatches(ctx context.Context, count int, createMutation func(offset int) client.Mutation) error {
	return forEachChunk(ctx, count, loadBatchSize, loadConcurrency, func(ctx context.Context, start, end int) error {
		mutations := make([]client.Mutation, 0, end-start)
		for offset := start; offset < end; offset++ {
			mutations = append(mutations, createMutation(offset))
		}
		_, err := w.store.Batch(ctx, mutations)
		return err
	})
}

// audit reads every key of the shard once more, and checks that its history is linearizable.
func (w *writer) audit(ctx context.Context) (*Result, error) {
	w.result = &Result{AuditedKeys: int64(len(w.shard.histories))}
	err := forEachChunk(ctx, len(w.shard.histories), auditChunkSize, auditConcurrency, func(ctx context.Context, start, end int) error {
		var findings Findings
		for offset := start; offset < end; offset++ {
			if err := w.checkKeyWithRetries(ctx, offset); err != nil {
				return fmt.Errorf("final read of %s: %w", w.shard.formatKey(offset), err)
			}
			w.shard.checkLinearizability(offset, &findings)
		}
		w.addFindings(findings)
		return nil
	})
	return w.result, err
}

func (w *writer) checkKeyWithRetries(ctx context.Context, offset int) error {
	deadline := time.Now().Add(w.ScanTimeout)
	for {
		err := w.checkKey(ctx, offset, "final read")
		if err == nil || !client.IsRetryable(err) || time.Now().After(deadline) || wakeup.Sleep(ctx, auditRetryDelay) != nil {
			return err
		}
	}
}

// forEachChunk calls process for consecutive ranges that cover [0, count), until the first error.
func forEachChunk(ctx context.Context, count, chunkSize, concurrency int, process func(ctx context.Context, start, end int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for start := 0; start < count && groupContext.Err() == nil; start += chunkSize {
		group.Go(func() error { return process(groupContext, start, min(count, start+chunkSize)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
