package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// This file gives the replica's fence its inputs and performs its steps. Package fence has the rules.

const probeIntervalTicks = 3

// prober holds the state of the probes of an active fence.
type prober struct {
	// nonce identifies the answers given since the fence became active.
	nonce   uint64
	dueTick uint64
}

// Fence returns Config.Fence for the group that replaces this one after a snapshot.
func (g *Group) Fence() fence.Fence { return g.fence }

// ListKnownMembers returns the members of the applied descriptor, and those that an active fence asks.
func (g *Group) ListKnownMembers() []*pb.Member {
	if !g.fence.IsActive() {
		return g.descriptor.Members
	}
	return slices.Concat(g.descriptor.Members, g.fence.GetDescriptor().Members)
}

// IsRecovering reports whether the fence is active.
func (g *Group) IsRecovering() bool { return g.fence.IsActive() }

// MayReplaySplit reports whether the replica may yet apply a split that it applied before it started.
func (g *Group) MayReplaySplit() bool { return !g.fence.HasReplayed(g.getAppliedEntryID()) }

func (g *Group) getAppliedEntryID() fence.EntryID {
	return fence.EntryID{Term: g.appliedTerm, Index: g.appliedIndex}
}

func (g *Group) getEvidence() fence.Evidence {
	return fence.Evidence{Lineage: g.environment.Lineage, IsForcedLost: g.environment.Directory.IsForcedLost}
}

// HandleLineageChange reports a new Environment.Lineage. It must precede any other input.
func (g *Group) HandleLineageChange() {
	// An answer counts only if it was given after its node stored this node's stamp.
	g.prober.dueTick = min(g.prober.dueTick, g.environment.Tick+1)
	g.heartbeat.hasActivity = true
	g.advanceFence()
}

// admitThroughFence reports whether Raft may see the message, which it may change.
func (g *Group) admitThroughFence(received Received) bool {
	if !g.fence.CanExchange(received.FromNodeID, g.environment.Lineage) {
		// A sender that is newer than the fence's descriptor knows a newer one.
		if g.fence.IsProbing() && received.FromReplicaID >= g.fence.GetDescriptor().NextReplicaId {
			g.sendProbe(received.FromNodeID, received.FromReplicaID, g.prober.nonce)
		}
		return false
	}
	switch message := received.Raft; message.GetType() {
	case raftpb.MsgHeartbeat:
		// The leader's commit index assumes that this log still holds what it acknowledged.
		if g.fence.IsActive() || message.GetCommit() > g.log.getLastIndex() {
			message.Commit = nil
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return g.fence.CanVoteFor(fence.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return !g.fence.IsActive()
	}
	return true
}

func (g *Group) sendProbe(nodeID, replicaID, nonce uint64) {
	g.sendControl(nodeID, replicaID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_ProbeNonce{ProbeNonce: nonce}})
}

func (g *Group) sendProbes() {
	g.prober.dueTick = g.environment.Tick + probeIntervalTicks
	if g.fence.GetDescriptor().Epoch > g.descriptor.Epoch {
		g.effects.addEvent(NewerMembersProbed)
	}
	for _, member := range g.fence.GetDescriptor().Members {
		if member.NodeId != g.environment.NodeID && !g.environment.Directory.IsLost(member.NodeId) {
			g.sendProbe(member.NodeId, member.ReplicaId, g.prober.nonce)
		}
	}
}

func (g *Group) tickFence() {
	if !g.fence.IsActive() || g.environment.Tick < g.prober.dueTick {
		return
	}
	for _, member := range g.fence.GetDescriptor().Members {
		if !g.environment.isAlive(member) {
			g.fence.ForgetAnswer(member, g.log.getLastEntryID())
		}
	}
	g.CheckMembership()
	g.advanceFence()
	if !g.isStopped && g.fence.IsActive() {
		g.sendProbes()
	}
}

func (g *Group) advanceFence() {
	if g.isStopped {
		return
	}
	wasActive := g.fence.IsActive()
	step := g.fence.Advance(g.getEvidence(), g.log.getLastEntryID(), g.getAppliedEntryID())
	if step.MustStepDown {
		g.prober = prober{nonce: g.environment.Random.Uint64()}
		g.restartRaft()
	}
	if step.IsForced {
		g.logger.Warn("the replica resumes without the answer of a node that was declared lost with --force")
	}
	if step.IsBehind {
		g.MarkBehind()
	}
	if step.SpentTerm != 0 {
		g.voteForSelf(step.SpentTerm)
	}
	g.storeCompleteSequence()
	if step.HasPassed {
		g.replayBufferedPreVote()
	}
	if wasActive && !g.fence.IsActive() {
		g.logger.Debug("replica has recovered", "term", g.term, "last_index", g.log.getLastIndex())
		g.effects.addEvent(FenceDeactivated)
		if g.leaderID == raft.None {
			g.startElection(raft.None)
		}
	}
}

func (g *Group) storeCompleteSequence() {
	if sequence := g.fence.GetCompleteSequence(); sequence != g.log.GetCompleteSequence() {
		g.log.SetCompleteSequence(sequence)
		g.log.Append(g.log.HardState(), nil)
		g.RequireSync()
	}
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

// NewProbeAnswer returns the answer to a probe from nodeID, for a node that has never held the replica.
func (e *Environment) NewProbeAnswer(nodeID, nonce uint64) *pb.ReplicaControl {
	answer := &pb.ProbeAnswer{Nonce: nonce, Stamp: e.Lineage.GetAnswerStamp(nodeID)}
	return &pb.ReplicaControl{Kind: &pb.ReplicaControl_ProbeAnswer{ProbeAnswer: answer}}
}

// answerProbe answers even behind its own fence, so that a cluster can restart as a whole. It
// first applies the committed entries that may hold a newer descriptor.
func (g *Group) answerProbe(received Received, nonce uint64) {
	if g.appliedIndex < min(g.commitIndex, g.log.confChangeBound) {
		return
	}
	control, last := g.environment.NewProbeAnswer(received.FromNodeID, nonce), g.log.getLastEntryID()
	answer := control.GetProbeAnswer()
	answer.Term, answer.LastTerm, answer.LastIndex, answer.Partition = g.raft.BasicStatus().GetTerm(), last.Term, last.Index, g.descriptor
	for _, member := range g.fence.GetDescriptor().Members {
		if g.environment.Directory.IsForcedLost(member.NodeId) {
			answer.ForcedLostNodeIds = append(answer.ForcedLostNodeIds, member.NodeId)
		}
	}
	g.sendControl(received.FromNodeID, received.FromReplicaID, control)
	switch {
	case g.IsLeader():
		// The next append shows whether the follower still has what it acknowledged.
		g.raft.ReportUnreachable(received.FromReplicaID)
		g.heartbeat.isRequested = true
		g.remotes.findOrAdd(received.FromReplicaID, received.FromNodeID).hasPassedFence = false
	case received.FromReplicaID == g.leaderID:
		g.forgetLeader()
	}
}

func (g *Group) recordProbeAnswer(replicaID uint64, answer *pb.ProbeAnswer) {
	isOtherPartition := answer.Partition != nil && answer.Partition.PartitionId != g.partitionID
	if !g.fence.IsActive() || answer.Nonce != g.prober.nonce || isOtherPartition {
		return
	}
	if answer.IsRemoved {
		g.observeRemoval(replicaID)
		return
	}
	if answer.Partition != nil {
		g.ObserveDescriptor(answer.Partition)
	}
	g.fence.RecordAnswer(fence.Answer{
		ReplicaID: replicaID, Term: answer.Term, Last: fence.EntryID{Term: answer.LastTerm, Index: answer.LastIndex},
		Descriptor: answer.Partition, Stamp: answer.Stamp, ForcedLostNodeIDs: answer.ForcedLostNodeIds,
	})
	// After a forced loss, only the directory may know that the voters have been replaced.
	g.CheckMembership()
	g.advanceFence()
}

// observeRemoval takes a tombstone of the demoted replica as proof that the end of its move is
// committed. Every voter may have lost that commit index, and would otherwise wait for its answer.
func (g *Group) observeRemoval(replicaID uint64) {
	descriptor := g.fence.GetDescriptor()
	if statemachine.GetMoveStage(descriptor) == statemachine.StageDemoted && descriptor.Move.RemovedReplicaId == replicaID {
		g.ObserveDescriptor(statemachine.EndMove(descriptor))
		g.advanceFence()
	}
}
