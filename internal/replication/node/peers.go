package node

import (
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/transport"
)

const (
	// A node sends something to each peer at least every heartbeatTicks, and suspects a peer from
	// which it has received nothing for suspicionTicks.
	heartbeatTicks = 3
	suspicionTicks = 15
)

// peer is another node. Liveness is tracked per node, so an idle partition sends almost nothing.
type peer struct {
	id uint64
	// isShared is true if a running group has a member on the peer.
	isShared    bool
	isSuspected bool
	hasBuffered bool
	isUrgent    bool
	receiveTick uint64
	flushTick   uint64
	// health is the peer's last notice, which holds until healthUntilTick.
	health          pb.NodeHealth
	healthUntilTick uint64
}

type peerSet struct {
	byID   map[uint64]*peer
	urgent []*peer
	// isOutdated is true if a descriptor has changed since isShared was computed.
	isOutdated bool
}

// urgency says when a buffered envelope is written to the network.
type urgency int

const (
	// withNextFlush lets the envelope share a packet with the next urgent one, or wait for the tick.
	withNextFlush urgency = iota
	afterThisRound
)

func (n *Node) getPeer(nodeID uint64) *peer {
	p := n.peers.byID[nodeID]
	if p == nil {
		p = &peer{id: nodeID, receiveTick: n.tick}
		n.peers.byID[nodeID] = p
	}
	return p
}

// isAlive reports whether member's node is this one, or has been heard from recently.
func (n *Node) isAlive(member *pb.Member) bool {
	return member.NodeId == n.config.NodeID || !n.getPeer(member.NodeId).isSuspected
}

// sendEnvelope buffers envelope, and reports false if the transport dropped it.
func (n *Node) sendEnvelope(nodeID uint64, envelope transport.Envelope, when urgency) bool {
	p := n.getPeer(nodeID)
	p.hasBuffered = true
	if when == afterThisRound && !p.isUrgent {
		p.isUrgent = true
		n.peers.urgent = append(n.peers.urgent, p)
	}
	return n.transport.Send(nodeID, envelope)
}

func (n *Node) flushUrgentPeers() {
	for _, p := range n.peers.urgent {
		p.isUrgent = false
		n.flushPeer(p)
	}
	n.peers.urgent = n.peers.urgent[:0]
}

func (n *Node) flushPeer(p *peer) {
	p.hasBuffered, p.flushTick = false, n.tick
	n.transport.Flush(p.id)
}

func (n *Node) tickPeers() {
	if n.peers.isOutdated {
		n.findSharedPeers()
	}
	for _, p := range n.peers.byID {
		// Heartbeats to all peers leave on the same tick, so that they cost one wakeup.
		needsHeartbeat := p.isShared && n.tick%heartbeatTicks == 0 && n.tick-p.flushTick > 1
		if !p.isUrgent && (p.hasBuffered || needsHeartbeat) {
			n.flushPeer(p)
		}
		if n.tick-p.receiveTick >= suspicionTicks {
			n.suspectPeer(p)
			if !p.isShared {
				delete(n.peers.byID, p.id)
			}
		}
	}
}

func (n *Node) findSharedPeers() {
	n.peers.isOutdated = false
	for _, p := range n.peers.byID {
		p.isShared = false
	}
	for _, g := range n.groups.running {
		for _, member := range g.state.Descriptor().Members {
			if member.NodeId != n.config.NodeID {
				n.getPeer(member.NodeId).isShared = true
			}
		}
	}
}

func (n *Node) suspectPeer(p *peer) {
	if p.isSuspected {
		return
	}
	p.isSuspected = true
	for _, g := range n.groups.running {
		g.handlePeerFailure(p.id)
	}
}

func (n *Node) recordContact(p *peer) {
	p.receiveTick = n.tick
	if !p.isSuspected {
		return
	}
	p.isSuspected = false
	for _, g := range n.groups.running {
		if g.state.Descriptor().FindMemberOnNode(p.id) != nil {
			g.handlePeerReturn()
		}
	}
}

// transportHandler passes the transport's calls to the loop.
type transportHandler struct{ node *Node }

func (h transportHandler) HandleEnvelopes(fromNodeID uint64, envelopes []transport.Envelope) {
	n := h.node
	if n.config.Cluster.IsLost(fromNodeID) {
		return
	}
	n.post(func() {
		n.recordContact(n.getPeer(fromNodeID))
		for _, envelope := range envelopes {
			n.receiveEnvelope(fromNodeID, envelope)
		}
	})
}

func (h transportHandler) HandleDisconnect(nodeID uint64) {
	n := h.node
	n.post(func() {
		if p := n.peers.byID[nodeID]; p != nil {
			n.suspectPeer(p)
		}
	})
}
