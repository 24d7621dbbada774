package admission

import (
	"context"
)

// AcquireListing is Budget.Acquire on the node's memory for listings, which also bounds how many run at a time.
// It takes at least readShare of that memory; see CountSlots.
func (s *Scheduler) AcquireListing(ctx context.Context, clientID uint64, size int64, readShare float64) (*Grant, error) {
	return Budget{s.listingMemory}.Acquire(ctx, clientID, max(size, CountSlots(s.listingMemory.capacity, readShare)))
}

// tryBorrowWorkerLocked starts a slice of ClassListing although every worker is busy, because one slice of
// another class can take many times as long. The next slice that ends then frees no worker. It fails once
// listings have had maxLag more than their share.
func (q *runQueue) tryBorrowWorkerLocked(class Class) bool {
	c := &q.classes[class]
	if class != ClassListing || q.freeWorkerCount > 0 || len(c.waiters) > 0 || c.virtualTime > q.virtualTime+maxLag {
		return false
	}
	q.freeWorkerCount--
	return true
}
