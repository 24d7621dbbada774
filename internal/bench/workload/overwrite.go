package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// age overwrites AgeShare of the shard's keys, in random order. A store that has taken uniform
// writes for long has parts at every stage between two compactions, whereas a short uniform burst
// leaves all at one stage. So a key's probability rises with its hash, from 0 to twice AgeShare.
func (w *writer) age(ctx context.Context) error {
	random := rand.New(rand.NewPCG(w.Seed, ^uint64(w.Index)))
	roundCount := math.Ceil(2 * w.AgeShare)
	for range int(roundCount) {
		var offsets []int
		for offset := range w.shard.loadedCount {
			hashFraction := float64(position.HashKey(w.shard.formatKey(offset))) / math.MaxUint64
			if random.Float64() < 2*w.AgeShare/roundCount*hashFraction {
				offsets = append(offsets, offset)
			}
		}
		random.Shuffle(len(offsets), func(i, j int) { offsets[i], offsets[j] = offsets[j], offsets[i] })
		err := forEachChunk(ctx, len(offsets), loadBatchSize, loadConcurrency, func(ctx context.Context, start, end int) error {
			return w.overwriteKeys(ctx, offsets[start:end])
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// runBulkLoad overwrites the shard's loaded keys in unpaced batches, repeatedly, until stop ends.
func (w *writer) runBulkLoad(ctx, stop context.Context) error {
	batchSize := min(loadBatchSize, w.shard.loadedCount)
	var sentCount atomic.Int64
	group, stop := errgroup.WithContext(stop)
	for range loadConcurrency {
		group.Go(func() (err error) {
			offsets := make([]int, batchSize)
			for err == nil && stop.Err() == nil {
				start := int(sentCount.Add(int64(batchSize))) - batchSize
				for index := range offsets {
					offsets[index] = (start + index) % w.shard.loadedCount
				}
				err = w.overwriteKeys(ctx, offsets)
			}
			return err
		})
	}
	return group.Wait()
}

// overwriteKeys writes the next revision of each of the distinct offsets in one batch.
func (w *writer) overwriteKeys(ctx context.Context, offsets []int) error {
	writes, mutations := make([]checker.Operation, len(offsets)), make([]kvclient.Mutation, len(offsets))
	for index, offset := range offsets {
		if index%valuesPerYield == 0 {
			yieldThread()
		}
		writes[index] = w.shard.beginWrite(offset, checker.Put, false)
		mutations[index] = kvclient.Mutation{Key: w.shard.formatKey(offset), Value: w.generateValue(w.shard.getIndex(offset), writes[index].ValueID)}
	}
	result, err := w.bulkStore.Batch(ctx, mutations)
	if err != nil {
		return err
	}
	end := w.shard.clock.read()
	for index, write := range writes {
		write.End, write.Outcome = end, checker.Succeeded
		if result.Versions != nil {
			write.Version = result.Versions[index]
		}
		w.shard.finishWrite(offsets[index], write)
	}
	w.bulkKeyCount.Add(int64(len(offsets)))
	return nil
}

// valuesPerYield values take about 100 µs to generate.
const valuesPerYield = 64
