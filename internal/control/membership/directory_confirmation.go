package membership

import "time"

// maxAbsentDivisor keeps a few machines that stay off after a power failure from stopping a large cluster.
const maxAbsentDivisor = 5

// The restored former voters of a partition agree with each other, and can be enough nodes for a lease. Only another
// node's directory shows that the partition has moved. Each contact has brought its node's directory, so this node's is
// confirmed by any of these, until its lease expires:
//
//   - Contacts with all other nodes but one, since a later quorum has two, or with all but 1/maxAbsentDivisor of them.
//   - A controller's directory. The system partition has passed its own fence then.
//   - A response from a node whose directory is confirmed.

// IsDirectoryConfirmed reports whether the directory is known not to come from restored disks alone.
func (m *Member) IsDirectoryConfirmed() bool { return m.gate.isDirectoryConfirmed(time.Now()) }

func (g *deliveryGate) isDirectoryConfirmed(now time.Time) bool {
	return !g.isLeaseExpired(now) && g.hasConfirmation.Load()
}

// updateConfirmation follows each renewal of the lease.
func (r *leaseRenewer) updateConfirmation() {
	g := r.gossiper
	if g.gate.isDirectoryConfirmed(time.Now()) {
		return
	}
	hasControllerDirectory := g.reporter.IsReporting() && g.relay.HasControllerVersion()
	hasConfirmedContact := measureAge(g.confirmedContactTime.Load(), time.Now()) < leaseDuration
	g.gate.hasConfirmation.Store(hasControllerDirectory || hasConfirmedContact || g.hasContactWithMostNodes())
}

func (g *gossiper) hasContactWithMostNodes() bool {
	contacts, nodeIDs, absentCount := g.contacts.copyTimes(), g.relay.ListNodeIDs(), 0
	for _, nodeID := range nodeIDs {
		if nodeID != g.identity.GetNodeID() && !g.isLost(nodeID) && measureElapsed(contacts[nodeID], time.Now()) >= leaseDuration {
			absentCount++
		}
	}
	return len(nodeIDs) > 0 && absentCount <= max(1, len(nodeIDs)/maxAbsentDivisor)
}
