package group

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
)

// setLeader records Raft's term and leader.
func (g *Group) setLeader(term, leaderID uint64) {
	if term == g.term && leaderID == g.leaderID {
		return
	}
	if leaderID != raft.None || g.leaderID != raft.None {
		g.effects.addEvent(LeaderChanged)
	}
	g.term, g.leaderID = term, leaderID
	g.election.pendingTimeoutNow = nil
	g.remotes.resetReplication()
	g.standby = standbyState{}
	g.syncedIndex, g.move.confirmableLearnerID = g.commitIndex, 0
	if leaderID == raft.None {
		g.election.schedule(g.environment)
		return
	}
	if g.IsLeader() {
		g.effects.addEvent(ElectionWon)
		g.move.recordProgress(g.environment.Tick)
	}
	g.election.recordLeader(g.environment.Tick)
	g.reads.abandonRequest() // Raft drops read requests when the leader changes.
	g.effects.NeedsAdvance = true
}

func (g *Group) tickElection() {
	switch {
	case g.isStopped:
	case g.IsLeader():
		g.tickLeader()
	case g.leaderID != raft.None:
		if g.election.hasLeaderTimedOut(g.environment.Tick) || g.isLeaderSuspected() {
			g.forgetLeader()
		}
	case g.environment.Tick >= g.election.campaignTick:
		g.CheckMembership()
		g.Campaign()
	}
}

// isLeaderSuspected detects what HandlePeerFailure misses: a leader whose message Raft took just
// before its node failed, and before Advance updated leaderID.
func (g *Group) isLeaderSuspected() bool {
	return g.environment.Peers.IsSuspected(g.getLeaderNodeID())
}

// startElection campaigns at once on one voter. The others wait for a timeout, so that votes are not split.
func (g *Group) startElection(formerLeaderID uint64) {
	g.election.attemptCount = 0
	g.election.schedule(g.environment)
	if g.findFirstCandidate(formerLeaderID) == g.replicaID {
		g.Campaign()
	}
}

// findFirstCandidate returns the first live voter other than formerLeaderID, and prefers one that is not degraded.
func (g *Group) findFirstCandidate(formerLeaderID uint64) (replicaID uint64) {
	for _, voter := range g.descriptor.ListVoters() {
		switch {
		case voter.ReplicaId == formerLeaderID || !g.environment.isAlive(voter):
		case g.environment.IsDegraded == nil || !g.environment.IsDegraded(voter.NodeId):
			return voter.ReplicaId
		default:
			replicaID = cmp.Or(replicaID, voter.ReplicaId)
		}
	}
	return replicaID
}

// Campaign starts an election if the replica may lead, and schedules the next attempt.
func (g *Group) Campaign() {
	if g.isStopped {
		return
	}
	if g.mayHaveUnappliedConfChange() {
		g.election.campaignTick = g.environment.Tick + 1
		return
	}
	g.election.schedule(g.environment)
	g.election.attemptCount++
	if g.IsRecovering() || g.environment.MustTransferLeadership {
		return
	}
	if g.descriptor.FindMember(g.replicaID).GetRole() == pb.Role_ROLE_LEARNER {
		// A learner cannot campaign. A probe gets it a heartbeat, or the notice of its removal.
		for _, voter := range g.descriptor.ListVoters() {
			g.sendProbe(voter.NodeId, voter.ReplicaId, 0)
		}
		return
	}
	g.election.lastCampaignTick = g.environment.Tick
	g.log.access = accessToCampaign
	_ = g.raft.Campaign() // Raft returns no error for this local message.
	g.log.access = accessToSend
	g.effects.NeedsAdvance = true
}

// mayHaveUnappliedConfChange reports whether a committed membership change may not have been
// applied. A replica must not campaign then. accessToCampaign relies on this check.
func (g *Group) mayHaveUnappliedConfChange() bool {
	status := g.raft.BasicStatus()
	return status.Applied < min(status.GetCommit(), g.log.confChangeBound)
}

// stepPendingTimeoutNow passes the leader's request on once the log is applied. Raft ignores it
// while a membership change is committed and not applied, which is the usual state during a move.
func (g *Group) stepPendingTimeoutNow() {
	message := g.election.pendingTimeoutNow
	if message == nil {
		return
	}
	if status := g.raft.BasicStatus(); status.Applied >= status.GetCommit() {
		g.election.pendingTimeoutNow = nil
		g.stepRaft(message)
	}
}

// forgetLeader lets the group vote at once, and starts an election.
func (g *Group) forgetLeader() {
	g.clearLeader()
	g.startElection(g.leaderID)
	g.replayBufferedPreVote()
}

func (g *Group) clearLeader() {
	_ = g.raft.ForgetLeader() // Raft returns no error for this local message.
	g.effects.NeedsAdvance = true
}

func (g *Group) replayBufferedPreVote() {
	received, isValid := g.election.takeBufferedPreVote(g.environment.Tick)
	if isValid {
		g.receiveRaftMessage(received)
	}
}

func (g *Group) recordLeaderContact(message *raftpb.Message) {
	if message.GetTerm() >= g.term {
		g.election.contactTick = g.environment.Tick
	}
}

// receivePreVote removes each reason for which two voters would wait for a timeout. With one of
// three voters gone, the other two must agree.
func (g *Group) receivePreVote(received Received) {
	request, status := received.Raft, g.raft.BasicStatus()
	own, offered := g.log.getLastEntryID(), fence.EntryID{Term: request.GetLogTerm(), Index: request.GetIndex()}
	switch {
	case g.IsLeader():
		g.heartbeat.isRequested = true
	case request.GetFrom() == status.Lead:
		g.clearLeader()
	case status.Lead != raft.None:
		// Raft ignores the request, but this node may be about to suspect the leader too.
		g.election.bufferPreVote(received)
	case request.GetTerm() <= status.GetTerm():
	case offered.IsBefore(own) && g.election.attemptCount == 0:
		g.Campaign()
	case offered == own && status.RaftState == raft.StatePreCandidate:
		// If two simultaneous candidates granted each other's requests, each would vote for itself.
		isSimultaneous := g.environment.Tick <= g.election.lastCampaignTick+1
		if isSimultaneous && request.GetFrom() > g.replicaID {
			return
		}
	}
	g.stepRaft(request)
}

// HandlePeerFailure reports that Peers has begun to suspect the node.
func (g *Group) HandlePeerFailure(nodeID uint64) {
	if g.getLeaderNodeID() == nodeID {
		g.forgetLeader()
	} else if member := g.descriptor.FindMemberOnNode(nodeID); member != nil && g.IsLeader() {
		g.Expedite()
		g.raft.ReportUnreachable(member.ReplicaId)
		g.heartbeat.hasActivity = true
	}
}

// HandleUnresponsivePeer reports that the node has probably failed. That is enough to replace a leader,
// which takes the agreement of a majority, and changes nothing else.
func (g *Group) HandleUnresponsivePeer(nodeID uint64) {
	if g.getLeaderNodeID() == nodeID {
		g.forgetLeader()
	}
}

// getLeaderNodeID returns 0 without a leader.
func (g *Group) getLeaderNodeID() uint64 {
	if leader := g.remotes.find(g.leaderID); leader != nil {
		return leader.nodeID
	}
	return 0
}

// HandlePeerReturn reports that Peers has ceased to suspect the node.
func (g *Group) HandlePeerReturn(nodeID uint64) {
	if g.descriptor.FindMemberOnNode(nodeID) == nil {
		return
	}
	g.heartbeat.hasActivity = true
	g.election.resetBackoff(g.environment)
	if g.fence.IsProbing() {
		g.sendProbes()
	}
}
