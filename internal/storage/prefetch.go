package storage

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/blockingio"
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

// compactionFS makes Pebble's compactions read in small steps, and yield between them. One that
// drops the rows of merged deltas reads for a long time without writing anything.
type compactionFS struct {
	vfs.FS
	engine *Engine
}

func (fs compactionFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !slices.Contains(options, vfs.SequentialReadsOption) || !isTablePath(name) {
		return fs.FS.Open(name, options...)
	}
	// The kernel's own readahead can be many MiB at once.
	file, err := fs.FS.Open(name, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	return &compactionInput{File: file, scheduler: fs.engine.options.Scheduler}, nil
}

// compactionInput belongs to one goroutine.
type compactionInput struct {
	vfs.File
	scheduler *admission.Scheduler
	// prefetchEnd follows the last prefetched byte.
	prefetchEnd int64
}

func (f *compactionInput) ReadAt(p []byte, offset int64) (int, error) {
	// A page may hold a slice while it waits for this block, so this must not wait for a slice.
	if f.scheduler != nil {
		f.scheduler.YieldIfDue()
	}
	if offset+int64(len(p)) > f.prefetchEnd {
		f.prefetchEnd = offset + prefetchStepSize
		_ = f.Prefetch(offset, prefetchStepSize) // It is only a hint.
	}
	return f.File.ReadAt(p, offset)
}
