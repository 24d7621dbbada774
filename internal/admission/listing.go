package admission

import (
	"context"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/tokenbucket"
)

// A yield waits in line with every background goroutine, and a listing would reach several. So listings run as foreground
// work for up to foregroundListingShare of a core, and for up to maxForegroundListingBurst at a time.
const (
	foregroundListingShare    = 1.0 / 8
	maxForegroundListingBurst = 3 * time.Millisecond
)

// foregroundBudget counts the nanoseconds of listings.
type foregroundBudget struct {
	mu     sync.Mutex
	bucket tokenbucket.Bucket
}

func newForegroundBudget() *foregroundBudget {
	return &foregroundBudget{bucket: tokenbucket.New(foregroundListingShare*float64(time.Second), maxForegroundListingBurst*(1/foregroundListingShare))}
}

// IsForeground reports whether work of class currently need not yield.
func (s *Scheduler) IsForeground(class Class) bool {
	if class != ClassListing {
		return false
	}
	s.listingTime.mu.Lock()
	defer s.listingTime.mu.Unlock()
	return s.listingTime.bucket.GetDelay(time.Now()) == 0
}

// YieldInClass is YieldIfDue unless IsForeground.
func (s *Scheduler) YieldInClass(class Class) {
	if !s.IsForeground(class) {
		s.YieldIfDue()
	}
}

// endSlice follows a slice that took duration. Only foreground slices are charged, so the debt is bounded.
func (s *Scheduler) endSlice(class Class, duration time.Duration) {
	if s.IsForeground(class) {
		s.listingTime.mu.Lock()
		s.listingTime.bucket.Take(time.Now(), int(min(duration, maxForegroundListingBurst)))
		s.listingTime.mu.Unlock()
	}
	s.YieldInClass(class)
}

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
