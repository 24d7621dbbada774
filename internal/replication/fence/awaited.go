package fence

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
)

// ListAwaitedNodes returns the nodes that an active fence waits for, which after Advance are at least
// one, unless it only awaits the directory. A sole voter names its own node, since no answer can end its wait.
func (f *Fence) ListAwaitedNodes(state *lineage.State) []uint64 {
	switch {
	case !f.IsActive():
		return nil
	case f.findSatisfiedRule(state) != ruleNone:
		return f.listOtherNodes(func(member *pb.Member) bool {
			index := f.findAnswerIndex(member)
			return index >= 0 && !f.answers[index].Last.IsBefore(f.minLastEntryID)
		})
	case f.IsSoleVoter():
		return []uint64{f.nodeID}
	}
	isSilent := func(member *pb.Member) bool { return f.findAnswer(member, state) == nil }
	needsWitness := f.HasExcludedAnswer(state)
	neededIDs := f.listOtherNodes(func(member *pb.Member) bool {
		isNeeded := needsWitness || !state.IsCoveredSince(f.completeSequence, member.NodeId)
		return isSilent(member) && isNeeded && !f.isAnswerExcluded(member, state)
	})
	if len(neededIDs) > 0 {
		return neededIDs
	}
	// Rule 2 does not hold, so some member is silent, or the directory is unconfirmed.
	return f.listOtherNodes(isSilent)
}

// HasExcludedAnswer reports whether an answer does not count because its member is still excluded.
// That exclusion ends once another voter has stored a new stamp, even one that has answered before.
func (f *Fence) HasExcludedAnswer(state *lineage.State) bool {
	return slices.ContainsFunc(f.descriptor.Members, func(member *pb.Member) bool { return f.isAnswerExcluded(member, state) })
}

func (f *Fence) isAnswerExcluded(member *pb.Member, state *lineage.State) bool {
	return f.findAnswerIndex(member) >= 0 && state.IsExcluded(member.NodeId, f.descriptor)
}

func (f *Fence) listOtherNodes(isListed func(*pb.Member) bool) (nodeIDs []uint64) {
	for _, member := range f.descriptor.Members {
		if member.NodeId != f.nodeID && isListed(member) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}
