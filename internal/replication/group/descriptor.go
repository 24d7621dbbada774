package group

import (
	"bytes"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	changeTimeoutTicks = 5 * TicksPerSecond
	maxChangeWaiters   = 64
)

// changeWaiterQueue holds the requests that wait for the next change of the descriptor.
type changeWaiterQueue struct {
	effects *Effects
	waiting []changeWaiter
}

type changeWaiter struct {
	deadlineTick uint64
	// isExpected reports whether the new descriptor is the result of the request.
	isExpected func(*pb.Descriptor) bool
	callback   Callback
}

func (q *changeWaiterQueue) add(tick uint64, isExpected func(*pb.Descriptor) bool, callback Callback) {
	q.waiting = append(q.waiting, changeWaiter{tick + changeTimeoutTicks, isExpected, callback})
}

// complete ends every wait, with conflict for the requests that expected another descriptor.
func (q *changeWaiterQueue) complete(descriptor *pb.Descriptor, conflict *pb.Error) {
	for _, waiter := range q.waiting {
		if waiter.isExpected(descriptor) {
			q.effects.addCompletion(waiter.callback, nil)
		} else {
			q.effects.addCompletion(waiter.callback, conflict)
		}
	}
	q.waiting = nil
}

func (q *changeWaiterQueue) countExpired(tick uint64) int {
	return countLeading(q.waiting, func(waiter changeWaiter) bool { return waiter.deadlineTick <= tick })
}

func (q *changeWaiterQueue) failFirst(count int, reason *pb.Error) {
	for _, waiter := range q.waiting[:count] {
		q.effects.addCompletion(waiter.callback, reason)
	}
	q.waiting = slices.Delete(q.waiting, 0, count)
}

func (g *Group) tickChanges() {
	if expiredCount := g.changes.countExpired(g.environment.Tick); expiredCount > 0 {
		g.changes.failFirst(expiredCount, g.NewError(pb.Code_CODE_UNAVAILABLE, "the change has not reached a majority"))
	}
}

// CheckChangeRequest returns an error unless the group may propose a change to the given epoch.
func (g *Group) CheckChangeRequest(epoch uint64) error {
	switch {
	case !g.isEstablishedLeader():
		return g.newNotLeaderError()
	case g.descriptor.Epoch != epoch:
		return g.NewError(pb.Code_CODE_FAILED_PRECONDITION, "the epoch is %d, not %d", g.descriptor.Epoch, epoch)
	case g.mayHaveLostDescriptor(): // The change would reuse an epoch, and so hide the loss.
		return g.NewError(pb.Code_CODE_UNAVAILABLE, "the replica has not applied the committed epoch %d", g.fence.GetDescriptor().Epoch)
	case len(g.changes.waiting) >= maxChangeWaiters || g.isTransferringLeadership():
		return g.newOverloadError("the partition cannot change its descriptor at present")
	}
	return nil
}

// ProposeSplit proposes split. Unless it returns an error, callback completes once the split is applied.
func (g *Group) ProposeSplit(split *pb.Split, callback Callback) error {
	if err := g.CheckChangeRequest(split.Epoch); err != nil {
		return err
	}
	if err := statemachine.ValidateSplit(g.descriptor, split.Position); err != nil {
		return err
	}
	if err := g.proposeControl(&pb.Command{Split: split}); err != nil {
		return err
	}
	g.changes.add(g.environment.Tick, func(left *pb.Descriptor) bool { return bytes.Equal(left.End, split.Position) }, callback)
	return nil
}

// ProposeCheck proposes an entry at which each replica emits a ChecksumRequest.
func (g *Group) ProposeCheck(checkID uint64) error {
	return g.proposeControl(&pb.Command{CheckId: checkID})
}

// ProposeCheckTime proposes an entry that sets AppliedState.CheckTime.
func (g *Group) ProposeCheckTime(unixMilliseconds int64) error {
	return g.proposeControl(&pb.Command{CheckTime: unixMilliseconds})
}

// ProposeFailedCheck proposes check. Unless it returns an error, callback completes once it is applied.
func (g *Group) ProposeFailedCheck(check *pb.FailedCheck, callback Callback) error {
	if err := g.CheckChangeRequest(g.descriptor.Epoch); err != nil {
		return err
	}
	if err := g.proposeControl(&pb.Command{FailedCheck: check}); err != nil {
		return err
	}
	g.changes.add(g.environment.Tick, func(next *pb.Descriptor) bool { return next.RecoveryEpoch == next.Epoch }, callback)
	return nil
}

func (g *Group) proposeControl(command *pb.Command) error {
	if g.raft.Propose(pb.Marshal(command)) != nil {
		return g.newNotLeaderError()
	}
	g.effects.NeedsAdvance = true
	return nil
}

// handleControlEntry acts on the last entry of result, if that was a control entry.
func (g *Group) handleControlEntry(result statemachine.Result) {
	previous := g.descriptor
	g.descriptor = result.Descriptor
	g.fence.ObserveDescriptor(g.descriptor)
	if result.Right != nil {
		g.span, g.splits = statemachine.GetSpan(g.descriptor), result.Splits
		g.effects.addEvent(Split{Right: result.Right, Fence: g.fence.Split(g.getAppliedEntryID(), result.Right.Descriptor())})
	}
	switch {
	case g.isStopped:
	case result.ConfChange != nil:
		for _, change := range statemachine.DivideConfChange(result.ConfChange) {
			g.raft.ApplyConfChange(change)
		}
		g.finishDescriptorChange()
		g.logger.Debug("membership changed", "epoch", g.descriptor.Epoch, "members", g.descriptor.Members)
		for _, member := range previous.Members {
			if g.IsLeader() && g.descriptor.FindMember(member.ReplicaId) == nil {
				g.sendRemovalNotice(member.NodeId, member.ReplicaId)
			}
		}
	case g.descriptor != previous:
		g.finishDescriptorChange()
	case result.Removal != nil:
		g.ObserveDescriptor(result.Removal)
	case result.CheckID != 0 && result.Index > g.startCommitIndex: // An earlier check ended before the restart.
		g.effects.addEvent(ChecksumRequest{result.CheckID})
	}
}

func (g *Group) finishDescriptorChange() {
	g.remotes.addMembers(g.descriptor)
	g.effects.addEvent(DescriptorChanged)
	g.effects.NeedsAdvance = true
	g.move.reset(g.environment.Tick, g.commitIndex)
	g.replicator.flushStandbys()
	g.replicator.sendCommitUpdates()
	if leader := g.descriptor.FindMember(g.leaderID); leader.GetRole() == pb.Role_ROLE_LEARNER && !g.IsLeader() {
		g.forgetLeader()
	}
	g.changes.complete(g.descriptor, g.NewError(pb.Code_CODE_FAILED_PRECONDITION, "another change came first"))
}
