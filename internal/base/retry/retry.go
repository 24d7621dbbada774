// Package retry paces the retries of clients: exponential backoff with jitter for each worker,
// and one budget for all workers of a client.
package retry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	firstDelay = 5 * time.Millisecond
	// maxDelay, before jitter, limits a worker to 4 attempts a second. A longer one would delay
	// the first write after an election.
	maxDelay = 250 * time.Millisecond
	// maxRequestedDelay bounds the delay that an overloaded node can ask for.
	maxRequestedDelay = 5 * time.Second
	retriesPerSecond  = 1000
)

// Budget limits the rate of retries of all workers that share it. A retry over the budget is
// delayed, not refused.
type Budget struct{ limiter *rate.Limiter }

// NewBudget returns a full budget.
func NewBudget() *Budget {
	return &Budget{limiter: rate.NewLimiter(retriesPerSecond, retriesPerSecond)}
}

// Backoff is the state of one worker. The zero value has seen no failure.
type Backoff struct{ delay time.Duration }

// NextDelay spends one retry from budget, and returns how long to wait after the failure err.
func (b *Backoff) NextDelay(budget *Budget, err error) time.Duration {
	b.delay = min(max(2*b.delay, firstDelay), maxDelay)
	delay := max(b.delay, GetRequestedDelay(err))
	return max(delay+rand.N(delay/3), budget.limiter.Reserve().Delay())
}

// GetRequestedDelay returns the delay that an overloaded node asked for in err, or 0.
func GetRequestedDelay(err error) time.Duration {
	return min(time.Duration(pb.ToError(err).RetryAfterMs)*time.Millisecond, maxRequestedDelay)
}

// Do calls attempt until it succeeds, its error is not a retryable *pb.Error, or ctx ends. In the
// last case the error wraps both the context's error and that of the last attempt.
func Do(ctx context.Context, budget *Budget, attempt func() error) error {
	var backoff Backoff
	for {
		err := attempt()
		if err == nil || !pb.ToError(err).IsRetryable() {
			return err
		}
		select {
		case <-time.After(backoff.NextDelay(budget, err)):
		case <-ctx.Done():
			return fmt.Errorf("%w; last error: %w", ctx.Err(), err)
		}
	}
}
