package storage

import "math"

const (
	// maxLimitedWriteRate, in memtables per second, is the limit at the start of a backlog.
	maxLimitedWriteRate = 8
	// rateHalvingCount is how often the limit halves before it drops to 0.
	rateHalvingCount = 10
	// The limit is 0 from these counts on. committedBytes - flushedBytes can be one memtable too low.
	fullMemtableCount = stallMemtableCount - 1.5
	fullSublevelCount = stallSublevelCount - 1
)

// GetWriteRateLimit returns the bytes per second that callers should commit at most: +Inf without
// a backlog, and 0 just before Commit would stall. In between, it falls exponentially, so
// writes settle at the rate that compactions sustain, whatever that is.
func (e *Engine) GetWriteRateLimit() float64 {
	memtableCount := e.countUnflushedMemtables()
	// The next flush adds a sublevel. Counting it early keeps the limit from falling in steps.
	sublevelCount := float64(e.health.sublevelCount.Load()) + min(memtableCount, 1)
	severity := max(
		computeSeverity(memtableCount, stallMemtableCount/2, fullMemtableCount),
		computeSeverity(sublevelCount, stallSublevelCount/2+1, fullSublevelCount))
	switch {
	case severity <= 0:
		return math.Inf(1)
	case severity >= 1:
		return 0
	}
	return e.getMaxLimitedWriteRate() * math.Exp2(-rateHalvingCount*severity)
}

func (e *Engine) getMaxLimitedWriteRate() float64 {
	return maxLimitedWriteRate * float64(e.sizes.memtable)
}

// computeSeverity maps count linearly from [startCount, fullCount] to [0, 1].
func computeSeverity(count, startCount, fullCount float64) float64 {
	return (count - startCount) / (fullCount - startCount)
}

func (e *Engine) countUnflushedMemtables() float64 {
	return float64(e.health.committedBytes.Load()-e.health.flushedBytes.Load()) / float64(e.sizes.memtable)
}
