package wire

import (
	"net"
	"sync"
	"sync/atomic"
)

// HandshakeGate makes the TLS handshakes of clients background work. A handshake computes for about 0.3 ms after each of its
// two reads, and jobs open hundreds of connections at once. So one of those phases runs at a time, after all waiting writes.
type HandshakeGate struct {
	yield func()
	// slot is full while a phase runs.
	slot chan struct{}
}

// NewHandshakeGate returns a gate that calls yield before each phase.
func NewHandshakeGate(yield func()) *HandshakeGate {
	return &HandshakeGate{yield: yield, slot: make(chan struct{}, 1)}
}

// GatedConn lies under a TLS server. Between Begin and End it holds the gate, except while it reads or writes,
// so that a slow peer delays no other handshake.
type GatedConn struct {
	net.Conn
	gate *HandshakeGate

	isGated atomic.Bool

	// mu is held while the connection waits for the gate.
	mu            sync.Mutex
	isHoldingGate bool
}

// Wrap returns a connection that uses g once Begin is called. g may be nil.
func (g *HandshakeGate) Wrap(conn net.Conn) *GatedConn { return &GatedConn{Conn: conn, gate: g} }

// Begin makes every later Read wait for the gate before it returns.
func (c *GatedConn) Begin() { c.isGated.Store(c.gate != nil) }

// End must follow the handshake, whatever its result.
func (c *GatedConn) End() {
	c.isGated.Store(false)
	c.leave()
}

func (c *GatedConn) enter() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isGated.Load() && !c.isHoldingGate {
		c.gate.slot <- struct{}{}
		c.isHoldingGate = true
		c.gate.yield()
	}
}

func (c *GatedConn) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isHoldingGate {
		c.isHoldingGate = false
		<-c.gate.slot
	}
}

func (c *GatedConn) Read(p []byte) (int, error) {
	if !c.isGated.Load() {
		return c.Conn.Read(p)
	}
	c.leave()
	size, err := c.Conn.Read(p)
	if size > 0 {
		c.enter()
	}
	return size, err
}

func (c *GatedConn) Write(p []byte) (int, error) {
	if c.isGated.Load() {
		c.leave()
	}
	return c.Conn.Write(p)
}
