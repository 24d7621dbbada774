package server

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugePageStepSize bounds the memory that the runtime clears if a step overlaps pages that were in use.
const hugePageStepSize = 4 << 20

// adviseHugePages asks for transparent huge pages in the next size bytes of the heap's address space, which the runtime
// fills first. They save address translations, and the kernel frees them much sooner before it closes the sockets of a
// killed process. The advice applies only to mapped addresses, so the heap grows once, without becoming resident.
// journal/decisions/huge-pages.md has the measurements.
func adviseHugePages(size int64) {
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	steps := make([][]byte, size/hugePageStepSize)
	for index := range steps {
		steps[index] = make([]byte, hugePageStepSize)
		if unix.Madvise(steps[index], unix.MADV_HUGEPAGE) != nil {
			return // The kernel has no huge pages, or its pages are larger than the runtime's.
		}
	}
	runtime.KeepAlive(steps)
}
