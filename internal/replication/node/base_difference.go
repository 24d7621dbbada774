package node

import (
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/snapshot"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// Every snapshot is compared with the outdated records that it replaces, its base. If they differ, either may be wrong. The node
// then waits for a snapshot from another source. One that equals the base is installed. One that differs is installed
// after a quarantine of the base, which is disputed unless two sources differ from it.

// otherSenderTimeoutTicks bounds that wait, since the partition may need this replica for its quorum.
const otherSenderTimeoutTicks = 5 * group.TicksPerSecond

// baseDifference holds the sources whose snapshots have differed from base since firstTick.
type baseDifference struct {
	base          snapshotBase
	firstTick     uint64
	sourceNodeIDs map[uint64]bool
}

func (d *baseDifference) isDisputed() bool { return len(d.sourceNodeIDs) < 2 }

func (b *snapshotBases) addDifference(base snapshotBase, cause error) {
	partitionID := base.incoming.PartitionId
	if known := b.differences[partitionID]; known == nil || !b.isStored(known.base) {
		b.differences[partitionID] = &baseDifference{base: base, firstTick: b.loop.environment.Tick, sourceNodeIDs: map[uint64]bool{}}
		b.loop.metrics.snapshotMismatches.Inc()
		b.recordFailedCheck(base.incoming)
	}
	b.differences[partitionID].sourceNodeIDs[base.sourceNodeID] = true
	b.loop.config.Logger.Warn("the outdated records of a partition differ from a snapshot, so they cannot be updated by it",
		"partition", partitionID, "source_node", base.sourceNodeID, "error", cause)
}

// findDifference returns nil unless the node's records are known to differ from those of the source of state.
func (b *snapshotBases) findDifference(state *statemachine.State) *baseDifference {
	if d := b.differences[state.Descriptor().PartitionId]; d != nil && d.sourceNodeIDs[state.GetSourceNodeID()] && b.isStored(d.base) {
		return d
	}
	return nil
}

// checkSource refuses a snapshot from a differing source while another source may still decide the dispute.
func (b *snapshotBases) checkSource(state *statemachine.State) error {
	if d := b.findDifference(state); d != nil && d.isDisputed() && b.loop.environment.Tick < d.firstTick+otherSenderTimeoutTicks {
		return snapshot.ErrNeedsOtherSender
	}
	return nil
}

// recordFailedCheck reports that either replica may have served wrong records. No check finds that once the base is replaced.
func (b *snapshotBases) recordFailedCheck(descriptor *pb.Descriptor) {
	s := b.loop.shared
	s.executor.spawn(func() {
		if err := s.checker.RecordDifference(s.executor.ctx, descriptor); err != nil {
			s.config.Logger.Error("an outdated replica differed from the sender of its snapshot", "partition", descriptor.PartitionId, "error", err)
		}
	})
}

// changeSender answers snapshot.ErrNeedsOtherSender from recipient, once in each of its waits: the next leader may be refused too.
func (c *snapshotCoordinator) changeSender(r *replica, recipient *pb.Member) {
	tick := c.loop.environment.Tick
	if tick >= r.nextSenderChangeTick && r.group.TransferLeadership(func(nodeID uint64) bool { return nodeID != recipient.NodeId }) {
		r.nextSenderChangeTick = tick + otherSenderTimeoutTicks
	}
}
