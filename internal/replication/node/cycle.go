package node

import (
	"sync"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/replication/writepolicy"
)

// A leader proposes its small writes in cycles, which start at the multiples of a period on the wall clock. Followers
// sync on receipt. So the appends of other leaders arrive as a node's own cycle starts, and one sync covers all entries.
// Nothing waits for another node's cycle: if the clocks or the periods differ, a node syncs twice.

const (
	// A write of over maxHeldWriteSize pays for a sync by itself. The other limits bound the round that starts a cycle.
	maxHeldWriteSize = 32 << 10
	maxHeldSize      = 512 << 10
	maxHeldCount     = maxEventsPerRound
	// A cycle starts up to 1/skewDivisor of its period early to share the sync of a peer's append, and its own sync waits as long for one.
	skewDivisor = 8
	// The timer stops after maxEmptyCycles in a row.
	maxEmptyCycles = 8
)

// heldWrites holds the writes that wait for the next cycle. It is thread-safe.
type heldWrites struct {
	mu     sync.Mutex
	isOpen bool
	// isScheduled is true while the loop will take the writes without a notification.
	isScheduled bool
	writes      []*clientWrite
	size        int
}

// holdWrite reports false if w must enter the loop now.
func (s *shared) holdWrite(w *clientWrite) (isHeld bool) {
	if w.IsSequential || w.isBulk || w.Size > maxHeldWriteSize || len(w.Request.Mutations) == 0 {
		return false
	}
	held := &s.heldWrites
	held.mu.Lock()
	defer held.mu.Unlock()
	if !held.isOpen || len(held.writes) >= maxHeldCount || held.size >= maxHeldSize {
		return false
	}
	held.writes, held.size = append(held.writes, w), held.size+w.Size
	if !held.isScheduled {
		held.isScheduled = true
		s.executor.loopWaiter.Notify()
	}
	return true
}

func (h *heldWrites) setOpen(isOpen bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isOpen = isOpen
}

func (h *heldWrites) getCount() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.writes)
}

// take exchanges the writes for the empty spare. If it returns any, or if isContinued, the loop must schedule another cycle.
func (h *heldWrites) take(spare []*clientWrite, isContinued bool) (writes []*clientWrite) {
	h.mu.Lock()
	defer h.mu.Unlock()
	writes, h.writes, h.size, h.isScheduled = h.writes, spare, 0, isContinued || len(h.writes) > 0
	return writes
}

// cycle is the timer of the held writes. The loop owns it.
type cycle struct {
	// period is 0 while no write is held.
	period time.Duration
	// startTime is that of the next cycle, or the zero time after maxEmptyCycles without writes.
	startTime  time.Time
	emptyCount int
	// hasAwaitedAppend is true if this round will sync for a peer.
	hasAwaitedAppend bool
	spare            []*clientWrite
	// readTime is when the writer connections were last read or deferred, or the zero time unless they are deferred.
	readTime time.Time
	// The writer connections are not deferred before resumeTime.
	resumeTime time.Time
}

func (c *cycle) isScheduled() bool { return !c.startTime.IsZero() && c.period > 0 }

func (c *cycle) getSkewTolerance() time.Duration { return c.period / skewDivisor }

// schedule sets the first start that is at least minDelay ahead. The result is monotonic, so a step of wallTime delays nothing.
func (c *cycle) schedule(now, wallTime time.Time, minDelay time.Duration) {
	c.startTime = now.Add(minDelay)
	if c.period > 0 {
		c.startTime = c.startTime.Add(c.period - time.Duration(wallTime.Add(minDelay).UnixNano())%c.period)
	}
}

func (c *cycle) isDue(now time.Time) bool {
	if c.hasAwaitedAppend {
		now = now.Add(c.getSkewTolerance())
	}
	return !c.startTime.IsZero() && !now.Before(c.startTime)
}

// findIdleTime returns the first time from earliest on at which a slice of other work delays no cycle's writes.
// That is the second half of a cycle, but for the time of a slice.
func (c *cycle) findIdleTime(earliest time.Time) time.Time {
	if !c.isScheduled() {
		return earliest
	}
	sinceMiddle := (earliest.Sub(c.startTime.Add(c.period/2))%c.period + c.period) % c.period
	if sinceMiddle <= max(c.period/2-maxSliceDuration, c.period/4) {
		return earliest
	}
	return earliest.Add(c.period - sinceMiddle)
}

// runCycle gives the groups the held writes if their cycle has started. It returns the next start, or the zero time.
func (l *loop) runCycle() (startTime time.Time) {
	c, now := &l.cycle, time.Now()
	defer l.updateWriterDeferral(now)
	if c.startTime.IsZero() && l.heldWrites.getCount() > 0 {
		c.schedule(now, l.config.Hooks.Now(), 0)
	}
	isDue := c.isDue(now)
	c.hasAwaitedAppend = false
	if !isDue {
		return c.startTime
	}
	c.startTime, c.emptyCount = time.Time{}, c.emptyCount+1
	isContinued := c.period > 0 && c.emptyCount < maxEmptyCycles
	now = l.readWriters(now)
	writes := l.heldWrites.take(c.spare, isContinued)
	if len(writes) > 0 {
		c.emptyCount = 0
		l.syncs.schedule.startCycle(c.getSkewTolerance())
	}
	if len(writes) > 0 || isContinued {
		c.schedule(now, l.config.Hooks.Now(), c.getSkewTolerance())
	}
	for _, w := range writes {
		w.IsHeld, w.holdTime = true, now.Sub(w.Timeline.ArrivalTime)
		w.enterLoop(l)
	}
	clear(writes)
	c.spare = writes[:0]
	return c.startTime
}

// failHeldWrites answers the held writes of a node that stops.
func (l *loop) failHeldWrites() {
	l.heldWrites.setOpen(false)
	l.server.DeferWriters(false)
	for _, w := range l.heldWrites.take(nil, false) {
		w.finish(nil, errStopped)
	}
}

// decideWrites runs in each tick, and whenever bulk writes wait.
func (l *loop) decideWrites(now time.Time) {
	target := l.config.Cluster.GetWriteLatencyTarget()
	l.writeDecision = l.writePolicy.ComputeDecision(now, writepolicy.Load{
		Target:               target,
		HasWaitingBulkWrites: len(l.bulkWrites.waiting) > 0,
		IsBacklogged:         l.config.Scheduler.GetBacklog() >= admission.BacklogSlowsRepair,
		SendWaitTime:         l.config.Scheduler.GetSendWaitTime(),
	})
	l.environment.AllowsStandby = target > 0
	l.hedges.setTarget(target)
	l.cycle.period = l.writeDecision.CyclePeriod
	l.heldWrites.setOpen(l.cycle.period > 0)
}
