package node

import (
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Changes signals that a descriptor or a leader has changed. It has one consumer.
func (n *Node) Changes() <-chan struct{} { return n.routes.changes }

// ListReplicas reports on each replica that is in service or fenced.
func (n *Node) ListReplicas() []*pb.ReplicaReport {
	return queryReplicas(n.executor, func(l *loop, r *replica) (*pb.ReplicaReport, bool) { return l.buildReport(r), true })
}

// TakeChangedReports returns, by partition, the elements of ListReplicas whose route, fence, size or scan rate
// may have changed since the last call. It is nil for a replica that has stopped. It has one consumer.
func (n *Node) TakeChangedReports() map[uint64]*pb.ReplicaReport {
	reports := map[uint64]*pb.ReplicaReport{}
	partitionIDs := slices.Collect(maps.Keys(queryLoop(n.executor, (*loop).takeChangedPartitionIDs)))
	for chunk := range slices.Chunk(partitionIDs, maxReplicasPerRound) {
		isRunning := queryLoop(n.executor, func(l *loop) bool {
			for _, partitionID := range chunk {
				reports[partitionID] = l.buildChangedReport(partitionID)
			}
			return true
		})
		if !isRunning {
			return nil
		}
	}
	return reports
}

func (l *loop) buildChangedReport(partitionID uint64) *pb.ReplicaReport {
	r := l.replicas.findRunning(partitionID)
	if r == nil {
		return nil
	}
	if l.isConnecting() { // Its end is no input of the replica.
		l.markReportChanged(r)
	}
	return l.buildReport(r)
}

func (l *loop) markReportChanged(r *replica) {
	l.changedPartitionIDs[r.group.PartitionID()] = struct{}{}
}

func (l *loop) takeChangedPartitionIDs() map[uint64]struct{} {
	partitionIDs := l.changedPartitionIDs
	l.changedPartitionIDs = map[uint64]struct{}{}
	return partitionIDs
}

func (l *loop) buildReport(r *replica) *pb.ReplicaReport {
	report := r.buildReport()
	report.IsFenced = report.IsFenced || l.isConnecting()
	return report
}
