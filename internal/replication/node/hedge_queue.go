package node

import (
	"slices"
	"time"

	"github.com/telwick/telwick/internal/replication/group"
)

// hedgeDelay is how long a follower may take before the standby is asked.
const hedgeDelay = 3 * time.Millisecond

// hedgeQueue holds the writes and read barriers that depend on one follower, oldest first. The loop owns it.
type hedgeQueue struct{ waiting []pendingHedge }

type pendingHedge struct {
	replica *replica
	hedge   group.Hedge
	dueTime time.Time
}

func (q *hedgeQueue) add(pending pendingHedge) { q.waiting = append(q.waiting, pending) }

// runHedges flushes the standby of each replica whose follower is late. It returns when the next will be, or the zero time.
func (l *loop) runHedges() (dueTime time.Time) {
	q, now, count := &l.hedges, time.Now(), 0
	for ; count < len(q.waiting); count++ {
		pending := q.waiting[count]
		if !pending.replica.group.IsHedgePending(pending.hedge) {
			continue
		}
		if now.Before(pending.dueTime) {
			dueTime = pending.dueTime
			break
		}
		l.metrics.hedges.Inc()
		pending.replica.group.FlushStandby()
		l.runEffects(pending.replica)
	}
	q.waiting = slices.Delete(q.waiting, 0, count)
	return dueTime
}
