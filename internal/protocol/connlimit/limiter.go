// Package connlimit bounds the connections that a node accepts, separately for each class of caller.
package connlimit

import (
	"cmp"
	"container/heap"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

// Config configures a Limiter.
type Config struct {
	// Limit is positive.
	Limit int
	// IdleTimeout is the time without activity after which a connection yields its slot to a new one.
	IdleTimeout time.Duration
	// InitialTimeout, unless 0, replaces IdleTimeout until the first activity.
	InitialTimeout time.Duration
}

// Limiter bounds one class of connections. When it is full, a new connection displaces an idle one,
// or else one with a lower priority.
type Limiter struct {
	config       Config
	releases     wakeup.Signal
	refusedCount atomic.Int64

	mu    sync.Mutex
	slots slotHeap
	// idleSlots were idle at searchTime.
	idleSlots  []*Slot
	searchTime time.Time
}

// Slot is one connection's share of a Limiter. Its methods accept nil.
type Slot struct {
	limiter  *Limiter
	conn     io.Closer
	priority int64
	// idleDeadline is in Unix nanoseconds.
	idleDeadline atomic.Int64
	// index is guarded by the limiter's mutex, and is -1 once the slot is free.
	index int
}

// New returns an empty limiter.
func New(config Config) *Limiter {
	config.InitialTimeout = cmp.Or(config.InitialTimeout, config.IdleTimeout)
	return &Limiter{config: config, releases: wakeup.NewSignal()}
}

// GetLimit returns Config.Limit.
func (l *Limiter) GetLimit() int { return l.config.Limit }

// GetRefusedCount returns how often TryAcquire or CheckCapacity has failed.
func (l *Limiter) GetRefusedCount() int64 { return l.refusedCount.Load() }

// CountSlots returns the number of slots in use.
func (l *Limiter) CountSlots() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.slots)
}

// TryAcquire returns a slot, or nil if the limiter is full. The limiter closes conn if it displaces
// the slot, so Close must not block.
func (l *Limiter) TryAcquire(conn io.Closer, priority int64) *Slot {
	slot := l.acquire(conn, priority)
	if slot == nil {
		l.refusedCount.Add(1)
	}
	return slot
}

// Acquire waits for a slot of priority 0. It is meant for the one goroutine that accepts, so that
// further connections wait in the kernel, where they take no descriptor.
func (l *Limiter) Acquire(ctx context.Context, conn io.Closer) (*Slot, error) {
	for {
		slot := l.acquire(conn, 0)
		if slot != nil {
			return slot, nil
		}
		if err := l.releases.Wait(ctx, l.getSearchInterval()); err != nil {
			return nil, err
		}
	}
}

func (l *Limiter) getSearchInterval() time.Duration { return l.config.InitialTimeout / 10 }

func (l *Limiter) acquire(conn io.Closer, priority int64) *Slot {
	now := time.Now()
	slot := &Slot{limiter: l, conn: conn, priority: priority}
	slot.idleDeadline.Store(now.Add(l.config.InitialTimeout).UnixNano())
	displaced, isInserted := l.insert(slot, now)
	if displaced != nil {
		_ = displaced.conn.Close()
	}
	if !isInserted {
		return nil
	}
	return slot
}

func (l *Limiter) insert(slot *Slot, now time.Time) (displaced *Slot, isInserted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	displaced, hasCapacity := l.findCapacityLocked(slot.priority, now)
	if !hasCapacity {
		return nil, false
	}
	if displaced != nil {
		heap.Remove(&l.slots, displaced.index)
	}
	heap.Push(&l.slots, slot)
	return displaced, true
}

// CheckCapacity reports whether TryAcquire would succeed now, and counts a refusal if not.
func (l *Limiter) CheckCapacity(priority int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, hasCapacity := l.findCapacityLocked(priority, time.Now())
	if !hasCapacity {
		l.refusedCount.Add(1)
	}
	return hasCapacity
}

// findCapacityLocked returns the slot, if any, that a new one with priority would displace.
func (l *Limiter) findCapacityLocked(priority int64, now time.Time) (displaced *Slot, hasCapacity bool) {
	if len(l.slots) < l.config.Limit {
		return nil, true
	}
	displaced = l.findIdleLocked(now)
	if displaced == nil && l.slots[0].priority < priority {
		displaced = l.slots[0]
	}
	return displaced, displaced != nil
}

// findIdleLocked searches all slots only now and then, so that a refusal takes constant time.
func (l *Limiter) findIdleLocked(now time.Time) *Slot {
	if len(l.idleSlots) == 0 && now.Sub(l.searchTime) >= l.getSearchInterval() {
		l.searchTime = now
		for _, slot := range l.slots {
			if slot.isIdle(now) {
				l.idleSlots = append(l.idleSlots, slot)
			}
		}
	}
	for len(l.idleSlots) > 0 {
		slot := l.idleSlots[0]
		if slot.index >= 0 && slot.isIdle(now) {
			return slot
		}
		l.idleSlots[0], l.idleSlots = nil, l.idleSlots[1:]
	}
	return nil
}

func (s *Slot) isIdle(now time.Time) bool { return now.UnixNano() >= s.idleDeadline.Load() }

// RecordActivity restarts the slot's IdleTimeout.
func (s *Slot) RecordActivity() {
	if s != nil {
		s.idleDeadline.Store(time.Now().UnixNano() + int64(s.limiter.config.IdleTimeout))
	}
}

// Release frees the slot, unless it is free.
func (s *Slot) Release() {
	if s == nil {
		return
	}
	l := s.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.index >= 0 {
		heap.Remove(&l.slots, s.index)
		s.conn = nil // idleSlots must not keep the connection's memory.
		l.releases.Notify()
	}
}

// slotHeap implements heap.Interface, with the lowest priority first.
type slotHeap []*Slot

func (h slotHeap) Len() int           { return len(h) }
func (h slotHeap) Less(i, j int) bool { return h[i].priority < h[j].priority }

func (h slotHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *slotHeap) Push(element any) {
	slot := element.(*Slot)
	slot.index = len(*h)
	*h = append(*h, slot)
}

func (h *slotHeap) Pop() any {
	last := len(*h) - 1
	slot := (*h)[last]
	slot.index, (*h)[last] = -1, nil
	*h = (*h)[:last]
	return slot
}
