package admission

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	latencyTarget = 10 * time.Millisecond
	minSendRate   = 64 << 20
	maxSendRate   = 8 << 30
	sendBurstSize = 1 << 20
)

// pacer limits the rate of bulk sends: a slow write lowers it, and a fast one raises it.
type pacer struct {
	limiter *rate.Limiter
}

func newPacer() *pacer { return &pacer{limiter: rate.NewLimiter(maxSendRate, sendBurstSize)} }

func (p *pacer) wait(ctx context.Context, size int) error {
	for ; size > 0; size -= sendBurstSize {
		if err := p.limiter.WaitN(ctx, min(size, sendBurstSize)); err != nil {
			return err
		}
	}
	return nil
}

func (p *pacer) observe(latency time.Duration) {
	limit := p.limiter.Limit()
	if latency > latencyTarget {
		p.limiter.SetLimit(max(limit*0.95, minSendRate))
	} else if limit < maxSendRate {
		p.limiter.SetLimit(limit * 1.001)
	}
}
