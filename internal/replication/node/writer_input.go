package node

import "time"

// writerBacklogPause is how long a goroutine reads the writer connections after they had more input than one pass takes. It
// can use another core, and refuses an overload without waiting for the loop.
const writerBacklogPause = time.Second

// updateWriterDeferral leaves the input of writer connections in their sockets while a cycle is scheduled.
func (l *loop) updateWriterDeferral(now time.Time) {
	c := &l.cycle
	isDeferred := c.isScheduled() && !now.Before(c.resumeTime)
	if isDeferred == !c.readTime.IsZero() {
		return
	}
	c.readTime = time.Time{}
	if isDeferred {
		c.readTime = now
	}
	l.server.DeferWriters(isDeferred)
}

// readWriters adds the writes in deferred sockets to the held ones, and returns the time afterwards.
func (l *loop) readWriters(now time.Time) time.Time {
	c := &l.cycle
	if c.readTime.IsZero() {
		return now
	}
	earlierCount := l.heldWrites.getCount()
	if hasMore := l.server.ReadWriters(); hasMore {
		c.resumeTime = now.Add(writerBacklogPause)
	}
	l.heldWrites.spreadArrivals(earlierCount, c.readTime, now)
	c.readTime = now
	return time.Now()
}

// spreadArrivals estimates when the writes from firstIndex on have reached their sockets: at even intervals between start and end.
func (h *heldWrites) spreadArrivals(firstIndex int, start, end time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	writes := h.writes[firstIndex:]
	for index, w := range writes {
		w.Timeline.ArrivalTime = start.Add(end.Sub(start) * time.Duration(index+1) / time.Duration(len(writes)+1))
	}
}
