package node

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

// errReplicaIsCurrent reports a replica that needs no snapshot. A leader that has truncated the
// entries after the replica's match index has no other way to learn that.
var errReplicaIsCurrent = errors.New("the replica has already applied the snapshot's index")

func (n *Node) serveSnapshot(ctx context.Context, conn *wire.Conn) {
	stream := n.newSnapshotStream(conn)
	defer stream.close()
	reply := &pb.SnapshotReply{}
	if err := n.receiveSnapshot(ctx, stream); errors.Is(err, errReplicaIsCurrent) {
		reply.IsCurrent = true
	} else if err != nil {
		n.config.Logger.Debug("snapshot not installed", "from", conn.Remote().GetNodeId(), "error", err)
		reply.Error = pb.ToError(err)
	}
	_ = stream.extendDeadline().WriteMessage(reply) // The sender tries again if the reply is lost.
}

func (n *Node) receiveSnapshot(ctx context.Context, stream *snapshotStream) error {
	var header pb.SnapshotHeader
	if err := stream.extendDeadline().ReadMessage(&header); err != nil {
		return err
	}
	descriptor := header.GetState().GetPartition()
	if header.GetState().GetApplied() == nil || descriptor.Interval().IsEmpty() || descriptor.FindMemberOnNode(n.config.NodeID) == nil {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the snapshot describes no replica on node %d", n.config.NodeID)
	}
	state := statemachine.Import(header.State)
	if _, err := callLoop(n.ctx, n, func(done func(struct{}, error)) { done(struct{}{}, n.reserveSpan(state)) }); err != nil {
		return err
	}
	defer n.post(func() { delete(n.snapshots.incoming, descriptor.PartitionId) })
	if err := stream.extendDeadline().WriteMessage(&pb.SnapshotReply{}); err != nil {
		return err
	}
	staged, err := n.config.Engine.ReceiveSnapshot(ctx, state.Span(), stream)
	if err != nil {
		return err
	}
	var trailer pb.SnapshotTrailer
	if err := stream.extendDeadline().ReadMessage(&trailer); err != nil {
		staged.Discard()
		return err
	}
	_, err = callLoop(n.ctx, n, func(done func(struct{}, error)) {
		n.installSnapshot(state, staged, trailer.LearnerBarrierIndex, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (n *Node) reserveSpan(state *statemachine.State) error {
	descriptor := state.Descriptor()
	n.observeRoute(&pb.Route{Partition: descriptor})
	if g := n.groups.running[descriptor.PartitionId]; g != nil {
		g.markBehind()
	}
	switch {
	case n.snapshots.incoming[descriptor.PartitionId] != nil || len(n.snapshots.incoming) >= maxSnapshotTransfers:
		return n.newOverloadError("other snapshots are being received")
	case n.config.IsDiskFull():
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %d is nearly full", n.config.NodeID)
	}
	if err := n.checkSnapshot(state); err != nil {
		return err
	}
	n.snapshots.incoming[descriptor.PartitionId] = descriptor
	return nil
}

// checkSnapshot returns an error if state must not be installed now.
func (n *Node) checkSnapshot(state *statemachine.State) error {
	descriptor := state.Descriptor()
	if err := n.checkMembership(descriptor); err != nil {
		return err
	}
	refuse := func(reason string, partitionID uint64) error {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d refuses a snapshot of partition %d: it %s partition %d", n.config.NodeID, descriptor.PartitionId, reason, partitionID)
	}
	for _, g := range n.groups.listGroups() {
		if g.partitionID != descriptor.PartitionId && spansOverlap(g.state.Span(), state.Span()) {
			// That replica has yet to apply a split, or to learn of its removal.
			g.consultDirectory()
			return refuse("overlaps the replica of", g.partitionID)
		}
	}
	for partitionID, other := range n.snapshots.incoming {
		if partitionID != descriptor.PartitionId && spansOverlap(statemachine.GetSpan(other), state.Span()) {
			return refuse("overlaps a snapshot of", partitionID)
		}
	}
	switch g := n.groups.findGroup(descriptor.PartitionId); {
	case g == nil || g.isReplaceableBy(state):
		return nil
	case !g.isStopped && descriptor.FindMember(g.replicaID) != nil:
		return errReplicaIsCurrent
	default:
		return refuse("does not succeed the replica of", g.partitionID)
	}
}

// isReplaceableBy reports whether state may replace the group's. A damaged replica may go back to
// an earlier index that its log continues from, so that it keeps every acknowledged entry.
func (g *group) isReplaceableBy(state *statemachine.State) bool {
	switch {
	case g.isRewriting || state.Descriptor().FindMember(g.replicaID) == nil:
		return false
	case g.damage != nil:
		return state.Descriptor().Epoch >= g.state.Descriptor().Epoch && state.AppliedIndex()+1 >= g.getFirstIndex()
	}
	return state.AppliedIndex() > g.state.AppliedIndex()
}

// installSnapshot replaces the replica's data with staged, and starts a new group on it.
func (n *Node) installSnapshot(state *statemachine.State, staged *storage.Staged, learnerBarrierIndex uint64, done func(error)) {
	if err := n.checkSnapshot(state); err != nil {
		n.goroutines.Go(staged.Discard)
		done(err)
		return
	}
	partitionID := state.Descriptor().PartitionId
	replacement := storage.Replacement{Clear: state.Span(), Staged: staged, PartitionID: partitionID, Metadata: state.EncodeMetadata()}
	fence := n.newRaisedFence()
	replaced := n.groups.findGroup(partitionID)
	if replaced != nil {
		// If the snapshot is past a split, the right side's records go too: it gets its own snapshot.
		replacement.Clear, fence = replaced.state.Span(), replaced.fence
		if replacement.Clear != state.Span() {
			n.metrics.snapshotsAcrossSplit.Inc()
		}
		replaced.stop(replaced.newError(pb.Code_CODE_UNAVAILABLE, "the replica is installing a snapshot"))
	}
	if learnerBarrierIndex != 0 {
		fence = newLiftedFence(learnerBarrierIndex)
	}
	n.rewriteStorage(replaced, replacement, func(err error) {
		if err == nil {
			n.metrics.snapshotsInstalled.Inc()
			g := n.newGroup(state, fence)
			g.logger.Info("snapshot installed", "index", state.AppliedIndex(), "epoch", state.Descriptor().Epoch)
			g.start()
			g.markBehind()
			// Responses that the replaced group deferred are gone, but its entries may be unsynced.
			g.requireSync()
		}
		done(err)
	})
}
