//go:build linux && !race

package wire

import (
	"syscall"
	"unsafe"
)

// Sockets are non-blocking, so these calls bypass the scheduler's system call accounting, which
// wakes the runtime's monitor thread whenever the process was idle.

func readDescriptor(fd uintptr, p []byte) (int, error) {
	return callDescriptor(syscall.SYS_RECVFROM, fd, p, 0)
}

func peekDescriptor(fd uintptr, p []byte) (int, error) {
	return callDescriptor(syscall.SYS_RECVFROM, fd, p, syscall.MSG_PEEK)
}

func writeDescriptor(fd uintptr, p []byte) (int, error) {
	return callDescriptor(syscall.SYS_SENDTO, fd, p, syscall.MSG_NOSIGNAL)
}

func callDescriptor(number, fd uintptr, p []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
