package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/admission"
)

const (
	// transferTimeout bounds the transfer of one request or response body.
	transferTimeout = time.Minute
	// memoryWaitTimeout bounds the wait for memory.
	memoryWaitTimeout = 5 * time.Second
	// maxUnleasedSize is the largest body that needs no lease.
	maxUnleasedSize = 16 << 10
)

// budget bounds the memory of bodies in transfer. A peer that stops reading or writing would hold
// its part for a whole timeout, so the budget aborts slow transfers while other requests wait.
//
// It is separate from the node's page budget: a request that holds one while it waits for the
// other could otherwise deadlock.
type budget struct {
	memory admission.Budget
	// largePageMemory is the part of memory that large pages may keep, and pageBuildSize what one page needs. Only newPageBudget sets them.
	largePageMemory          admission.Budget
	pageBuildSize            int64
	capacity, maxWaiterCount int64
	abortCount               prometheus.Counter
	// userCount counts the leases and the waiters.
	userCount, waiterCount atomic.Int64
	// shortenedPageCount rises when a page is shortened instead of waiting, which aborts slow transfers as a waiter does.
	shortenedPageCount atomic.Int64
	// isDraining aborts slow transfers as a waiter does.
	isDraining atomic.Bool
}

func newBudget(capacity, maxWaiterCount int64, abortCount prometheus.Counter) *budget {
	return &budget{memory: admission.NewBudget(capacity), capacity: capacity, maxWaiterCount: maxWaiterCount, abortCount: abortCount}
}

func (b *budget) close() {
	b.memory.Close()
}

// getFairShare returns the capacity divided among the current users and one more.
func (b *budget) getFairShare() int64 { return b.capacity / (b.userCount.Load() + 1) }

// acquire waits for size bytes. Its errors are retryable.
func (b *budget) acquire(ctx context.Context, caller string, size int64) (*lease, error) {
	return b.acquireUntil(ctx, caller, size, time.Now().Add(memoryWaitTimeout))
}

func (b *budget) acquireUntil(ctx context.Context, caller string, size int64, deadline time.Time) (*lease, error) {
	// A request that need not wait must not count as a waiter, for which others are aborted.
	if immediate := (&lease{budget: b}); ctx.Err() == nil && immediate.tryReserve(int(size)) {
		return immediate, nil
	}
	b.userCount.Add(1)
	grant, err := b.waitForGrant(ctx, b.memory, caller, size, deadline)
	if err != nil {
		b.userCount.Add(-1)
		return nil, err
	}
	return &lease{budget: b, grant: grant}, nil
}

func (b *budget) waitForGrant(ctx context.Context, memory admission.Budget, caller string, size int64, deadline time.Time) (*admission.Grant, error) {
	defer b.waiterCount.Add(-1)
	if b.waiterCount.Add(1) > b.maxWaiterCount {
		return nil, newOverloadError("%d requests are waiting for memory", b.maxWaiterCount)
	}
	waitCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	grant, err := memory.Acquire(waitCtx, xxh3.HashString(caller), size)
	if err != nil && waitCtx.Err() != nil && ctx.Err() == nil {
		err = newOverloadError("no memory became free within %s", memoryWaitTimeout)
	}
	return grant, err
}

// lease is a part of a budget, which may be empty. Its methods are safe for concurrent use.
type lease struct {
	budget *budget

	mutex      sync.Mutex
	isReleased bool
	grant      *admission.Grant // nil while the lease is empty.
	largeGrant *admission.Grant // nil except for a large page.
	timer      *time.Timer      // nil outside a transfer.
}

// tryReserve makes an empty lease cover size bytes, unless it would have to wait or is released.
func (l *lease) tryReserve(size int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isReleased {
		return false
	}
	l.grant = l.budget.memory.TryAcquire(int64(size))
	if l.grant != nil {
		l.budget.userCount.Add(1)
	}
	return l.grant != nil
}

// shrink returns all but size bytes to the budget.
func (l *lease) shrink(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.grant != nil {
		l.grant.Shrink(int64(size))
	}
	if l.largeGrant != nil {
		l.largeGrant.Shrink(int64(size))
	}
}

// beginTransfer watches a transfer of size bytes on conn until endTransfer or release. After transferTimeout, or if
// the peer is too slow while others wait, the lease calls abort, which must make it fail without blocking, and releases itself.
func (l *lease) beginTransfer(conn *countedConn, size int, abort func()) {
	start, meter := time.Now(), newTransferMeter(conn, size)
	shortenedPageCount := l.budget.shortenedPageCount.Load()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timer = time.AfterFunc(transferSampleInterval, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.timer == nil {
			return
		}
		meter.recordSample()
		previousCount := shortenedPageCount
		shortenedPageCount = l.budget.shortenedPageCount.Load()
		isAwaited := l.budget.waiterCount.Load() > 0 || l.budget.isDraining.Load() || shortenedPageCount != previousCount
		if time.Since(start) < transferTimeout && (!meter.isTooSlow() || !isAwaited) {
			l.timer.Reset(transferSampleInterval)
			return
		}
		abort()
		l.budget.abortCount.Inc()
		l.releaseLocked()
	})
}

// endTransfer guarantees that abort is not called afterwards.
func (l *lease) endTransfer() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopTimerLocked()
}

// release ends the transfer and returns the memory. Further calls have no effect.
func (l *lease) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releaseLocked()
}

func (l *lease) stopTimerLocked() {
	if l.timer != nil {
		l.timer.Stop()
		l.timer = nil
	}
}

func (l *lease) releaseLocked() {
	l.stopTimerLocked()
	l.isReleased = true
	l.releaseLargeGrant()
	if l.grant != nil {
		l.grant.Release()
		l.grant = nil
		l.budget.userCount.Add(-1)
	}
}
