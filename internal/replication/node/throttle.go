package node

import (
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/tokenbucket"
	"github.com/telwick/telwick/internal/replication/group"
)

// Followers may apply followerRateFactor times the bytes that leaders may propose. Their usual
// ratio is 2, so an evenly overloaded cluster slows its leaders before its followers lag.
const followerRateFactor = 4

// smallWriteShare is the part of the rate up to which small writes overtake large ones.
const smallWriteShare = 0.5

// throttle slows the writes to a backlogged store, so that they settle at the rate of its
// compactions instead of stopping abruptly.
type throttle struct {
	// rateLimit is the store's limit in this round, in bytes per second.
	rateLimit float64
	// proposals paces what this node's leaders propose, and applies what its followers apply.
	proposals  proposalLimiter
	applies    roundRobinLimiter
	hasDelayed bool
}

func newThrottle() throttle {
	// The burst is one tick, because an otherwise idle loop runs only that often.
	bucket := tokenbucket.New(math.Inf(1), group.TickInterval)
	return throttle{
		rateLimit: math.Inf(1),
		proposals: proposalLimiter{
			all:   roundRobinLimiter{admit: (*group.Group).AdmitProposal, bucket: bucket},
			small: roundRobinLimiter{admit: (*group.Group).AdmitSmallProposal, bucket: bucket},
		},
		applies: roundRobinLimiter{admit: (*group.Group).AdmitApply, bucket: bucket},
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

func (t *throttle) setRateLimit(rateLimit, smallRateLimit float64) {
	t.rateLimit = rateLimit
	t.proposals.all.bucket.SetRate(rateLimit)
	t.proposals.small.bucket.SetRate(smallWriteShare * smallRateLimit)
	t.applies.bucket.SetRate(followerRateFactor * rateLimit)
}

// takeHasDelayed reports whether the limit has kept a replica waiting since the last call. The queues alone do not
// show that: under any finite limit, each tick adds the followers, and the same round admits them.
func (t *throttle) takeHasDelayed() (hasDelayed bool) {
	hasDelayed, t.hasDelayed = t.hasDelayed, false
	return hasDelayed
}

func (t *throttle) canAdmit() bool { return t.proposals.canAdmit() || t.applies.canAdmit() }

func (t *throttle) admitWaiting(runEffects func(*replica)) {
	t.proposals.admitWaiting(runEffects)
	t.applies.admitWaiting(runEffects)
	t.hasDelayed = t.hasDelayed || len(t.proposals.all.waiting)+len(t.applies.waiting) > 0
}

// proposalLimiter shares one rate between large and small writes. A large entry leaves all in debt for up to
// seconds, during which small still admits the small writes, and adds them to that debt.
type proposalLimiter struct{ all, small roundRobinLimiter }

func (p *proposalLimiter) add(r *replica) {
	p.all.add(r)
	p.small.add(r)
}

func (p *proposalLimiter) canAdmit() bool { return p.all.canAdmit() || p.small.canAdmit() }

func (p *proposalLimiter) admitWaiting(runEffects func(*replica)) {
	p.all.admitWaiting(runEffects)
	if size := p.small.admitWaiting(runEffects); size > 0 {
		p.all.bucket.Take(time.Now(), size)
	}
}

// roundRobinLimiter is a token bucket that admits the waiting replicas in order.
type roundRobinLimiter struct {
	// admit returns the bytes that the group has used.
	admit   func(*group.Group) int
	waiting []*replica
	bucket  tokenbucket.Bucket
}

func (q *roundRobinLimiter) add(r *replica) {
	if !slices.Contains(q.waiting, r) {
		q.waiting = append(q.waiting, r)
	}
}

func (q *roundRobinLimiter) hasTokens() bool { return q.bucket.GetDelay(time.Now()) == 0 }

func (q *roundRobinLimiter) canAdmit() bool { return len(q.waiting) > 0 && q.hasTokens() }

func (q *roundRobinLimiter) admitWaiting(runEffects func(*replica)) (admittedSize int) {
	count := 0
	for ; count < len(q.waiting) && q.hasTokens(); count++ {
		if r := q.waiting[count]; r.isRunning() {
			size := q.admit(r.group)
			q.bucket.Take(time.Now(), size)
			admittedSize += size
			runEffects(r)
		}
	}
	q.waiting = slices.Delete(q.waiting, 0, count)
	return admittedSize
}
