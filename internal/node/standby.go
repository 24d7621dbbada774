package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/pb"
)

const (
	// hedgeDelay is how long a write waits for the preferred follower alone.
	hedgeDelay = 6 * time.Millisecond
	// slowPeerTicks is how long a node is not preferred after it has missed hedgeDelay.
	slowPeerTicks  = 3
	maxStandbySize = 16 << 10
)

// A write needs one follower of two. Under load, its append goes at once only to the preferred
// follower. The other, the standby, gets it with the next packet to its node, with the tick, or as
// soon as the write is late. That saves a third of the packets, wakeups and syncs.

// standbyAppend is an append that is buffered for a standby while its write is in progress.
type standbyAppend struct {
	group              *group
	index              uint64
	standby, preferred *peer
	deadline           time.Time
}

// deferToStandby reports whether message, an append with entries, may wait for the next flush.
func (g *group) deferToStandby(message *raftpb.Message, recipient *link) bool {
	n, descriptor := g.node, g.state.Descriptor()
	last := message.Entries[len(message.Entries)-1]
	if !n.syncer.pacer.isBatching() || descriptor.Move != nil || len(descriptor.Members) != pb.ReplicationFactor ||
		len(message.Entries) > 1 || len(last.Data) > maxStandbySize || !isWriteEntry(last) {
		return false
	}
	for _, member := range descriptor.Members {
		if member.ReplicaId == g.replicaID || member.ReplicaId == message.GetTo() {
			continue
		}
		standby, other := n.getPeer(recipient.nodeID), n.getPeer(member.NodeId)
		if n.isPreferred(other, standby) {
			n.standbyAppends = append(n.standbyAppends, standbyAppend{g, last.GetIndex(), standby, other, time.Now().Add(hedgeDelay)})
			return true
		}
	}
	return false
}

// isPreferred reports whether a is the better follower. Among healthy nodes it is the next one in
// the ring of node IDs, so that each node is preferred equally often.
func (n *Node) isPreferred(a, b *peer) bool {
	isHealthy := func(p *peer) bool { return !p.isSuspected && p.slowUntilTick <= n.tick }
	return isHealthy(a) && (!isHealthy(b) || a.id-n.config.NodeID < b.id-n.config.NodeID)
}

// hedgeLateAppends sends the standby its append if the preferred follower has not answered in time.
func (n *Node) hedgeLateAppends() {
	count := 0
	for _, buffered := range n.standbyAppends {
		if buffered.group.commitIndex < buffered.index {
			if time.Now().Before(buffered.deadline) {
				break
			}
			buffered.preferred.slowUntilTick = n.tick + slowPeerTicks
			if buffered.standby.hasBuffered {
				n.flushPeer(buffered.standby)
			}
		}
		count++
	}
	n.standbyAppends = deleteFirst(n.standbyAppends, count)
}
