package group

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// A leader that resumes from a memory image without a jump of its clock would continue its term. A resume breaks
// every connection, so a leader counts no response on a new connection until an older one has carried a response too.

// confirmationTicks bounds the wait for an older connection, during which the group may have no quorum.
const confirmationTicks = 5

// resumeGuard belongs to the term that this process leads.
type resumeGuard struct {
	// returned holds the followers that have reconnected, until another follower responds.
	returned []returnedFollower
	// deadlineTick is when the term ends if returned is not empty.
	deadlineTick uint64
}

type returnedFollower struct {
	replicaID uint64
	// lastResponse has a nil Raft until the follower responds.
	lastResponse Received
}

func (r *resumeGuard) findReturned(replicaID uint64) int {
	return slices.IndexFunc(r.returned, func(follower returnedFollower) bool { return follower.replicaID == replicaID })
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
