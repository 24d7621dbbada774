package node

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func (g *group) buildReport() *pb.ReplicaReport {
	last := g.getLastEntryID()
	report := &pb.ReplicaReport{
		Route:                   g.getRoute(),
		IsLeader:                g.isLeader(),
		Size:                    uint64(g.size.size),
		HasSize:                 g.size.isEstimated,
		WritesPerSecond:         g.load.writesPerSecond,
		ScannedRecordsPerSecond: g.load.scannedRecordsPerSecond,
		IsRecovering:            g.isRecovering(),
		AppliedIndex:            g.state.AppliedIndex(),
		LastIndex:               last.index,
		LastTerm:                last.term,
	}
	if g.fence.stage == fenceProbing {
		report.AwaitedNodeIds = g.listAwaitedNodes()
	}
	return report
}

func (n *Node) getReplica(ctx context.Context, request *pb.PartitionRequest) (*pb.ReplicaReport, error) {
	return callGroup(ctx, n, request.PartitionId, func(g *group, done func(*pb.ReplicaReport, error)) { done(g.buildReport(), nil) })
}

// ListReplicas reports on each replica that is in service or recovering.
func (n *Node) ListReplicas() []*pb.ReplicaReport {
	return queryLoop(n, func() []*pb.ReplicaReport {
		reports := make([]*pb.ReplicaReport, 0, len(n.groups.running))
		for _, g := range n.groups.running {
			reports = append(reports, g.buildReport())
		}
		return reports
	})
}

// ListAlarms returns the recent events since the start that need an operator's attention.
func (n *Node) ListAlarms() []string {
	return queryLoop(n, func() []string { return slices.Clone(n.alarms) })
}

// IsReady reports whether the node runs and no replica is recovering, damaged or missing, so that
// another node may stop without any partition having to wait. After a start, the replicas must also
// catch up. Later lag does not count, because overload could then make every node unready at once.
func (n *Node) IsReady() bool {
	return queryLoop(n, func() bool {
		isUnready := func(g *group) bool { return g.isRecovering() || g.damage != nil || !n.wasReady && g.isBehind() }
		isReady := !n.isDraining && len(n.groups.missing) == 0 && !slices.ContainsFunc(n.groups.listGroups(), isUnready)
		n.wasReady = n.wasReady || isReady
		return isReady
	})
}

// isBehind reports whether the replica is catching up by a snapshot or from its leader's log.
func (g *group) isBehind() bool {
	return g.node.tick < g.behindUntilTick || g.node.snapshots.incoming[g.partitionID] != nil || g.isApplyLagging()
}

// markBehind expires by itself, so that no lost message keeps the node unready.
func (g *group) markBehind() { g.behindUntilTick = g.node.tick + ticksPerSecond }

// observeAppend compares the end of a leader's append with its commit index.
func (g *group) observeAppend(message *raftpb.Message) {
	if message.GetIndex()+uint64(len(message.Entries))+maxCaughtUpLag < message.GetCommit() {
		g.markBehind()
	} else {
		g.behindUntilTick = 0
	}
}
