package node

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// IsPurging reports whether the node's files may hold values besides those of running replicas: it is deleting a replica,
// receiving a snapshot, or has no replica and has not finished a purge since. A node that is being decommissioned starts that purge.
func (n *Node) IsPurging() bool {
	config, engine := n.config, n.config.Engine
	isLeaving := slices.ContainsFunc(config.Cluster.ListNodes(), func(node *pb.NodeRecord) bool { return node.Id == config.NodeID && !node.IsActive() })
	if isLeaving {
		engine.DiscardSuspendedSnapshots()
	}
	// The zero value is the result on a node that has stopped.
	type replicaStatus struct{ isStable, isEmpty bool }
	status := queryLoop(n.executor, func(l *loop) replicaStatus {
		isChanging := len(l.replicas.incoming) > 0 || slices.ContainsFunc(l.replicas.ordered, func(r *replica) bool { return !r.isRunning() })
		return replicaStatus{isStable: !isChanging && len(l.retained.listSpans()) == 0, isEmpty: len(l.replicas.ordered) == 0}
	})
	if !status.isStable || !status.isEmpty {
		return !status.isStable || engine.IsPurgingLastRecords()
	}
	if isLeaving {
		n.pins.Drop(position.All())
	}
	if isLeaving && engine.IsFinalPurgeDeferred() {
		n.unowned.requestClear(position.All())
	}
	return !engine.IsPurged() || (isLeaving && engine.HoldsPinnedFiles())
}
