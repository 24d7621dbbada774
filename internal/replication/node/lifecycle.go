package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/splitpolicy"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

const (
	// quarantineName is the metadata that keeps a replica quarantined across restarts.
	quarantineName = "quarantine"
	// inheritedSequenceName is the metadata that holds the complete sequence of the right side of a split
	// or of a rebuilt partition, for a start that finds it in the store and not in the log.
	inheritedSequenceName = "inherited_sequence"
	// reopenTicks is how long a corrupt replica waits for a snapshot before it is tried again. The
	// error may have been transient, and its peers may be corrupt too.
	reopenTicks = 20 * group.TicksPerSecond
)

// lifecycleManager creates, stops, replaces and deletes replicas.
type lifecycleManager struct {
	loop       *loop
	tombstones tombstoneSet
}

// loadReplicas runs before the loop starts.
func (m *lifecycleManager) loadReplicas() error {
	data, err := loadStoredData(m.loop.config.Engine)
	if err != nil {
		return err
	}
	m.tombstones = data.tombstones
	m.loop.retained.current.Store(&pb.RetainedSpans{Spans: data.retained})
	for _, removal := range data.removals {
		m.loop.routes.local.MergeRoutes([]*pb.Route{{Partition: removal}})
	}
	for _, stored := range data.replicas {
		if err := m.loadReplica(stored); err != nil {
			return err
		}
	}
	return nil
}

// loadReplica starts a replica from the store.
func (m *lifecycleManager) loadReplica(stored storedReplica) error {
	state, metadata := stored.state, stored.metadata
	initial := m.findInheritedFence(state)
	sequence, _ := binary.Uvarint(metadata[inheritedSequenceName]) // It is 0 if the metadata is absent.
	if sequence != 0 && !m.hasStoredLog(state) {
		initial = new(fence.New(m.loop.config.NodeID, state.Descriptor(), sequence))
	}
	r, err := m.createReplica(state, initial)
	if err != nil {
		return err
	}
	if reason, isQuarantined := metadata[quarantineName]; isQuarantined {
		m.takeOutOfService(r, stateQuarantined, string(reason))
	} else {
		m.startReplica(r)
		m.loop.damage.resumeRepair(r, string(metadata[damageName]))
	}
	return nil
}

// createReplica adds a replica for state, which the store holds. initial is group.Config.Fence.
func (m *lifecycleManager) createReplica(state *statemachine.State, initial *fence.Fence) (*replica, error) {
	config, descriptor := m.loop.config, state.Descriptor()
	member := descriptor.FindMemberOnNode(config.NodeID)
	if member == nil {
		return nil, fmt.Errorf("the stored replica of partition %d does not belong to node %d", descriptor.PartitionId, config.NodeID)
	}
	state.SetRecentWriteBudget(m.loop.recentWriteBudget)
	r := &replica{
		log:   config.Log.OpenGroup(raftlog.GroupID{PartitionID: descriptor.PartitionId, ReplicaID: member.ReplicaId}),
		apply: applyState{applier: statemachine.NewApplier(config.Engine, state)},
		state: stateCreated,
	}
	r.group = group.New(group.Config{
		Environment: &m.loop.environment, Log: r.log, Fence: initial, Logger: config.Logger, DescribeHistory: r.describeHistory,
		Descriptor: descriptor, AppliedIndex: state.AppliedIndex(), AppliedTerm: state.AppliedTerm(), Splits: state.ListSplitEntries(),
	})
	return r, m.loop.replicas.add(r)
}

func (m *lifecycleManager) startReplica(r *replica) {
	r.setState(stateRunning, m.loop.environment.Tick)
	delete(m.loop.replicas.missing, r.group.PartitionID())
	r.group.Start()
	m.loop.runEffects(r)
	m.loop.inbox.replayPreVote(r)
}

// startSuccessor starts a replica in a span that a split or a snapshot has provided.
func (m *lifecycleManager) startSuccessor(state *statemachine.State, initial *fence.Fence) *replica {
	r, err := m.createReplica(state, initial)
	if err != nil {
		panic(err)
	}
	m.startReplica(r)
	return r
}

// newInactiveFence returns the fence of a replica that is complete by construction.
func (m *lifecycleManager) newInactiveFence(state *statemachine.State) *fence.Fence {
	return new(fence.NewInactive(m.loop.config.NodeID, state.Descriptor(), m.loop.environment.Lineage.GetBaseSequence()))
}

// hasStoredLog reports whether the replica of state has a log, whose evidence replaces any inherited fence.
func (m *lifecycleManager) hasStoredLog(state *statemachine.State) bool {
	config, descriptor := m.loop.config, state.Descriptor()
	id := raftlog.GroupID{PartitionID: descriptor.PartitionId, ReplicaID: descriptor.FindMemberOnNode(config.NodeID).GetReplicaId()}
	return config.Log.OpenGroup(id).IsStored()
}

// findInheritedFence returns the fence that the replica of state inherits from a vacated span, or nil.
func (m *lifecycleManager) findInheritedFence(state *statemachine.State) *fence.Fence {
	if m.hasStoredLog(state) {
		return nil
	}
	return m.loop.vacated.findFence(state.Descriptor())
}

// finishSplit shrinks the left side before the right side exists. No view therefore holds the old
// bounds together with a write from after the split.
func (m *lifecycleManager) finishSplit(left *replica, split group.Split) {
	l, leftID, leftSpan := m.loop, left.group.PartitionID(), left.group.Span()
	// The right route is published first, so that every rejection by the left side carries it.
	l.routes.local.MergeRoutes([]*pb.Route{{Partition: split.Right.Descriptor(),
		LeaderNodeId: left.group.GetRoute().LeaderNodeId, Term: split.Right.AppliedTerm()}})
	left.apply.applier.RestrictReads(leftSpan)
	if reserved, isReceiving := l.replicas.incoming[leftID]; isReceiving {
		// A snapshot from before the split is now outdated, and will be refused.
		reserved.Interval = reserved.Interval.Intersect(leftSpan.Interval)
		l.replicas.incoming[leftID] = reserved
	}
	left.size.Halve()
	left.load = splitpolicy.LoadTracker{}
	initial := &split.Fence
	if m.hasStoredLog(split.Right) {
		initial = nil
	}
	right := m.startSuccessor(split.Right, initial)
	if initial != nil {
		m.storeInheritedSequence(right, initial.GetCompleteSequence())
	}
	right.size = left.size
	l.damage.inheritDamage(right, left)
	if left.group.IsLeader() {
		l.metrics.splits.Inc()
		left.group.Logger().Info("partition split", "right_partition", right.group.PartitionID(), "position", leftSpan.Interval.End)
		right.group.Campaign()
		l.runEffects(right)
	}
}

// storeInheritedSequence keeps the evidence of r beside its data. The store can be flushed while the log's first sync of r stalls or fails.
func (m *lifecycleManager) storeInheritedSequence(r *replica, sequence uint64) {
	r.apply.afterCommit(func(statemachine.Committed) {
		if r.isRunning() {
			r.apply.applier.SetMetadata(inheritedSequenceName, binary.AppendUvarint(nil, sequence))
			r.apply.needsCommit = true
		}
	})
	m.loop.runEffects(r)
}

// stopReplica moves r to next, and fails its reads and unproposed writes with reason.
func (m *lifecycleManager) stopReplica(r *replica, next replicaState, reason *pb.Error) {
	r.setState(next, m.loop.environment.Tick)
	r.group.Stop(reason)
	m.loop.ticks.cancel(r)
	m.loop.markReportChanged(r)
	m.loop.routes.changes.Notify()
	m.loop.runEffects(r)
}

func (m *lifecycleManager) closeReplica(r *replica) {
	r.setState(stateClosed, m.loop.environment.Tick)
	m.loop.replicas.remove(r)
	m.loop.alarms.endAll(r.group.PartitionID())
}

// takeOutOfService stops r. Unless it is contradicted, its peers then find it missing, and send a snapshot.
func (m *lifecycleManager) takeOutOfService(r *replica, next replicaState, reason string) {
	r.outOfServiceReason = reason
	if r.damage.alarm == "" {
		m.loop.metrics.corruptReplicas.Inc()
	}
	alarm := fmt.Sprintf("the replica of partition %d left service and is rebuilt from its peers: %s", r.group.PartitionID(), reason)
	if reason == contradictionReason {
		alarm = formatForkAlarm(r.group.PartitionID())
		r.group.AnnounceFork()
	} else {
		r.group.AnnounceMissing()
	}
	m.loop.alarms.set(r.group.PartitionID(), causeCorruption, alarm)
	r.apply.needsCommit = true
	m.stopReplica(r, next, r.group.NewError(pb.Code_CODE_UNAVAILABLE, "the replica is out of service: %s", reason))
}

// markCorrupt stops r until a snapshot replaces it, or it reopens.
func (m *lifecycleManager) markCorrupt(r *replica, cause error) {
	if !r.isRunning() {
		return
	}
	m.takeOutOfService(r, stateCorrupt, cause.Error())
	m.loop.damage.storeAlarm(r, fmt.Sprintf("the replica of partition %d has had a read error, and is not verified yet: %v", r.group.PartitionID(), cause))
	m.loop.damage.startRepair(r)
}

// handleApplyError stops r, whose applier has discarded the entries since its last commit.
func (m *lifecycleManager) handleApplyError(r *replica, cause error) {
	r.apply.hasFailed = true
	isFatal := errors.Is(cause, statemachine.ErrCommit)
	if isFatal {
		m.loop.executor.fail(cause)
	}
	switch {
	case !r.isRunning():
	case isFatal:
		m.stopReplica(r, stateClosed, errStopped)
	case storage.IsTemporary(cause):
		r.group.Logger().Warn("replica suspended after a temporary error", "error", cause)
		m.stopReplica(r, stateSuspended, r.group.NewError(pb.Code_CODE_UNAVAILABLE, "the replica failed to apply an entry: %v", cause))
	default:
		m.markCorrupt(r, cause)
	}
}

// quarantineReplica stops the running replica r, and calls done once the store records that.
func (m *lifecycleManager) quarantineReplica(r *replica, reason string, done func()) {
	r.apply.afterCommit(func(statemachine.Committed) {
		if r.state == stateQuarantined {
			r.apply.applier.SetMetadata(quarantineName, []byte(reason))
		}
	})
	r.apply.afterCommit(func(statemachine.Committed) { done() })
	// The replica's records may be wrong although they are readable.
	if span := r.group.Span(); span.Keyspace == storage.KeyspaceData {
		r.apply.afterCommit(func(statemachine.Committed) { m.loop.executor.spawn(func() { m.loop.pins.Drop(span.Interval) }) })
	}
	m.takeOutOfService(r, stateQuarantined, reason)
}

// reopenIfDue tries r again if it is suspended, or is corrupt and has waited in vain for a snapshot.
func (m *lifecycleManager) reopenIfDue(r *replica) {
	l := m.loop
	if _, isReceiving := l.replicas.incoming[r.group.PartitionID()]; isReceiving || !r.isOutOfService() {
		return
	}
	r.group.CheckMembership()
	l.runEffects(r)
	hasWaited := l.environment.Tick >= r.stateTick+reopenTicks
	if previous := r.state; previous == stateSuspended || (previous == stateCorrupt && hasWaited) {
		r.setState(stateRepairing, l.environment.Tick)
		r.apply.afterCommit(func(statemachine.Committed) { l.executor.spawn(func() { reloadReplica(l.shared, r, previous) }) })
		l.runEffects(r)
	}
}

// reloadReplica replaces r by what the store holds, or after a temporary error returns it to the
// state previous. It runs outside the loop.
func reloadReplica(s *shared, r *replica, previous replicaState) {
	stored, err := loadStoredReplica(s.config.Engine, r.group.PartitionID())
	s.executor.post(func(l *loop) {
		if storage.IsTemporary(err) {
			r.setState(previous, l.environment.Tick)
			return
		}
		if err == nil {
			l.lifecycle.closeReplica(r)
			err = l.lifecycle.loadReplica(stored)
		}
		if err != nil {
			l.executor.fail(fmt.Errorf("reopen the replica of partition %d: %w", r.group.PartitionID(), err))
		} else if previous == stateCorrupt {
			l.replicas.find(r.group.PartitionID()).reopenTick = l.environment.Tick
		}
	})
}

// observeRoute handles a committed route from elsewhere, which can show that a replica was removed.
func (m *lifecycleManager) observeRoute(route *pb.Route) {
	if r := m.loop.replicas.find(route.Partition.GetPartitionId()); r != nil {
		m.loop.routes.local.MergeRoutes([]*pb.Route{route})
		r.group.ObserveDescriptor(route.Partition)
		m.loop.runEffects(r)
	}
}

// observeRemovalNotice is observeRoute with the splits that precede the route, and the history of the sender.
func (m *lifecycleManager) observeRemovalNotice(notice *pb.ReplicaControl) {
	route, splits := notice.GetRemoval(), notice.RemovalSplits
	r := m.loop.replicas.find(route.Partition.GetPartitionId())
	if r == nil {
		return
	}
	if r.hasPermanentDamage() {
		splits = nil // The replica cannot apply them.
	}
	if r.group.IsRemovedBy(route.Partition) && r.apply.applier.HasWritesAbsentFromBranches(notice.RemovalBranches) {
		r.hasLostWrites = true
	}
	m.loop.routes.local.MergeRoutes([]*pb.Route{route})
	if r.group.MustApplyBeforeRemoval(route.Partition) {
		return
	}
	r.group.ObserveRemovalNotice(route.Partition, splits)
	m.loop.runEffects(r)
}

// hasMissingVoter first forgets the voters of the partitions that a recovery has replaced, which get no later descriptor.
func (m *lifecycleManager) hasMissingVoter() bool {
	missing := m.loop.replicas.missing
	maps.DeleteFunc(missing, func(_ uint64, descriptor *pb.Descriptor) bool {
		return !descriptor.IsSystem() && slices.ContainsFunc(m.loop.routes.findRoutesAt(descriptor.Interval().Start), func(route *pb.Route) bool {
			return route.Partition.PartitionId != descriptor.PartitionId && route.Partition.Epoch > descriptor.Epoch
		})
	})
	return len(missing) > 0
}

// trackMissingVoter notes a voter that waits for a snapshot, as after a restart on an old disk.
func (m *lifecycleManager) trackMissingVoter(descriptor *pb.Descriptor) {
	l, partitionID := m.loop, descriptor.PartitionId
	switch member := descriptor.FindMemberOnNode(l.config.NodeID); {
	case descriptor.Epoch < l.replicas.missing[partitionID].GetEpoch():
	case member == nil || member.Role == pb.Role_ROLE_LEARNER || member.ReplicaId <= m.tombstones[partitionID]:
		delete(l.replicas.missing, partitionID)
	case l.replicas.findRunning(partitionID) == nil && descriptor.Epoch >= l.routes.local.GetRoute(partitionID).GetPartition().GetEpoch():
		l.replicas.missing[partitionID] = descriptor
	}
}
