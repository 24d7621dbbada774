package node

import "time"

const (
	// maxDeferredBatchSize commits at once, so that the idle time limits no throughput.
	maxDeferredBatchSize = 128 << 10
	// idlePause lets the goroutines that read sockets run between two slices, even on one processor.
	idlePause = 50 * time.Microsecond
)

// idleQueue holds the replicas with entries to apply or a batch to commit that no request waits for. In the first
// half of a cycle, that work would delay the node's replies and acknowledgements. The loop owns it.
type idleQueue struct {
	waiting []*replica
	// sliceTime is when the next slice may start.
	sliceTime time.Time
}

// deferToIdleTime reports false if the node has no cycle.
func (l *loop) deferToIdleTime(r *replica) (isDeferred bool) {
	if !l.cycle.isScheduled() {
		return false
	}
	if !r.hasIdleWork {
		r.hasIdleWork, l.idleWork.waiting = true, append(l.idleWork.waiting, r)
	}
	return true
}

// runIdleWork runs a slice if one is due.
func (l *loop) runIdleWork() {
	q, startTime := &l.idleWork, time.Now()
	if len(q.waiting) == 0 || l.getIdleWorkTime(startTime).After(startTime) {
		return
	}
	// A commit fills a slice by itself.
	for hasCommitted := false; len(q.waiting) > 0 && !hasCommitted && time.Since(startTime) < maxSliceDuration/2; {
		r := q.waiting[0]
		q.waiting[0], q.waiting, r.hasIdleWork = nil, q.waiting[1:], false
		if !r.isRunning() {
			continue
		}
		hasCommitted = !r.apply.isOnWorker && r.apply.applier.GetPendingSize() >= maxPendingBatchSize
		switch {
		case !hasCommitted:
			r.group.RequestApply()
		case l.config.Scheduler.HasSeveralProcessors():
			// On a busy node, acknowledgements still arrive in the second half of a cycle.
			l.applies.commitOnWorker(r)
		default:
			r.apply.needsCommit = true
		}
		l.runEffects(r)
	}
	q.sliceTime = time.Now().Add(idlePause)
}

// getIdleWorkTime returns when runIdleWork has work, which is now at the earliest, or the zero time.
func (l *loop) getIdleWorkTime(now time.Time) time.Time {
	switch q := &l.idleWork; {
	case len(q.waiting) == 0:
		return time.Time{}
	case q.sliceTime.After(now):
		return l.cycle.findIdleTime(q.sliceTime)
	}
	return l.cycle.findIdleTime(now)
}
