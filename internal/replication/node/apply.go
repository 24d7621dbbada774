package node

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// appliedWrite is a write whose reply waits for the entries that are applied with it.
type appliedWrite struct {
	proposal *proposal
	outcome  statemachine.Outcome
}

const (
	// maxHeldSize bounds the committed entries that a follower holds back.
	maxHeldSize = 64 << 10
	// maxPendingBatchSize bounds the applied records that a group holds back from storage.
	maxPendingBatchSize = 128 << 10
)

// heldEntries are committed and not applied. A follower that no read waits for applies its writes
// once a tick, because one pass costs much less than one for each entry.
type heldEntries struct {
	entries   []*raftpb.Entry
	responses []*raftpb.Message
	size      int
	// isUrgent is true if an entry is not a write.
	isUrgent bool
}

func (g *group) holdEntries(entries []*raftpb.Entry, responses []*raftpb.Message) {
	held := &g.held
	held.entries, held.responses = append(held.entries, entries...), append(held.responses, responses...)
	for _, entry := range entries {
		held.size += len(entry.Data)
		held.isUrgent = held.isUrgent || !isWriteEntry(entry)
	}
}

func (g *group) canHoldEntries() bool {
	return !g.held.isUrgent && g.held.size < maxHeldSize && !g.isLeader() && !g.isRecovering() &&
		len(g.barriers.waiting) == 0 && len(g.proposals.inflight) == 0 && g.election.takeOver == nil
}

// isWriteEntry reports whether entry starts with a proposal ID, which only commands with writes have.
func isWriteEntry(entry *raftpb.Entry) bool {
	const proposalIDField = 1
	field, _, _ := protowire.ConsumeTag(entry.Data)
	return entry.GetType() == raftpb.EntryNormal && field == proposalIDField
}

// applyHeldEntries may stop the group.
func (g *group) applyHeldEntries() {
	held := g.held
	if len(held.entries) == 0 || g.isStopped {
		return
	}
	g.held = heldEntries{}
	for _, entry := range held.entries {
		if err := g.applyEntry(entry); err != nil {
			g.abandonBatch(err)
		}
		if g.isStopped {
			return
		}
	}
	if g.isBatchPending = true; g.batch.Size() >= maxPendingBatchSize {
		g.commitBatch()
	}
	g.answerAppliedWrites()
	g.deliverResponses(held.responses)
	g.releaseAcknowledgement()
	g.advanceMove()
}

func (g *group) applyEntry(entry *raftpb.Entry) error {
	own, isOwn := g.takeInflightCommand(entry)
	if entry.GetType() != raftpb.EntryNormal {
		return g.applyConfChange(entry)
	}
	command := own.command
	if !isOwn {
		var err error
		if command, err = pb.DecodeCommand(entry.Data); err != nil {
			return fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
	}
	if command.Split != nil {
		g.applySplit(entry, command.Split)
		return nil
	}
	if hasRun(command) {
		g.commitBatch()
	}
	for _, p := range own.proposals {
		g.proposals.applied = append(g.proposals.applied, appliedWrite{proposal: p})
	}
	ownWrites := g.proposals.applied[len(g.proposals.applied)-len(own.proposals):]
	for i, request := range command.Writes {
		outcome, err := g.state.ApplyWrite(g.batch, request, command.Time)
		if err != nil {
			return err
		}
		if isOwn {
			ownWrites[i].outcome = outcome
		}
		g.load.recordWrite(request)
	}
	if g.size.writtenSize += int64(len(entry.Data)); hasRun(command) {
		g.size.writtenSize += limits.MaxWriteRequestSize
	}
	g.state.SetApplied(entry.GetIndex(), entry.GetTerm())
	if hasRun(command) || command.CheckId != 0 {
		g.commitBatch()
	}
	if command.CheckId != 0 {
		g.startChecksum(command.CheckId)
	}
	return nil
}

// tickStorage leaves the group's entries to a round of their own, unless they have waited for a
// whole tick. Storing those of all groups at once would delay writes by milliseconds.
func (g *group) tickStorage() {
	if g.isStoreDue {
		g.storeEntries()
	} else if g.isBatchPending || len(g.held.entries) > 0 {
		g.isStoreDue, g.node.dueGroups = true, append(g.node.dueGroups, g)
	}
}

func (n *Node) storeNextDueGroup() {
	if last := len(n.dueGroups) - 1; last >= 0 {
		g := n.dueGroups[last]
		n.dueGroups[last], n.dueGroups = nil, n.dueGroups[:last]
		g.storeEntries()
	}
}

func (g *group) storeEntries() {
	g.isStoreDue = false
	g.applyOrWaitForTurn()
	g.commitPendingBatch()
}

// commitPendingBatch makes storage hold every applied entry. It must precede each read of the
// group's records. Writes do not wait for it, because the log has made them durable, and it
// otherwise runs once a tick: one large batch costs much less than many, and stores a hot key once.
func (g *group) commitPendingBatch() {
	if g.isBatchPending && !g.isStopped {
		g.commitBatch()
	}
}

// commitBatch commits the applied entries with the group's state, and answers their writes.
func (g *group) commitBatch() {
	g.state.Store(g.batch)
	if err := g.batch.Commit(); err != nil {
		panic(fatalError{fmt.Errorf("apply entries of partition %d: %w", g.partitionID, err)})
	}
	g.isBatchPending = false
	g.answerAppliedWrites()
}

func (g *group) answerAppliedWrites() {
	for _, write := range g.proposals.applied {
		if write.outcome.Rejection != nil {
			write.proposal.done(nil, write.outcome.Rejection)
		} else {
			write.proposal.done(write.outcome.Response, nil)
		}
	}
	g.proposals.applied = deleteFirst(g.proposals.applied, len(g.proposals.applied))
}

// abandonBatch discards the entries applied since the last commit, which stay in the log,
// and takes the replica out of service.
func (g *group) abandonBatch(cause error) {
	g.batch, g.isBatchPending = g.node.config.Engine.NewBatch(), false
	for _, write := range g.proposals.applied {
		write.proposal.done(nil, g.newError(pb.Code_CODE_UNAVAILABLE, "the replica failed to apply the write: %v", cause))
	}
	g.proposals.applied = nil
	g.markDamaged(cause)
}

func (g *group) applyConfChange(entry *raftpb.Entry) error {
	change, next, previous := &raftpb.ConfChangeV2{}, &pb.Descriptor{}, g.state.Descriptor()
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return fmt.Errorf("decode the configuration change at index %d: %w", entry.GetIndex(), err)
	}
	if err := proto.Unmarshal(change.Context, next); err != nil {
		return fmt.Errorf("decode the descriptor at index %d: %w", entry.GetIndex(), err)
	}
	if next.Epoch == previous.Epoch+1 && next.FindMember(g.replicaID) == nil {
		// The stored descriptor always names this replica, so a restart finds its log.
		g.commitBatch()
		g.observeDescriptor(next)
		return nil
	}
	g.state.SetApplied(entry.GetIndex(), entry.GetTerm())
	if !g.state.ApplyDescriptor(next) {
		return nil
	}
	g.commitBatch()
	g.raft.ApplyConfChange(change)
	g.finishDescriptorChange()
	g.notifyDescriptorWaiters(nil)
	g.logger.Debug("membership changed", "epoch", next.Epoch, "members", next.Members)
	for _, member := range previous.Members {
		if g.isLeader() && next.FindMember(member.ReplicaId) == nil {
			g.sendControl(member, &pb.ReplicaControl{Kind: &pb.ReplicaControl_Removal{Removal: g.getRoute()}})
		}
	}
	return nil
}

// applySplit commits both sides in one batch, and shrinks the left side before the right side
// exists. No view therefore holds the old bounds together with a write from after the split.
func (g *group) applySplit(entry *raftpb.Entry, split *pb.Split) {
	n := g.node
	g.state.SetApplied(entry.GetIndex(), entry.GetTerm())
	rightState := g.state.ApplySplit(split)
	if rightState == nil {
		return
	}
	rightState.Store(g.batch)
	// The right route is published first, so that every rejection by the left side carries it.
	n.routes.MergeRoutes([]*pb.Route{{Partition: rightState.Descriptor(), LeaderNodeId: g.getRoute().LeaderNodeId, Term: rightState.AppliedTerm()}})
	g.commitBatch()
	g.finishDescriptorChange()
	g.size, g.load = sizeTracker{size: g.size.size / 2, isOutdated: true}, loadTracker{}
	right := n.newGroup(rightState, g.newSplitFence(entry.GetIndex()))
	right.size = g.size
	right.start()
	if g.isLeader() {
		n.metrics.splits.Inc()
		g.logger.Info("partition split", "right_partition", right.partitionID, "position", rightState.Span().Interval.Start)
		right.campaign()
	}
	g.notifyDescriptorWaiters(nil)
}
