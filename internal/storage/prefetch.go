package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/blockingio"
)

// prefetchStepSize takes the kernel about 200 µs to allocate in the page cache.
const prefetchStepSize = 256 << 10

// loadRange reads a range of a file into the page cache, so that sending it does not wait for the
// disk. At most two steps are in flight, which bounds the reads ahead of a sync of the log, and
// foreground work runs between steps. It ignores errors, which the later read reports.
func (e *Engine) loadRange(handle vfs.File, offset, size int64) {
	if handle.Fd() == vfs.InvalidFd {
		return
	}
	if isCached, _ := blockingio.CheckCached(handle.Fd(), offset, size); isCached {
		return
	}
	lastByte := make([]byte, 1)
	waitForStep := func(end int64) { _, _ = handle.ReadAt(lastByte, end-1) }
	for start := offset; start < offset+size; start += prefetchStepSize {
		_ = handle.Prefetch(start, min(prefetchStepSize, offset+size-start))
		e.yieldIfDue()
		if start > offset {
			waitForStep(start)
		}
	}
	waitForStep(offset + size)
}

// yieldIfDue lets foreground work run during a slice of background work.
func (e *Engine) yieldIfDue() {
	if e.options.Scheduler != nil {
		e.options.Scheduler.YieldIfDue()
	}
}
