package directory

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// GetLeaseMembership returns the newest membership that Apply has received, or nil.
func (t *Table) GetLeaseMembership() *pb.LeaseMembership {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.leaseMembership
}

// FindLeaseMembership is GetLeaseMembership. Until the controller has recorded a membership, which needs
// feature level 2, it derives the one that release 0.3.0 uses.
func (t *Table) FindLeaseMembership() *pb.LeaseMembership {
	if recorded := t.GetLeaseMembership(); recorded != nil {
		return recorded
	}
	hasReplicas := t.MapReplicaHolders()
	return &pb.LeaseMembership{Members: pb.NewLeaseSet(slices.DeleteFunc(t.ListNodes(), func(node *pb.NodeRecord) bool {
		return node.IsLost() || (node.IsDispensable() && !hasReplicas[node.Id])
	}))}
}

// MapReplicaHolders returns the nodes that are members of a partition. It visits every route.
func (t *Table) MapReplicaHolders() map[uint64]bool {
	hasReplicas := map[uint64]bool{}
	t.exportEntries(0, func(e *entry) {
		for _, member := range e.route.Partition.Members {
			hasReplicas[member.NodeId] = true
		}
	})
	return hasReplicas
}

// mergeLeaseMembershipsLocked keeps the newest membership, which holders of version need not be sent.
func (t *Table) mergeLeaseMembershipsLocked(memberships []*pb.LeaseMembership, version uint64) {
	for _, membership := range memberships {
		if membership.Compare(t.leaseMembership) >= 0 {
			t.leaseMembership, t.leaseMembershipVersion = membership, version
		}
	}
}
