//go:build !linux || race

package wire

import "syscall"

// The race detector learns from these wrappers that a read happens after the matching write.

func readDescriptor(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

func peekDescriptor(fd uintptr, p []byte) (int, error) {
	size, _, err := syscall.Recvfrom(int(fd), p, syscall.MSG_PEEK)
	return size, err
}

func writeDescriptor(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }
