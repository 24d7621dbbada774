package kvclient

import (
	"sync"
	"time"
)

// minSequentialCount consecutive requests rarely look sequential by chance.
const minSequentialCount = 3

// sequentialDetector recognizes a caller whose throughput is the inverse of the latency, because it
// starts each write when the previous one ends. Nodes do not delay such a write to batch it.
type sequentialDetector struct {
	mu                            sync.Mutex
	pendingCount, sequentialCount int
	// deadline is one latency after the end of the last request.
	deadline time.Time
}

func (d *sequentialDetector) recordStart(now time.Time) (isSequential bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pendingCount++
	if d.pendingCount == 1 && now.Before(d.deadline) {
		d.sequentialCount++
	} else {
		d.sequentialCount = 0
	}
	return d.sequentialCount >= minSequentialCount
}

func (d *sequentialDetector) recordEnd(startTime, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pendingCount--
	d.deadline = now.Add(now.Sub(startTime))
}
