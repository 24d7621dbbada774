package node

import (
	"context"
	"errors"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/snapshot"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

// snapshotTransfers runs the transfers of a snapshotCoordinator, outside the loop.
type snapshotTransfers struct{ *shared }

func (t snapshotTransfers) register(server *wire.Server) {
	receiver := &snapshot.Receiver{
		Scheduler: t.config.Scheduler, NodeID: t.config.NodeID, Engine: t.config.Engine, Installer: t, IsPeerAlive: t.isPeerAlive,
		Logger: t.config.Logger,
	}
	server.HandleChannel(pb.Channel_CHANNEL_SNAPSHOT, wire.RoleNode, func(_ context.Context, conn *wire.Conn) { receiver.Serve(t.executor.ctx, conn) })
}

func (t snapshotTransfers) isPeerAlive(nodeID uint64, period time.Duration) bool {
	return queryLoop(t.executor, func(l *loop) bool { return l.peers.HasStayedInContact(nodeID, uint64(period/group.TickInterval)) })
}

// send transfers source, unless err says why it could not be opened, and reports the result to the loop.
func (t snapshotTransfers) send(r *replica, request group.SnapshotRequest, hasKnownDamage bool, source statemachine.Snapshot, err error) {
	config, index, isCurrent := t.config, source.State.GetApplied().GetIndex(), false
	if err == nil {
		sender := snapshot.Sender{Dialer: config.Dialer, FindAddress: config.Cluster.FindAddress, IsPeerAlive: t.isPeerAlive,
			Scheduler: config.Scheduler, SentBytes: t.metrics.snapshotSentBytes, Hooks: config.Hooks}
		isCurrent, err = sender.Send(t.executor.ctx, request.Recipient.NodeId, source, func() (*pb.SnapshotTrailer, error) {
			return t.buildTrailer(r.group.PartitionID(), request.Recipient, index)
		})
		err = errors.Join(err, source.View.Close())
	}
	// A report would take the replica out of service at feature level 1, although the next sender needs its vote.
	if errors.Is(err, snapshot.ErrRead) && !hasKnownDamage {
		err = t.reportReadError(r, err)
	}
	if err == nil && !isCurrent {
		t.metrics.snapshotsSent.Inc()
	}
	t.executor.post(func(l *loop) { l.snapshots.finishSend(r, request, index, err) })
}

// buildTrailer passes a read barrier for a learner, and gives its index if the group confirms the learner.
// It fails if the log no longer continues from snapshotIndex: the learner could not catch up, and the next
// transfer can update a staged snapshot, but must replace an installed one.
func (t snapshotTransfers) buildTrailer(partitionID uint64, recipient *pb.Member, snapshotIndex uint64) (*pb.SnapshotTrailer, error) {
	trailer := &pb.SnapshotTrailer{}
	if recipient.Role != pb.Role_ROLE_LEARNER {
		return trailer, nil
	}
	return callReplica(t.executor.ctx, t.executor, partitionID, func(_ *loop, r *replica, done func(*pb.SnapshotTrailer, error)) {
		if firstIndex, _ := r.log.FirstIndex(); firstIndex > snapshotIndex+1 { // FirstIndex never fails.
			done(nil, r.group.NewError(pb.Code_CODE_UNAVAILABLE, "the log starts at index %d, and the snapshot is at %d", firstIndex, snapshotIndex))
			return
		}
		r.group.QueueRead(func(err error) {
			isConfirmed := err == nil && r.group.ConfirmLearner(recipient.ReplicaId)
			if isConfirmed {
				trailer.LearnerBarrierIndex = r.group.AppliedIndex()
			}
			done(trailer, err)
		})
	})
}

// ReserveSpan implements snapshot.Installer.
func (t snapshotTransfers) ReserveSpan(state *statemachine.State, size uint64) (snapshot.Base, error) {
	return callLoop(t.executor.ctx, t.executor, func(l *loop, done func(snapshot.Base, error)) {
		if r := l.replicas.find(state.Descriptor().PartitionId); r != nil && l.environment.Tick < r.copyRetryTick {
			done(snapshot.Base{}, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d could not quarantine its replica of partition %d", l.config.NodeID, r.group.PartitionID()))
			return
		}
		if err := l.snapshots.addReservation(state, size); err != nil {
			done(snapshot.Base{}, err)
			return
		}
		l.snapshots.bases.offer(state, func(sinceVersion uint64) {
			allowsIncrement := sinceVersion != 0 && l.snapshots.bases.failedCounts[state.Descriptor().PartitionId] < maxFailedIncrements
			done(snapshot.Base{NextVersion: sinceVersion, AllowsIncrement: allowsIncrement}, nil)
		})
	})
}

// ReleaseSpan implements snapshot.Installer.
func (t snapshotTransfers) ReleaseSpan(partitionID uint64, baseErr error) {
	t.executor.post(func(l *loop) {
		if baseErr != nil {
			l.snapshots.bases.recordFailure(partitionID, baseErr)
		}
		delete(l.replicas.incoming, partitionID)
		delete(l.snapshots.reservedSizes, partitionID)
		delete(l.snapshots.bases.offered, partitionID)
	})
}

// Install implements snapshot.Installer.
func (t snapshotTransfers) Install(state *statemachine.State, staged *storage.Staged, trailer *pb.SnapshotTrailer) error {
	_, err := callLoop(t.executor.ctx, t.executor, func(l *loop, done func(struct{}, error)) {
		replaced := l.replicas.find(state.Descriptor().PartitionId)
		install := func(replacedState *statemachine.State) {
			l.snapshots.startInstall(replaced, replacedState, state, staged, trailer, func(err error) { done(struct{}{}, err) })
		}
		if replaced == nil {
			install(nil)
			return
		}
		replaced.apply.afterCommit(func(committed statemachine.Committed) { install(committed.State()) })
		l.runEffects(replaced)
	})
	return err
}
