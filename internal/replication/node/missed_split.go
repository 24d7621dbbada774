package node

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/snapshot"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// overlapTimeout is how long a replica that overlaps a snapshot waits for a leader, whose log costs less.
const overlapTimeout = time.Second

// missedSplitResolver frees the span of a split's right side from a replica that has not applied the split and
// has no leader. The right side would otherwise depend on the quorum of the left. The loop owns it.
//
// A replica whose log holds the split applies it. One whose log lacks it was no part of its quorum, so the other
// voters hold all of its committed entries. That replica is unloaded: its records become a retained span, and its
// log, with its votes, stays for the replica that a snapshot of the left side creates.
type missedSplitResolver struct {
	loop *loop
	// pending holds the replicas for which an attempt is scheduled or running.
	pending map[*replica]bool
	// slots bounds the replicas whose unapplied entries are in memory.
	slots *semaphore.Weighted
}

// overlap is a snapshot that was refused because of replica.
type overlap struct {
	replica *replica
	right   *pb.Descriptor
	// hasRightCommitted is true if the snapshot follows an entry of the right side's own log.
	hasRightCommitted bool
}

func newMissedSplitResolver(l *loop) *missedSplitResolver {
	return &missedSplitResolver{loop: l, pending: map[*replica]bool{}, slots: semaphore.NewWeighted(snapshot.MaxTransfers)}
}

// handleOverlap follows each refusal of the snapshot right because it overlaps r.
func (m *missedSplitResolver) handleOverlap(r *replica, right *statemachine.State) {
	executor, o := m.loop.executor, overlap{r, right.Descriptor(), right.HasAppliedEntries()}
	if m.pending[r] || !m.isBlocking(o) {
		return
	}
	m.pending[r] = true
	executor.spawn(func() {
		if wakeup.Sleep(executor.ctx, overlapTimeout) != nil || m.slots.Acquire(executor.ctx, 1) != nil {
			return
		}
		defer m.slots.Release(1)
		// It fails only if the node stops.
		_, _ = callLoop(executor.ctx, executor, func(_ *loop, done func(struct{}, error)) {
			m.startAttempt(o, func() {
				delete(m.pending, r)
				done(struct{}{}, nil)
			})
		})
	})
}

// isBlocking reports whether the replica precedes the snapshot, and has no leader, snapshot, committed entry or recovery that could shrink its span.
func (m *missedSplitResolver) isBlocking(o overlap) bool {
	r, own := o.replica, o.replica.group.Descriptor()
	_, isReceiving := m.loop.replicas.incoming[own.PartitionId]
	isIdle := r.isRunning() && !isReceiving && r.lossTime == nil && r.group.AppliedIndex() >= r.log.HardState().GetCommit()
	return isIdle && r.group.GetRoute().LeaderNodeId == 0 && o.right.Epoch > own.Epoch && o.right.RecoveryEpoch == own.RecoveryEpoch
}

func (m *missedSplitResolver) startAttempt(o overlap, done func()) {
	l, r := m.loop, o.replica
	if !m.isBlocking(o) {
		done()
		return
	}
	appliedIndex, last := r.group.AppliedIndex(), r.group.GetLastEntryID()
	l.logReads.readSuffix(r.log, appliedIndex+1, func(unapplied []*raftpb.Entry) {
		r.apply.afterCommit(func(committed statemachine.Committed) {
			if m.isBlocking(o) && r.group.AppliedIndex() == appliedIndex && r.group.GetLastEntryID() == last {
				m.resolveOverlap(o, committed.State(), unapplied, done)
			} else {
				done()
			}
		})
		l.runEffects(r)
	})
}

func (m *missedSplitResolver) resolveOverlap(o overlap, state *statemachine.State, unapplied []*raftpb.Entry, done func()) {
	splitIndex, isCommitted := m.findSplit(state.Descriptor(), unapplied, o.right)
	// Once the right side has committed an entry, a quorum durably knows of the split, and can send the left side without an election.
	if splitIndex == 0 && o.hasRightCommitted && o.replica.group.CanUnloadFor(o.right, m.loop.peers.HasRecentContact) {
		m.unloadReplica(o, state, unapplied, done)
		return
	}
	if isCommitted {
		o.replica.group.CommitThrough(splitIndex)
	}
	done()
}

// findSplit returns the index of the first split in unapplied that may have taken effect, or 0. own precedes those entries.
func (m *missedSplitResolver) findSplit(own *pb.Descriptor, unapplied []*raftpb.Entry, right *pb.Descriptor) (index uint64, isCommitted bool) {
	for _, entry := range unapplied {
		split := statemachine.DecodeEntry(entry).Command.GetSplit()
		start, err := position.Decode(split.GetPosition())
		if split == nil || err != nil || !own.Interval().Contains(start) {
			continue
		}
		owner := m.loop.routes.listParts(own, position.Interval{Start: start, End: own.Interval().End}, []*pb.Route{{Partition: right}})[0].descriptor
		switch {
		case owner.Epoch <= split.Epoch || owner.RecoveryEpoch != own.RecoveryEpoch:
			return entry.GetIndex(), false
		// Each proposal has an ID of its own, and a partition keeps its start. Any other later owner shows that the entry had no effect.
		case owner.PartitionId == split.RightPartitionId:
			return entry.GetIndex(), true
		}
	}
	return 0, false
}

// unloadReplica turns the replica, whose committed state is state, into a retained span. It leaves no tombstone.
func (m *missedSplitResolver) unloadReplica(o overlap, state *statemachine.State, unapplied []*raftpb.Entry, done func()) {
	l, r, exported := m.loop, o.replica, state.Export()
	unloading := l.lifecycle.beginReplacement(r, l.routes.newMissingError(r.group.PartitionID()))
	unloading.vacateSpan(state, position.Interval{})
	l.executor.spawn(func() {
		l.config.Hooks.Reach(testhook.BeforeReplace)
		unloading.saveVacatedSpan()
		if err := l.retained.addUnloadedReplica(exported, unapplied); err != nil {
			l.executor.fail(fmt.Errorf("unload the replica of partition %d: %w", r.group.PartitionID(), err))
			return
		}
		l.config.Hooks.Reach(testhook.AfterReplace)
		l.executor.post(func(*loop) {
			l.lifecycle.closeReplica(r)
			l.retained.hasNewUnloadedLog.Store(true)
			r.group.Logger().Info("the replica has missed a split and reaches no quorum, so each side is rebuilt from a snapshot")
			// A sender without a leader would otherwise repeat its snapshot only with its next election.
			for _, member := range o.right.Members {
				if member.NodeId != l.config.NodeID {
					l.inbox.reportMissingReplica(o.right.PartitionId, r.group.ReplicaID(), group.Received{FromNodeID: member.NodeId, FromReplicaID: member.ReplicaId})
				}
			}
			done()
		})
	})
}
