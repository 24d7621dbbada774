package admission

import (
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/tokenbucket"
)

const (
	// probeInterval is the least time between two probes. A node without bulk transfers sends none.
	probeInterval = 5 * time.Millisecond
	maxProbeAge   = time.Second
	// controlInterval is the time for which transfers must last for a queue to be detected.
	controlInterval = quietProbeCount * probeInterval
	// burstDuration exceeds the resolution of timers, so that a paced sender reaches its rate.
	burstDuration = 1250 * time.Microsecond
	minStepSize   = 16 << 10
	// stepDuration is the time that one step takes on the link, and so the longest that it delays a write.
	stepDuration = 600 * time.Microsecond
)

type direction uint8

const (
	directionOutbound direction = iota
	directionInbound
	directionCount
)

// pacer limits a node's bulk transfers, so that they build no queue ahead of writes. A probe cannot
// tell in which direction it was delayed, so one limit applies to each direction. The pacer has no
// goroutine or timer: transfers drive it.
type pacer struct {
	mu         sync.Mutex
	detector   queueDetector
	controller rateController
	flows      [directionCount]flow
	// sendProbe may be nil.
	sendProbe func()
	probeTime time.Time
}

// flow is the bulk data of one direction.
type flow struct {
	bucket tokenbucket.Bucket
	// size bytes were admitted since intervalStart, and take until idleTime at the limit.
	intervalStart, idleTime time.Time
	size                    int
}

func newPacer() *pacer {
	initial := flow{bucket: tokenbucket.New(initialSendRate, burstDuration)}
	return &pacer{controller: newRateController(), flows: [directionCount]flow{initial, initial}}
}

func (p *pacer) getLimit() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.controller.limit
}

// reserve admits size bytes after the returned delay, unless that would exceed maxDelay.
func (p *pacer) reserve(direction direction, size int, maxDelay time.Duration) (delay time.Duration, isReserved bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f, now := &p.flows[direction], time.Now()
	f.bucket.SetRate(p.controller.limit)
	delay = f.bucket.GetDelay(now)
	if delay > maxDelay {
		return 0, false
	}
	startTime := now.Add(delay)
	switch elapsed := startTime.Sub(f.intervalStart); {
	case startTime.Sub(f.idleTime) > probeInterval:
		f.intervalStart, f.size = startTime, 0
	case elapsed >= controlInterval:
		p.controller.observeInterval(elapsed, float64(f.size)/elapsed.Seconds())
		f.intervalStart, f.size = startTime, 0
	}
	f.bucket.Take(now, size)
	f.size, f.idleTime = f.size+size, now.Add(f.bucket.GetDelay(now))
	return delay, true
}

// probeIfDue precedes a step, so that the probe finds only what earlier steps have left in the queue.
func (p *pacer) probeIfDue() {
	p.mu.Lock()
	sendProbe, now := p.sendProbe, time.Now()
	isDue := sendProbe != nil && now.Sub(p.probeTime) >= probeInterval
	if isDue {
		p.probeTime = now
	}
	p.mu.Unlock()
	if isDue {
		sendProbe()
	}
}

func (p *pacer) observeProbe(delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// The transport also pings by itself, and what delays those pings is not bulk data.
	if time.Since(p.probeTime) > maxProbeAge {
		return
	}
	signal := p.detector.addProbe(delay, p.controller.hasSpareCapacity())
	p.controller.observeQueue(signal, p.detector.getProfile())
}
