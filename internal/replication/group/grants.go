package group

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// maxGrantCount lets every segment of one job write to a partition at once. A further grant evicts the oldest.
const maxGrantCount = limits.MaxSegmentCount

// grantTable holds the tokens that a leader has issued in one term. It is in memory only, so a change of
// the leader, a restart, a restore and a recovery all forget it, and the right side of a split starts
// without it. A write with a forgotten token is refused, which costs its writer only a new request.
type grantTable struct {
	term   uint64
	grants []grant
}

type grant struct {
	scope, processID uint64
	// previous stays valid, so that a renewal fails no write in flight.
	latest, previous grantToken
}

type grantToken struct {
	value      uint64
	expiryTime time.Time
}

// open returns a new token for the process of request, and revokes those of any other process of its scope.
// It extends no token, so a late request of a process that has ended keeps none of its writes valid.
func (t *grantTable) open(request *pb.GrantRequest, random *rand.Rand, now time.Time) (token uint64) {
	opened := grant{scope: request.Scope, processID: request.ProcessId}
	opened.latest = grantToken{value: max(random.Uint64(), pb.NoGrantToken+1), expiryTime: now.Add(pb.GrantLifetime)}
	index := slices.IndexFunc(t.grants, func(g grant) bool { return g.scope == request.Scope })
	if index >= 0 && t.grants[index].processID == request.ProcessId {
		opened.previous = t.grants[index].latest
	}
	if index >= 0 || len(t.grants) == maxGrantCount {
		t.grants = slices.Delete(t.grants, max(index, 0), max(index, 0)+1)
	}
	t.grants = append(t.grants, opened)
	return opened.latest.value
}

func (t *grantTable) hasToken(token uint64, now time.Time) bool {
	isValid := func(issued grantToken) bool { return issued.value == token && now.Before(issued.expiryTime) }
	return slices.ContainsFunc(t.grants, func(g grant) bool { return isValid(g.latest) || isValid(g.previous) })
}

// applyGrants precedes each proposal of term. It opens the queued grants, and then fails the queued writes without a
// valid token. So no write with a revoked token follows the entry of the request that revoked it.
func (g *Group) applyGrants(term uint64) {
	now := g.environment.RoundTime
	if g.grants.term != term {
		g.grants = grantTable{term: term}
	}
	for _, write := range g.proposals.queued {
		// A request that has waited in the queue keeps its token, unless another one has revoked that.
		if request := write.Request.GrantRequest; request != nil && !g.grants.hasToken(write.GrantToken, now) {
			write.GrantToken = g.grants.open(request, g.environment.Random, now)
		}
	}
	g.proposals.queued = slices.DeleteFunc(g.proposals.queued, func(write *Write) bool {
		if write.GrantToken == 0 || write.Request.GrantRequest != nil || g.grants.hasToken(write.GrantToken, now) {
			return false
		}
		refusal := pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the leader of partition %d in term %d has no grant for the write", g.partitionID, term)
		refusal.IsGrantMissing = true
		g.effects.failWrites(refusal, write)
		return true
	})
}
