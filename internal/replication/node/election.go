package node

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// A leader with nothing to do sends a Raft heartbeat every idleHeartbeatTicks. That only
	// bounds the effect of a lost notice: failures are detected per node, in peers.go.
	idleHeartbeatTicks = 10 * ticksPerSecond
	leaderTimeoutTicks = 25 * ticksPerSecond

	minElectionTicks     = 2
	electionJitterTicks  = 3
	maxElectionDoublings = 3
)

// election holds a group's timers. Followers never tick Raft, and leaders tick it only when a
// follower needs attention.
type election struct {
	// campaignTick is when a group without a leader campaigns next.
	campaignTick, lastCampaignTick uint64
	attemptCount                   int
	// contactTick is when a follower last heard from its leader.
	contactTick uint64
	// hasActivity is true if the leader's followers may be behind.
	hasActivity    bool
	needsHeartbeat bool
	// tickLastIndex is the leader's last index at its previous tick.
	tickLastIndex uint64
	// transferTick is when the leader last started a leadership transfer.
	transferTick uint64
	// takeOver is the leader's request that this follower campaign.
	takeOver *raftpb.Message
}

// takeOverLeadership passes a pending request on once the log is applied. Raft ignores it while a
// membership change is committed and not applied, which is the usual state during a move.
func (g *group) takeOverLeadership() {
	if message := g.election.takeOver; message != nil && g.state.AppliedIndex() >= g.commitIndex {
		g.election.takeOver = nil
		g.stepRaft(message)
	}
}

// setLeader records Raft's term and leader.
func (g *group) setLeader(term, leaderID uint64) {
	if term == g.term && leaderID == g.leaderID {
		return
	}
	g.term, g.leaderID, g.election.takeOver, g.withheldAcknowledgement = term, leaderID, nil, nil
	for _, other := range g.links {
		other.heldAppend, other.acknowledgedIndex = nil, 0
	}
	if g.partitionID == pb.SystemPartitionID {
		systemTerm := uint64(0)
		if g.isLeader() {
			systemTerm = term
		}
		g.node.systemTerm.Store(systemTerm)
	}
	if leaderID == raft.None {
		g.scheduleElection()
		return
	}
	if g.isLeader() {
		g.node.metrics.elections.Inc()
		g.change.progressTick = g.node.tick
	}
	g.election.attemptCount, g.election.contactTick = 0, g.node.tick
	g.barriers.requestedID = 0 // Raft drops read requests when the leader changes.
	g.publishRoute()
	g.markDirty()
}

func (g *group) tickElection() {
	switch {
	case g.isStopped:
	case g.isLeader():
		g.tickLeader()
	case g.leaderID != raft.None:
		if g.node.tick-g.election.contactTick > leaderTimeoutTicks || g.isLeaderSuspected() {
			g.forgetLeader()
		}
	case g.node.tick >= g.election.campaignTick:
		g.consultDirectory()
		g.campaign()
	}
}

// isLeaderSuspected detects what handlePeerFailure misses: a leader whose message Raft took in the
// round in which its node failed, before leaderID was updated.
func (g *group) isLeaderSuspected() bool {
	leader := g.links[g.leaderID]
	return leader != nil && g.node.getPeer(leader.nodeID).isSuspected
}

func (g *group) scheduleElection() {
	jitter := rand.Uint64N(electionJitterTicks << min(g.election.attemptCount, maxElectionDoublings))
	g.election.campaignTick = g.node.tick + minElectionTicks + jitter
}

// startElection campaigns at once on the first live voter other than formerLeaderID. The others
// wait for a timeout, so that votes are not split.
func (g *group) startElection(formerLeaderID uint64) {
	g.election.attemptCount = 0
	g.scheduleElection()
	for _, voter := range g.state.Descriptor().ListVoters() {
		if voter.ReplicaId == g.replicaID {
			g.campaign()
		}
		if voter.ReplicaId != formerLeaderID && g.node.isAlive(voter) {
			return
		}
	}
}

func (g *group) campaign() {
	if g.isStopped {
		return
	}
	g.scheduleElection()
	g.election.attemptCount++
	if g.isRecovering() || g.node.isUnfitToLead() {
		return
	}
	if g.state.Descriptor().FindMember(g.replicaID).GetRole() == pb.Role_ROLE_LEARNER {
		// A learner cannot campaign. A probe gets it a heartbeat, or the notice of its removal.
		for _, voter := range g.state.Descriptor().ListVoters() {
			g.sendControl(voter, &pb.ReplicaControl{Kind: &pb.ReplicaControl_ProbeNonce{}})
		}
		return
	}
	g.election.lastCampaignTick = g.node.tick
	_ = g.raft.Campaign() // Raft returns no error for this local message.
	g.markDirty()
}

// forgetLeader lets the group vote at once, and starts an election.
func (g *group) forgetLeader() {
	formerLeaderID := g.leaderID
	g.clearLeader()
	g.startElection(formerLeaderID)
	g.replayEarlyVote()
}

func (g *group) clearLeader() {
	_ = g.raft.ForgetLeader() // Raft returns no error for this local message.
	g.markDirty()
}

func (g *group) recordLeaderContact(message *raftpb.Message) {
	if message.GetTerm() >= g.term {
		g.election.contactTick = g.node.tick
	}
}

// admitPreVote reports whether Raft may see a pre-vote request. With one of three voters gone, the
// other two must agree, so it removes each reason for which they would wait for a timeout.
func (g *group) admitPreVote(received receivedEnvelope) bool {
	request, status := received.Raft, g.raft.BasicStatus()
	own, offered := g.getLastEntryID(), entryID{request.GetLogTerm(), request.GetIndex()}
	switch {
	case g.isLeader():
		g.election.needsHeartbeat = true
	case request.GetFrom() == status.Lead:
		g.clearLeader()
	case status.Lead != raft.None:
		// Raft ignores the request, but this node may be about to suspect the leader too.
		g.node.keepEarlyVote(received)
	case request.GetTerm() <= status.GetTerm():
	case offered.isBefore(own) && g.election.attemptCount == 0:
		g.campaign()
	case offered == own && status.RaftState == raft.StatePreCandidate:
		// If two simultaneous candidates granted each other's requests, each would vote for itself.
		return request.GetFrom() < g.replicaID || g.node.tick > g.election.lastCampaignTick+1
	}
	return true
}

func (g *group) handlePeerFailure(nodeID uint64) {
	if leader := g.links[g.leaderID]; leader != nil && leader.nodeID == nodeID {
		g.forgetLeader()
	} else if member := g.state.Descriptor().FindMemberOnNode(nodeID); member != nil && g.isLeader() {
		g.raft.ReportUnreachable(member.ReplicaId)
		g.election.hasActivity = true
	}
}

func (g *group) handlePeerReturn() {
	g.election.hasActivity, g.election.attemptCount = true, 0
	if g.leaderID == raft.None && g.election.campaignTick > g.node.tick+minElectionTicks+electionJitterTicks {
		g.scheduleElection()
	}
	if g.fence.stage == fenceProbing {
		g.fence.probeTick = 0
		g.advanceFence()
	}
}
