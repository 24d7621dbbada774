package node

import (
	"slices"
	"time"

	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/writepolicy"
)

// hedgeMarginShare of the write latency target is how long a follower may take beyond two of the leader's own syncs.
// It may need two, because one that is running does not cover a new append.
const hedgeMarginShare = 0.15

// hedgeQueue holds the writes and read barriers that depend on active followers, oldest first. The loop owns it.
type hedgeQueue struct {
	margin time.Duration
	// unsynced waits for the leader's sync, and then moves to writes.
	unsynced, writes, reads []pendingHedge
	late                    writepolicy.LateFollowers
}

type pendingHedge struct {
	replica *replica
	hedge   group.Hedge
	// time is when the hedge is due, or in hedgeQueue.unsynced when it was added.
	time time.Time
}

func (p *pendingHedge) isPending() bool {
	return p.replica.isRunning() && p.replica.group.IsHedgePending(p.hedge)
}

func (q *hedgeQueue) setTarget(target time.Duration) {
	q.margin = time.Duration(hedgeMarginShare * float64(target))
}

func (q *hedgeQueue) add(r *replica, hedge group.Hedge, now time.Time) {
	if hedge.Index != 0 {
		q.unsynced = append(q.unsynced, pendingHedge{r, group.Hedge{Index: hedge.Index}, now})
	}
	if hedge.ReadRequestID != 0 {
		q.reads = append(q.reads, pendingHedge{r, group.Hedge{ReadRequestID: hedge.ReadRequestID}, now.Add(2 * q.margin)})
	}
}

// startTimers sets the time of each write that the leader has synced. So a slow disk that all nodes share demotes none.
func (q *hedgeQueue) startTimers(now time.Time) {
	count := 0
	for _, pending := range q.unsynced {
		if pending.isPending() {
			if !pending.replica.group.IsHedgeSynced(pending.hedge) {
				break
			}
			pending.time = now.Add(q.margin + min(now.Sub(pending.time), 2*q.margin))
			q.writes = append(q.writes, pending)
		}
		count++
	}
	q.unsynced = slices.Delete(q.unsynced, 0, count)
}

func (l *loop) isLateFollower(nodeID uint64) bool {
	return l.hedges.late.Contains(l.environment.RoundTime, nodeID) || l.health.IsDegraded(nodeID)
}

// runHedges replaces the followers that are late. It returns when the next will be, or the zero time.
func (l *loop) runHedges() (dueTime time.Time) {
	now := time.Now()
	l.hedges.startTimers(now)
	return getEarlierTime(l.runDueHedges(&l.hedges.writes, now), l.runDueHedges(&l.hedges.reads, now))
}

func (l *loop) runDueHedges(queue *[]pendingHedge, now time.Time) (dueTime time.Time) {
	count := 0
	for ; count < len(*queue); count++ {
		pending := &(*queue)[count]
		if !pending.isPending() {
			continue
		}
		if now.Before(pending.time) {
			dueTime = pending.time
			break
		}
		for _, nodeID := range pending.replica.group.ListAwaitedFollowers(pending.hedge) {
			l.replaceFollower(nodeID, now)
		}
		l.runHedge(pending)
	}
	*queue = slices.Delete(*queue, 0, count)
	return dueTime
}

// replaceFollower demotes the node, and hedges everything that waits for it in any partition.
func (l *loop) replaceFollower(nodeID uint64, now time.Time) {
	q := &l.hedges
	isAdded := q.late.Add(now, nodeID)
	if !isAdded {
		return
	}
	for _, queue := range [][]pendingHedge{q.writes, q.reads, q.unsynced} {
		for i := range queue {
			if pending := &queue[i]; slices.Contains(pending.replica.group.ListAwaitedFollowers(pending.hedge), nodeID) {
				l.runHedge(pending)
			}
		}
	}
}

// runHedge also ends pending, whose time says nothing about the followers that become active.
func (l *loop) runHedge(pending *pendingHedge) {
	isPending, hedge := pending.isPending(), pending.hedge
	pending.hedge = group.Hedge{}
	if isPending {
		l.metrics.hedges.Inc()
		pending.replica.group.RunHedge(hedge)
		l.runEffects(pending.replica)
	}
}
