package node

import (
	"errors"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// maxFailedIncrements is the number of interrupted incremental snapshots after which a partition gets a whole one, which can be resumed.
const maxFailedIncrements = 3

// snapshotBase is the outdated records that the node has offered to update: those of a replica or of a retained span.
type snapshotBase struct {
	// replica is nil for a retained span.
	replica      *replica
	appliedIndex uint64
	// writeTime is when its leader accepted the last write of the records.
	writeTime int64
	// incoming and sourceNodeID are the descriptor and AppliedState.SourceNodeId of the snapshot.
	incoming     *pb.Descriptor
	sourceNodeID uint64
}

// snapshotBases chooses the bases of incoming snapshots. The loop owns it. Its maps are by partition ID.
type snapshotBases struct {
	loop *loop
	// offered holds the bases of the running transfers.
	offered map[uint64]snapshotBase
	// failedCounts and refusedIndexes hold the attempts since the last installation. The latter has the replica's applied index.
	failedCounts   map[uint64]int
	refusedIndexes map[uint64]uint64
	differences    map[uint64]*baseDifference
}

func newSnapshotBases(l *loop) snapshotBases {
	return snapshotBases{
		loop: l, offered: map[uint64]snapshotBase{}, failedCounts: map[uint64]int{}, refusedIndexes: map[uint64]uint64{}, differences: map[uint64]*baseDifference{},
	}
}

// checkReplay refuses a snapshot while the replica advances through its own log, as after a start. Each entry would outdate the base.
func (b *snapshotBases) checkReplay(partitionID uint64) error {
	r := b.loop.replicas.findRunning(partitionID)
	if r == nil || !r.group.HasUnappliedEntries() || b.refusedIndexes[partitionID] == r.group.AppliedIndex() {
		return nil
	}
	b.refusedIndexes[partitionID] = r.group.AppliedIndex()
	return group.NewOverloadError(b.loop.config.NodeID, "the replica is applying its own log")
}

// offer calls done with the version from which the node lacks the writes of state, whose span is reserved, or with 0 if it has no base
// or knows that it differs.
func (b *snapshotBases) offer(state *statemachine.State, done func(sinceVersion uint64)) {
	l, descriptor := b.loop, state.Descriptor()
	offerRecords := func(r *replica, base *statemachine.State, held position.Interval) {
		// Only within one history do equal versions mean equal records.
		isBase := held.Intersect(state.Span().Interval) == state.Span().Interval && state.HasWritesOf(base)
		if !isBase || descriptor.IsSystem() || b.findDifference(state) != nil {
			done(0)
			return
		}
		b.offered[descriptor.PartitionId] = snapshotBase{
			replica: r, appliedIndex: base.AppliedIndex(), writeTime: base.WriteTime(), incoming: descriptor, sourceNodeID: state.GetSourceNodeID(),
		}
		done(base.GetSnapshotOrigin().NextVersion)
	}
	if r := l.replicas.find(descriptor.PartitionId); r != nil {
		r.apply.afterCommit(func(committed statemachine.Committed) {
			if r.isRunning() {
				offerRecords(r, committed.State(), committed.State().Span().Interval)
			} else {
				done(0)
			}
		})
		l.runEffects(r)
		return
	}
	for _, span := range l.retained.listSpans() {
		if span.Interval().Contains(state.Span().Interval.Start) && !span.IsDifferent {
			offerRecords(nil, statemachine.Import(span.State), span.Interval())
			return
		}
	}
	done(0)
}

// checkUnchanged returns an error if the base of an incremental snapshot may have changed since its offer. replaced may be nil, and has
// replacedState. A retained span never changes, and its replacement checks that it still exists.
func (b *snapshotBases) checkUnchanged(partitionID uint64, replaced *replica, replacedState *statemachine.State) error {
	base, isOffered := b.offered[partitionID]
	if isOffered && base.replica == replaced && (replaced == nil || (replaced.isRunning() && replacedState.AppliedIndex() == base.appliedIndex)) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the replica of partition %d on node %d has changed during an incremental snapshot", partitionID, b.loop.config.NodeID)
}

// isStored reports whether the node has the records of base as they were at its offer.
func (b *snapshotBases) isStored(base snapshotBase) bool {
	if base.replica == nil {
		return collectIntervals(b.loop.retained.listSpans()).Covers(base.incoming.Interval())
	}
	return b.loop.replicas.find(base.incoming.PartitionId) == base.replica && base.replica.group.AppliedIndex() == base.appliedIndex
}

// recordFailure takes the error of an incremental snapshot, or of the comparison of a whole one.
func (b *snapshotBases) recordFailure(partitionID uint64, err error) {
	base := b.offered[partitionID]
	if errors.Is(err, storage.ErrBaseDiffers) && b.isStored(base) && (base.replica == nil || base.replica.isRunning()) {
		b.addDifference(base, err)
	} else {
		b.failedCounts[partitionID]++
	}
}

func (b *snapshotBases) forgetAttempts(partitionID uint64) {
	delete(b.failedCounts, partitionID)
	delete(b.refusedIndexes, partitionID)
	delete(b.differences, partitionID)
}
