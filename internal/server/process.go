package server

import (
	"runtime"

	"go.uber.org/automaxprocs/maxprocs"
	"golang.org/x/sys/unix"
)

// limitProcessorsToQuota rounds a cgroup's CPU quota down, to 1 at least. The runtime rounds it up,
// to 2 at least, so scans would use up the quota, and the kernel would then pause writes too.
func limitProcessorsToQuota() {
	defaultCount := runtime.GOMAXPROCS(0)
	if undo, err := maxprocs.Set(); err == nil && runtime.GOMAXPROCS(0) > defaultCount {
		undo()
	}
}

// limitProcessorsToMemory bounds the allocation rate. Every processor can decode large requests that
// are then refused, and what they allocate during a collection exceeds the runtime's memory limit.
func limitProcessorsToMemory(memory int64) {
	const memoryPerProcessor = 32 << 20
	if maxCount := int(memory / memoryPerProcessor); runtime.GOMAXPROCS(0) > maxCount {
		runtime.GOMAXPROCS(maxCount)
	}
}

// growDescriptorTable sizes the kernel's table once. Linux doubles it on demand, and each time
// stops the accepting thread, and with it the only processor of a small node, for 10 to 30 ms.
func growDescriptorTable() {
	const descriptorCount = 4096
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, descriptorCount-1); err == nil {
		_ = unix.Close(fd)
	}
}
