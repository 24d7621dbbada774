package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/telwick/telwick/client"
)

// batchSize is within the limits of Batch and of GetMany. Batches of this many photos are bulk work, which yields to users' writes.
const batchSize = 1000

// backfill rewrites the photos below a schema while users change them. It needs no checkpoint to be
// correct: another run skips the photos that are done.
type backfill struct {
	store                                  *client.Client
	schema                                 int
	writtenCount, conflictCount, heldCount atomic.Int64
}

func (b *backfill) run(ctx context.Context, maxRate float64) error {
	return b.store.ScanParallel(ctx, client.ParallelOptions{MaxRate: maxRate}, func(ctx context.Context, page *client.Page) error {
		var records []client.Record
		for _, record := range page.Records {
			if _, kind := splitKey(record.Key); kind == "photo" {
				records = append(records, record)
			}
		}
		for batch := range slices.Chunk(records, batchSize) {
			if err := b.rewriteRecords(ctx, batch); err != nil {
				return err
			}
		}
		return nil
	})
}

// rewriteRecords writes each photo only if it still has the version that was read. Without that condition, it would
// undo the edits and deletions since the scan. It reads the others again, and repeats.
func (b *backfill) rewriteRecords(ctx context.Context, records []client.Record) error {
	for range maxAttempts {
		mutations, err := b.buildMutations(records)
		if err != nil {
			return err
		}
		result, err := b.store.Batch(ctx, mutations)
		if err != nil && (!errors.Is(err, client.ErrHeld) || errors.Is(err, client.ErrOutcomeUnknown)) {
			return err
		}
		b.writtenCount.Add(int64(len(mutations) - len(result.Failures)))
		var keys [][]byte
		for _, failure := range result.Failures {
			if errors.Is(failure.Err, client.ErrHeld) {
				b.heldCount.Add(1) // A photo under a legal hold keeps its schema.
			} else {
				keys = append(keys, mutations[failure.Index].Key)
			}
		}
		b.conflictCount.Add(int64(len(keys)))
		current, err := b.store.GetMany(ctx, keys)
		if err != nil {
			return err
		}
		records = nil
		for _, record := range current {
			if record != nil {
				records = append(records, *record)
			}
		}
		if len(records) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%q has changed before each of %d attempts", records[0].Key, maxAttempts)
}

func (b *backfill) buildMutations(records []client.Record) (mutations []client.Mutation, err error) {
	for _, record := range records {
		p, err := decodePhoto(record)
		if err != nil {
			return nil, err
		}
		if p.Schema < b.schema {
			p.Schema = b.schema
			mutations = append(mutations, client.Mutation{Key: record.Key, Value: p.encode(), IfVersion: record.Version})
		}
	}
	return mutations, nil
}
