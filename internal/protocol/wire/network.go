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
	"cmp"
	"context"
	"net"
	"time"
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

// nextAddressDelay is how long a dial waits for one IP address of a host before it also tries the next.
const nextAddressDelay = 300 * time.Millisecond

// TCP is the operating system's network. Its zero value keeps no lookup from one dial to the next.
type TCP struct{ hosts *hostCache }

// NewTCP returns a TCP whose dials share their lookups, and so tolerate slow name servers.
func NewTCP() TCP { return TCP{hosts: &hostCache{}} }

// Listen implements Network.
func (TCP) Listen(address string) (net.Listener, error) {
	return net.Listen("tcp", address)
}

// Dial implements Network.
func (t TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // DialContext reports a malformed address.
	if t.hosts == nil || host == "" || net.ParseIP(host) != nil {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	addresses, err := t.hosts.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAnyAddress(ctx, addresses, port)
}

// dialAnyAddress returns the first connection to one of the IP addresses, or else the first error.
func dialAnyAddress(ctx context.Context, addresses []string, port string) (conn net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type dialResult struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan dialResult), make(chan struct{})
	defer close(returned)
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		if startedCount < len(addresses) {
			address := net.JoinHostPort(addresses[startedCount], port)
			startedCount++
			go func() {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				select {
				case results <- dialResult{conn, err}:
				case <-returned:
					if err == nil {
						_ = conn.Close()
					}
				}
			}()
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.conn, nil
			}
			failedCount, err = failedCount+1, cmp.Or(err, result.err)
		case <-time.After(nextAddressDelay):
		}
	}
	return nil, err
}

// Target names the node to reach.
type Target struct {
	Address string
	// NodeID 0 accepts whichever node listens at Address. Otherwise another identity fails the
	// dial with UNAVAILABLE.
	NodeID uint64
	// ProxyAddress, unless empty, is the node through which to reach NodeID; see Proxy.
	ProxyAddress string
	// isWriter asks for a writer connection.
	isWriter bool
}
