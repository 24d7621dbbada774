package copyjob

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// encodeSourceHistory returns WriteLock.SourceWatermarks for the lock of interval.
func (l *destinationLock) encodeSourceHistory(seen *watermark.Set, interval position.Interval) []byte {
	clipped := seen.Clip(interval)
	encoded, _ := json.Marshal(clipped) // Every set has a JSON form.
	if len(encoded) > pb.MaxLockWatermarksSize {
		encoded, _ = json.Marshal(clipped.Summarize())
	}
	if len(encoded) > pb.MaxLockWatermarksSize {
		job.PrintNotice(l.options.Progress, "the next copy cannot notice if the source loses writes in the interval %s", archive.FormatInterval(interval))
		return nil
	}
	return encoded
}

// newHeldLock returns the lock of this process for the interval of replaced. seen is what it knows of the source.
func (l *destinationLock) newHeldLock(replaced *pb.WriteLock, seen *watermark.Set) *pb.WriteLock {
	held := l.held.WithInterval(replaced.Interval())
	held.SourceWatermarks = l.encodeSourceHistory(seen, replaced.Interval())
	return held
}

// storeSourceHistory updates the held lock, from which a successor without the checkpoint learns what the copy has seen of the source.
func (l *destinationLock) storeSourceHistory(ctx context.Context, seen *watermark.Set) error {
	locks, err := l.check(ctx)
	if err != nil {
		return err
	}
	outdated := slices.DeleteFunc(locks, func(lock *pb.WriteLock) bool {
		return !lock.IsHeld() || bytes.Equal(lock.SourceWatermarks, l.encodeSourceHistory(seen, lock.Interval()))
	})
	return l.cluster.ReplaceLocks(ctx, outdated, func(lock *pb.WriteLock) *pb.WriteLock { return l.newHeldLock(lock, seen) })
}

// startStoringSourceHistory calls storeSourceHistory periodically in a named job, until stop returns.
func (r *copyRun) startStoringSourceHistory(ctx context.Context) (stop func()) {
	if r.options.JobID == "" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for delay := minCheckInterval; wakeup.Sleep(ctx, delay) == nil; {
			startTime := time.Now()
			_ = r.lock.storeSourceHistory(ctx, r.sourceMonitor.Summarize()) // The copy's own requests find a lost lock or an outage.
			delay = max(minCheckInterval, checkIntervalFactor*time.Since(startTime))
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// checkSourceHistory refuses a source that has lost writes since the finished copy of lock, or since
// the predecessor whose checkpoint this process lacks. The destination may hold the only copy of them.
func (l *destinationLock) checkSourceHistory(ctx context.Context, lock *pb.WriteLock) error {
	isOfEarlierCopy := l.isFinishedCopyOfSource(lock) || (l.isAdopted && l.isOwn(lock))
	if l.options.Overwrite || !isOfEarlierCopy || len(lock.SourceWatermarks) == 0 {
		return nil
	}
	var seen watermark.Set
	if err := json.Unmarshal(lock.SourceWatermarks, &seen); err != nil {
		return job.NewInputError("the destination's record of the last copy is unreadable: %v; %s", err, overwriteAdvice)
	}
	err := continuity.CheckOnce(ctx, l.source, continuity.Options{Interval: lock.Interval(), Saved: &seen})
	if _, isRollback := errors.AsType[*continuity.RollbackError](err); isRollback {
		return job.NewInputError("the source was recovered or restored since the last copy, so only the destination may have some of its writes, "+
			"as in the interval %s: export the destination, and then pass --overwrite once", archive.FormatInterval(lock.Interval()))
	}
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	return nil
}
