package group

import (
	"github.com/telwick/telwick/internal/protocol/pb"
)

// ProposeEmptyBranch proposes, once in a term, an entry that gives every replica a shared head. It does
// nothing unless the group may do so now, so the caller repeats it.
func (g *Group) ProposeEmptyBranch() {
	if !g.isEstablishedLeader() || g.descriptor.IsSystem() || g.emptyBranchTerm == g.term {
		return
	}
	if g.proposeControl(&pb.Command{Time: g.environment.Time, StartsBranch: true}) == nil {
		g.emptyBranchTerm = g.term
	}
}
