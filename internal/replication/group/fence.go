package group

import (
	"go.etcd.io/raft/v3"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// This file performs the steps of the replica's fence. fenceGuard supplies its inputs, and package fence has the rules.

// Fence returns Config.Fence for the group that replaces this one after a snapshot.
func (g *Group) Fence() fence.Fence { return g.fence.Fence }

// GetKnownDescriptors returns the applied descriptor, and the one whose members an active fence asks, or nil.
func (g *Group) GetKnownDescriptors() (applied, fenced *pb.Descriptor) {
	if !g.fence.IsActive() {
		return g.descriptor, nil
	}
	return g.descriptor, g.fence.GetDescriptor()
}

// IsFenced reports whether the fence is active.
func (g *Group) IsFenced() bool { return g.fence.IsActive() }

// IsReady reports whether the replica takes part in Raft with every live member, and would pass its fence again after a restart of the process.
func (g *Group) IsReady() bool {
	return g.fence.IsSettled() && !g.isRemovalDeferred && !g.fence.excludesLiveMember(g.environment.Lineage, g.descriptor)
}

// IsFencedSoleVoter reports whether only a newer descriptor or an operator can end the replica's wait.
func (g *Group) IsFencedSoleVoter() bool { return g.fence.IsProbing() && g.fence.IsSoleVoter() }

// MayReplaySplit reports whether the replica may yet apply a split that it applied before it started.
func (g *Group) MayReplaySplit() bool { return !g.fence.HasReplayed(g.getAppliedEntryID()) }

func (g *Group) getAppliedEntryID() fence.EntryID {
	return fence.EntryID{Term: g.appliedTerm, Index: g.appliedIndex}
}

// HandleLineageChange reports a new Environment.Lineage. It must precede any other input.
func (g *Group) HandleLineageChange() {
	// An answer counts only if it was given after its node stored this node's stamp.
	g.fence.hastenProbes()
	g.heartbeat.hasActivity = true
	g.advanceFence()
}

func (g *Group) tickFence() {
	if !g.fence.isProbeDue() {
		return
	}
	g.fence.forgetSilentMembers(g.log.getLastEntryID())
	g.checkDirectory()
	g.advanceFence()
	if !g.isStopped && !g.isRemovalDeferred && g.fence.IsActive() {
		g.fence.sendProbes()
		g.reportWait()
	}
}

// checkDirectory observes the directory after its confirmation, so that the fence never passes on an earlier one.
// The system partition needs no confirmation, since it gives one.
func (g *Group) checkDirectory() {
	if g.environment.IsDirectoryConfirmed != nil && !g.descriptor.IsSystem() {
		g.fence.AwaitsDirectory = !g.environment.IsDirectoryConfirmed()
	}
	g.CheckMembership()
}

func (g *Group) advanceFence() {
	if g.isStopped || g.isRemovalDeferred {
		return
	}
	wasActive := g.fence.IsActive()
	step := g.fence.advance(g.log.getLastEntryID(), g.getAppliedEntryID())
	if step.MustStepDown {
		g.restartRaft()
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
		g.logger.Debug("the replica has passed its fence", "term", g.term, "last_index", g.log.getLastIndex())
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
		g.fence.recordEvidenceSync(g.unsynced.requestedID)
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

// answerFenceProbe answers even behind its own fence, so that a cluster can restart as a whole. It
// first applies the committed entries that may hold a newer descriptor.
func (g *Group) answerFenceProbe(received Received, nonce uint64) {
	if g.appliedIndex < min(g.commitIndex, g.log.confChangeBound) {
		return
	}
	g.fence.sendAnswer(received, nonce, g.raft.BasicStatus().GetTerm(), g.log.getLastEntryID(), g.getAppliedEntryID(), g.descriptor)
	switch {
	case g.IsLeader():
		// The next append shows whether the follower still has what it acknowledged.
		g.ReportUnreachable(received.FromReplicaID)
		g.heartbeat.isRequested = true
		remote := g.remotes.findOrAdd(received.FromReplicaID, received.FromNodeID)
		remote.hasPassedFence, remote.hasSentFenceProbe = false, true
	case received.FromReplicaID == g.leaderID:
		g.forgetLeader()
	}
}

func (g *Group) recordFenceAnswer(replicaID uint64, answer *pb.FenceAnswer) {
	if !g.fence.isAnswerCurrent(answer) {
		return
	}
	if answer.IsRemoved {
		g.observeRemoval(replicaID)
		return
	}
	if answer.Partition != nil {
		g.observeMemberDescriptor(answer.Partition)
	}
	g.fence.recordAnswer(replicaID, answer)
	// After a restore of its peers, only the directory may know that the voters have been replaced.
	g.checkDirectory()
	g.advanceFence()
}

// observeRemoval takes a tombstone of a demoted replica as proof that the end of its move is
// committed. Every voter may have lost that commit index, and would otherwise wait for its answer.
func (g *Group) observeRemoval(replicaID uint64) {
	descriptor := g.fence.GetDescriptor()
	if statemachine.GetMoveStage(descriptor) == statemachine.StageDemoted && descriptor.Move.IsRemoved(replicaID) {
		g.ObserveDescriptor(statemachine.EndMove(descriptor))
		g.advanceFence()
	}
}
