package deltastore

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/wakeup"
)

const (
	// maxLimitedWriteRate, in memtables per second, is the limit at the start of a backlog.
	maxLimitedWriteRate = 8
	// rateHalvingCount is how often the limit halves before it drops to 0.
	rateHalvingCount = 10
	// The limit is 0 from these counts on. committedBytes - flushedBytes can be one memtable too low.
	fullMemtableCount = stallMemtableCount - 1.5
	fullSublevelCount = stallSublevelCount - 1
	// minLargeValueSize is the size from which a value counts in largeBytes.
	minLargeValueSize = 128 << 10
)

// Backlog measures the flushes and compactions that are due. Its methods take none of Pebble's locks.
type Backlog struct {
	memtableSize int64
	// committedBytes - flushedBytes approximates the size of all memtables.
	committedBytes, flushedBytes atomic.Int64
	// largeBytes and flushedLargeBytes are their parts that large values take.
	largeBytes, flushedLargeBytes atomic.Int64
	sublevelCount                 atomic.Int32
	// isLevel0Full ignores the waiting epochs that sublevelCount includes.
	isLevel0Full atomic.Bool
	// rewriteLevel holds the bits of an admission.Backlog.
	rewriteLevel atomic.Uint64
}

// SetRewriteLevel records how far rewrites are behind.
func (b *Backlog) SetRewriteLevel(level admission.Backlog) {
	b.rewriteLevel.Store(math.Float64bits(float64(level)))
}

// GetCommittedBytes returns the size of the commits since Open.
func (b *Backlog) GetCommittedBytes() int64 { return b.committedBytes.Load() }

// GetLevel returns the backlog on the node's common scale.
func (b *Backlog) GetLevel() admission.Backlog { return b.computeLevel(b.countUnflushedMemtables()) }

func (b *Backlog) computeLevel(memtableCount float64) admission.Backlog {
	// The next flush adds a sublevel. Counting it early keeps the level from rising in steps.
	sublevelCount := float64(b.sublevelCount.Load()) + min(memtableCount, 1)
	return max(
		admission.Backlog(math.Float64frombits(b.rewriteLevel.Load())),
		admission.ScaleBacklog(memtableCount, stallMemtableCount/2, fullMemtableCount),
		admission.ScaleBacklog(sublevelCount, stallSublevelCount/2+1, fullSublevelCount))
}

// waitWhileStalled returns when the store can take another commit or flush, or ctx ends.
func (b *Backlog) waitWhileStalled(ctx context.Context) {
	const pollInterval = time.Millisecond
	// The count can be one memtable too low.
	for b.countUnflushedMemtables() >= stallMemtableCount+partialMemtableCount-1 || b.isLevel0Full.Load() {
		if wakeup.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}

// GetWriteRateLimit returns the bytes per second that callers should commit at most: +Inf without
// a backlog, and 0 just before Commit would stall. In between, it falls exponentially, so
// writes settle at the rate that compactions sustain, whatever that is.
func (b *Backlog) GetWriteRateLimit() float64 { return b.computeRateLimit(b.GetLevel()) }

// GetSmallWriteRateLimit is a finite GetWriteRateLimit for small writes. A few large values take the memtables
// from no limit to 0, so it ignores as many of them as fit between that point and the stall of Commit.
func (b *Backlog) GetSmallWriteRateLimit() float64 {
	largeCount := float64(b.largeBytes.Load()-b.flushedLargeBytes.Load()) / float64(b.memtableSize)
	level := b.computeLevel(max(b.countUnflushedMemtables()-min(largeCount, partialMemtableCount), 0))
	return min(b.computeRateLimit(level), b.GetMaxLimitedWriteRate())
}

func (b *Backlog) computeRateLimit(level admission.Backlog) float64 {
	severity := float64(level - admission.BacklogSlowsWrites)
	switch {
	case severity <= 0:
		return math.Inf(1)
	case severity >= 1:
		return 0
	}
	return b.GetMaxLimitedWriteRate() * math.Exp2(-rateHalvingCount*severity)
}

// GetMaxLimitedWriteRate returns the greatest finite result of GetWriteRateLimit.
func (b *Backlog) GetMaxLimitedWriteRate() float64 {
	return maxLimitedWriteRate * float64(b.memtableSize)
}

func (b *Backlog) countUnflushedMemtables() float64 {
	return float64(b.committedBytes.Load()-b.flushedBytes.Load()) / float64(b.memtableSize)
}
