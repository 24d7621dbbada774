package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// controlInterval is the shortest time between two changes of the send rate.
	controlInterval = 50 * time.Millisecond

	// burstDuration exceeds the resolution of timers, so that a paced sender reaches its rate.
	burstDuration = 1500 * time.Microsecond
	minBurstSize  = 32 << 10

	maxDelaySamples = 32
)

// pacer limits the rate of a node's bulk sends, so that they build no queue ahead of writes.
type pacer struct {
	limiter *rate.Limiter

	writeCount, slowWriteCount, totalWriteLatency atomic.Int64

	mu            sync.Mutex
	controller    rateController
	intervalStart time.Time
	sentSize      int64
	wasLimited    bool
	delays        []time.Duration
}

func newPacer() *pacer {
	p := &pacer{controller: newRateController(), intervalStart: time.Now()}
	p.limiter = rate.NewLimiter(initialSendRate, computeBurstSize(initialSendRate))
	return p
}

func computeBurstSize(sendRate float64) int {
	return max(int(sendRate*burstDuration.Seconds()), minBurstSize)
}

// wait takes size bytes from the token bucket, a burst at a time.
func (p *pacer) wait(ctx context.Context, size int) error {
	for size > 0 {
		step := min(size, p.limiter.Burst())
		reservation := p.limiter.ReserveN(time.Now(), step)
		if !reservation.OK() {
			continue // The burst has just shrunk.
		}
		delay := reservation.Delay()
		if delay > 0 {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
				reservation.Cancel()
				return ctx.Err()
			}
		}
		p.countSent(step, delay > 0 || step < size)
		size -= step
	}
	return ctx.Err()
}

// tryTake takes size bytes from the token bucket if it has them.
func (p *pacer) tryTake(size int) bool {
	if !p.limiter.AllowN(time.Now(), size) {
		return false
	}
	p.countSent(size, false)
	return true
}

func (p *pacer) observeWrite(latency time.Duration) {
	p.writeCount.Add(1)
	p.totalWriteLatency.Add(int64(latency))
	if latency > slowWriteLatency {
		p.slowWriteCount.Add(1)
	}
}

func (p *pacer) observeDelay(delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.delays) < maxDelaySamples {
		p.delays = append(p.delays, delay)
	}
}

// countSent also runs the controller when an interval has passed, so an idle node has no timer.
func (p *pacer) countSent(size int, isLimited bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sentSize += int64(size)
	p.wasLimited = p.wasLimited || isLimited
	now := time.Now()
	elapsed := now.Sub(p.intervalStart)
	if elapsed < controlInterval {
		return
	}
	sample := intervalSample{
		duration: elapsed, sentRate: float64(p.sentSize) / elapsed.Seconds(), wasLimited: p.wasLimited,
		writeCount: p.writeCount.Swap(0), slowWriteCount: p.slowWriteCount.Swap(0),
	}
	sample.meanWriteLatency = time.Duration(p.totalWriteLatency.Swap(0) / max(sample.writeCount, 1))
	if len(p.delays) > 0 {
		// A queue at this node delays every connection, and one at a client only some.
		slices.Sort(p.delays)
		sample.queueingDelay = p.delays[len(p.delays)/4]
	}
	p.intervalStart, p.sentSize, p.wasLimited, p.delays = now, 0, false, p.delays[:0]
	p.controller.update(sample)
	p.limiter.SetLimitAt(now, rate.Limit(p.controller.limit))
	p.limiter.SetBurstAt(now, computeBurstSize(p.controller.limit))
}
