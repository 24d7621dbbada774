// Package wire is the framed protocol that nodes and the Go client use on a node's --listen
// port, which it shares with the public gRPC service.
//
// A connection starts with a handshake that exchanges identities and selects a channel. The CALL
// channel multiplexes requests (see Method); other packages own the other channels. A frame is a
// size, checksums and a body (see BeginFrame).
//
// The write path's cost is mostly system calls and goroutine wakeups, so a connection in frame
// mode makes one read for each burst of input (Conn.ReadFrames) and writes on the caller's
// goroutine whenever the socket has room (Sender).
package wire

import (
	"context"
	"net"
)

// Network opens stream connections. Tests substitute an in-memory implementation.
type Network interface {
	DialNetwork
	Listen(address string) (net.Listener, error)
}

// DialNetwork is the part of a Network that a client needs.
type DialNetwork interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the operating system's network.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(address string) (net.Listener, error) {
	return net.Listen("tcp", address)
}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	return dialer.DialContext(ctx, "tcp", address)
}

// Target names the node to reach.
type Target struct {
	Address string
	// NodeID 0 accepts whichever node listens at Address. Otherwise another identity fails the
	// dial with UNAVAILABLE.
	NodeID uint64
	// ProxyAddress, unless empty, is the node through which to reach NodeID; see Proxy.
	ProxyAddress string
}
