package node

import (
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/consistency"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// copyRetryTicks separates the snapshots for a replica whose data cannot be quarantined, since each is transferred whole.
const copyRetryTicks = reopenTicks / 2

// removeReplica deletes a replica that is no longer a member. newer is the descriptor that shows
// it, or nil. The log goes last: a log without a replica is dropped after the next start, while a
// replica without its log would have to recover.
func (m *lifecycleManager) removeReplica(r *replica, newer *pb.Descriptor) {
	if !r.isReplaceable() {
		return
	}
	partitionID, replicaID := r.group.PartitionID(), r.group.ReplicaID()
	m.tombstones[partitionID] = replicaID
	replacement := m.beginReplacement(r, m.loop.routes.newMissingError(partitionID))
	// A recovery from another replica may have lost writes that this one holds. That includes
	// the records of a right side, which its snapshot would replace without a copy.
	if r.hasLostWrites || newer.GetRecoveryEpoch() > r.group.Descriptor().RecoveryEpoch {
		replacement.keepsCopy, replacement.copiesWholeSpan = true, true
	}
	replacement.hasMissedEntries = newer.GetEpoch() > r.group.Descriptor().Epoch+1
	// A worker may be applying a split, so the span is known only afterwards.
	r.apply.afterCommit(func(committed statemachine.Committed) {
		if !r.group.IsRemovedBy(newer) {
			newer = nil
		}
		cleared := replacement.vacateSpan(committed.State(), newer.Interval())
		replacement.start(storage.Replacement{Clear: cleared, PartitionID: partitionID, Metadata: encodeTombstone(replicaID, newer)}, func(err error) {
			if err == nil {
				r.log.Drop()
				m.loop.metrics.removedReplicas.Inc()
				r.group.Logger().Info("replica removed")
			}
		})
	})
	m.loop.runEffects(r)
}

// replacement is one change of the store that deletes, replaces or creates a replica's data.
type replacement struct {
	*shared
	// replaced is nil if the node has no replica of the partition.
	replaced *replica
	// keepsCopy is true if the old data may be the only correct copy.
	keepsCopy bool
	// copiesWholeSpan extends that copy to the records that are retained instead of cleared.
	copiesWholeSpan bool
	// hasDifferingBase is true if the old records differ from the snapshot, and isBaseDisputed if nothing shows which are wrong.
	hasDifferingBase, isBaseDisputed bool
	// installed is the state of the snapshot, or nil.
	installed *statemachine.State
	// hasMissedEntries is true if replaced is removed without having applied the entries before its removal.
	hasMissedEntries bool
	// failureState is the state of replaced if that copy fails.
	failureState replicaState
	// hasVacatedSpan is true after vacateSpan, which sets vacatedSpan.
	hasVacatedSpan bool
	vacatedSpan    storage.Span
	retainedChange retainedSpanChange
	// isRetainedStateAhead is true if the state of retainedChange.added has writes that the records lack.
	isRetainedStateAhead bool
}

// beginReplacement stops replaced, which is replaceable, with reason.
func (m *lifecycleManager) beginReplacement(replaced *replica, reason *pb.Error) *replacement {
	// The new data may have an earlier applied index, from which the log must then continue.
	replaced.log.SetDurableApplied(0)
	if replaced.isRunning() {
		m.stopReplica(replaced, stateReplacing, reason)
		return &replacement{shared: m.loop.shared, replaced: replaced, failureState: stateCorrupt}
	}
	failureState := replaced.state
	replaced.setState(stateRepairing, m.loop.environment.Tick)
	return &replacement{shared: m.loop.shared, replaced: replaced, keepsCopy: failureState != stateSuspended, failureState: failureState}
}

// vacateSpan lets the right sides of the splits that the replaced replica has not applied inherit its fence.
// state is that replica's. It returns the span to clear: the part within obsolete, since the rest is retained.
func (p *replacement) vacateSpan(state *statemachine.State, obsolete position.Interval) storage.Span {
	p.vacated.add(p.replaced.group)
	p.hasVacatedSpan, p.vacatedSpan = true, state.Span()
	cleared := state.Span()
	isDamaged := p.replaced.state == stateRepairing && p.failureState != stateSuspended
	switch storedState := p.replaced.damage.storedState; {
	case cleared.Keyspace != storage.KeyspaceData:
		return cleared
	case !isDamaged:
		p.retainedChange.added, p.isRetainedStateAhead = exportPatchSource(state), p.replaced.apply.hasFailed
	case p.failureState == stateCorrupt && storedState != nil && !obsolete.IsEmpty():
		// The whole span is quarantined too. The right sides stay only for their peers, which may have other damage.
		p.retainedChange.added, p.copiesWholeSpan = exportPatchSource(storedState), true
		p.retainedChange.added.IsDifferent = true
	default: // The records are only quarantined.
		return cleared
	}
	cleared.Interval = cleared.Interval.Intersect(obsolete)
	return cleared
}

// start applies change outside the loop. No worker may be using the replaced replica's applier. The
// loop then closes that replica and calls done, or calls done with an error if nothing has changed.
func (p *replacement) start(change storage.Replacement, done func(error)) {
	if p.hasMissedEntries || (p.replaced != nil && change.Staged != nil) {
		change.LastWriteTime = p.replaced.apply.applier.GetWriteTime()
	}
	if change.Clear.Keyspace == storage.KeyspaceData {
		p.retainedChange.released = append(p.retainedChange.released, change.Clear.Interval)
	}
	copied := change.Clear
	if p.copiesWholeSpan {
		copied = p.vacatedSpan
	}
	p.executor.spawn(func() {
		p.config.Hooks.Reach(testhook.BeforeReplace)
		if err := p.keepOldData(copied, change.Staged); err != nil {
			if change.Staged != nil {
				change.Staged.Discard()
			}
			p.alarms.set(change.PartitionID, causeCorruption, err.Error())
			p.executor.post(func(l *loop) {
				if p.replaced != nil {
					p.replaced.setState(p.failureState, l.environment.Tick)
					p.replaced.copyRetryTick = l.environment.Tick + copyRetryTicks
				}
				done(err)
			})
			return
		}
		p.saveVacatedSpan()
		err := p.retained.applyReplacement(change, p.retainedChange)
		if errors.Is(err, errNotRetained) { // The base of an incremental snapshot is gone.
			change.Staged.Discard()
			p.executor.post(func(*loop) { done(err) })
			return
		}
		if err != nil {
			p.executor.fail(fmt.Errorf("replace the data of partition %d: %w", change.PartitionID, err))
			return
		}
		p.config.Hooks.Reach(testhook.AfterReplace)
		p.executor.post(func(l *loop) {
			if p.replaced != nil {
				l.lifecycle.closeReplica(p.replaced)
			}
			done(nil)
		})
	})
}

// saveVacatedSpan only logs an error, so that a full disk can still remove a replica.
func (p *replacement) saveVacatedSpan() {
	if !p.hasVacatedSpan {
		return
	}
	if err := p.vacated.save(); err != nil {
		p.replaced.group.Logger().Warn("after a restart, the right side of a missed split waits for every voter", "error", err)
	}
}

// keepOldData prepares the retained span, and makes the copies for the quarantine.
func (p *replacement) keepOldData(span storage.Span, staged *storage.Staged) error {
	if p.isRetainedStateAhead {
		stored, err := loadStoredReplica(p.config.Engine, p.replaced.group.PartitionID())
		if err != nil {
			return fmt.Errorf("load the state of the records to retain: %w", err)
		}
		p.retainedChange.added = exportPatchSource(stored.state)
	}
	if err := p.copyReplacedSpans(); err != nil {
		return err
	}
	if !p.keepsCopy || span.Interval.IsEmpty() {
		return nil
	}
	history := p.replaced.describeHistory()
	history.IsDisputed = p.isBaseDisputed || consistency.IsDisputedReason(p.replaced.outOfServiceReason)
	return p.quarantineSpan(span, staged, history, p.replaced.group.ReplicaID())
}

// copyReplacedSpans copies the retained records that the snapshot would replace, if they differ from it, or are from before a recovery and may have writes that it lacks.
func (p *replacement) copyReplacedSpans() error {
	if p.installed == nil || p.installed.Descriptor().IsSystem() {
		return nil
	}
	descriptor := p.installed.Descriptor()
	for _, span := range p.retained.listSpans() {
		former, overlap := span.State.Partition, span.Interval().Intersect(descriptor.Interval())
		if overlap.IsEmpty() {
			continue
		}
		mayHaveLostWrites := isFromBeforeRecovery(former, descriptor) && (span.IsDifferent || !p.installed.HasWritesOf(statemachine.Import(span.State)))
		if !mayHaveLostWrites && !p.hasDifferingBase {
			continue
		}
		copied, history := storage.Span{Keyspace: storage.KeyspaceData, Interval: overlap}, statemachine.DescribeRetainedSpan(span)
		history.IsDisputed = p.isBaseDisputed
		if err := p.quarantineSpan(copied, nil, history, former.FindMemberOnNode(p.config.NodeID).GetReplicaId()); err != nil {
			return err
		}
	}
	return nil
}
