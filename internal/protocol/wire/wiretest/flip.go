// Package wiretest corrupts connections above TCP, as a fault does that TCP's checksum misses.
package wiretest

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"

	"github.com/telwick/telwick/internal/protocol/wire"
)

// Direction selects the bytes that a dialer sends, or those that it receives.
type Direction int

// The directions.
const (
	Sent Direction = iota
	Received
)

// FlippingNetwork flips one bit. BitIndex counts the bits in Direction over all dialled connections.
type FlippingNetwork struct {
	Network   wire.DialNetwork
	Direction Direction
	BitIndex  int

	byteCount atomic.Int64
}

// Dial implements wire.DialNetwork.
func (n *FlippingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return flippingConn{conn, n}, nil
}

// HasFlipped reports whether the traffic has reached BitIndex.
func (n *FlippingNetwork) HasFlipped() bool { return int(n.byteCount.Load()) > n.BitIndex/8 }

func (n *FlippingNetwork) corrupt(data []byte, direction Direction) {
	if direction != n.Direction {
		return
	}
	offset := int(n.byteCount.Add(int64(len(data)))) - len(data)
	if index := n.BitIndex/8 - offset; index >= 0 && index < len(data) {
		data[index] ^= 1 << (n.BitIndex % 8)
	}
}

type flippingConn struct {
	net.Conn
	network *FlippingNetwork
}

func (c flippingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.network.corrupt(buffer[:size], Received)
	return size, err
}

func (c flippingConn) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	c.network.corrupt(data, Sent)
	return c.Conn.Write(data)
}
