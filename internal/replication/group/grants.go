package group

import (
	"math/rand/v2"
	"slices"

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

type grant struct{ scope, processID, token uint64 }

// open returns the token of the process of request, and revokes that of any other process of its scope.
// A process that asks again after a revocation gets a new token, which none of its earlier requests has.
func (t *grantTable) open(request *pb.GrantRequest, random *rand.Rand) (token uint64) {
	index := slices.IndexFunc(t.grants, func(g grant) bool { return g.scope == request.Scope })
	if index >= 0 && t.grants[index].processID == request.ProcessId {
		return t.grants[index].token
	}
	if index >= 0 || len(t.grants) == maxGrantCount {
		t.grants = slices.Delete(t.grants, max(index, 0), max(index, 0)+1)
	}
	token = max(random.Uint64(), pb.NoGrantToken+1)
	t.grants = append(t.grants, grant{request.Scope, request.ProcessId, token})
	return token
}

func (t *grantTable) hasToken(token uint64) bool {
	return slices.ContainsFunc(t.grants, func(g grant) bool { return g.token == token })
}

// applyGrants precedes each proposal of term. It opens the queued grants, and then fails the queued writes without a
// valid token. So no write with a revoked token follows the entry of the request that revoked it.
func (g *Group) applyGrants(term uint64) {
	if g.grants.term != term {
		g.grants = grantTable{term: term}
	}
	for _, write := range g.proposals.queued {
		if request := write.Request.GrantRequest; request != nil {
			write.GrantToken = g.grants.open(request, g.environment.Random)
		}
	}
	g.proposals.queued = slices.DeleteFunc(g.proposals.queued, func(write *Write) bool {
		if write.GrantToken == 0 || write.Request.GrantRequest != nil || g.grants.hasToken(write.GrantToken) {
			return false
		}
		refusal := pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the leader of partition %d in term %d has no grant for the write", g.partitionID, term)
		refusal.IsGrantMissing = true
		g.effects.failWrites(refusal, write)
		return true
	})
}
