package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// maxReplayBatchSize bounds the records that a replay commits at once.
const maxReplayBatchSize = 1 << 20

// planApplier replaces the records that a recovery plan supersedes. It first applies their whole logs, since any entry may have been
// acknowledged, and a repetition continues that. It then changes the metadata in one atomic step, which copies no record.
type planApplier struct {
	engine *storage.Engine
	logs   storedLogs
	nodeID uint64
	plan   *pb.RecoveryPlan
	logger *slog.Logger

	// sources holds the states that may continue.
	sources []*statemachine.State
	// retained holds every span that has no replica after the plan, and the intervals of the sources.
	retained     []*pb.RetainedSpan
	replacedLogs []raftlog.GroupID
	change       storage.Replacement
}

// ApplyPlan rebuilds the intervals of plan that continue on nodeID, and turns its other records of those intervals into retained spans.
// It must precede Start. It may be repeated, also after a crash or a later Start.
func ApplyPlan(engine *storage.Engine, log *raftlog.Log, nodeID uint64, plan *pb.RecoveryPlan, logger *slog.Logger) error {
	a := &planApplier{engine: engine, logs: storedLogs{log: log}, nodeID: nodeID, plan: plan, logger: logger}
	if err := a.apply(); err != nil {
		return fmt.Errorf("apply the plan of timeline %d: %w", plan.GetTimeline(), err)
	}
	return nil
}

func (a *planApplier) apply() error {
	data, err := loadStoredData(a.engine)
	if err != nil {
		return err
	}
	a.retained, a.change.AddedMetadata = data.retained, map[uint64]map[string][]byte{}
	for _, replica := range data.replicas {
		if err := a.replayIfReplaced(replica); err != nil {
			return err
		}
	}
	for _, rebuilt := range a.plan.GetIntervals() {
		if err := a.rebuildInterval(rebuilt, data); err != nil {
			return err
		}
	}
	if len(a.change.RemovedPartitionIDs)+len(a.change.AddedMetadata) == 0 {
		return nil
	}
	a.change.PartitionID = statemachine.RetainedSpansID
	statemachine.StoreRetainedSpans(&a.change, &pb.RetainedSpans{Spans: a.retained})
	if err := a.engine.Replace(a.change); err != nil {
		return err
	}
	// After a crash, these logs are dropped as orphans.
	for _, id := range a.replacedLogs {
		a.logs.log.OpenGroup(id).Drop()
	}
	return nil
}

// isReplacedBy reports whether rebuilt supersedes a part of the replica with descriptor.
func isReplacedBy(descriptor *pb.Descriptor, rebuilt *pb.RebuiltInterval) bool {
	return descriptor.Epoch < rebuilt.Partition.Epoch && spansOverlap(statemachine.GetSpan(descriptor), statemachine.GetSpan(rebuilt.Partition))
}

func (a *planApplier) replayIfReplaced(replica storedReplica) error {
	descriptor := replica.state.Descriptor()
	if !slices.ContainsFunc(a.plan.GetIntervals(), func(rebuilt *pb.RebuiltInterval) bool { return isReplacedBy(descriptor, rebuilt) }) {
		return nil
	}
	reason, isQuarantined := replica.metadata[quarantineName]
	return a.replay(replica.state, isQuarantined && string(reason) != contradictionReason)
}

// replay applies the log of state, and those of the right sides of its splits.
func (a *planApplier) replay(state *statemachine.State, isDifferent bool) error {
	partitionID := state.Descriptor().PartitionId
	id := a.findLog(state.Descriptor())
	a.change.RemovedPartitionIDs = append(a.change.RemovedPartitionIDs, partitionID)
	tail, err := a.logs.findTail(id, getAppliedEntryID(state))
	if err != nil {
		return err
	}
	if tail.isStored {
		a.replacedLogs = append(a.replacedLogs, id)
	}
	if err := a.storeUncommittedKeys(state.Descriptor(), id, tail); err != nil {
		return fmt.Errorf("list the uncommitted writes of partition %d: %w", partitionID, err)
	}
	applier, rightSides := statemachine.NewApplier(a.engine, state), []*statemachine.State{}
	applier.MarkFiles() // A peer that lacks the replayed writes can then patch the earlier files.
	var applyErr error
	err = a.logs.visitEntries(id, state.AppliedIndex(), tail.last.Index, func(entry statemachine.Entry) error {
		var result statemachine.Result
		if result, applyErr = applier.Apply([]statemachine.Entry{entry}, statemachine.NoReplicaID); applyErr != nil {
			return applyErr
		}
		if result.Right != nil {
			rightSides = append(rightSides, result.Right)
		}
		if applier.GetPendingSize() < maxReplayBatchSize {
			return nil
		}
		return applier.Commit()
	})
	switch {
	case err == nil:
		err, a.sources = applier.Commit(), append(a.sources, state)
	case applyErr != nil && !storage.IsTemporary(applyErr) && !errors.Is(applyErr, statemachine.ErrCommit):
		// The plan may count on the remaining entries, so the interval stays unavailable, and another recovery records their loss.
		a.logger.Error("the log of a replaced replica cannot be applied", "partition", partitionID, "error", err)
		var committed storedReplica
		committed, err = loadStoredReplica(a.engine, partitionID)
		state = committed.state
	}
	if err != nil {
		return err
	}
	if !state.Descriptor().IsSystem() {
		span := exportPatchSource(state)
		if isDifferent {
			span = state.ExportRetainedSpan()
		}
		span.IsDifferent, a.retained = isDifferent, append(a.retained, span)
	}
	for _, right := range rightSides {
		if err := a.replay(right, isDifferent); err != nil {
			return err
		}
	}
	return nil
}

// findLog returns the newest log of the partition if descriptor lacks the node, as after an interrupted replay of its removal.
func (a *planApplier) findLog(descriptor *pb.Descriptor) raftlog.GroupID {
	id := raftlog.GroupID{PartitionID: descriptor.PartitionId}
	if member := descriptor.FindMemberOnNode(a.nodeID); member != nil {
		id.ReplicaID = member.ReplicaId
		return id
	}
	for _, listed := range a.logs.log.ListGroups() {
		if listed.PartitionID == id.PartitionID {
			id.ReplicaID = max(id.ReplicaID, listed.ReplicaID)
		}
	}
	return id
}

func (a *planApplier) rebuildInterval(rebuilt *pb.RebuiltInterval, data *storedData) error {
	descriptor := rebuilt.Partition
	member, source := descriptor.FindMemberOnNode(a.nodeID), a.findSource(rebuilt, data)
	if descriptor.IsSystem() {
		isReplaced := slices.Contains(a.change.RemovedPartitionIDs, pb.SystemPartitionID)
		isCreated := member != nil && rebuilt.Quorum == pb.Quorum_QUORUM_NONE && member.ReplicaId > data.tombstones[pb.SystemPartitionID] &&
			!slices.ContainsFunc(data.replicas, func(replica storedReplica) bool { return replica.state.Descriptor().IsSystem() })
		if isCreated {
			// The controller fills the partition from this node's copy of the directory.
			source = statemachine.New(pb.NewDescriptor(pb.SystemPartitionID, position.All(), nil))
			a.change.RemovedPartitionIDs = append(a.change.RemovedPartitionIDs, pb.SystemPartitionID)
		}
		if isCreated || (isReplaced && (member == nil || source == nil)) {
			a.change.Clear = statemachine.GetSpan(descriptor)
		}
	}
	if member == nil || source == nil {
		return nil
	}
	state, err := source.Rebuild(descriptor)
	if err != nil {
		return err
	}
	metadata := state.EncodeMetadata()
	metadata[inheritedSequenceName] = binary.AppendUvarint(nil, rebuilt.LineageSequence)
	a.change.AddedMetadata[descriptor.PartitionId] = metadata
	if !descriptor.IsSystem() {
		a.retained = subtractIntervals(a.retained, []position.Interval{descriptor.Interval()})
	}
	a.logger.Warn("partition rebuilt from this node's records", "partition", descriptor.PartitionId, "interval", descriptor.Interval(), "quorum", rebuilt.Quorum.Name())
	return nil
}

// findSource returns the state of the replaced records that cover rebuilt, or nil.
func (a *planApplier) findSource(rebuilt *pb.RebuiltInterval, data *storedData) *statemachine.State {
	interval := rebuilt.Partition.Interval()
	isSource := func(descriptor *pb.Descriptor, held position.Interval) bool {
		return isReplacedBy(descriptor, rebuilt) && held.Intersect(interval) == interval
	}
	for _, state := range a.sources {
		if isSource(state.Descriptor(), state.Span().Interval) {
			return state
		}
	}
	for _, span := range data.retained {
		// A span that a failed replay has left must not pass for the replica that had a quorum.
		if rebuilt.Quorum != pb.Quorum_QUORUM_PRESENT && !span.IsDifferent && isSource(span.State.Partition, span.Interval()) {
			return statemachine.Import(span.State)
		}
	}
	return nil
}
