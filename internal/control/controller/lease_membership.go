package controller

import (
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	membershipReviewInterval = MinReportInterval / 2
	// minMemberUptime lets the controller notice the failure of the node that a new one replaces.
	minMemberUptime = minDownTimeout + MinReportInterval
	// maxMembershipWait bounds the delay of repairs by a node that reports, but cannot store the membership.
	maxMembershipWait = 10 * time.Second
	// minRedundantMemberCount is the least size of a set for which isRedundant holds.
	minRedundantMemberCount = 3
)

// isRedundant reports whether the other members of set can recover without any one, because none renews a lease by itself.
// In a set of two zones, the only member of one zone does.
func isRedundant(set pb.LeaseSet) bool {
	renewsAlone := func(zone *pb.ZoneMembers) bool {
		return len(zone.NodeIds) == 1 && set.CanRenew(func(nodeID uint64) bool { return nodeID == zone.NodeIds[0] })
	}
	return len(set.ListNodeIDs()) >= minRedundantMemberCount && (len(set) != 2 || !slices.ContainsFunc(set, renewsAlone))
}

// addsRedundancy reports whether set is not redundant, and comes closer to that with the node of record.
func addsRedundancy(set pb.LeaseSet, record *pb.NodeRecord) bool {
	isInLargerZone := slices.ContainsFunc(set, func(zone *pb.ZoneMembers) bool { return zone.Zone == record.Zone && len(zone.NodeIds) > 1 })
	return !isRedundant(set) && (!isInLargerZone || len(set) == 1)
}

// toleratesFailures reports whether the available members of set renew a lease after as many failures as a partition
// of replicaCount voters survives. For two failures, it ignores that both may be in one zone.
func toleratesFailures(set pb.LeaseSet, replicaCount int, isAvailable func(nodeID uint64) bool) bool {
	failureCount := replicaCount / 2
	memberIDs := set.ListNodeIDs()
	availableIDs := slices.DeleteFunc(slices.Clone(memberIDs), func(nodeID uint64) bool { return !isAvailable(nodeID) })
	if 2*(len(availableIDs)-failureCount) >= len(memberIDs) {
		return true
	}
	return failureCount == 1 && len(availableIDs) > 0 && !slices.ContainsFunc(availableIDs, func(failedID uint64) bool {
		return !set.CanRenew(func(nodeID uint64) bool { return nodeID != failedID && isAvailable(nodeID) })
	})
}

func (c *Controller) isUpLocked(nodeID uint64) bool {
	node := c.nodes[nodeID]
	return node != nil && !node.record.IsDown && !node.record.IsLost() && !node.record.IsReplaced
}

// isAvailableLocked is isUpLocked, but false for a node that is being decommissioned.
func (c *Controller) isAvailableLocked(nodeID uint64) bool {
	return c.isUpLocked(nodeID) && c.nodes[nodeID].record.IsActive()
}

// reviewLeaseMembershipLocked reports whether plans must wait for a change of the membership. Repairs would otherwise
// make the cluster look redundant while a loss that its partitions survive still ends every lease, or needs a new cluster ID.
func (l *planLoop) reviewLeaseMembershipLocked(now time.Time) (mustWait bool) {
	committed := l.config.Router.Table.GetLeaseMembership()
	lacksRedundancy := slices.ContainsFunc([]pb.LeaseSet{committed.GetMembers(), committed.GetFormerMembers()}, func(set pb.LeaseSet) bool {
		return len(set) > 0 && (!isRedundant(set) || !toleratesFailures(set, setting.Replicas.Get(l.table), l.isAvailableLocked))
	})
	isDue := lacksRedundancy || now.Sub(l.membershipReviewTime) >= membershipReviewInterval
	if isDue && feature.Level(l.table.GetFeatureLevels().GetActive()) >= feature.Level2 {
		l.membershipReviewTime = now
		l.isMembershipChangeDeferred = l.advanceLeaseMembershipLocked()
	}
	if !lacksRedundancy || (!l.isMembershipChangeDeferred && !l.isMembershipChangingLocked(committed)) {
		l.membershipWaitTime = now
		return false
	}
	return now.Sub(l.membershipWaitTime) < maxMembershipWait
}

// isMembershipChangingLocked reports whether committed is about to get a successor, without a repair.
func (c *Controller) isMembershipChangingLocked(committed *pb.LeaseMembership) bool {
	if newest := c.table.GetLeaseMembership(); len(newest.GetFormerMembers()) > 0 {
		return isConfirmedBy(newest, c.isUpLocked, c.table.MapReplicaHolders)
	} else if committed.Compare(newest) < 0 {
		return true
	}
	memberIDs := committed.ListNodeIDs()
	for nodeID, node := range c.nodes {
		if !node.hasReported && c.isAvailableLocked(nodeID) && !slices.Contains(memberIDs, nodeID) {
			return true
		}
	}
	return false
}

// advanceLeaseMembershipLocked changes the nodes that a lease counts, in two commits. The first names the
// new set beside the former one. The second drops the former set, once the first is confirmed.
//
// Counterexample with one commit: nodes 1 and 2 of three add nodes 4 and 5, and node 3 learns of neither.
// Nodes 2 and 3 then recover without the others, while 1, 4 and 5 renew their leases.
//
// It defers the first commit until the nodes that have stored the current membership can renew a lease of the new set. A silent
// node counts as up for some seconds, and no commit could undo a set that ends every lease.
func (c *Controller) advanceLeaseMembershipLocked() (isDeferred bool) {
	current := c.config.Router.Table.FindLeaseMembership()
	if current.Compare(c.table.GetLeaseMembership()) < 0 {
		return false // The last change is not yet committed.
	}
	mapHolders := sync.OnceValue(c.table.MapReplicaHolders)
	next := &pb.LeaseMembership{TimelineNumber: current.TimelineNumber, Index: current.Index + 1, Members: current.Members}
	hasStored := func(nodeID uint64) bool {
		return c.nodes[nodeID] != nil && c.nodes[nodeID].storedMembershipIndex >= current.Index
	}
	if len(current.FormerMembers) > 0 {
		if isConfirmedBy(current, hasStored, mapHolders) {
			c.setLeaseMembershipLocked(next)
		}
		return false
	}
	chosen := c.chooseLeaseMembersLocked(current, mapHolders)
	if len(chosen) > 0 && !slices.EqualFunc(chosen, current.Members, func(a, b *pb.ZoneMembers) bool { return proto.Equal(a, b) }) {
		if !chosen.CanRenew(hasStored) {
			return true
		}
		next.Members, next.FormerMembers = chosen, current.Members
	} else if current.Index > 0 {
		return false
	}
	c.setLeaseMembershipLocked(next)
	return false
}

func (c *Controller) setLeaseMembershipLocked(membership *pb.LeaseMembership) {
	c.uncommitted.leaseMemberships = []*pb.LeaseMembership{membership}
	c.table.Apply(&pb.DirectoryUpdate{LeaseMemberships: c.uncommitted.leaseMemberships})
	c.scheduleCommitLocked()
	c.config.Logger.Info("the lease's membership changed", "index", membership.Index,
		"node_count", len(pb.LeaseSet(membership.Members).ListNodeIDs()), "is_confirmed", len(membership.FormerMembers) == 0)
}

// isConfirmedBy reports whether no node can serve without having stored membership. That is so
// if the other nodes cannot renew a lease, or hold no replica. The nodes of any recovery then include one that has it.
func isConfirmedBy(membership *pb.LeaseMembership, hasStored func(nodeID uint64) bool, mapHolders func() map[uint64]bool) bool {
	lacksMembership := func(nodeID uint64) bool { return !hasStored(nodeID) }
	return membership.BlocksLeases(hasStored) ||
		(membership.CanRenew(hasStored) && !slices.ContainsFunc(slices.Collect(maps.Keys(mapHolders())), lacksMembership))
}

// chooseLeaseMembersLocked returns the successor of the only set of current. Any choice is safe. With this one, neither
// the former identities of one machine nor added nodes without data become most of the cluster.
func (c *Controller) chooseLeaseMembersLocked(current *pb.LeaseMembership, mapHolders func() map[uint64]bool) pb.LeaseSet {
	memberIDs := current.ListNodeIDs()
	var upMembers, downMembers, emptyCandidates []*pb.NodeRecord
	// dataMargin is how many more of upMembers hold data than do not.
	addedCount, dataMargin := 0, 0
	// vacancyCount new nodes need no minMemberUptime, because the members that they replace are known, or five voters need them.
	vacancyCount := 0
	if replicaCount := setting.Replicas.Get(c.table); !toleratesFailures(current.Members, replicaCount, c.isAvailableLocked) {
		vacancyCount = len(slices.DeleteFunc(slices.Clone(memberIDs), c.isAvailableLocked))
		if replicaCount > minRedundantMemberCount {
			vacancyCount += max(replicaCount-len(memberIDs), 0)
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(c.nodes)) {
		node := c.nodes[nodeID]
		_, isMember := slices.BinarySearch(memberIDs, nodeID)
		isTooNew := !isMember && node.lastReportTime.Sub(node.upTime) < minMemberUptime && !addsRedundancy(current.Members, node.record)
		if isTooNew && vacancyCount > 0 && node.hasReported && c.isAvailableLocked(nodeID) {
			isTooNew, vacancyCount = false, vacancyCount-1
		}
		switch record, hasData := node.record, c.hasDataLocked(node); {
		case record.IsLost() || record.IsReplaced:
		case !isMember && (!record.IsActive() || record.IsDown || isTooNew || !node.hasReported):
		case !isMember && !hasData:
			emptyCandidates = append(emptyCandidates, record)
		case !isMember:
			upMembers, addedCount, dataMargin = append(upMembers, record), addedCount+1, dataMargin+1
		case record.IsDispensable() && !mapHolders()[nodeID]:
		case record.IsDown:
			downMembers = append(downMembers, record)
		case hasData:
			upMembers, dataMargin = append(upMembers, record), dataMargin+1
		default:
			upMembers, dataMargin = append(upMembers, record), dataMargin-1
		}
	}
	emptyCandidates = emptyCandidates[:min(len(emptyCandidates), max(dataMargin, 0))]
	// An added node takes the position of one that is down. That one is added again when it returns.
	downMembers = downMembers[min(addedCount+len(emptyCandidates), len(downMembers)):]
	return pb.NewLeaseSet(slices.Concat(upMembers, emptyCandidates, downMembers))
}

// hasDataLocked reports whether the node had a replica of a data partition at its last report.
func (c *Controller) hasDataLocked(node *nodeState) bool {
	isSystemMember := c.table.GetRoute(pb.SystemPartitionID).GetPartition().FindMemberOnNode(node.record.Id) != nil
	return node.replicaCount > 1 || (node.replicaCount == 1 && !isSystemMember)
}
