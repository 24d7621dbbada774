package node

import (
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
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
