package blockfile

import (
	"container/list"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/storage/storeerr"
)

// handleCache keeps files open between reads, and closes the least recently used beyond maxOpenCount.
// Only files that are all being read or sent at one moment can exceed that count.
type handleCache struct {
	fs           vfs.FS
	maxOpenCount int

	// mutex also guards the mutable fields of every cachedHandle.
	mutex     sync.Mutex
	openCount int
	// idle holds the open and unpinned values of *cachedHandle, least recently used first.
	idle list.List
}

// cachedHandle opens one file on demand.
type cachedHandle struct {
	cache *handleCache
	path  string

	file        vfs.File
	pinCount    int
	idleElement *list.Element
}

// pin returns the file, which stays open until unpin. It holds no lock during I/O, so callers may race.
func (h *cachedHandle) pin() (vfs.File, error) {
	if file := h.pinIfOpen(nil); file != nil {
		return file, nil
	}
	// Readers size their own reads. The kernel's readahead would be evicted before it is used.
	opened, err := h.cache.fs.Open(h.path, vfs.RandomReadsOption)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", storeerr.ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	return h.pinIfOpen(opened), nil
}

// pinIfOpen returns nil if neither the handle nor the caller has the file open. It takes ownership of opened.
func (h *cachedHandle) pinIfOpen(opened vfs.File) vfs.File {
	h.cache.mutex.Lock()
	if h.file == nil && opened != nil {
		h.file, opened = opened, nil
		h.cache.openCount++
	}
	file := h.file
	if file != nil {
		h.removeFromIdleLocked()
		h.pinCount++
	}
	h.cache.mutex.Unlock()
	closeReadOnly(opened)
	return file
}

func (h *cachedHandle) unpin() {
	var evicted vfs.File
	c := h.cache
	c.mutex.Lock()
	h.pinCount--
	if h.pinCount == 0 && h.file != nil {
		h.idleElement = c.idle.PushBack(h)
		if c.openCount > c.maxOpenCount {
			evicted = c.idle.Front().Value.(*cachedHandle).takeFileLocked()
		}
	}
	c.mutex.Unlock()
	closeReadOnly(evicted)
}

func (h *cachedHandle) removeFromIdleLocked() {
	if h.idleElement != nil {
		h.cache.idle.Remove(h.idleElement)
		h.idleElement = nil
	}
}

// takeFileLocked returns the open file, which the caller closes, or nil.
func (h *cachedHandle) takeFileLocked() (file vfs.File) {
	h.removeFromIdleLocked()
	file, h.file = h.file, nil
	if file != nil {
		h.cache.openCount--
	}
	return file
}

func (h *cachedHandle) close() {
	h.cache.mutex.Lock()
	file := h.takeFileLocked()
	h.cache.mutex.Unlock()
	closeReadOnly(file)
}

func (h *cachedHandle) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := h.pin()
	if err != nil {
		return 0, err
	}
	defer h.unpin()
	return file.ReadAt(buffer, offset)
}

// closeReadOnly accepts nil. A failure to close a file that was only read loses nothing.
func closeReadOnly(file vfs.File) {
	if file != nil {
		_ = file.Close()
	}
}
