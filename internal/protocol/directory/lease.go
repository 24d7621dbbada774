package directory

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// ListLeaseNodes returns the nodes among which a node must not be in a minority to keep its lease.
// isExcluded must hold for the lost nodes.
func (t *Table) ListLeaseNodes(isExcluded func(nodeID uint64) bool) []*pb.NodeRecord {
	update, isMember := t.Export(), map[uint64]bool{}
	for _, route := range update.Routes {
		for _, member := range route.Partition.Members {
			isMember[member.NodeId] = true
		}
	}
	// A node that is down and was repaired may never return. One without replicas that is up counts for this side.
	return slices.DeleteFunc(update.Nodes, func(node *pb.NodeRecord) bool {
		return isExcluded(node.Id) || (!isMember[node.Id] && ((node.IsDown && !node.IsRecentlyDown) || !node.IsActive()))
	})
}

// IsMinority reports whether more than half of nodeCount nodes are silent, unless they are one zone other than ownZone.
func IsMinority(nodeCount int, ownZone string, silent []*pb.NodeRecord) bool {
	return 2*len(silent) > nodeCount &&
		slices.ContainsFunc(silent, func(node *pb.NodeRecord) bool {
			return node.Zone == "" || node.Zone == ownZone || node.Zone != silent[0].Zone
		})
}
