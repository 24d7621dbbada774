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

// A loop that is itself late by over hedgeGraceTime waits as long again, because the answer may be unread.
const hedgeGraceTime = 200 * time.Microsecond

// hedgeQueue holds the writes and read barriers that depend on active followers, oldest first. The loop owns it.
type hedgeQueue struct {
	margin time.Duration
	// unsynced waits for the leader's sync, and then moves to writes.
	unsynced, writes, reads []pendingHedge
	late                    writepolicy.LateFollowers
	degradedIDs             []uint64
}

type pendingHedge struct {
	replica *replica
	hedge   group.Hedge
	// dueTime is not set in hedgeQueue.unsynced.
	startTime, dueTime time.Time
	isPostponed        bool
}

func (p *pendingHedge) isPending() bool {
	return p.replica.isRunning() && p.replica.group.Replicator().IsHedgePending(p.hedge)
}

func (q *hedgeQueue) setTarget(target time.Duration) {
	q.margin = time.Duration(hedgeMarginShare * float64(target))
}

func (q *hedgeQueue) add(r *replica, hedge group.Hedge, now time.Time) {
	if hedge.Index != 0 {
		q.unsynced = append(q.unsynced, pendingHedge{replica: r, hedge: group.Hedge{Index: hedge.Index}, startTime: now})
	}
	if hedge.ReadRequestID != 0 {
		q.reads = append(q.reads, pendingHedge{replica: r, hedge: group.Hedge{ReadRequestID: hedge.ReadRequestID}, startTime: now, dueTime: now.Add(2 * q.margin)})
	}
}

// startTimers sets the time of each write that the leader has synced. So a slow disk that all nodes share demotes none.
func (q *hedgeQueue) startTimers(now time.Time) {
	count := 0
	for _, pending := range q.unsynced {
		isPending := pending.isPending()
		if isPending && !pending.replica.group.Replicator().IsHedgeSynced(pending.hedge) {
			break
		}
		if isPending {
			pending.dueTime = now.Add(q.margin + min(now.Sub(pending.startTime), 2*q.margin))
			q.writes = append(q.writes, pending)
		} else {
			q.observeAnswers(&pending, now)
		}
		count++
	}
	q.unsynced = slices.Delete(q.unsynced, 0, count)
}

// observeAnswers takes a hedge that is no longer pending.
func (q *hedgeQueue) observeAnswers(finished *pendingHedge, now time.Time) {
	if q.late.IsEmpty() || finished.hedge == (group.Hedge{}) {
		return
	}
	for nodeID := range finished.replica.group.Replicator().ListActiveFollowers {
		q.late.ObserveAnswer(finished.startTime, now, nodeID, finished.hedge.Index != 0)
	}
}

// updateDegradedNodes runs in each tick.
func (l *loop) updateDegradedNodes() {
	l.hedges.degradedIDs = l.hedges.degradedIDs[:0]
	for nodeID := range l.peers.Neighbors {
		if l.health.IsDegraded(nodeID) {
			l.hedges.degradedIDs = append(l.hedges.degradedIDs, nodeID)
		}
	}
}

// runHedges replaces the followers that are late. It returns when the next will be, or the zero time.
func (l *loop) runHedges() (dueTime time.Time) {
	now := time.Now()
	l.hedges.startTimers(now)
	dueTime = getEarlierTime(l.runDueHedges(&l.hedges.writes, now), l.runDueHedges(&l.hedges.reads, now))
	l.environment.LateNodeIDs = l.hedges.late.AppendDemoted(append(l.environment.LateNodeIDs[:0], l.hedges.degradedIDs...), now)
	return dueTime
}

func (l *loop) runDueHedges(queue *[]pendingHedge, now time.Time) (dueTime time.Time) {
	count := 0
	for ; count < len(*queue); count++ {
		pending := &(*queue)[count]
		if !pending.isPending() {
			l.hedges.observeAnswers(pending, now)
			continue
		}
		if !pending.isPostponed && now.Sub(pending.dueTime) > hedgeGraceTime {
			pending.dueTime, pending.isPostponed = now.Add(hedgeGraceTime), true
		}
		if now.Before(pending.dueTime) {
			dueTime = pending.dueTime
			break
		}
		for _, nodeID := range pending.replica.group.Replicator().ListAwaitedFollowers(pending.hedge) {
			l.replaceFollower(nodeID, now, pending.hedge.Index != 0)
		}
		l.runHedge(pending)
	}
	*queue = slices.Delete(*queue, 0, count)
	return dueTime
}

// replaceFollower demotes the node, and hedges everything that waits for it in any partition.
func (l *loop) replaceFollower(nodeID uint64, now time.Time, isWrite bool) {
	q := &l.hedges
	isAdded := q.late.Add(now, nodeID, isWrite)
	if !isAdded {
		return
	}
	for _, queue := range [][]pendingHedge{q.writes, q.reads, q.unsynced} {
		for i := range queue {
			if pending := &queue[i]; slices.Contains(pending.replica.group.Replicator().ListAwaitedFollowers(pending.hedge), nodeID) {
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
		pending.replica.group.Replicator().RunHedge(hedge)
		l.runEffects(pending.replica)
	}
}
