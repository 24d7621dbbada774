package recoveryplan

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// hasCandidate reports whether member has a candidate that satisfies isCounted. A node is not enough: it may
// have lost the replica, or have an earlier one.
func (p *part) hasCandidate(member *pb.Member, isCounted func(*candidate) bool) bool {
	return slices.ContainsFunc(p.candidates, func(c *candidate) bool {
		return c.report.NodeId == member.NodeId && c.Applied.FindMemberOnNode(member.NodeId).GetReplicaId() == member.ReplicaId && isCounted(c)
	})
}

// hasQuorum requires a quorum in every configuration that the source's log may have committed an entry in. For the right
// side of an unapplied split, those are the parent's up to the split: a later move concerns only the left side.
func (p *part) hasQuorum(isCounted func(*candidate) bool) bool {
	return !slices.ContainsFunc(p.source.listDescriptors(), func(descriptor *pb.Descriptor) bool {
		return !descriptor.HasQuorum(func(member *pb.Member) bool { return p.hasCandidate(member, isCounted) })
	})
}

func (p *part) classifyQuorum() pb.Quorum {
	switch {
	case p.source == nil:
		return pb.Quorum_QUORUM_NONE
	case p.isForked || p.source.isRetained() || p.source.lacks(p.committed) || !p.hasQuorum(p.hasAcknowledgedEntries) || p.haveVotersLostEntries():
		return pb.Quorum_QUORUM_LOST
	}
	return pb.Quorum_QUORUM_PRESENT
}

// hasAcknowledgedEntries reports whether c still has every entry of the source's log that it has acknowledged.
func (p *part) hasAcknowledgedEntries(c *candidate) bool {
	if c.Applied.CountRecoveries() != p.source.Applied.CountRecoveries() {
		return false
	}
	if c.isRetained() {
		// The span has lost its unapplied entries, but has never had a replica of a later right side.
		return c.Applied.PartitionId != p.source.Applied.PartitionId
	}
	return c.State == pb.SpanState_SPAN_STATE_READY || c.State == pb.SpanState_SPAN_STATE_FENCED
}

// haveVotersLostEntries reports whether the source is a learner, and has applied an entry that no present voter has.
// A quorum has acknowledged that entry, so a voter's disk was rolled back.
func (p *part) haveVotersLostEntries() bool {
	hasEntry := func(c *candidate) bool {
		return c.Applied.PartitionId == p.source.Applied.PartitionId && c.LastIndex >= p.source.AppliedIndex
	}
	return !slices.ContainsFunc(p.source.Applied.ListVoters(), func(voter *pb.Member) bool { return p.hasCandidate(voter, hasEntry) })
}

// canServe reports whether the part needs no recovery.
func (p *part) canServe() bool {
	if p.committed.IsAbandoned() {
		return true
	}
	if p.source == nil || p.isForked || p.source.isRetained() || p.source.lacks(p.committed) || p.haveVotersLostEntries() {
		return false
	}
	return p.hasQuorum(func(c *candidate) bool { return c.State == pb.SpanState_SPAN_STATE_READY && p.isReplicaOfSource(c) }) || p.hasEveryVoter()
}

// isReplicaOfSource reports whether c is a replica of the source's partition, or becomes one by applying its own log.
func (p *part) isReplicaOfSource(c *candidate) bool {
	partitionID := p.source.Applied.PartitionId
	return c.Applied.CountRecoveries() == p.source.Applied.CountRecoveries() &&
		slices.ContainsFunc(c.listDescriptors(), func(descriptor *pb.Descriptor) bool { return descriptor.PartitionId == partitionID })
}

// hasEveryVoter reports whether the replicas pass their fences without evidence, because every voter answers.
func (p *part) hasEveryVoter() bool {
	canAnswer := func(c *candidate) bool {
		return !c.isRetained() && c.State != pb.SpanState_SPAN_STATE_DIFFERENT && p.isReplicaOfSource(c)
	}
	for _, descriptor := range p.source.listDescriptors() {
		for _, member := range descriptor.Members {
			isAwaited := member.Role != pb.Role_ROLE_LEARNER || descriptor.Move.IsRemoved(member.ReplicaId)
			isSoleVoter := descriptor.HasQuorum(func(other *pb.Member) bool { return other == member })
			if isSoleVoter || (isAwaited && !p.hasCandidate(member, canAnswer)) {
				return false
			}
		}
	}
	return true
}
