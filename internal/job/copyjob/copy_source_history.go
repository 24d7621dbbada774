package copyjob

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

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

// checkSourceHistory refuses a source that has lost writes since the finished copy of lock. The
// destination may hold the only copy of them.
func (l *destinationLock) checkSourceHistory(ctx context.Context, lock *pb.WriteLock) error {
	if l.options.Overwrite || !l.isFinishedCopyOfSource(lock) || len(lock.SourceWatermarks) == 0 {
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
