package fence

import (
	"cmp"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// Answer is the state of another member at a time after the fence became active.
type Answer struct {
	ReplicaID uint64
	Term      uint64
	Last      EntryID
	// Descriptor reflects every entry that the member knows to be committed. It is nil if the
	// member's node has never held the replica.
	Descriptor *pb.Descriptor
	// Stamp is what the member's node stores for this node. It is nil if that node runs a release
	// without stamps.
	Stamp *pb.Stamp
}

// rule is one of the conditions in the package comment.
type rule int

const (
	ruleNone rule = iota
	ruleIntact
	ruleAllVoters
	ruleCovered
)

// RecordAnswer takes the answer to a probe.
func (f *Fence) RecordAnswer(answer Answer) {
	if !f.IsActive() {
		return
	}
	f.answers = slices.DeleteFunc(slices.Clone(f.answers), func(earlier Answer) bool { return earlier.ReplicaID == answer.ReplicaID })
	f.answers = append(f.answers, answer)
	slices.SortFunc(f.answers, func(a, b Answer) int { return cmp.Compare(a.ReplicaID, b.ReplicaID) })
	f.ObserveDescriptor(answer.Descriptor)
}

// ForgetAnswer makes a member that has failed count as silent again, if the replica, whose log ends at
// last, has yet to catch up to it. The log that it must reach changes only once a rule holds again.
func (f *Fence) ForgetAnswer(member *pb.Member, last EntryID) {
	if index := f.findAnswerIndex(member); f.stage == stageCatchingUp && index >= 0 && last.IsBefore(f.answers[index].Last) {
		f.answers = slices.Delete(slices.Clone(f.answers), index, index+1)
	}
}

func (f *Fence) findAnswerIndex(member *pb.Member) int {
	return slices.IndexFunc(f.answers, func(answer Answer) bool { return answer.ReplicaID == member.ReplicaId })
}

// findAnswer returns the answer of member, or nil if it has given none that counts.
func (f *Fence) findAnswer(member *pb.Member, state *lineage.State) *Answer {
	index := f.findAnswerIndex(member)
	// A fork that has relied on an exclusion is unknown to the excluded node.
	if index < 0 || state.IsExcluded(member.NodeId, f.descriptor) {
		return nil
	}
	answer := &f.answers[index]
	isMissingVoter := answer.Descriptor == nil && member.Role != pb.Role_ROLE_LEARNER
	mayKnowFork := answer.Stamp != nil && !state.IsCurrent(answer.Stamp)
	if isMissingVoter || mayKnowFork {
		return nil
	}
	return answer
}

func (f *Fence) findSatisfiedRule(state *lineage.State) rule {
	isSilent := func(member *pb.Member) bool { return member.NodeId != f.nodeID && f.findAnswer(member, state) == nil }
	storesStamp := func(member *pb.Member) bool {
		answer := f.findAnswer(member, state)
		return member.NodeId == f.nodeID || (answer != nil && answer.Stamp != nil)
	}
	isCovered := func(member *pb.Member) bool { return state.IsCoveredSince(f.completeSequence, member.NodeId) }
	lacksEvidence := func(member *pb.Member) bool { return !storesStamp(member) && !isCovered(member) }
	// A demoted replica may not know of its demotion, and could be elected with the vote of a clone.
	isSilentVoter := func(member *pb.Member) bool {
		isDemoted := f.descriptor.Move.IsRemoved(member.ReplicaId)
		return (member.Role != pb.Role_ROLE_LEARNER || isDemoted) && isSilent(member)
	}
	hasStampQuorum := statemachine.HasQuorum(f.descriptor, storesStamp)
	switch {
	case hasStampQuorum && state.IsIntactSince(f.completeSequence):
		return ruleIntact
	case f.IsSoleVoter(), f.AwaitsDirectory && f.IsProbing():
		return ruleNone
	case !slices.ContainsFunc(f.descriptor.Members, isSilentVoter):
		return ruleAllVoters
	case hasStampQuorum && !slices.ContainsFunc(f.descriptor.Members, lacksEvidence):
		return ruleCovered
	}
	return ruleNone
}

// IsSoleVoter reports whether the replica is a quorum by itself.
func (f *Fence) IsSoleVoter() bool {
	return f.descriptor.HasQuorum(func(member *pb.Member) bool { return member.NodeId == f.nodeID })
}
