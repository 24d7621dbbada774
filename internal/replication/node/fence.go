package node

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const probeIntervalTicks = 3

// fence keeps a replica out of Raft until it cannot contradict what it may have forgotten.
//
// A disk that was rolled back looks like an ordinary restart, so every replica that starts may
// have lost votes and acknowledged entries. Whatever it promised, it promised to another voter:
//
//  1. Until every other voter that is not lost has answered a probe, it drops all Raft messages.
//  2. It then moves to the largest term among the answers and votes for itself in that term, so
//     it neither votes twice in a term nor acknowledges a deposed leader.
//  3. Until its own log reaches the most up-to-date answer, the floor, it does not campaign and
//     votes only for a candidate that has reached the floor. No committed entry can be lost.
type fence struct {
	stage fenceStage
	// nonce identifies answers given since the fence was raised.
	nonce uint64
	// descriptor is the newest known. An old disk may name voters that have been replaced.
	descriptor *pb.Descriptor
	answers    map[uint64]*pb.ProbeAnswer
	floor      entryID
	// floorIndex bounds the splits that the replica may have applied before it started.
	floorIndex uint64
	probeTick  uint64
}

type fenceStage int

const (
	fenceProbing fenceStage = iota
	fenceCatchingUp
	fenceLifted
)

func (n *Node) newRaisedFence() *fence {
	n.lastID++
	return &fence{nonce: n.nonce + n.lastID, answers: map[uint64]*pb.ProbeAnswer{}}
}

// newLiftedFence is for a replica that has never voted.
func newLiftedFence(floorIndex uint64) *fence {
	return &fence{stage: fenceLifted, floorIndex: floorIndex}
}

// newSplitFence returns the fence of the right side of the split at splitIndex. The right side is
// new to this node only if the split entered the log after the left side's probes were answered.
func (g *group) newSplitFence(splitIndex uint64) *fence {
	if !g.isRecovering() && splitIndex > g.fence.floorIndex {
		return newLiftedFence(0)
	}
	return g.node.newRaisedFence()
}

func (g *group) isRecovering() bool { return g.fence.stage != fenceLifted }

// admitThroughFence reports whether Raft may see message.
func (g *group) admitThroughFence(message *raftpb.Message) bool {
	if g.fence.stage == fenceProbing {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		// The leader's commit index assumes that this log still holds what it acknowledged.
		if g.isRecovering() || message.GetCommit() > g.getLastIndex() {
			message.Commit = nil
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return !g.isRecovering() || !(entryID{message.GetLogTerm(), message.GetIndex()}).isBefore(g.fence.floor)
	case raftpb.MsgTimeoutNow:
		return !g.isRecovering()
	}
	return true
}

func (g *group) tickFence() {
	if g.isRecovering() && g.node.tick >= g.fence.probeTick {
		g.consultDirectory()
		g.advanceFence()
	}
}

// advanceFence evaluates the answers, and sends probes if they are due. Probes continue during the
// catch-up, because a voter that crashes can lose unsynced entries that it had reported.
func (g *group) advanceFence() {
	if g.isStopped || !g.isRecovering() {
		return
	}
	g.fence.observeDescriptor(g.state.Descriptor())
	if g.node.tick >= g.fence.probeTick {
		g.fence.probeTick = g.node.tick + probeIntervalTicks
		for _, voter := range g.listOtherVoters() {
			g.sendControl(voter, &pb.ReplicaControl{Kind: &pb.ReplicaControl_ProbeNonce{ProbeNonce: g.fence.nonce}})
		}
	}
	if len(g.listAwaitedNodes()) > 0 || !g.hasSurvivingQuorum() {
		return
	}
	// A lost voter may have known a newer descriptor. The directory is updated before a loss is known.
	answered := g.fence.descriptor
	if g.consultDirectory(); g.isStopped || g.fence.descriptor != answered {
		return
	}
	term, floor := uint64(0), entryID{}
	for _, voter := range g.listOtherVoters() {
		answer := g.fence.answers[voter.ReplicaId]
		term, g.fence.floorIndex = max(term, answer.Term), max(g.fence.floorIndex, answer.LastIndex)
		if last := (entryID{answer.LastTerm, answer.LastIndex}); floor.isBefore(last) {
			floor = last
		}
	}
	if g.fence.stage == fenceProbing {
		g.fence.stage, g.fence.floor = fenceCatchingUp, floor
		g.fence.floorIndex = max(g.fence.floorIndex, g.getLastIndex())
		g.voteForSelf(term)
		g.replayEarlyVote()
	} else if floor.isBefore(g.fence.floor) {
		g.fence.floor = floor
	}
	g.checkCaughtUp()
}

func (f *fence) observeDescriptor(descriptor *pb.Descriptor) {
	if descriptor.GetEpoch() > f.descriptor.GetEpoch() {
		f.descriptor = descriptor
	}
}

func (g *group) listOtherVoters() []*pb.Member {
	var voters []*pb.Member
	for _, voter := range g.fence.descriptor.ListVoters() {
		if voter.NodeId != g.node.config.NodeID && !g.node.config.Cluster.IsLost(voter.NodeId) {
			voters = append(voters, voter)
		}
	}
	return voters
}

// hasSurvivingQuorum reports whether the voters that are not lost form a quorum. Otherwise the lost
// ones may have been replaced, and nobody whom the fence asks would know by whom.
func (g *group) hasSurvivingQuorum() bool {
	return statemachine.HasQuorum(g.fence.descriptor, func(voter *pb.Member) bool { return !g.node.config.Cluster.IsLost(voter.NodeId) })
}

// probeUnknownSender asks a replica that is newer than the fence's descriptor for a newer one.
func (g *group) probeUnknownSender(received receivedEnvelope) {
	if g.isRecovering() && received.FromReplicaID >= g.fence.descriptor.GetNextReplicaId() {
		g.node.reply(received, &pb.ReplicaControl{Kind: &pb.ReplicaControl_ProbeNonce{ProbeNonce: g.fence.nonce}})
	}
}

// listAwaitedNodes returns the nodes whose answers the fence lacks.
func (g *group) listAwaitedNodes() []uint64 {
	var nodeIDs []uint64
	for _, voter := range g.listOtherVoters() {
		if g.fence.answers[voter.ReplicaId] == nil {
			nodeIDs = append(nodeIDs, voter.NodeId)
		}
	}
	return nodeIDs
}

// voteForSelf moves to term, if it is not behind, with a vote for this replica unless one is stored.
func (g *group) voteForSelf(term uint64) {
	stored := g.log.HardState()
	if term > stored.GetTerm() || term == stored.GetTerm() && stored.GetVote() == raft.None {
		g.log.Append(newHardState(term, g.replicaID, stored.GetCommit()), nil)
		g.requireSync()
		g.restartRaft()
	}
}

// checkCaughtUp lifts the fence once the log has reached the floor.
func (g *group) checkCaughtUp() {
	if g.fence.stage != fenceCatchingUp || g.getLastEntryID().isBefore(g.fence.floor) {
		return
	}
	g.fence = newLiftedFence(g.fence.floorIndex)
	g.logger.Debug("replica has recovered", "term", g.term, "last_index", g.getLastIndex())
	g.node.changes.Notify()
	if g.leaderID == raft.None {
		g.startElection(raft.None)
	}
}

// answerProbe answers even behind its own fence, so that a cluster can restart as a whole. It
// first replays its log, which may hold a newer descriptor.
func (g *group) answerProbe(received receivedEnvelope, nonce uint64) {
	if g.state.AppliedIndex() < g.startCommitIndex {
		return
	}
	last := g.getLastEntryID()
	g.node.reply(received, &pb.ReplicaControl{Kind: &pb.ReplicaControl_ProbeAnswer{ProbeAnswer: &pb.ProbeAnswer{
		Nonce: nonce, Term: g.raft.BasicStatus().GetTerm(), LastTerm: last.term, LastIndex: last.index, Partition: g.state.Descriptor(),
	}}})
	switch {
	case g.isLeader():
		// The next append shows whether the follower still has what it acknowledged.
		g.raft.ReportUnreachable(received.FromReplicaID)
		g.election.needsHeartbeat = true
	case received.FromReplicaID == g.leaderID:
		g.forgetLeader()
	case g.fence.stage == fenceProbing && g.fence.answers[received.FromReplicaID] == nil && g.fence.probeTick < g.node.tick+probeIntervalTicks:
		// The prober has started since the last probe was sent.
		g.fence.probeTick = 0
		g.advanceFence()
	}
}

func (g *group) recordProbeAnswer(replicaID uint64, answer *pb.ProbeAnswer) {
	if !g.isRecovering() || answer.Nonce != g.fence.nonce || answer.Partition.GetPartitionId() != g.partitionID {
		return
	}
	g.fence.answers[replicaID] = answer
	g.observeDescriptor(answer.Partition)
	g.advanceFence()
}

// hasFollowerRegressed reports whether response rejects an entry that its sender acknowledged in
// this term, which happens when the sender's disk was rolled back or its replica was rebuilt.
func (g *group) hasFollowerRegressed(response *raftpb.Message) bool {
	if !response.GetReject() || !g.isLeader() || response.GetTerm() != g.term {
		return false
	}
	return response.GetIndex() <= g.getProgress()[response.GetFrom()].Match
}

// startNewTerm steps down and campaigns, because Raft never lowers a match index within a term.
func (g *group) startNewTerm(regressedReplicaID uint64) {
	g.logger.Warn("a follower has lost acknowledged entries", "follower", regressedReplicaID)
	g.node.metrics.regressedFollowers.Inc()
	g.restartRaft()
	g.campaign()
}
