package membership

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxAbsentDivisor keeps a few machines that stay off after a power failure from stopping a large cluster.
	maxAbsentDivisor = 5
	// maxListedNodeCount bounds what each waiting replica adds to a report.
	maxListedNodeCount = 8
)

// The restored former voters of a partition agree with each other, and can be enough nodes for a lease. Only another
// node's directory shows that the partition has moved. Each contact has brought its node's directory, so this node's is
// confirmed by any of these, until its lease expires:
//
//   - Contacts with all other nodes but one, since a later quorum has two, or with all but 1/maxAbsentDivisor of them.
//   - A controller's directory. The system partition has passed its own fence then.
//   - A response from a node whose directory is confirmed.
//   - The request of `cluster init`, before which no partition can have moved.

// IsDirectoryConfirmed reports whether the directory is known not to come from restored disks alone.
func (m *Member) IsDirectoryConfirmed() bool { return m.gate.isDirectoryConfirmed(time.Now()) }

// ListUncontactedNodes returns some of the nodes whose answers would confirm the directory. The caller may not modify the result.
func (m *Member) ListUncontactedNodes() []uint64 {
	return *cmp.Or(m.renewer.uncontactedNodeIDs.Load(), new([]uint64))
}

func (g *deliveryGate) isDirectoryConfirmed(now time.Time) bool {
	return !g.isLeaseExpired(now) && g.hasConfirmation.Load()
}

func (g *gossiper) confirmFirstDirectory() { g.confirmedContactTime.Store(new(time.Now())) }

// updateConfirmation follows each renewal of the lease.
func (r *leaseRenewer) updateConfirmation() {
	g := r.gossiper
	if g.gate.isDirectoryConfirmed(time.Now()) {
		return
	}
	contacts, nodeIDs := g.contacts.copyTimes(), g.relay.ListNodeIDs()
	absentIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint64) bool {
		return nodeID == g.identity.GetNodeID() || g.isLost(nodeID) || measureElapsed(contacts[nodeID], time.Now()) < leaseDuration
	})
	r.uncontactedNodeIDs.Store(new(absentIDs[:min(len(absentIDs), maxListedNodeCount)]))
	hasEnoughContacts := len(nodeIDs) > 0 && len(absentIDs) <= max(1, len(nodeIDs)/maxAbsentDivisor)
	hasControllerDirectory := g.reporter.IsReporting() && g.relay.HasControllerVersion()
	hasConfirmedContact := measureAge(g.confirmedContactTime.Load(), time.Now()) < leaseDuration
	g.gate.hasConfirmation.Store(hasEnoughContacts || hasControllerDirectory || hasConfirmedContact)
}
