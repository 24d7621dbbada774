package gateway

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/limits"
)

// pageEncodingFactor bounds the size of a response, relative to its PageBytes.
const pageEncodingFactor = 2

// newPageBudget returns a budget for pages of up to pageSize bytes.
//
// A slow reader keeps a large page for up to transferTimeout, but a small one for seconds. So large pages
// also need a part of budget.largePageMemory, which leaves enough to build and send small ones.
func newPageBudget(capacity, maxWaiterCount int64, pageSize int, abortCount prometheus.Counter) *budget {
	b := newBudget(capacity, maxWaiterCount, abortCount)
	// A page admits one record of the largest size, whatever PageBytes is, and has an encoded copy.
	b.pageBuildSize = pageEncodingFactor * int64(max(pageSize, limits.MaxWriteRequestSize))
	smallPageReserve := 2 * b.pageBuildSize
	b.largePageMemory = admission.NewBudget(max(capacity-smallPageReserve, b.pageBuildSize))
	return b
}

// acquirePage waits until deadline for the memory to build a page. With isLarge, the page may then have any size.
func (b *budget) acquirePage(ctx context.Context, caller string, isLarge bool, deadline time.Time) (_ *lease, err error) {
	var largeGrant *admission.Grant
	if isLarge {
		// This comes first, so that the wait holds nothing that a small page needs.
		largeGrant, err = b.waitForGrant(ctx, b.largePageMemory, caller, b.pageBuildSize, deadline)
		if err != nil {
			return nil, err
		}
	}
	l, err := b.acquireUntil(ctx, caller, b.pageBuildSize, deadline)
	if err == nil {
		l.largeGrant = largeGrant
	} else if isLarge {
		largeGrant.Release()
	}
	return l, err
}

// reservePageSize halves pageSize until l may keep a page of that size. It must precede the transfer.
func (l *lease) reservePageSize(pageSize int) int {
	for !l.tryKeepPage(pageEncodingFactor * pageSize) {
		l.budget.shortenedPageCount.Add(1)
		pageSize = max(pageSize/2, minPageSize)
	}
	return pageSize
}

// tryKeepPage reports whether l may keep a response of size bytes, instead of that of any earlier call.
func (l *lease) tryKeepPage(size int) bool {
	l.releaseLargeGrant()
	if size <= pageEncodingFactor*minPageSize {
		return true
	}
	l.largeGrant = l.budget.largePageMemory.TryAcquire(min(int64(size), l.budget.pageBuildSize))
	return l.largeGrant != nil
}

func (l *lease) releaseLargeGrant() {
	if l.largeGrant != nil {
		l.largeGrant.Release()
		l.largeGrant = nil
	}
}
