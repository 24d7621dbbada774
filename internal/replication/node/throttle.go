package node

import (
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/replication/group"
)

// Followers may apply followerRateFactor times the bytes that leaders may propose. Their usual
// ratio is 2, so an evenly overloaded cluster slows its leaders before its followers lag.
const followerRateFactor = 4

// throttle slows the writes to a backlogged store, so that they settle at the rate of its
// compactions instead of stopping abruptly.
type throttle struct {
	// rateLimit is the store's limit in this round, in bytes per second.
	rateLimit  float64
	updateTime time.Time
	// proposals paces what this node's leaders propose, and applies what its followers apply.
	proposals, applies roundRobinLimiter
}

func newThrottle() throttle {
	return throttle{
		rateLimit: math.Inf(1),
		proposals: roundRobinLimiter{admit: (*group.Group).AdmitProposal},
		applies:   roundRobinLimiter{admit: (*group.Group).AdmitApply},
	}
}

func (t *throttle) isLimiting() bool { return !math.IsInf(t.rateLimit, 1) }

func (t *throttle) getStoreLoad() group.StoreLoad {
	switch {
	case !t.isLimiting():
		return group.StoreUnlimited
	case t.rateLimit > 0:
		return group.StoreLimited
	}
	return group.StoreStalled
}

// setRateLimit adds the tokens for the time since the last call.
func (t *throttle) setRateLimit(rateLimit float64) {
	wasLimiting := t.isLimiting()
	t.rateLimit = rateLimit
	if !wasLimiting && !t.isLimiting() {
		return
	}
	now := time.Now()
	elapsed := now.Sub(t.updateTime)
	t.updateTime = now
	t.proposals.addTokens(rateLimit, elapsed)
	t.applies.addTokens(followerRateFactor*rateLimit, elapsed)
}

func (t *throttle) hasWaiting() bool { return len(t.proposals.waiting)+len(t.applies.waiting) > 0 }

func (t *throttle) canAdmit() bool { return t.proposals.canAdmit() || t.applies.canAdmit() }

func (t *throttle) admitWaiting(runEffects func(*replica)) {
	t.proposals.admitWaiting(runEffects)
	t.applies.admitWaiting(runEffects)
}

// roundRobinLimiter is a token bucket that admits the waiting replicas in order.
type roundRobinLimiter struct {
	// admit returns the bytes that the group has used.
	admit   func(*group.Group) int
	waiting []*replica
	// tokens is in bytes. An admission may make it negative.
	tokens float64
}

func (q *roundRobinLimiter) add(r *replica) {
	if !slices.Contains(q.waiting, r) {
		q.waiting = append(q.waiting, r)
	}
}

// addTokens permits a burst of one tick, because an otherwise idle loop runs only that often.
func (q *roundRobinLimiter) addTokens(rateLimit float64, elapsed time.Duration) {
	q.tokens = min(q.tokens+rateLimit*max(elapsed, 1).Seconds(), rateLimit*group.TickInterval.Seconds())
}

func (q *roundRobinLimiter) canAdmit() bool { return len(q.waiting) > 0 && q.tokens > 0 }

func (q *roundRobinLimiter) admitWaiting(runEffects func(*replica)) {
	count := 0
	for ; count < len(q.waiting) && q.tokens > 0; count++ {
		if r := q.waiting[count]; r.isRunning() {
			q.tokens -= float64(q.admit(r.group))
			runEffects(r)
		}
	}
	q.waiting = slices.Delete(q.waiting, 0, count)
}
