package wire

import (
	"net"
)

// MarkBulk is SetBulk for a connection that carries only bulk data.
func (c *Conn) MarkBulk() { SetBulk(c.socket.Conn, true) }

// maxPacedReadSize bounds the burst that one read lets a sender make.
const maxPacedReadSize = 64 << 10

// PaceReads makes Read call pace, which may sleep, with the size of its result. It has no effect on loopback.
func (c *Conn) PaceReads(pace func(size int)) {
	if !c.IsLoopback() {
		c.paceRead = pace
	}
}

// IsLoopback reports whether both ends of conn are on one host, so that no link lies in between.
func IsLoopback(conn net.Conn) bool {
	local, isLocalTCP := conn.LocalAddr().(*net.TCPAddr)
	remote, isRemoteTCP := conn.RemoteAddr().(*net.TCPAddr)
	return isLocalTCP && isRemoteTCP && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP))
}

// IsLoopback is the function IsLoopback for this connection.
func (c *Conn) IsLoopback() bool { return IsLoopback(c.socket.Conn) }
