package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// ProposeMove proposes the first step of a move. Unless it returns an error, callback completes
// once the descriptor records the move. The leader then takes the other steps by itself.
func (g *Group) ProposeMove(request *pb.MoveRequest, callback Callback) error {
	if err := g.CheckChangeRequest(request.Epoch); err != nil {
		return err
	}
	next, err := statemachine.StartMove(g.descriptor, request)
	if err != nil {
		return err
	}
	if !g.hasCaughtUpQuorum(next) {
		return g.NewError(pb.Code_CODE_UNAVAILABLE, "too few of the remaining replicas have caught up")
	}
	g.proposeDescriptor(next)
	g.move.recordAddition(next.Move)
	g.changes.add(g.environment.Tick, func(descriptor *pb.Descriptor) bool { return proto.Equal(descriptor, next) }, callback)
	return nil
}

// ConfirmLearner reports, after a read barrier, whether the recipient of a snapshot may start without
// a fence, so that a repair can finish while a voter is down. It is true at most once for a replica:
// a second snapshot may go to a clone of the node.
func (g *Group) ConfirmLearner(replicaID uint64) bool {
	return g.isAddedLearner(replicaID) && g.move.takeConfirmation(replicaID)
}

// IsOptionalAddition reports whether a move adds the replica, and is no repair of a missing or down voter.
func (g *Group) IsOptionalAddition(replicaID uint64) bool {
	if !g.isAddedLearner(replicaID) || g.descriptor.CountVoters() < pb.ReplicationFactor {
		return false
	}
	removed := g.descriptor.FindMember(g.descriptor.Move.RemovedReplicaId)
	return removed == nil || (g.environment.isAlive(removed) && !g.environment.Directory.IsLost(removed.NodeId))
}

func (g *Group) isAddedLearner(replicaID uint64) bool {
	return statemachine.GetMoveStage(g.descriptor) == statemachine.StageCatchingUp && g.descriptor.Move.IsAdded(replicaID)
}

func (g *Group) hasCaughtUpQuorum(descriptor *pb.Descriptor) bool {
	progress := g.getProgress()
	return statemachine.HasQuorum(descriptor, func(member *pb.Member) bool { return g.isCaughtUp(member, progress) })
}

func (g *Group) proposeDescriptor(next *pb.Descriptor) {
	err := g.raft.ProposeConfChange(statemachine.BuildConfChange(g.descriptor, next))
	if err == nil {
		g.move.recordProposal(g.environment.Tick)
		g.effects.NeedsAdvance = true
	}
}

// advanceMove takes the next step of the move that the descriptor records, if it is due.
func (g *Group) advanceMove() {
	descriptor, tick := g.descriptor, g.environment.Tick
	if descriptor.Move == nil || !g.isEstablishedLeader() || !g.move.isDue(tick) {
		return
	}
	// A step would reuse an epoch.
	if g.mayHaveLostDescriptor() {
		return
	}
	// Raft would drop the step if it has yet to learn that the previous one is applied.
	if g.raft.BasicStatus().Applied < g.appliedIndex {
		return
	}
	if statemachine.GetMoveStage(descriptor) == statemachine.StageCatchingUp {
		g.move.renewRequiredIndex(tick, g.commitIndex)
		g.probeWitnesses()
	}
	status := g.getMoveStatus()
	switch g.move.chooseStep(tick, status) {
	case stepWait:
	case stepEnterJoint:
		g.effects.addEvent(PromotionProposed)
		joint := statemachine.EnterJoint(descriptor)
		for _, added := range joint.ListAddedMembers() {
			added.UptimeBound = g.move.witnessBounds[added.ReplicaId].value
		}
		g.proposeDescriptor(joint)
	case stepRollBack:
		for _, learner := range descriptor.ListAddedMembers() {
			g.logger.Warn("rolling back a move", "node", learner.NodeId, "is_silent", g.isSilent(learner), "is_disk_full", g.move.hasFullLearnerDisk())
		}
		g.effects.addEvent(RollbackProposed)
		g.proposeDescriptor(statemachine.EndMove(descriptor))
	case stepTransferLeadership:
		if isCutPending := g.environment.IsCutPending; isCutPending == nil || !isCutPending() {
			g.TransferLeadership(nil)
		}
	case stepLeaveJoint:
		g.proposeDescriptor(statemachine.LeaveJoint(descriptor))
	case stepEnd:
		g.proposeDescriptor(statemachine.EndMove(descriptor))
	}
}

func (g *Group) getMoveStatus() moveStatus {
	status := moveStatus{stage: statemachine.GetMoveStage(g.descriptor), isLeaderOutgoing: g.descriptor.Move.IsRemoved(g.replicaID)}
	addedMembers, removed := g.descriptor.ListAddedMembers(), g.descriptor.FindMember(g.descriptor.Move.RemovedReplicaId)
	if len(addedMembers) == 0 {
		return status
	}
	progress := g.getProgress()
	status.isBehind = removed != nil && g.move.isBehind(progress[addedMembers[0].ReplicaId].Match)
	status.isSilent, status.isRemovedSilent = slices.ContainsFunc(addedMembers, g.isSilent), removed != nil && g.isSilent(removed)
	if status.stage != statemachine.StageCatchingUp {
		return status
	}
	status.canPromote = true
	for _, added := range addedMembers {
		remote, matchIndex, isCaughtUp := g.remotes.find(added.ReplicaId), progress[added.ReplicaId].Match, g.isCaughtUp(added, progress)
		status.canPromote = status.canPromote && isCaughtUp && remote.hasPassedFence && remote.hasStoredEvidence
		status.isProgressing = status.isProgressing || remote.isSendingSnapshot || (!isCaughtUp && matchIndex > remote.tickMatchIndex)
		status.isAwaitingDownVoter = status.isAwaitingDownVoter || ((matchIndex > 0 || remote.hasSentFenceProbe) && !remote.hasPassedFence && g.hasDownVoter())
		status.isLost = status.isLost || g.environment.Directory.IsLost(added.NodeId)
	}
	status.canPromote = status.canPromote && g.hasCaughtUpQuorum(statemachine.EnterJoint(g.descriptor)) &&
		!slices.ContainsFunc(addedMembers, func(added *pb.Member) bool { return !g.hasWitnessBound(added) })
	return status
}

func (g *Group) isSilent(member *pb.Member) bool {
	return member.ReplicaId != g.replicaID && g.environment.Peers.CountSilentTicks(member.NodeId) >= learnerSilenceTicks
}

// updateOutdatedVoter lets a demoted replica that stays without a leader send its state to a voter
// that is still in the joint configuration. That voter may need this replica's vote, which Raft
// refuses if this log is longer, and a learner cannot campaign itself.
func (g *Group) updateOutdatedVoter(replicaID uint64, answer *pb.FenceAnswer) {
	if g.isStopped || g.leaderID != raft.None || !g.election.hasMaxBackoff() || statemachine.GetMoveStage(g.descriptor) != statemachine.StageDemoted {
		return
	}
	voter := g.descriptor.FindMember(replicaID)
	if voter != nil && g.descriptor.Move.IsRemoved(g.replicaID) && answer.Partition.GetEpoch() < g.descriptor.Epoch {
		g.requestSnapshot(voter)
	}
}

// commitPromotion lets a learner without a leader commit the entries that the sender of answer has applied. If those
// include its promotion, the voters may need its vote, which Raft refuses if this log is longer. It must then campaign.
func (g *Group) commitPromotion(answer *pb.FenceAnswer) {
	if !g.isAddedLearner(g.replicaID) || g.isStopped || g.isRemovalDeferred || g.IsFenced() || g.leaderID != raft.None {
		return
	}
	applied := fence.EntryID{Term: answer.AppliedTerm, Index: answer.AppliedIndex}
	if answer.Partition.GetEpoch() > g.descriptor.Epoch && g.log.hasEntry(applied) {
		g.CommitThrough(applied.Index)
	}
}
