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

// stopConflictingSplits takes the descriptor of a snapshot, and the replica of another partition that it overlaps. The right side of
// a split has an ID that only one history knows, so no append shows its fork. Both partitions therefore stop if overlapped or its
// left neighbor is contradicted. That can also stop a partition with one history, until the recovery that is due anyway.
func (m *lifecycleManager) stopConflictingSplits(descriptor *pb.Descriptor, overlapped *replica) {
	l, span := m.loop, overlapped.group.Span()
	isEvidence := func(r *replica) bool {
		other := r.group.Span()
		return r.isContradicted() && (r == overlapped || (other.Keyspace == span.Keyspace && other.Interval.End == span.Interval.Start))
	}
	self := descriptor.FindMemberOnNode(l.config.NodeID)
	if self == nil || !slices.ContainsFunc(l.replicas.ordered, isEvidence) {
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
