package pb

import (
	"cmp"
	"maps"
	"slices"
)

// IsPresent reports whether the recovery that started t has continued with a node.
func (t *Timeline) IsPresent(nodeID uint64) bool {
	_, isPresent := slices.BinarySearch(t.GetPresentNodeIds(), nodeID)
	return isPresent
}

// HasEvicted reports whether a node was absent from that recovery, or from an earlier one.
func (t *Timeline) HasEvicted(nodeID uint64) bool {
	return nodeID <= t.GetLastNodeId() && !t.IsPresent(nodeID)
}

// CreatesCluster reports whether the change gives the present nodes a new cluster ID.
func (r *ChangeReference) CreatesCluster() bool { return r.GetNextClusterId() != r.GetClusterId() }

// LeaseSet is one set of nodes of a LeaseMembership, ordered by zone.
type LeaseSet []*ZoneMembers

// NewLeaseSet returns the set of records.
func NewLeaseSet(records []*NodeRecord) (set LeaseSet) {
	nodeIDsByZone := map[string][]uint64{}
	for _, record := range records {
		nodeIDsByZone[record.Zone] = append(nodeIDsByZone[record.Zone], record.Id)
	}
	for _, zone := range slices.Sorted(maps.Keys(nodeIDsByZone)) {
		set = append(set, &ZoneMembers{Zone: zone, NodeIds: slices.Sorted(slices.Values(nodeIDsByZone[zone]))})
	}
	return set
}

// ListNodeIDs returns the nodes of s.
func (s LeaseSet) ListNodeIDs() (nodeIDs []uint64) {
	for _, zone := range s {
		nodeIDs = append(nodeIDs, zone.NodeIds...)
	}
	return nodeIDs
}

// CanRenew reports whether a lease follows from the answers of the nodes for which isReached holds:
// they are half of s, or some have answered and the silent ones are all in one other zone.
func (s LeaseSet) CanRenew(isReached func(nodeID uint64) bool) bool {
	nodeCount, reachedCount, silentZoneCount, isOtherZoneReached := 0, 0, 0, false
	for _, zone := range s {
		count := 0
		for _, nodeID := range zone.NodeIds {
			if isReached(nodeID) {
				count++
			}
		}
		nodeCount, reachedCount = nodeCount+len(zone.NodeIds), reachedCount+count
		switch {
		case count == len(zone.NodeIds):
			isOtherZoneReached = true
		case zone.Zone == "":
			silentZoneCount += 2 // Nodes without a zone do not fail together.
		default:
			silentZoneCount++
		}
	}
	return reachedCount > 0 && (2*reachedCount >= nodeCount || (silentZoneCount == 1 && isOtherZoneReached))
}

// BlocksLeases reports whether the nodes for which isPresent is false cannot renew a lease among themselves.
func (s LeaseSet) BlocksLeases(isPresent func(nodeID uint64) bool) bool {
	return !s.CanRenew(func(nodeID uint64) bool { return !isPresent(nodeID) })
}

// CanRenew is LeaseSet.CanRenew for each set of m.
func (m *LeaseMembership) CanRenew(isReached func(nodeID uint64) bool) bool {
	return LeaseSet(m.Members).CanRenew(isReached) && (len(m.FormerMembers) == 0 || LeaseSet(m.FormerMembers).CanRenew(isReached))
}

// BlocksLeases is LeaseSet.BlocksLeases for each set of m. It is the guard of a recovery. One set is not
// enough, because the absent nodes may hold the membership before m or the one after it.
func (m *LeaseMembership) BlocksLeases(isPresent func(nodeID uint64) bool) bool {
	return LeaseSet(m.Members).BlocksLeases(isPresent) && LeaseSet(m.FormerMembers).BlocksLeases(isPresent)
}

// ListNodeIDs returns the nodes of both sets, in order.
func (m *LeaseMembership) ListNodeIDs() []uint64 {
	nodeIDs := LeaseSet(slices.Concat(m.Members, m.FormerMembers)).ListNodeIDs()
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// Compare orders two memberships by age, oldest first. Either may be nil.
func (m *LeaseMembership) Compare(other *LeaseMembership) int {
	return cmp.Or(cmp.Compare(m.GetTimelineNumber(), other.GetTimelineNumber()), cmp.Compare(m.GetIndex(), other.GetIndex()))
}
