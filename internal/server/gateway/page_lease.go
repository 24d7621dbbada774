package gateway

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/limits"
)

// A slow reader keeps a large page for up to transferTimeout, but a small one for seconds. So large pages
// also need a part of budget.largePageMemory, which leaves enough to build and send small ones.
const (
	// pageBuildSize allows for one record of the largest size, whatever PageBytes is, and its encoded copy.
	pageBuildSize = 2 * limits.MaxWriteRequestSize
	// smallPageReserve is the part of a budget that large pages cannot keep.
	smallPageReserve = 2 * pageBuildSize
	// pageEncodingFactor bounds the size of a response, relative to its PageBytes.
	pageEncodingFactor = 2
)

// acquirePage waits until deadline for the memory to build a page. With isLarge, the page may then have any size.
func (b *budget) acquirePage(ctx context.Context, caller string, isLarge bool, deadline time.Time) (_ *lease, err error) {
	var largeGrant *admission.Grant
	if isLarge {
		// This comes first, so that the wait holds nothing that a small page needs.
		largeGrant, err = b.waitForGrant(ctx, b.largePageMemory, caller, pageBuildSize, deadline)
		if err != nil {
			return nil, err
		}
	}
	l, err := b.acquireUntil(ctx, caller, pageBuildSize, deadline)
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
	l.largeGrant = l.budget.largePageMemory.TryAcquire(int64(min(size, pageBuildSize)))
	return l.largeGrant != nil
}

func (l *lease) releaseLargeGrant() {
	if l.largeGrant != nil {
		l.largeGrant.Release()
		l.largeGrant = nil
	}
}
