package wire

import (
	"net"
	"syscall"
	"unsafe"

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

func readUnacknowledgedSize(raw syscall.RawConn) (size int, isKnown bool) {
	return readQueueSize(raw, unix.SIOCOUTQ)
}

func readUnsentSize(raw syscall.RawConn) int {
	size, _ := readQueueSize(raw, unix.SIOCOUTQNSD)
	return size
}

// readQueueSize makes a raw system call, because another kind would wake the runtime's monitor thread.
func readQueueSize(raw syscall.RawConn, request uintptr) (size int, isKnown bool) {
	var result struct {
		size  int32
		errno syscall.Errno
	}
	err := raw.Control(func(fd uintptr) {
		_, _, result.errno = unix.RawSyscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&result.size)))
	})
	return int(result.size), err == nil && result.errno == 0
}
