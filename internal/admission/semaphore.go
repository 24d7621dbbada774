package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// overloadRetryDelayMs is the delay that a refused request is told to wait.
const overloadRetryDelayMs = 100

// fairSemaphore is a weighted semaphore that serves its waiters round-robin among keys, and in
// arrival order within a key. A large request is not overtaken, so it cannot starve.
type fairSemaphore struct {
	capacity int64

	mu          sync.Mutex
	used        int64
	waiterCount int
	// queues holds the non-empty queues in service order.
	queues      []*waiterQueue
	queuesByKey map[uint64]*waiterQueue
	isClosed    bool
}

type waiterQueue struct {
	key     uint64
	waiters []*waiter
}

type waiter struct {
	size        int64
	enqueueTime time.Time
	// result receives one value when another goroutine dequeues the waiter: nil if it was granted.
	result chan error
}

func newFairSemaphore(capacity int64) *fairSemaphore {
	return &fairSemaphore{capacity: capacity, queuesByKey: map[uint64]*waiterQueue{}}
}

// acquire waits for size units. It requires size <= capacity.
func (s *fairSemaphore) acquire(ctx context.Context, key uint64, size int64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w, err := s.acquireOrEnqueue(key, size)
	if w == nil {
		return err
	}
	select {
	case err := <-w.result:
		return err
	case <-ctx.Done():
		if !s.cancel(key, w) && <-w.result == nil {
			s.release(size)
		}
		return ctx.Err()
	}
}

func (s *fairSemaphore) tryAcquire(size int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.isClosed && s.tryAcquireLocked(size)
}

func (s *fairSemaphore) tryAcquireLocked(size int64) bool {
	isFree := s.waiterCount == 0 && s.used+size <= s.capacity
	if isFree {
		s.used += size
	}
	return isFree
}

// acquireOrEnqueue returns a waiter only if the caller must wait.
func (s *fairSemaphore) acquireOrEnqueue(key uint64, size int64) (*waiter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	if s.tryAcquireLocked(size) {
		return nil, nil
	}
	queue := s.queuesByKey[key]
	if queue == nil {
		queue = &waiterQueue{key: key}
		s.queuesByKey[key] = queue
		s.queues = append(s.queues, queue)
	}
	w := &waiter{size: size, enqueueTime: time.Now(), result: make(chan error, 1)}
	queue.waiters = append(queue.waiters, w)
	s.waiterCount++
	if s.waiterCount > maxWaitingPages {
		s.refuseNewestLocked(queue)
	}
	return w, nil
}

// refuseNewestLocked refuses the newest waiter of the longest queue, preferring longest on a tie,
// so that one key cannot fill the wait queue at the cost of the others.
func (s *fairSemaphore) refuseNewestLocked(longest *waiterQueue) {
	for _, queue := range s.queues {
		if len(queue.waiters) > len(longest.waiters) {
			longest = queue
		}
	}
	err := pb.Errorf(pb.Code_CODE_OVERLOADED, "node is overloaded: %d background requests are waiting", maxWaitingPages)
	err.RetryAfterMs = overloadRetryDelayMs
	s.dequeueLocked(longest, len(longest.waiters)-1).result <- err
}

func (s *fairSemaphore) dequeueLocked(queue *waiterQueue, index int) *waiter {
	w := queue.waiters[index]
	queue.waiters = slices.Delete(queue.waiters, index, index+1)
	s.waiterCount--
	if len(queue.waiters) == 0 {
		delete(s.queuesByKey, queue.key)
		queueIndex := slices.Index(s.queues, queue)
		s.queues = slices.Delete(s.queues, queueIndex, queueIndex+1)
	}
	return w
}

// cancel dequeues w, and reports false if it was dequeued already.
func (s *fairSemaphore) cancel(key uint64, w *waiter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.queuesByKey[key]
	if queue == nil {
		return false
	}
	index := slices.Index(queue.waiters, w)
	if index < 0 {
		return false
	}
	s.dequeueLocked(queue, index)
	s.grantLocked()
	return true
}

func (s *fairSemaphore) release(size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used -= size
	s.grantLocked()
}

func (s *fairSemaphore) grantLocked() {
	for len(s.queues) > 0 && s.used+s.queues[0].waiters[0].size <= s.capacity {
		queue := s.queues[0]
		w := s.dequeueLocked(queue, 0)
		if len(queue.waiters) > 0 {
			s.queues = append(slices.Delete(s.queues, 0, 1), queue)
		}
		s.used += w.size
		w.result <- nil
	}
}

func (s *fairSemaphore) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isClosed = true
	for len(s.queues) > 0 {
		s.dequeueLocked(s.queues[0], 0).result <- ErrClosed
	}
}

func (s *fairSemaphore) getUsage() (used int64, waiterCount int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used, s.waiterCount
}

func (s *fairSemaphore) getLongestWait() (longest time.Duration) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, queue := range s.queues {
		longest = max(longest, now.Sub(queue.waiters[0].enqueueTime))
	}
	return longest
}
