package group

import (
	"cmp"
	"time"
)

const (
	// A commit window aims at a latency of baseLatencyFactor times the latency without a queue, which varies by a
	// factor of 2 with the phase of the syncs, and at least at minCommitTarget.
	baseLatencyFactor = 3
	minCommitTarget   = 100 * time.Millisecond
	// The queues of other partitions can pass for that latency. So the target is at most 1/targetDivisor of the
	// timeouts of the writes, within these bounds.
	targetDivisor                  = 8
	minTargetLimit, maxTargetLimit = 250 * time.Millisecond, 2 * time.Second
	// defaultWriteTimeout is assumed for a request without one, which is from release 0.3.0.
	defaultWriteTimeout = 2 * time.Second
	minWindowSize       = 16 << 10
)

// commitWindow limits a leader's unanswered entries to what its partition has recently answered within a target latency.
// The excess waits outside the log, where it can be refused without effect. In the log it would outlast its callers,
// and still take the capacity of all replicas.
type commitWindow struct {
	// usedSize is the sum of Write.Size over the inflight commands. A limit of 0 means MaxInflightSize.
	usedSize, limit int
	// baseLatency is the shortest latency since that of the last command in the smallest window, or 0.
	baseLatency time.Duration
	lastLatency time.Duration
}

// windowUse is what a commitWindow remembers of one command.
type windowUse struct {
	// usedSize is that of the window, with the command's own size.
	size, usedSize int
	proposeTime    time.Time
	maxTarget      time.Duration
	isInMinWindow  bool
}

// getFreeSize can be negative, because one write may exceed the limit.
func (w *commitWindow) getFreeSize() int { return cmp.Or(w.limit, MaxInflightSize) - w.usedSize }

func (w *commitWindow) acquire(writes []*Write, now time.Time) windowUse {
	use := windowUse{proposeTime: now, maxTarget: maxTargetLimit, isInMinWindow: w.limit == minWindowSize}
	for _, write := range writes {
		use.size += write.Size
		use.maxTarget = min(use.maxTarget, max(cmp.Or(write.Timeout, defaultWriteTimeout)/targetDivisor, minTargetLimit))
	}
	w.usedSize += use.size
	use.usedSize = w.usedSize
	return use
}

func (w *commitWindow) release(use windowUse) { w.usedSize -= use.size }

func (w *commitWindow) getTarget(use windowUse) time.Duration {
	return min(max(baseLatencyFactor*w.baseLatency, minCommitTarget), use.maxTarget)
}

// isOverdue reports whether an unanswered command shows a queue or a lost quorum.
func (w *commitWindow) isOverdue(use windowUse, now time.Time) bool {
	return now.Sub(use.proposeTime) > 2*w.getTarget(use)
}

// observeAnswer sets the limit from the rate at which the partition has answered the command and those before it.
// A latency within the target never lowers the limit, because the load may have been below the capacity.
func (w *commitWindow) observeAnswer(use windowUse, now time.Time) {
	w.lastLatency = max(now.Sub(use.proposeTime), time.Microsecond)
	if use.isInMinWindow || w.baseLatency == 0 || w.lastLatency < w.baseLatency {
		w.baseLatency = w.lastLatency
	}
	target := w.getTarget(use)
	limit := int(min(max(float64(use.usedSize)*target.Seconds()/w.lastLatency.Seconds(), minWindowSize), MaxInflightSize))
	if w.lastLatency > target || (w.limit != 0 && limit > w.limit) {
		w.limit = limit
	}
}
