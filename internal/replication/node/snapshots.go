package node

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/snapshot"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

// snapshotCoordinator connects the transfers of package snapshot with the node's replicas.
type snapshotCoordinator struct {
	loop     *loop
	sender   snapshot.Sender
	receiver snapshot.Receiver
	// sendCount belongs to the loop.
	sendCount int
}

func newSnapshotCoordinator(l *loop) *snapshotCoordinator {
	c, config := &snapshotCoordinator{loop: l}, l.config
	isPeerAlive := func(nodeID uint64) bool {
		return queryLoop(l.executor, func() bool { return l.peers.HasRecentContact(nodeID) })
	}
	c.sender = snapshot.Sender{Dialer: config.Dialer, FindAddress: config.Cluster.FindAddress, IsPeerAlive: isPeerAlive, Scheduler: config.Scheduler, Hooks: config.Hooks}
	c.receiver = snapshot.Receiver{Scheduler: config.Scheduler, NodeID: config.NodeID, Engine: config.Engine, Installer: c, IsPeerAlive: isPeerAlive, Logger: config.Logger}
	return c
}

func (c *snapshotCoordinator) register(server *wire.Server) {
	server.HandleChannel(pb.Channel_CHANNEL_SNAPSHOT, wire.RoleNode, func(_ context.Context, conn *wire.Conn) {
		c.receiver.Serve(c.loop.executor.ctx, conn)
	})
}

func (c *snapshotCoordinator) startSend(r *replica, request group.SnapshotRequest) {
	if c.sendCount >= snapshot.MaxTransfers {
		r.group.PostponeSnapshot(request)
		return
	}
	c.sendCount++
	c.loop.readSnapshot(r, func(source statemachine.Snapshot, err error) {
		isCurrent := false
		if err == nil {
			isCurrent, err = c.sender.Send(c.loop.executor.ctx, request.Recipient.NodeId, source, func() (*pb.SnapshotTrailer, error) {
				return c.buildTrailer(r.group.PartitionID(), request.Recipient)
			})
			err = errors.Join(err, source.View.Close())
		}
		if errors.Is(err, snapshot.ErrRead) {
			err = c.loop.lifecycle.reportReadError(r, err)
		}
		if err == nil && !isCurrent {
			c.loop.metrics.snapshotsSent.Inc()
		}
		c.loop.executor.post(func() { c.finishSend(r, request, source.State.GetApplied().GetIndex(), err) })
	})
}

// buildTrailer passes a read barrier for a learner, and gives its index if the group confirms the learner.
func (c *snapshotCoordinator) buildTrailer(partitionID uint64, recipient *pb.Member) (*pb.SnapshotTrailer, error) {
	trailer := &pb.SnapshotTrailer{}
	if recipient.Role != pb.Role_ROLE_LEARNER {
		return trailer, nil
	}
	return callReplica(c.loop.executor.ctx, c.loop, partitionID, func(r *replica, done func(*pb.SnapshotTrailer, error)) {
		r.group.QueueRead(func(err error) {
			isConfirmed := err == nil && r.group.ConfirmLearner(recipient.ReplicaId)
			if isConfirmed {
				trailer.LearnerBarrierIndex = r.group.AppliedIndex()
			}
			done(trailer, err)
		})
	})
}

func (c *snapshotCoordinator) finishSend(r *replica, request group.SnapshotRequest, index uint64, err error) {
	c.sendCount--
	if !r.isRunning() {
		return
	}
	r.group.FinishSnapshot(request, index, err)
	c.loop.runEffects(r)
	if err != nil {
		for _, route := range pb.ToError(err).Routes {
			c.loop.lifecycle.observeRoute(route)
		}
	}
}

// ReserveSpan implements snapshot.Installer.
func (c *snapshotCoordinator) ReserveSpan(state *statemachine.State) error {
	_, err := callLoop(c.loop.executor.ctx, c.loop.executor, func(done func(struct{}, error)) { done(struct{}{}, c.addReservation(state)) })
	return err
}

// ReleaseSpan implements snapshot.Installer.
func (c *snapshotCoordinator) ReleaseSpan(partitionID uint64) {
	c.loop.executor.post(func() { delete(c.loop.replicas.incoming, partitionID) })
}

// Install implements snapshot.Installer.
func (c *snapshotCoordinator) Install(state *statemachine.State, staged *storage.Staged, trailer *pb.SnapshotTrailer) error {
	_, err := callLoop(c.loop.executor.ctx, c.loop.executor, func(done func(struct{}, error)) {
		replaced := c.loop.replicas.find(state.Descriptor().PartitionId)
		install := func() { c.startInstall(replaced, state, staged, trailer, func(err error) { done(struct{}{}, err) }) }
		if replaced == nil {
			install()
			return
		}
		replaced.apply.afterCommit(func(statemachine.Committed) { install() })
		c.loop.runEffects(replaced)
	})
	return err
}

func (c *snapshotCoordinator) addReservation(state *statemachine.State) error {
	l, partitionID := c.loop, state.Descriptor().PartitionId
	l.lifecycle.observeRoute(&pb.Route{Partition: state.Descriptor()})
	if r := l.replicas.findRunning(partitionID); r != nil {
		r.group.MarkBehind()
	}
	switch _, isReceiving := l.replicas.incoming[partitionID]; {
	case isReceiving || len(l.replicas.incoming) >= snapshot.MaxTransfers:
		return group.NewOverloadError(l.config.NodeID, "other snapshots are being received")
	case !l.hasSpaceForSnapshot(state.Descriptor()):
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %d is nearly full", l.config.NodeID)
	}
	if err := c.checkSnapshot(l.replicas.find(partitionID), state); err != nil {
		return err
	}
	l.replicas.incoming[partitionID] = state.Span()
	return nil
}

// checkSnapshot returns an error if state must not replace the replica, which may be nil, now.
func (c *snapshotCoordinator) checkSnapshot(replaced *replica, state *statemachine.State) error {
	l, descriptor := c.loop, state.Descriptor()
	if err := l.lifecycle.tombstones.checkMembership(descriptor, l.config.NodeID, l.routes.ListKnownRoutes(descriptor)); err != nil {
		return err
	}
	refuse := func(reason string, partitionID uint64) error {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d refuses a snapshot of partition %d: it %s partition %d", l.config.NodeID, descriptor.PartitionId, reason, partitionID)
	}
	if other := l.replicas.findOverlap(descriptor.PartitionId, state.Span()); other != nil {
		// That replica has yet to apply a split, or to learn of its removal.
		other.group.CheckMembership()
		l.runEffects(other)
		return refuse("overlaps the replica of", other.group.PartitionID())
	}
	if otherID, isFound := l.replicas.findIncomingOverlap(descriptor.PartitionId, state.Span()); isFound {
		return refuse("overlaps a snapshot of", otherID)
	}
	switch {
	case replaced == nil || canReplace(replaced, state):
		return nil
	case replaced.isRunning() && descriptor.FindMember(replaced.group.ReplicaID()) != nil:
		return snapshot.ErrReplicaIsCurrent
	default:
		return refuse("does not succeed the replica of", descriptor.PartitionId)
	}
}

// canReplace reports whether state may replace that of r. A replica that is out of service may go
// back to an earlier index that its log continues from, so that it keeps every acknowledged entry.
func canReplace(r *replica, state *statemachine.State) bool {
	switch {
	case !r.isReplaceable() || state.Descriptor().FindMember(r.group.ReplicaID()) == nil:
		return false
	case r.isOutOfService():
		firstIndex, _ := r.log.FirstIndex() // It never fails.
		return state.Descriptor().Epoch >= r.group.Descriptor().Epoch && state.AppliedIndex()+1 >= firstIndex
	}
	return state.AppliedIndex() > r.group.AppliedIndex()
}

// startInstall replaces the data of the replica, which may be nil, with staged, and starts a new one.
func (c *snapshotCoordinator) startInstall(replaced *replica, state *statemachine.State, staged *storage.Staged, trailer *pb.SnapshotTrailer, done func(error)) {
	l := c.loop
	if err := c.checkSnapshot(replaced, state); err != nil {
		l.executor.spawn(staged.Discard)
		done(err)
		return
	}
	change := storage.Replacement{Clear: state.Span(), Staged: staged, PartitionID: state.Descriptor().PartitionId, Metadata: state.EncodeMetadata()}
	installation := &replacement{manager: l.lifecycle}
	var initial *fence.Fence
	if replaced != nil {
		// If the snapshot is past a split, the right side's records go too: it gets its own snapshot.
		change.Clear, initial = replaced.group.Span(), new(replaced.group.Fence())
		if change.Clear != state.Span() {
			l.metrics.snapshotsAcrossSplit.Inc()
			l.lifecycle.vacated.add(replaced.group)
		}
		installation = l.lifecycle.beginReplacement(replaced, replaced.group.NewError(pb.Code_CODE_UNAVAILABLE, "the replica is installing a snapshot"))
	}
	if trailer.LearnerBarrierIndex != 0 {
		initial = new(fence.NewInactive(l.config.NodeID, state.Descriptor(), l.environment.Lineage.GetBaseSequence()))
	}
	installation.start(change, func(err error) {
		if err == nil {
			l.metrics.snapshotsInstalled.Inc()
			if initial == nil {
				initial = l.lifecycle.filterInheritedFence(state, l.lifecycle.vacated.findFence(state, l.config.NodeID))
			}
			r := l.lifecycle.startSuccessor(state, initial)
			r.group.Logger().Info("snapshot installed", "index", r.group.AppliedIndex(), "epoch", r.group.Descriptor().Epoch)
			r.group.MarkBehind()
			// The responses that the replaced group kept for a sync are gone, but its entries may be unsynced.
			r.group.RequireSync()
			l.runEffects(r)
		}
		done(err)
	})
}
