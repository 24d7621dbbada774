package wire

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// MarkBulk is SetBulk for a connection that carries only bulk data.
func (c *Conn) MarkBulk() { SetBulk(c.socket.Conn, true) }

// IsLoopback reports whether both ends of conn are on one host, so that no link lies in between.
func IsLoopback(conn net.Conn) bool {
	local, isLocalTCP := conn.LocalAddr().(*net.TCPAddr)
	remote, isRemoteTCP := conn.RemoteAddr().(*net.TCPAddr)
	return isLocalTCP && isRemoteTCP && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP))
}

// IsLoopback is the function IsLoopback for this connection.
func (c *Conn) IsLoopback() bool { return IsLoopback(c.socket.Conn) }

// SendQueue shows how far the output of a connection has come. It implements admission.Connection. No method blocks.
type SendQueue struct {
	conn net.Conn
	// raw is nil on a network without file descriptors.
	raw      syscall.RawConn
	isToNode bool
}

// acknowledgementSource is a connection without a descriptor that reports its acknowledgements.
type acknowledgementSource interface{ GetUnacknowledgedSize() int }

// NewSendQueue returns the queue of a connection with a client.
func NewSendQueue(conn net.Conn) *SendQueue {
	q := &SendQueue{conn: conn}
	if source, hasDescriptor := conn.(syscall.Conn); hasDescriptor {
		q.raw, _ = source.SyscallConn()
	}
	return q
}

// GetSendQueue returns the queue of c.
func (c *Conn) GetSendQueue() *SendQueue {
	return &SendQueue{conn: c.socket.Conn, raw: c.socket.raw, isToNode: c.remote.GetNodeId() != 0 || c.isFromGateway}
}

// IsLoopback is the function IsLoopback for the queue's connection.
func (q *SendQueue) IsLoopback() bool { return IsLoopback(q.conn) }

// IsToNode reports whether the other end is a node or its gateway.
func (q *SendQueue) IsToNode() bool { return q.isToNode }

// GetUnacknowledgedSize returns the written bytes that the other host has not acknowledged.
func (q *SendQueue) GetUnacknowledgedSize() (size int, isKnown bool) {
	if q.raw != nil {
		return readUnacknowledgedSize(q.raw)
	}
	if source, isKnown := q.conn.(acknowledgementSource); isKnown {
		return source.GetUnacknowledgedSize(), true
	}
	return 0, false
}

// HasUnsentBytes reports whether TCP is known to hold written bytes back.
func (q *SendQueue) HasUnsentBytes() bool { return q.raw != nil && readUnsentSize(q.raw) > 0 }

// LimitUnsentBytes is Conn.LimitUnsentBytes.
func (q *SendQueue) LimitUnsentBytes(size int) {
	if q.raw != nil {
		_ = q.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size) })
	}
}
