package kvclient

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	concurrencyWindow = 100 * time.Millisecond
	// With independent arrivals, the peak concurrency exceeds a mean of m by about 3√m.
	minSequentialMeanOverPeak = 0.8
)

// sequentialDetector recognizes a fixed number of callers that each start a call when their last one
// ends. Their throughput is inverse to the latency, so nodes do not delay their writes to batch them.
// The mean concurrency of such callers is near its peak.
type sequentialDetector struct {
	// isIndependent is the result for the last window.
	isIndependent atomic.Bool

	mu                      sync.Mutex
	callCount, peakCount    int
	windowStart, changeTime time.Time
	// callTime is the sum of the calls' durations within the window, up to changeTime.
	callTime time.Duration
}

func (d *sequentialDetector) isSequential() bool { return !d.isIndependent.Load() }

// addCalls counts the start of a call with 1, and its end with -1.
func (d *sequentialDetector) addCalls(change int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.callTime += time.Duration(d.callCount) * now.Sub(d.changeTime)
	d.callCount, d.changeTime = d.callCount+change, now
	if elapsed := now.Sub(d.windowStart); elapsed >= concurrencyWindow {
		d.isIndependent.Store(d.callTime.Seconds()/elapsed.Seconds() < minSequentialMeanOverPeak*float64(d.peakCount))
		d.windowStart, d.callTime, d.peakCount = now, 0, 0
	}
	d.peakCount = max(d.peakCount, d.callCount)
}
