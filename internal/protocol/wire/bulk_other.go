//go:build !linux

package wire

import (
	"net"
	"syscall"
)

// SetBulk has an effect only on Linux.
func SetBulk(net.Conn, bool) {}

// readUnacknowledgedSize knows nothing on this system, so pings alone prove that data has left the link.
func readUnacknowledgedSize(syscall.RawConn) (size int, isKnown bool) { return 0, false }

func readUnsentSize(syscall.RawConn) int { return 0 }
