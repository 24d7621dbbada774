package node

import (
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
)

const (
	// minContactTicks gives clients the time to connect to a node that has returned.
	minContactTicks = 2 * group.TicksPerSecond
	// minCaughtUpTicks covers the pauses between the reads of one catch-up.
	minCaughtUpTicks = group.TicksPerSecond / 2
)

// isReturning reports whether a peer has just come back, or is catching up with any partition that this node leads. As a leader, it would
// delay writes by that work and by the handshakes of its clients, although its replica of one partition may be current.
func (l *loop) isReturning(nodeID uint64) bool {
	for send := range l.snapshots.sentIndexes {
		if recipient := send.replica.group.Descriptor().FindMember(send.recipientID); recipient.GetNodeId() == nodeID && recipient.Role != pb.Role_ROLE_LEARNER {
			return true
		}
	}
	readTick, hasRead := l.logReads.backgroundTicks[nodeID]
	return !l.peers.HasStayedInContact(nodeID, minContactTicks) || l.health.HasHandshakeSurge(nodeID) ||
		(hasRead && l.environment.Tick-readTick < minCaughtUpTicks)
}
