package identity

import (
	"math/rand/v2"
	"slices"
	"time"
)

// incarnationRandomBits separate two copies of a data directory that start in one millisecond.
const incarnationRandomBits = 20

// generateIncarnation returns a number above known. The clock only makes it likely that a start on
// an old disk also exceeds the incarnations that the disk has forgotten.
func generateIncarnation(known uint64, now time.Time) uint64 {
	count := max(known>>incarnationRandomBits+1, uint64(max(now.UnixMilli(), 0)))
	return count<<incarnationRandomBits | rand.Uint64N(1<<incarnationRandomBits)
}

// Connection is a connection with one process of a peer.
type Connection struct {
	// ID is unique among the open connections.
	ID          uint64
	Incarnation uint64
	IsRaft      bool
}

// PeerProcess decides which process of one peer may deliver Raft messages. It has no clock and no I/O.
//
// Invariant: the incarnations of delivered messages never decrease, even across a restart of this
// node. A later process has passed the fence, and an earlier one cannot know what it has promised.
type PeerProcess struct {
	// accepted is the highest incarnation that has connected, and saved the highest that is durable.
	accepted, saved uint64
	// connections is replaced, never modified, so a PeerProcess can be copied.
	connections []Connection
}

// NewPeerProcess returns the state after a start of this node.
func NewPeerProcess(savedIncarnation uint64) PeerProcess {
	return PeerProcess{accepted: savedIncarnation, saved: savedIncarnation}
}

// GetIncarnation returns the only incarnation that may deliver, once it has been saved.
func (p *PeerProcess) GetIncarnation() uint64 { return p.accepted }

// IsSuperseded reports whether a later process than incarnation has connected.
func (p *PeerProcess) IsSuperseded(incarnation uint64) bool { return incarnation < p.accepted }

// Connect adds a connection, and returns those that the caller must close.
func (p *PeerProcess) Connect(connection Connection) (revoked []Connection) {
	p.accepted = max(p.accepted, connection.Incarnation)
	p.connections = append(slices.Clip(p.connections), connection)
	return slices.DeleteFunc(slices.Clone(p.connections), p.isCurrent)
}

func (p *PeerProcess) isCurrent(connection Connection) bool {
	return connection.Incarnation == p.accepted
}

// Release removes a connection that has delivered its last message.
func (p *PeerProcess) Release(connection Connection) {
	p.connections = slices.DeleteFunc(slices.Clone(p.connections), func(open Connection) bool { return open == connection })
}

// IsConnected reports whether the latest process has an open connection.
func (p *PeerProcess) IsConnected() bool { return slices.ContainsFunc(p.connections, p.isCurrent) }

// NeedsSave reports whether GetIncarnation has yet to be made durable.
func (p *PeerProcess) NeedsSave() bool { return p.saved < p.accepted }

// MarkSaved records that incarnation is durable.
func (p *PeerProcess) MarkSaved(incarnation uint64) { p.saved = max(p.saved, incarnation) }

// MayStartDelivery reports whether a Raft connection may deliver from now until its release.
func (p *PeerProcess) MayStartDelivery(connection Connection) bool {
	isEarlier := func(open Connection) bool { return open.IsRaft && !p.isCurrent(open) }
	return p.isCurrent(connection) && !p.NeedsSave() && !slices.ContainsFunc(p.connections, isEarlier)
}
