package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func newTestScheduler(t *testing.T, config Config) *Scheduler {
	s := New(config)
	t.Cleanup(s.Close)
	return s
}

func acquireGrant(t *testing.T, s *Scheduler, size int64) *Grant {
	grant, err := s.AcquirePage(t.Context(), 0, size)
	require.NoError(t, err)
	return grant
}

// enqueueRequest starts a request, which releases its grant at once, and returns when it waits.
func enqueueRequest(ctx context.Context, s *Scheduler, clientID uint64, size int64, report func(error)) {
	go func() {
		grant, err := s.AcquirePage(ctx, clientID, size)
		if report(err); err == nil {
			grant.Release()
		}
	}()
	synctest.Wait()
}

func TestWaitingClientsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler(t, Config{MemoryBudget: 10})
		held := acquireGrant(t, s, 10)
		var order []uint64
		for _, clientID := range []uint64{1, 1, 1, 2, 2, 3} {
			enqueueRequest(t.Context(), s, clientID, 10, func(error) { order = append(order, clientID) })
		}
		held.Release()
		synctest.Wait()
		require.Equal(t, []uint64{1, 2, 3, 1, 2, 1}, order)
	})
}

func TestOverflowRefusesClientWithMostWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler(t, Config{MemoryBudget: 10})
		defer acquireGrant(t, s, 10).Release()
		results := [2]chan error{make(chan error, maxWaitingPages), make(chan error, 1)}
		for range maxWaitingPages {
			enqueueRequest(t.Context(), s, 0, 1, func(err error) { results[0] <- err })
		}
		require.Empty(t, results[0])
		enqueueRequest(t.Context(), s, 1, 1, func(err error) { results[1] <- err })
		refusal := pb.ToError(<-results[0])
		require.Equal(t, pb.Code_CODE_OVERLOADED, refusal.Code)
		require.Positive(t, refusal.RetryAfterMs)
		require.Empty(t, results[1])
		s.Close()
		require.ErrorIs(t, <-results[1], ErrClosed)
	})
}

func TestSmallRequestWaitsBehindLargeOneUntilItIsCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler(t, Config{MemoryBudget: 10})
		held := acquireGrant(t, s, 1000)
		held.Shrink(5)
		ctx, cancel := context.WithCancel(t.Context())
		large, small := make(chan error, 1), make(chan error, 1)
		enqueueRequest(ctx, s, 1, 10, func(err error) { large <- err })
		enqueueRequest(t.Context(), s, 2, 5, func(err error) { small <- err })
		require.Empty(t, small)
		require.True(t, held.IsContended())
		cancel()
		require.ErrorIs(t, <-large, context.Canceled)
		require.NoError(t, <-small)
	})
}

func TestBudgetHoldsAndLeaksNothingUnderTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 100
		s := newTestScheduler(t, Config{MemoryBudget: budget})
		var clients sync.WaitGroup
		var heldSize, timeoutCount atomic.Int64
		for clientID := range uint64(30) {
			clients.Go(func() {
				for range 200 {
					size := 1 + rand.Int64N(40)
					// Whole milliseconds make timeouts coincide with grants.
					ctx, cancel := context.WithTimeout(t.Context(), rand.N[time.Duration](12)*time.Millisecond)
					if grant, err := s.AcquirePage(ctx, clientID%7, size); err == nil {
						assert.LessOrEqual(t, heldSize.Add(size), int64(budget))
						time.Sleep(time.Millisecond)
						heldSize.Add(-size)
						grant.Release()
						grant.Release()
					} else {
						timeoutCount.Add(1)
					}
					cancel()
				}
			})
		}
		clients.Wait()
		require.Positive(t, timeoutCount.Load())
		require.Zero(t, s.GetStats().GrantedMemory)
		require.Zero(t, s.GetStats().WaitingPageCount)
	})
}
