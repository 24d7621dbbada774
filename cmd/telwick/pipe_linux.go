package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// enlargePipe lets the reader of file work while its writer does. It has no effect on other files.
func enlargePipe(file *os.File) {
	const maxUnprivilegedSize = 1 << 20
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, maxUnprivilegedSize) })
	}
}
