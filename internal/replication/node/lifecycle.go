package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

const (
	// quarantineName is the metadata that keeps a quarantined replica offline across restarts.
	quarantineName = "quarantine"
	// reopenTicks is how long a damaged replica waits for a snapshot before it is tried again. The
	// error may have been transient, and its peers may be damaged too. Reads detect it again.
	reopenTicks = 20 * ticksPerSecond
	maxAlarms   = 64
)

// damage records why a group is offline until a snapshot replaces it.
type damage struct {
	// isQuarantined is true if the data is readable but wrong, so it is never tried again.
	isQuarantined bool
	tick          uint64
}

func (n *Node) loadGroups() error {
	stored, err := n.config.Engine.LoadMetadata()
	if err != nil {
		return err
	}
	for partitionID, metadata := range stored {
		if tombstone, isRemoved := metadata[tombstoneName]; isRemoved && len(metadata) == 1 {
			err = n.loadTombstone(partitionID, tombstone)
		} else {
			err = n.loadGroup(metadata)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) loadGroup(metadata map[string][]byte) error {
	state, err := statemachine.Load(metadata)
	if err != nil {
		return err
	}
	if state.Descriptor().FindMemberOnNode(n.config.NodeID) == nil {
		return fmt.Errorf("the stored replica of partition %d does not belong to node %d", state.Descriptor().PartitionId, n.config.NodeID)
	}
	g := n.newGroup(state, n.newRaisedFence())
	if reason, isQuarantined := metadata[quarantineName]; isQuarantined {
		g.takeOffline(&damage{isQuarantined: true}, string(reason))
	} else {
		g.start()
	}
	return nil
}

// markDamaged takes the replica out of service after a storage error. Its peers then find it
// missing, and send a snapshot.
func (g *group) markDamaged(cause error) {
	if !g.isStopped {
		g.takeOffline(&damage{tick: g.node.tick}, cause.Error())
	}
}

// ReportDamage takes the replicas that overlap span out of service, so that they are rebuilt.
func (n *Node) ReportDamage(span storage.Span, cause error) {
	n.post(func() {
		for _, g := range n.groups.running {
			if spansOverlap(g.state.Span(), span) {
				g.markDamaged(cause)
			}
		}
	})
}

func spansOverlap(a, b storage.Span) bool {
	return a.Keyspace == b.Keyspace && a.Interval.Overlaps(b.Interval)
}

func (g *group) takeOffline(cause *damage, reason string) {
	g.commitPendingBatch()
	g.damage = cause
	g.stop(g.newError(pb.Code_CODE_UNAVAILABLE, "the replica is out of service: %s", reason))
	g.node.metrics.damagedReplicas.Inc()
	g.node.raiseAlarm(fmt.Sprintf("the replica of partition %d left service and is rebuilt from its peers: %s", g.partitionID, reason))
	for _, member := range g.state.Descriptor().Members {
		if member.ReplicaId != g.replicaID {
			g.sendControl(member, &pb.ReplicaControl{Kind: &pb.ReplicaControl_Missing{Missing: &pb.Empty{}}})
		}
	}
}

func (n *Node) raiseAlarm(alarm string) {
	n.config.Logger.Error(alarm)
	if !slices.Contains(n.alarms, alarm) {
		n.alarms = append(deleteFirst(n.alarms, max(len(n.alarms)+1-maxAlarms, 0)), alarm)
	}
}

func (n *Node) reopenDamagedGroups() {
	for _, g := range n.groups.offline {
		if g.damage == nil || g.isRewriting || n.snapshots.incoming[g.partitionID] != nil {
			continue
		}
		if g.consultDirectory(); g.isRewriting || g.damage.isQuarantined || n.tick-g.damage.tick < reopenTicks {
			continue
		}
		stored, err := n.config.Engine.LoadMetadata()
		if err == nil {
			err = n.loadGroup(stored[g.partitionID])
		}
		if err != nil {
			panic(fatalError{fmt.Errorf("reopen the replica of partition %d: %w", g.partitionID, err)})
		}
	}
}

// remove deletes a replica that is no longer a member. The log goes last: a log without a replica
// is dropped after the next start, while a replica without its log would have to recover.
func (g *group) remove() {
	if g.isRewriting {
		return
	}
	n := g.node
	g.stop(n.newMissingError(g.partitionID))
	n.tombstones[g.partitionID] = g.replicaID
	n.rewriteStorage(g, storage.Replacement{Clear: g.state.Span(), PartitionID: g.partitionID, Metadata: encodeTombstone(g.replicaID)}, func(err error) {
		if err != nil {
			return
		}
		g.log.Drop()
		delete(n.groups.offline, g.partitionID)
		n.metrics.removedReplicas.Inc()
		g.logger.Info("replica removed")
	})
}

// rewriteStorage applies replacement outside the loop, and then calls done on the loop. replaced
// is the stopped group whose data it covers, or nil. A damaged group's data is set aside first,
// because it may be the only correct copy. done gets an error, with nothing changed, if that fails.
func (n *Node) rewriteStorage(replaced *group, replacement storage.Replacement, done func(error)) {
	var asideName string
	if replaced != nil {
		replaced.isRewriting = true
		if replaced.damage != nil {
			asideName = fmt.Sprintf("partition-%d-replica-%d-%d", replaced.partitionID, replaced.replicaID, n.config.Hooks.Now().UnixMilli())
		}
	}
	n.goroutines.Go(func() {
		n.config.Hooks.Reach(testhook.BeforeReplace)
		err := n.setDataAside(replacement.Clear, asideName)
		if err == nil {
			if err := n.config.Engine.Replace(replacement); err != nil {
				n.fail(fmt.Errorf("replace the data of partition %d: %w", replacement.PartitionID, err))
				return
			}
		} else if replacement.Staged != nil {
			replacement.Staged.Discard()
		}
		n.config.Hooks.Reach(testhook.AfterReplace)
		n.post(func() {
			if err != nil {
				replaced.isRewriting = false
				n.raiseAlarm(err.Error())
			}
			done(err)
		})
	})
}

// setDataAside keeps a copy of span under name, unless name is empty.
func (n *Node) setDataAside(span storage.Span, name string) error {
	if name == "" {
		return nil
	}
	path, err := n.config.Engine.SetAside(span, name)
	if err != nil {
		return errors.Join(fmt.Errorf("the damaged data in %v could not be set aside", span), err)
	}
	n.post(func() { n.raiseAlarm("the data of a damaged replica is kept in " + path) })
	return nil
}

// dropOrphanedLogs drops the logs that have no replica, and reports whether it could. A crash can
// undo a split whose right side has acknowledged entries, so it waits until every replica has
// replayed the splits that it may have applied before.
func (n *Node) dropOrphanedLogs() bool {
	if len(n.snapshots.incoming) > 0 {
		return false
	}
	for _, g := range n.groups.listGroups() {
		if g.isRecovering() || g.state.AppliedIndex() < min(g.fence.floorIndex, g.getLastIndex()) {
			return false
		}
	}
	for _, id := range n.config.Log.ListGroups() {
		if g := n.groups.findGroup(id.PartitionID); g == nil || id != (raftlog.GroupID{PartitionID: g.partitionID, ReplicaID: g.replicaID}) {
			n.config.Log.OpenGroup(id).Drop()
		}
	}
	return true
}
