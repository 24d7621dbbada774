package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/bench/workload"
)

// rangesPerWorker is the number of ranges that one worker processes at a time.
const rangesPerWorker = 3

// distributeRanges gives each range to the first worker that is free, so that a slow one takes few.
func distributeRanges(ctx context.Context, workers []*workload.Remote, ranges []workload.KeyRange,
	process func(*workload.Remote, context.Context, workload.KeyRange) error) error {
	var takenCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for slot := range len(workers) * rangesPerWorker {
		group.Go(func() error {
			for count := takenCount.Add(1); count <= int64(len(ranges)); count = takenCount.Add(1) {
				if err := process(workers[slot%len(workers)], ctx, ranges[count-1]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// logProgress logs message, and then the count that getCount selects until stop is called.
func (r *run) logProgress(ctx context.Context, message string, total int, getCount func(workload.Counters) int64) (stop func()) {
	r.Logger.Info(message, "total", total)
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for wakeup.Sleep(ctx, progressInterval) == nil {
			if counters, err := sumCounters(ctx, r.workers.listAll()); err == nil {
				r.Logger.Info(message, "done", getCount(counters), "total", total)
			}
		}
	}()
	return stop
}

func (r *run) getLayout() workload.Layout {
	return workload.NewLayout(r.KeyCount, len(r.workers.writers))
}

func (r *run) loadKeys(ctx context.Context) (seconds float64, err error) {
	defer r.logProgress(ctx, "loading keys", r.KeyCount, func(c workload.Counters) int64 { return c.LoadedKeys })()
	start := time.Now()
	switch {
	case r.target.IsLoaded:
		err = r.workers.writers[0].ResetShard(ctx)
	case len(r.workers.writers) == 1:
		err = r.workers.writers[0].LoadShard(ctx)
	default:
		err = distributeRanges(ctx, r.workers.listAll(), r.getLayout().ListLoadRanges(), (*workload.Remote).LoadRange)
	}
	if err == nil {
		err = forEachWorker(ctx, r.workers.writers, (*workload.Remote).LoadDeletedRun)
	}
	if err == nil && r.ListingRate > 0 {
		err = r.workers.writers[0].LoadListings(ctx)
	}
	seconds = time.Since(start).Seconds()
	if err == nil && r.target.FinishLoad != nil {
		err = r.target.FinishLoad(ctx)
	}
	return seconds, err
}

func (r *run) ageKeys(ctx context.Context) error {
	if r.AgeShare == 0 {
		return nil
	}
	defer r.logProgress(ctx, "ageing keys", int(r.AgeShare*float64(r.KeyCount)), func(c workload.Counters) int64 { return c.BulkKeys })()
	return forEachWorker(ctx, r.workers.writers, (*workload.Remote).AgeKeys)
}

// auditKeys has any worker read each range, and the range's writer check the replies against its history.
// With FinalScan, each writer reads its own keys.
func (r *run) auditKeys(ctx context.Context) (total workload.Result, err error) {
	ranges := r.getLayout().ListAuditRanges()
	defer r.logProgress(ctx, "reading every key and checking linearizability", ranges[len(ranges)-1].End,
		func(c workload.Counters) int64 { return c.AuditedKeys })()
	if r.FinalScan {
		return mergeResults(ctx, r.workers.writers, (*workload.Remote).AuditShard)
	}
	var mutex sync.Mutex
	err = distributeRanges(ctx, r.workers.listAll(), ranges, func(reader *workload.Remote, ctx context.Context, keys workload.KeyRange) error {
		state, err := reader.ReadRange(ctx, keys)
		if err != nil {
			return err
		}
		findings, err := r.workers.writers[keys.Shard].AuditRange(ctx, state)
		mutex.Lock()
		defer mutex.Unlock()
		total.Findings.Merge(findings)
		total.AuditedKeys += int64(len(state.Keys))
		return err
	})
	return total, err
}
