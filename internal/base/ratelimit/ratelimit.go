// Package ratelimit limits the records per second of a job. Unlike a reservation of
// golang.org/x/time/rate, a wait in progress follows a change of the rate.
package ratelimit

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

// Limiter is safe for concurrent use. A nil Limiter has no limit.
type Limiter struct {
	rateBits    atomic.Uint64
	rateChanged wakeup.Signal

	// turn orders the waiters, and guards the fields below.
	turn       chan struct{}
	tokens     float64
	updateTime time.Time
}

// New returns a limiter of rate records per second. Zero means no limit.
func New(rate float64) *Limiter {
	l := &Limiter{rateChanged: wakeup.NewSignal(), turn: make(chan struct{}, 1)}
	l.rateBits.Store(math.Float64bits(rate))
	return l
}

// GetRate returns 0 if there is no limit.
func (l *Limiter) GetRate() float64 {
	if l == nil {
		return 0
	}
	return math.Float64frombits(l.rateBits.Load())
}

// SetRate also applies to the waits in progress.
func (l *Limiter) SetRate(rate float64) {
	l.rateBits.Store(math.Float64bits(rate))
	l.rateChanged.Notify()
}

// GetBatchSize returns the size, from 1 to maxSize, of batchesPerSecond batches that reach the rate.
func (l *Limiter) GetBatchSize(batchesPerSecond, maxSize int) int {
	if rate := l.GetRate(); rate > 0 {
		return int(min(max(rate/float64(batchesPerSecond), 1), float64(maxSize)))
	}
	return maxSize
}

// Wait returns once count records may pass, or with the cause of ctx. Idle time pays for at most
// burst records.
func (l *Limiter) Wait(ctx context.Context, count, burst int) error {
	if l.GetRate() == 0 {
		return nil
	}
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	l.addTokens(l.GetRate())
	l.tokens = min(l.tokens, float64(burst))
	for rate := l.GetRate(); rate > 0 && l.tokens < float64(count); rate = l.GetRate() {
		// The bound keeps the delay within the range of a Duration.
		seconds := min((float64(count)-l.tokens)/rate, time.Hour.Seconds())
		if l.rateChanged.Wait(ctx, time.Duration(seconds*float64(time.Second))+1) != nil {
			return context.Cause(ctx)
		}
		l.addTokens(rate)
	}
	l.tokens = max(l.tokens-float64(count), 0)
	return nil
}

func (l *Limiter) addTokens(rate float64) {
	now := time.Now()
	if now.After(l.updateTime) { // An infinite rate times 0 is NaN.
		l.tokens += rate * now.Sub(l.updateTime).Seconds()
		l.updateTime = now
	}
}
