package group

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// A leader that resumes from a memory image without a jump of its clock appends new entries at indexes that its term has
// already used, and Raft takes them for the earlier ones. A resume breaks every connection, which gives two defences:
//
//   - The leader counts no response on a new connection until an older one has carried a response too.
//   - A former leader compares its uncommitted entries with those of its successor by their bytes.

// confirmationTicks bounds the wait for an older connection, during which the group may have no quorum.
const confirmationTicks = 5

// resumeGuard belongs to the last term that this process has led.
type resumeGuard struct {
	// returned holds the followers that have reconnected, until another follower responds.
	returned []returnedFollower
	// deadlineTick is when the term ends if returned is not empty.
	deadlineTick uint64
	// term is 0 once a later leader has confirmed or replaced the entries of that term.
	term uint64
	// comparedIndex is an index up to which the entries are not this process's, or equal those of a later leader.
	comparedIndex uint64
}

type returnedFollower struct {
	replicaID uint64
	// lastResponse has a nil Raft until the follower responds.
	lastResponse Received
}

func (r *resumeGuard) findReturned(replicaID uint64) int {
	return slices.IndexFunc(r.returned, func(follower returnedFollower) bool { return follower.replicaID == replicaID })
}

// resetResumeGuard follows each change of the term or the leader.
func (g *Group) resetResumeGuard() {
	g.resume.returned = nil
	if g.IsLeader() {
		g.resume.term, g.resume.comparedIndex = g.term, g.log.getLastIndex()
	}
}

// hasUnbrokenQuorum reports whether a quorum is alive without the followers that have just returned.
func (g *Group) hasUnbrokenQuorum() bool {
	return statemachine.HasQuorum(g.descriptor, func(member *pb.Member) bool {
		return g.environment.isAlive(member) && g.resume.findReturned(member.ReplicaId) < 0
	})
}

// withholdFollower must precede the first message on a new connection with member. A learner counts for no quorum.
func (g *Group) withholdFollower(member *pb.Member) {
	if !g.IsLeader() || member.Role == pb.Role_ROLE_LEARNER || g.resume.findReturned(member.ReplicaId) >= 0 {
		return
	}
	if len(g.resume.returned) == 0 {
		g.resume.deadlineTick = g.environment.Tick + confirmationTicks
	}
	g.resume.returned = append(g.resume.returned, returnedFollower{replicaID: member.ReplicaId})
}

// admitResponse takes a response to an append or a heartbeat, and reports whether Raft may count it.
func (g *Group) admitResponse(received Received) bool {
	if len(g.resume.returned) == 0 || received.Raft.GetTerm() != g.term {
		return true
	}
	if index := g.resume.findReturned(received.FromReplicaID); index >= 0 {
		g.resume.returned[index].lastResponse = received
		return false
	}
	if g.descriptor.FindMember(received.FromReplicaID).GetRole() == pb.Role_ROLE_LEARNER {
		return true // Its connection may be new too.
	}
	returned := g.resume.returned
	g.resume.returned = nil
	for _, follower := range returned {
		if follower.lastResponse.Raft != nil {
			g.receiveRaftMessage(follower.lastResponse)
		}
	}
	return true
}

// tickResumeGuard asks the other followers for a response, or ends the term.
func (g *Group) tickResumeGuard() {
	switch {
	case len(g.resume.returned) == 0:
	case g.environment.Tick >= g.resume.deadlineTick:
		g.endOwnTerm()
	default:
		g.heartbeat.isRequested, g.heartbeat.hasActivity = true, true
	}
}

// compareOwnEntries takes an append before Raft does, and reports whether Raft may have it. It rejects one that
// starts among this process's uncommitted entries, so that the leader sends those, and replaces any that differ.
func (g *Group) compareOwnEntries(message *raftpb.Message) bool {
	guard := &g.resume
	if guard.term == 0 || message.GetTerm() <= guard.term || message.GetTerm() < g.raft.BasicStatus().GetTerm() {
		return true
	}
	guard.comparedIndex = max(guard.comparedIndex, g.commitIndex)
	switch last := g.log.getLastEntryID(); {
	case last.Term != guard.term || last.Index <= guard.comparedIndex:
		guard.term = 0
		return true
	case message.GetIndex() > guard.comparedIndex:
		hintTerm, _ := g.log.Term(guard.comparedIndex) // The log has the term of the commit index.
		g.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(g.replicaID), To: new(message.GetFrom()), Term: new(message.GetTerm()),
			Index: new(message.GetIndex()), Reject: new(true), RejectHint: new(guard.comparedIndex), LogTerm: &hintTerm,
		})
		return false
	case message.GetIndex() < g.raft.BasicStatus().GetCommit() || !g.log.hasEntry(fence.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}):
		return true // Raft appends nothing.
	}
	for _, entry := range message.Entries {
		switch {
		case !g.log.hasEntry(getEntryID(entry)): // Raft replaces the rest.
		case entry.GetIndex() <= guard.comparedIndex:
			continue
		case g.hasEqualEntry(entry):
			guard.comparedIndex = entry.GetIndex()
			continue
		default:
			// No commit has counted these entries, and no other leader knows of them.
			g.log.Append(nil, []*raftpb.Entry{entry})
			g.RequireSync()
			g.restartRaft()
		}
		guard.term = 0
		break
	}
	return true
}

// hasEqualEntry is false if the log's entry is not in memory.
func (g *Group) hasEqualEntry(entry *raftpb.Entry) bool {
	if !g.log.IsCached(entry.GetIndex()) {
		return false
	}
	own, err := g.log.Log.Entries(entry.GetIndex(), entry.GetIndex()+1, math.MaxUint64)
	return err == nil && own[0].GetType() == entry.GetType() && bytes.Equal(own[0].Data, entry.Data)
}
