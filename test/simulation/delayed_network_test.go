package simulation

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/wire"
)

// delayedNetwork is a client's network behind a proxy that can hold back what the client sends. The
// proxy delivers it on release, even if the client has closed the connection or has ended by then.
type delayedNetwork struct {
	wire.DialNetwork
	mu sync.Mutex
	// releaseSignal is nil unless writes are held back.
	releaseSignal chan struct{}
	// trigger, unless it is nil, starts a hold at the first write that contains it.
	trigger           []byte
	passesLockChanges bool
}

func (n *delayedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.DialNetwork.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &delayedConn{Conn: conn, network: n}, nil
}

// holdFrom starts a hold at the next write that contains trigger, which may be empty.
// In that case a change of the lock starts none, since one precedes each write of records.
func (n *delayedNetwork) holdFrom(trigger string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trigger, n.passesLockChanges = []byte(trigger), trigger == ""
}

func (n *delayedNetwork) isHolding() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.releaseSignal != nil
}

func (n *delayedNetwork) release() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trigger = nil
	if n.releaseSignal != nil {
		close(n.releaseSignal)
		n.releaseSignal = nil
	}
}

type delayedConn struct {
	net.Conn
	network *delayedNetwork
	// pending holds the operations that wait for the release, in order. network.mu guards it.
	pending []func()
}

func (c *delayedConn) Write(data []byte) (int, error) {
	held := slices.Clone(data)
	if c.enqueue(held, func() { _, _ = c.Conn.Write(held) }) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// Close interrupts a read at once, as closing the connection to the proxy would.
func (c *delayedConn) Close() error {
	if c.enqueue(nil, func() { _ = c.Conn.Close() }) {
		return c.SetReadDeadline(time.Unix(1, 0))
	}
	return c.Conn.Close()
}

// The proxy's writes have no deadline.
func (c *delayedConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *delayedConn) SetWriteDeadline(time.Time) error     { return nil }

// enqueue returns false if operation, which writes data, need not wait.
func (c *delayedConn) enqueue(data []byte, operation func()) bool {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	isPassed := n.passesLockChanges && bytes.Contains(data, []byte(copyJobName))
	if n.releaseSignal == nil && n.trigger != nil && !isPassed && bytes.Contains(data, n.trigger) {
		n.releaseSignal = make(chan struct{})
	}
	releaseSignal := n.releaseSignal
	if releaseSignal == nil && len(c.pending) == 0 {
		return false
	}
	c.pending = append(c.pending, operation)
	if len(c.pending) == 1 {
		go func() {
			<-releaseSignal
			c.runPending(operation)
		}()
	}
	return true
}

// runPending keeps each operation in pending until it has run, so that no later write passes it.
func (c *delayedConn) runPending(operation func()) {
	for operation != nil {
		operation()
		c.network.mu.Lock()
		c.pending, operation = c.pending[1:], nil
		if len(c.pending) > 0 {
			operation = c.pending[0]
		}
		c.network.mu.Unlock()
	}
}
