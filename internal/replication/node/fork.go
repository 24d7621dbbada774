package node

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/transport"
)

// contradictionReason is the stored value of quarantineName that identifies a contradicted replica, so it must not change.
const contradictionReason = "its leader lacks committed entries, so a restored disk has lost acknowledged writes"

// isContradicted reports whether the replica is quarantined with intact data, because its partition has two histories.
// No snapshot replaces it, and it makes each member that it hears from stop too.
func (r *replica) isContradicted() bool {
	return r.state == stateQuarantined && r.outOfServiceReason == contradictionReason
}

// stopForkedReplica makes r contradicted, unless it has already stopped.
func (m *lifecycleManager) stopForkedReplica(r *replica) {
	if r.isRunning() {
		m.quarantineReplica(r, contradictionReason, func() {})
	}
}

// stopConflictingSplits takes the descriptor of a snapshot, and the replica of another partition that it overlaps. If two histories
// have split at one position, their right sides have different IDs and exchange no append, so this stops both. Only a node that has
// a contradicted replica does so: a replica that an earlier recovery has replaced can also share its start with another partition.
func (m *lifecycleManager) stopConflictingSplits(descriptor *pb.Descriptor, overlapped *replica) {
	l := m.loop
	self := descriptor.FindMemberOnNode(l.config.NodeID)
	if self == nil || descriptor.Interval().Start != overlapped.group.Descriptor().Interval().Start ||
		!slices.ContainsFunc(l.replicas.ordered, (*replica).isContradicted) {
		return
	}
	m.stopForkedReplica(overlapped)
	for _, member := range descriptor.Members {
		if member != self {
			envelope := transport.Envelope{
				PartitionID: descriptor.PartitionId, FromReplicaID: self.ReplicaId, ToReplicaID: member.ReplicaId, Control: pb.Marshal(group.NewForkNotice()),
			}
			l.outbox.send(group.Message{Envelope: envelope, NodeID: member.NodeId, Flush: group.FlushAfterRound})
		}
	}
}

func formatForkAlarm(partitionID uint64) string {
	return fmt.Sprintf("the replica of partition %d has stopped until `telwick cluster recover`: the partition has two histories", partitionID)
}

// ListContradictedReplicas reports on each replica that has stopped because its partition has two histories.
func (n *Node) ListContradictedReplicas() []*pb.ReplicaReport {
	return queryLoop(n.executor, func(l *loop) (reports []*pb.ReplicaReport) {
		for _, r := range l.replicas.ordered {
			if r.isContradicted() {
				reports = append(reports, &pb.ReplicaReport{Route: &pb.Route{Partition: r.group.Descriptor()}, AppliedIndex: r.group.AppliedIndex(), IsContradicted: true})
			}
		}
		return reports
	})
}
