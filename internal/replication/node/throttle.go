package node

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// Followers may apply followerRateFactor times the bytes that leaders may propose. Their usual
	// ratio is 2, so an evenly overloaded cluster slows its leaders before its followers lag.
	followerRateFactor = 4
	// A follower with more than maxApplyLagSize bytes of committed, unapplied entries withholds its
	// acknowledgement. The leader then sends it at most maxInflightSize more.
	maxApplyLagSize = 4 << 20
)

// throttle slows the writes to a backlogged store, so that the loop never blocks in it. A blocked
// loop sends no heartbeats, and loses its leaderships to nodes that are as overloaded.
type throttle struct {
	// rateLimit is the store's limit in this round, in bytes per second.
	rateLimit  float64
	updateTime time.Time
	// proposals paces what this node's leaders propose, and applies what its followers apply.
	proposals, applies turnQueue
}

// turnQueue is a token bucket whose groups take turns.
type turnQueue struct {
	waiting []*group
	// credit is in bytes. A turn may overdraw it.
	credit float64
}

func (t *throttle) isLimiting() bool { return !math.IsInf(t.rateLimit, 1) }

func (t *throttle) hasDueTurn() bool { return t.proposals.hasDueTurn() || t.applies.hasDueTurn() }

func (q *turnQueue) hasDueTurn() bool { return len(q.waiting) > 0 && q.credit > 0 }

func (q *turnQueue) add(g *group) {
	if !slices.Contains(q.waiting, g) {
		q.waiting = append(q.waiting, g)
	}
}

// runTurns adds elapsed times rateLimit to the credit, and spends it on the waiting groups. runTurn
// returns the bytes that it used.
func (q *turnQueue) runTurns(rateLimit float64, elapsed time.Duration, runTurn func(*group) int) {
	// An otherwise idle loop runs once a tick, so it must be able to spend a tick's credit at once.
	q.credit = min(q.credit+rateLimit*max(elapsed, 1).Seconds(), rateLimit*tickInterval.Seconds())
	turnCount := 0
	for ; turnCount < len(q.waiting) && q.credit > 0; turnCount++ {
		if g := q.waiting[turnCount]; !g.isStopped {
			q.credit -= float64(runTurn(g))
		}
	}
	q.waiting = deleteFirst(q.waiting, turnCount)
}

// advanceThrottle reads the store's limit, and runs the turns that it allows.
func (n *Node) advanceThrottle() {
	t := &n.throttle
	wasLimiting := t.isLimiting()
	if t.rateLimit = n.config.Hooks.LimitWriteRate(n.config.Engine.GetWriteRateLimit()); !wasLimiting && !t.isLimiting() {
		return
	}
	now := time.Now()
	elapsed := now.Sub(t.updateTime)
	t.updateTime = now
	t.proposals.runTurns(t.rateLimit, elapsed, (*group).runProposalTurn)
	t.applies.runTurns(followerRateFactor*t.rateLimit, elapsed, (*group).runApplyTurn)
}

func (g *group) isThrottled() bool {
	return g.node.throttle.isLimiting() && g.partitionID != pb.SystemPartitionID
}

// runProposalTurn leaves a refused proposal to the next tick. Advancing the group would queue it for
// another turn at once, which costs no credit, and so would never let the loop wait.
func (g *group) runProposalTurn() (size int) {
	if term, canPropose := g.prepareProposals(); canPropose {
		size = g.proposeCommand(term)
	}
	if size > 0 {
		g.markDirty()
	}
	return size
}

func (g *group) runApplyTurn() (size int) {
	size = g.held.size
	g.applyHeldEntries()
	return size
}

// applyOrWaitForTurn may stop the group. A leader, or a follower that is about to become one, waits
// only while the store takes nothing: its proposals are paced, and writes wait for its backlog.
func (g *group) applyOrWaitForTurn() {
	t := &g.node.throttle
	isUrgent := g.isLeader() || g.election.takeOver != nil
	if !g.isThrottled() || isUrgent && t.rateLimit > 0 {
		g.applyHeldEntries()
	} else if len(g.held.entries) > 0 {
		t.applies.add(g)
	}
}

// withholdAcknowledgement keeps message for releaseAcknowledgement, and returns true, if apply lags.
// To Raft that is a slow network. Apply needs no acknowledgement, so the lag always ends.
func (g *group) withholdAcknowledgement(message *raftpb.Message) bool {
	if g.withheldAcknowledgement = nil; g.isApplyLagging() {
		g.withheldAcknowledgement = message
	}
	return g.withheldAcknowledgement != nil
}

func (g *group) releaseAcknowledgement() {
	if message := g.withheldAcknowledgement; message != nil {
		g.sendMessage(message)
	}
}

func (g *group) isApplyLagging() bool {
	maxSize := g.node.config.Hooks.GetSize(testhook.ApplyLagSize, maxApplyLagSize)
	return g.log.ExceedsSize(g.state.AppliedIndex()+1, g.commitIndex+1, uint64(maxSize))
}
