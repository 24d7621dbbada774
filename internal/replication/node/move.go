package node

import (
	"context"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	// Raft drops a descriptor change without notice, so it is proposed again after changeRetryTicks.
	changeRetryTicks   = ticksPerSecond
	changeTimeoutTicks = 5 * ticksPerSecond
	// A move is rolled back if the added replica's node is silent for learnerSilenceTicks, or if
	// the replica makes no progress for moveTimeoutTicks.
	learnerSilenceTicks = 5 * ticksPerSecond
	moveTimeoutTicks    = 30 * ticksPerSecond
	// handOverTicks is how long a leader that is being removed looks for a successor.
	handOverTicks    = 3 * ticksPerSecond
	maxChangeWaiters = 64
)

// descriptorChange tracks the leader's splits and membership changes.
type descriptorChange struct {
	// retryTick is when the next change may be proposed, unless the descriptor changes before.
	retryTick uint64
	// progressTick is when the move last advanced.
	progressTick  uint64
	isLearnerFull bool
	waiters       []descriptorWaiter
}

type descriptorWaiter struct {
	deadlineTick uint64
	// done gets nil after the next change of the descriptor.
	done func(error)
}

// finishDescriptorChange is called once a new descriptor is applied and committed to storage.
func (g *group) finishDescriptorChange() {
	g.change.retryTick, g.change.progressTick, g.change.isLearnerFull = 0, g.node.tick, false
	g.publishDescriptor()
	g.releaseHeldAppends(afterThisRound)
	if leader := g.state.Descriptor().FindMember(g.leaderID); leader.GetRole() == pb.Role_ROLE_LEARNER && !g.isLeader() {
		g.forgetLeader()
	}
}

func (g *group) notifyDescriptorWaiters(err error) {
	for _, waiter := range g.change.waiters {
		waiter.done(err)
	}
	g.change.waiters = nil
}

func (g *group) tickDescriptorChange() {
	for len(g.change.waiters) > 0 && g.change.waiters[0].deadlineTick <= g.node.tick {
		g.change.waiters[0].done(g.newError(pb.Code_CODE_UNAVAILABLE, "the change has not reached a majority"))
		g.change.waiters = deleteFirst(g.change.waiters, 1)
	}
	g.advanceMove()
}

// checkChangeRequest returns an error unless the group may propose a change to the given epoch.
func (g *group) checkChangeRequest(epoch uint64) error {
	switch current := g.state.Descriptor().Epoch; {
	case !g.isEstablishedLeader():
		return g.newNotLeaderError()
	case current != epoch:
		return g.newError(pb.Code_CODE_FAILED_PRECONDITION, "the epoch is %d, not %d", current, epoch)
	case len(g.change.waiters) >= maxChangeWaiters || g.raft.BasicStatus().LeadTransferee != raft.None:
		return g.node.newOverloadError("the partition cannot change its descriptor at present")
	}
	return nil
}

// waitForChange calls done after the next change of the descriptor, with an error unless
// isExpected accepts the new one.
func (g *group) waitForChange(isExpected func(*pb.Descriptor) bool, done func(error)) {
	g.change.waiters = append(g.change.waiters, descriptorWaiter{g.node.tick + changeTimeoutTicks, func(err error) {
		if err == nil && !isExpected(g.state.Descriptor()) {
			err = g.newError(pb.Code_CODE_FAILED_PRECONDITION, "another change came first")
		}
		done(err)
	}})
}

func (n *Node) move(ctx context.Context, request *pb.MoveRequest) (*pb.Route, error) {
	return callGroup(ctx, n, request.PartitionId, func(g *group, done func(*pb.Route, error)) {
		next, err := g.planMove(request)
		if err != nil {
			done(nil, err)
			return
		}
		g.proposeDescriptor(next)
		g.waitForChange(func(descriptor *pb.Descriptor) bool { return proto.Equal(descriptor, next) }, func(err error) { done(g.getRoute(), err) })
	})
}

func (g *group) planMove(request *pb.MoveRequest) (*pb.Descriptor, error) {
	if err := g.checkChangeRequest(request.Epoch); err != nil {
		return nil, err
	}
	next, err := statemachine.StartMove(g.state.Descriptor(), request.AddNodeId, request.RemoveNodeId)
	if err == nil && !g.hasCaughtUpQuorum(next) {
		return nil, g.newError(pb.Code_CODE_UNAVAILABLE, "too few of the remaining replicas have caught up")
	}
	return next, err
}

func (g *group) hasCaughtUpQuorum(descriptor *pb.Descriptor) bool {
	progress := g.getProgress()
	return statemachine.HasQuorum(descriptor, func(member *pb.Member) bool { return g.isCaughtUp(member, progress) })
}

func (g *group) proposeDescriptor(next *pb.Descriptor) {
	if err := g.raft.ProposeConfChange(statemachine.BuildConfChange(g.state.Descriptor(), next)); err == nil {
		g.change.retryTick = g.node.tick + changeRetryTicks
		g.markDirty()
	}
}

// advanceMove takes the next step of the move that the descriptor records, if it is due.
func (g *group) advanceMove() {
	descriptor := g.state.Descriptor()
	if descriptor.Move == nil || !g.isEstablishedLeader() || g.node.tick < g.change.retryTick {
		return
	}
	switch statemachine.GetMoveStage(descriptor) {
	case statemachine.StageCatchingUp:
		g.advanceLearner(descriptor)
	case statemachine.StageJoint:
		isOutgoing := descriptor.Move.RemovedReplicaId == g.replicaID
		if isOutgoing && g.node.tick-g.change.progressTick < handOverTicks {
			g.handOverLeadership()
			return
		}
		g.proposeDescriptor(statemachine.LeaveJoint(descriptor))
	case statemachine.StageDemoted:
		g.proposeDescriptor(statemachine.EndMove(descriptor))
	}
}

// updateOutdatedVoter lets a demoted replica that stays without a leader send its state to a voter
// that is still in the joint configuration. That voter may need this replica's vote, which Raft
// refuses if this log is longer, and a learner cannot campaign itself.
func (g *group) updateOutdatedVoter(replicaID uint64, answer *pb.ProbeAnswer) {
	descriptor := g.state.Descriptor()
	if g.isStopped || g.leaderID != raft.None || g.election.attemptCount <= maxElectionDoublings || statemachine.GetMoveStage(descriptor) != statemachine.StageDemoted {
		return
	}
	voter := descriptor.FindMember(replicaID)
	if voter != nil && descriptor.Move.RemovedReplicaId == g.replicaID && answer.Partition.GetEpoch() < descriptor.Epoch {
		g.sendSnapshot(voter)
	}
}

func (g *group) advanceLearner(descriptor *pb.Descriptor) {
	n, learner := g.node, descriptor.FindMember(descriptor.Move.AddedReplicaId)
	learnerLink, progress := g.links[learner.ReplicaId], g.getProgress()
	if g.isCaughtUp(learner, progress) {
		if joint := statemachine.EnterJoint(descriptor); g.hasCaughtUpQuorum(joint) {
			n.metrics.promotedReplicas.Inc()
			g.proposeDescriptor(joint)
			return
		}
	}
	if learnerLink.isSendingSnapshot || progress[learner.ReplicaId].Match > learnerLink.tickMatchIndex && !g.isCaughtUp(learner, progress) {
		g.change.progressTick = n.tick
	}
	isSilent := n.tick-n.getPeer(learner.NodeId).receiveTick >= learnerSilenceTicks
	if isSilent || g.change.isLearnerFull || n.config.Cluster.IsLost(learner.NodeId) || n.tick-g.change.progressTick >= moveTimeoutTicks {
		g.logger.Warn("rolling back a move", "node", learner.NodeId, "is_silent", isSilent, "is_disk_full", g.change.isLearnerFull)
		n.metrics.rolledBackMoves.Inc()
		g.proposeDescriptor(statemachine.EndMove(descriptor))
	}
}
