package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/replication/fence"
)

// A leader that resumes from a memory image can append new entries at indexes that its term has already used, and Raft takes
// them for the earlier ones. So an append also states the checksum of its previous entry, in the field RejectHint, which Raft
// does not read there. Since every append is checked, an entry with its checksum identifies the log up to it.
const (
	// checksumAbsent is what release 0.3.0 sends.
	checksumAbsent = 0
	// checksumDiscarded stands for an entry of which the log has kept only the term.
	checksumDiscarded = 1
	// checksumFlag is set beside the 32 bits of a checksum.
	checksumFlag = 1 << 32
)

// addPreviousChecksum completes an append that is about to leave.
func (g *Group) addPreviousChecksum(message *raftpb.Message) {
	hint := uint64(checksumDiscarded)
	if checksum, isKnown := g.log.GetChecksum(message.GetIndex(), message.GetLogTerm()); isKnown {
		hint = checksumFlag | uint64(checksum)
	}
	message.RejectHint = &hint
}

// resolveDivergence takes an append before Raft does, and reports whether Raft may have it. It replaces the uncommitted entries
// that differ from the leader's although their terms are equal, and reports a fork if such an entry is committed.
func (g *Group) resolveDivergence(message *raftpb.Message) bool {
	index, entry := g.findDivergence(message)
	if index == 0 {
		return true
	}
	isOfSendersTerm := g.log.hasEntry(fence.EntryID{Term: message.GetTerm(), Index: index})
	switch status := g.raft.BasicStatus(); {
	case message.GetTerm() < status.GetTerm():
		return true
	case isOfSendersTerm && index <= message.GetCommit() && message.GetRejectHint() != checksumAbsent:
		// A leader that has resumed alone commits nothing in its term; see resumeGuard. So either copy may be damaged, and this term goes on.
		g.effects.addEvent(EntryDiffers)
		return true
	case isOfSendersTerm:
		// The sender may be the resumed leader, whose term ends soon, and this replica's entry may have been acknowledged.
		return false
	case index <= status.GetCommit():
		g.effects.addEvent(ForkDetected)
		return false
	case entry == nil:
		// The leader then sends every uncommitted entry, or a snapshot.
		hintTerm, _ := g.log.Term(g.commitIndex) // The log has the term of the commit index.
		g.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(g.replicaID), To: new(message.GetFrom()), Term: new(message.GetTerm()),
			Index: new(message.GetIndex()), Reject: new(true), RejectHint: new(g.commitIndex), LogTerm: &hintTerm,
		})
		return false
	}
	g.log.Append(nil, []*raftpb.Entry{entry})
	g.RequireSync()
	g.restartRaft()
	return true
}

// findDivergence returns the first index of an append at which the log has another entry of the same term, or 0. entry is
// the leader's, or nil for the one before the append. If the leader lacks the checksum of that one, it differs unless it is committed.
func (g *Group) findDivergence(message *raftpb.Message) (index uint64, entry *raftpb.Entry) {
	if !g.log.hasEntry(fence.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}) && message.GetIndex() >= g.log.getFirstIndex() {
		return 0, nil
	}
	checksum, isKnown := g.log.GetChecksum(message.GetIndex(), message.GetLogTerm())
	if hint := message.GetRejectHint(); isKnown && hint != checksumAbsent && hint != checksumFlag|uint64(checksum) {
		if hint != checksumDiscarded || message.GetIndex() > g.raft.BasicStatus().GetCommit() {
			return message.GetIndex(), nil
		}
	}
	for _, entry := range message.Entries {
		if entry.GetIndex() > g.log.getLastIndex() {
			break
		}
		if g.log.HasDifferentData(entry) {
			return entry.GetIndex(), entry
		}
	}
	return 0, nil
}
