package blockfile

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/blockingio"
	"github.com/telwick/telwick/internal/encoding/page"
)

// prefetchStepSize takes the kernel about 200 µs to allocate in the page cache.
const prefetchStepSize = 256 << 10

// PrepareSend returns blocks, by ascending index, for a page to send as they are stored. The
// result holds a reference to the file. Unless mustVerify is set, only the client verifies them.
func (r *Reader) PrepareSend(blockIndexes []int, mustVerify bool, yieldIfDue func()) (page.StoredBlocks, error) {
	file, index := r.file, &r.contents.index
	suspectOffset := int64(index.entries[blockIndexes[0]].Offset) + 1
	// A failed send cannot tell the disk from the network, so the retry of that page finds out.
	if mustVerify || file.suspectOffset.Load() == suspectOffset {
		for _, blockIndex := range blockIndexes {
			if _, _, err := r.ReadStored(blockIndex); err != nil {
				return page.StoredBlocks{}, err
			}
		}
		file.suspectOffset.CompareAndSwap(suspectOffset, 0)
	}
	file.Acquire()
	stored := page.StoredBlocks{File: r.contents.handle, Release: func(hasSendFailed bool) {
		if hasSendFailed {
			file.suspectOffset.Store(suspectOffset)
		}
		file.Release()
	}}
	for _, i := range blockIndexes {
		stored.AddExtent(page.Extent{Offset: int64(index.entries[i].Offset), Size: int64(index.SumSize(i, i+1))})
		stored.RecordCount += index.SumRecordCount(i, i+1)
		stored.RawSize += int(index.SumRawSize(i, i+1))
		stored.Digest = page.ExtendDigest(stored.Digest, index.entries[i].Checksum)
	}
	for _, extent := range stored.Extents {
		loadRange(r.contents.handle, extent.Offset, extent.Size, yieldIfDue)
	}
	return stored, nil
}

// loadRange reads a range of a file into the page cache, so that sending it does not wait for the
// disk. At most two steps are in flight, which bounds the reads ahead of a sync of the log, and
// foreground work runs between steps. It ignores errors, which the later read reports.
func loadRange(handle vfs.File, offset, size int64, yieldIfDue func()) {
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
		yieldIfDue()
		if start > offset {
			waitForStep(start)
		}
	}
	waitForStep(offset + size)
}
