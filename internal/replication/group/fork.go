package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// A partition has forked if a leader lacks an entry that another replica has committed. That takes a voter that has
// forgotten entries without a sign, as after a resume from a memory image. Both histories may have acknowledged
// writes, and Raft's terms do not say which one clients have built on. So every member stops, and `cluster recover` chooses.

// contradictsCommittedEntry reports whether the sender of an append was elected without an entry that this replica
// has committed. Raft would acknowledge such an append unread.
func (g *Group) contradictsCommittedEntry(message *raftpb.Message) bool {
	if message.GetIndex() > g.commitIndex || message.GetTerm() < g.term {
		return false
	}
	return g.isContradictedBy(fence.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}) ||
		slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool { return g.isContradictedBy(getEntryID(entry)) })
}

// isContradictedBy reports whether this replica has committed another entry than id at its index.
func (g *Group) isContradictedBy(id fence.EntryID) bool {
	if id.Index > g.commitIndex {
		return false
	}
	if truncatedIndex := g.log.getFirstIndex() - 1; id.Index < truncatedIndex {
		// Terms never fall within a log.
		truncatedTerm, _ := g.log.Term(truncatedIndex) // The log keeps that term.
		return id.Term > truncatedTerm
	}
	return !g.log.hasEntry(id)
}

// IsContradictedBySnapshot reports whether snapshot, a state of the partition, lacks an entry that this replica has committed.
// lacksAppliedWrites is true if the history of snapshot lacks a write that the replica has applied.
func (g *Group) IsContradictedBySnapshot(snapshot *statemachine.State, lacksAppliedWrites bool) bool {
	descriptor, id := snapshot.Descriptor(), fence.EntryID{Term: snapshot.AppliedTerm(), Index: snapshot.AppliedIndex()}
	lacksAppliedEntries := id.Index >= g.commitIndex && (lacksAppliedWrites || descriptor.Epoch < g.descriptor.Epoch)
	return g.IsMemberOf(descriptor) && (lacksAppliedEntries || g.isContradictedBy(id))
}

// AnnounceFork tells the other members that this replica stops because it has met another history.
func (g *Group) AnnounceFork() { g.sendToOtherMembers(NewForkNotice()) }

// NewForkNotice returns the answer of a replica that has stopped because it has met another history.
func NewForkNotice() *pb.ReplicaControl {
	return &pb.ReplicaControl{Kind: &pb.ReplicaControl_Fork{Fork: &pb.Empty{}}}
}
