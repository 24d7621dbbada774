package group

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const probeIntervalTicks = 3

// Fence keeps a replica out of Raft until it cannot contradict what it may have forgotten.
//
// A disk that was rolled back looks like an ordinary restart, so every replica that starts may
// have lost votes and acknowledged entries. Whatever it promised, it promised to another voter:
//
//  1. Until every other voter that is not lost has answered a probe, it drops all Raft messages.
//  2. It then moves to the largest term among the answers and votes for itself in that term, so
//     it neither votes twice in a term nor acknowledges a deposed leader.
//  3. Until its own log reaches the most up-to-date answer, minLastEntryID, it does not campaign
//     and votes only for a candidate that has reached it. No committed entry can be lost.
type Fence struct {
	stage fenceStage
	// nonce identifies answers given since the fence became active.
	nonce uint64
	// descriptor is the newest known. An old disk may name voters that have been replaced.
	descriptor     *pb.Descriptor
	answers        map[uint64]*pb.ProbeAnswer
	minLastEntryID entryID
	// priorIndexBound bounds the splits that the replica may have applied before it started.
	priorIndexBound uint64
	probeTick       uint64
}

type fenceStage int

const (
	fenceProbing fenceStage = iota
	fenceCatchingUp
	fenceInactive
)

func newActiveFence(nonce uint64) *Fence {
	return &Fence{nonce: nonce, answers: map[uint64]*pb.ProbeAnswer{}}
}

// NewInactiveFence returns the fence of a replica that has never voted.
func NewInactiveFence(priorIndexBound uint64) *Fence {
	return &Fence{stage: fenceInactive, priorIndexBound: priorIndexBound}
}

// newSplitFence returns Config.Fence for the right side of the split at splitIndex. The right side
// is new to this node only if the split entered the log after the left side's probes were answered.
func (f *Fence) newSplitFence(splitIndex uint64) *Fence {
	if !f.isActive() && splitIndex > f.priorIndexBound {
		return NewInactiveFence(0)
	}
	return nil
}

func (f *Fence) isActive() bool { return f.stage != fenceInactive }

func (f *Fence) isProbing() bool { return f.stage == fenceProbing }

func (f *Fence) observeDescriptor(descriptor *pb.Descriptor) {
	if f.isActive() && descriptor.GetEpoch() > f.descriptor.GetEpoch() {
		f.descriptor = descriptor
	}
}

// admitMessage reports whether Raft may see message, which it may change.
func (f *Fence) admitMessage(message *raftpb.Message, lastIndex uint64) bool {
	if f.isProbing() {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		// The leader's commit index assumes that this log still holds what it acknowledged.
		if f.isActive() || message.GetCommit() > lastIndex {
			message.Commit = nil
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return !f.isActive() || !(entryID{message.GetLogTerm(), message.GetIndex()}).isBefore(f.minLastEntryID)
	case raftpb.MsgTimeoutNow:
		return !f.isActive()
	}
	return true
}

func (f *Fence) listOtherVoters(environment *Environment) []*pb.Member {
	var voters []*pb.Member
	for _, voter := range f.descriptor.ListVoters() {
		if voter.NodeId != environment.NodeID && !environment.Directory.IsLost(voter.NodeId) {
			voters = append(voters, voter)
		}
	}
	return voters
}

// listAwaitedNodes returns the nodes whose answers the fence lacks.
func (f *Fence) listAwaitedNodes(environment *Environment) []uint64 {
	var nodeIDs []uint64
	for _, voter := range f.listOtherVoters(environment) {
		if f.answers[voter.ReplicaId] == nil {
			nodeIDs = append(nodeIDs, voter.NodeId)
		}
	}
	return nodeIDs
}

// hasAllAnswers also requires that the voters that are not lost form a quorum. Otherwise the lost
// ones may have been replaced, and nobody whom the fence asks would know by whom.
func (f *Fence) hasAllAnswers(environment *Environment) bool {
	isSurvivor := func(voter *pb.Member) bool { return !environment.Directory.IsLost(voter.NodeId) }
	return len(f.listAwaitedNodes(environment)) == 0 && statemachine.HasQuorum(f.descriptor, isSurvivor)
}

// evaluateAnswers ends the probing stage, and returns the largest term among the answers.
func (f *Fence) evaluateAnswers(environment *Environment, lastIndex uint64) (term uint64) {
	var newest entryID
	for _, voter := range f.listOtherVoters(environment) {
		answer := f.answers[voter.ReplicaId]
		term, f.priorIndexBound = max(term, answer.Term), max(f.priorIndexBound, answer.LastIndex)
		if last := (entryID{answer.LastTerm, answer.LastIndex}); newest.isBefore(last) {
			newest = last
		}
	}
	if f.isProbing() {
		f.stage, f.minLastEntryID = fenceCatchingUp, newest
		f.priorIndexBound = max(f.priorIndexBound, lastIndex)
	} else if newest.isBefore(f.minLastEntryID) {
		f.minLastEntryID = newest
	}
	return term
}

// Fence returns Config.Fence for the group that replaces this one after a snapshot.
func (g *Group) Fence() *Fence { return g.fence }

// IsRecovering reports whether the fence is active.
func (g *Group) IsRecovering() bool { return g.fence.isActive() }

// MayReplaySplit reports whether the replica may yet apply a split that it applied before it started.
func (g *Group) MayReplaySplit() bool {
	return g.fence.isActive() || g.appliedIndex < min(g.fence.priorIndexBound, g.log.getLastIndex())
}

// admitThroughFence reports whether Raft may see the message. It asks a sender that is newer than
// the fence's descriptor for a newer one.
func (g *Group) admitThroughFence(received Received) bool {
	isAdmitted := g.fence.admitMessage(received.Raft, g.log.getLastIndex())
	if !isAdmitted && received.FromReplicaID >= g.fence.descriptor.GetNextReplicaId() {
		g.sendProbe(received.FromNodeID, received.FromReplicaID, g.fence.nonce)
	}
	return isAdmitted
}

func (g *Group) sendProbe(nodeID, replicaID, nonce uint64) {
	g.sendControl(nodeID, replicaID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_ProbeNonce{ProbeNonce: nonce}})
}

func (g *Group) tickFence() {
	if g.fence.isActive() && g.environment.Tick >= g.fence.probeTick {
		g.CheckMembership()
		g.advanceFence()
	}
}

func (g *Group) repeatProbes() {
	g.fence.probeTick = 0
	g.advanceFence()
}

// advanceFence evaluates the answers, and sends probes if they are due. Probes continue during the
// catch-up, because a voter that crashes can lose unsynced entries that it had reported.
func (g *Group) advanceFence() {
	f := g.fence
	if g.isStopped || !f.isActive() {
		return
	}
	f.observeDescriptor(g.descriptor)
	if g.environment.Tick >= f.probeTick {
		f.probeTick = g.environment.Tick + probeIntervalTicks
		for _, voter := range f.listOtherVoters(g.environment) {
			g.sendProbe(voter.NodeId, voter.ReplicaId, f.nonce)
		}
	}
	if !f.hasAllAnswers(g.environment) {
		return
	}
	// A lost voter may have known a newer descriptor. The directory is updated before a loss is known.
	answered := f.descriptor
	g.CheckMembership()
	if g.isStopped || f.descriptor != answered {
		return
	}
	wasProbing := f.isProbing()
	term := f.evaluateAnswers(g.environment, g.log.getLastIndex())
	if wasProbing {
		g.voteForSelf(term)
		g.replayBufferedPreVote()
	}
	g.deactivateFenceIfCaughtUp()
}

// voteForSelf moves to term, if it is not behind, with a vote for this replica unless one is stored.
func (g *Group) voteForSelf(term uint64) {
	stored := g.log.HardState()
	if term > stored.GetTerm() || (term == stored.GetTerm() && stored.GetVote() == raft.None) {
		g.log.Append(newHardState(term, g.replicaID, stored.GetCommit()), nil)
		g.RequireSync()
		g.restartRaft()
	}
}

func (g *Group) deactivateFenceIfCaughtUp() {
	if g.fence.stage != fenceCatchingUp || g.log.getLastEntryID().isBefore(g.fence.minLastEntryID) {
		return
	}
	g.fence = NewInactiveFence(g.fence.priorIndexBound)
	g.logger.Debug("replica has recovered", "term", g.term, "last_index", g.log.getLastIndex())
	g.effects.addEvent(FenceDeactivated)
	if g.leaderID == raft.None {
		g.startElection(raft.None)
	}
}

// answerProbe answers even behind its own fence, so that a cluster can restart as a whole. It
// first replays its log, which may hold a newer descriptor.
func (g *Group) answerProbe(received Received, nonce uint64) {
	if g.appliedIndex < g.startCommitIndex {
		return
	}
	last := g.log.getLastEntryID()
	g.sendControl(received.FromNodeID, received.FromReplicaID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_ProbeAnswer{ProbeAnswer: &pb.ProbeAnswer{
		Nonce: nonce, Term: g.raft.BasicStatus().GetTerm(), LastTerm: last.term, LastIndex: last.index, Partition: g.descriptor,
	}}})
	switch {
	case g.IsLeader():
		// The next append shows whether the follower still has what it acknowledged.
		g.raft.ReportUnreachable(received.FromReplicaID)
		g.heartbeat.isRequested = true
	case received.FromReplicaID == g.leaderID:
		g.forgetLeader()
	case g.fence.isProbing() && g.fence.answers[received.FromReplicaID] == nil && g.fence.probeTick < g.environment.Tick+probeIntervalTicks:
		// The prober has started since the last probe was sent.
		g.repeatProbes()
	}
}

func (g *Group) recordProbeAnswer(replicaID uint64, answer *pb.ProbeAnswer) {
	if !g.fence.isActive() || answer.Nonce != g.fence.nonce || answer.Partition.GetPartitionId() != g.partitionID {
		return
	}
	g.fence.answers[replicaID] = answer
	g.ObserveDescriptor(answer.Partition)
	g.advanceFence()
}
