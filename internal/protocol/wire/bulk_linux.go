package wire

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// bulkPriority is TC_PRIO_BULK, which selects the last band of a priority queue.
const bulkPriority = 2

// SetBulk makes the packets of conn wait behind all others in a queue that honours SO_PRIORITY, or
// ends that. It has no effect on a connection without a descriptor.
func SetBulk(conn net.Conn, isBulk bool) {
	priority := 0
	if isBulk {
		priority = bulkPriority
	}
	source, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	if raw, err := source.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY, priority) })
	}
}
