// Package blockfile stores immutable files of compressed blocks, each with an index of its blocks.
package blockfile

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
)

// Suffix ends the name of a block file.
const Suffix = ".blocks"

const maxIdleReadBufferSize = 4 << 20

// Set tracks the block files in a directory, and removes those without references. It is safe for
// concurrent use.
type Set struct {
	fs        vfs.FS
	directory string
	records   recordCache
	readers   sync.Pool
	tables    tableRegistry
	handles   handleCache
	removals  durable.RemovalQueue

	mutex      sync.Mutex
	byNumber   map[uint64]*File
	lastNumber uint64
	// released are the files that have lost their last reference since RemoveUnreferenced.
	released []*File
}

// NewSet returns an empty set, whose caches take a part of memorySize. It does no I/O.
func NewSet(fs vfs.FS, directory string, memorySize int64, maxOpenCount int) *Set {
	s := &Set{fs: fs, directory: directory, records: newRecordCache(memorySize / 8), byNumber: map[uint64]*File{}}
	s.handles.fs, s.handles.maxOpenCount = fs, maxOpenCount
	s.tables.byID = map[symbols.ID]weak.Pointer[symbols.Table]{}
	readBuffers := bufferpool.New(int(min(memorySize/16, maxIdleReadBufferSize)))
	s.readers.New = func() any { return &Reader{set: s, decoder: block.Decoder{Buffers: readBuffers}} }
	return s
}

// OpenDirectory creates the directory, and adds its files to the set. Those that the caller has not
// acquired are what a crash has left, and RemoveUnreferenced removes them.
func (s *Set) OpenDirectory() error {
	if err := durable.EnsureDurableDirectory(s.fs, s.directory); err != nil {
		return err
	}
	numbers, err := s.ListNumbers()
	for _, number := range numbers {
		s.AcquireStored(Summary{Number: number}).Release()
	}
	return err
}

// ListNumbers returns the numbers of the files in the directory, in ascending order.
func (s *Set) ListNumbers() (numbers []uint64, err error) {
	names, err := s.fs.List(s.directory)
	for _, name := range names {
		digits, isBlockFile := strings.CutSuffix(name, Suffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isBlockFile && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// AcquireStored returns a reference to a file that the stored table names.
func (s *Set) AcquireStored(summary Summary) *File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acquireLocked(summary)
}

// acquireNew returns a reference to a file that the caller will create.
func (s *Set) acquireNew() *File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acquireLocked(Summary{Number: s.lastNumber + 1})
}

func (s *Set) acquireLocked(summary Summary) *File {
	file := s.byNumber[summary.Number]
	if file == nil {
		file = &File{Summary: summary, set: s, path: s.fs.PathJoin(s.directory, fmt.Sprintf("%08d%s", summary.Number, Suffix))}
		file.handle = cachedHandle{cache: &s.handles, path: file.path}
		s.byNumber[summary.Number], s.lastNumber = file, max(s.lastNumber, summary.Number)
	}
	file.Acquire()
	return file
}

func (s *Set) addReleased(file *File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.released = append(s.released, file)
}

// RemoveUnreferenced removes files without references, including those on which an earlier call has failed.
func (s *Set) RemoveUnreferenced() (err error) {
	err = s.removals.RetryRemovals(s.fs)
	var unreferenced []*File
	s.mutex.Lock()
	for _, file := range s.released {
		if file.referenceCount.Load() == 0 && s.byNumber[file.Number] == file {
			unreferenced = append(unreferenced, file)
			delete(s.byNumber, file.Number)
		}
	}
	s.released = nil
	s.mutex.Unlock()
	for _, file := range unreferenced {
		file.handle.close()
		err = errors.Join(err, s.removals.RemoveFile(s.fs, file.path))
	}
	return err
}

// HasFailedRemovals reports whether RemoveUnreferenced has left a file.
func (s *Set) HasFailedRemovals() bool { return !s.removals.IsEmpty() }

// Close closes every file.
func (s *Set) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.byNumber {
		file.handle.close()
	}
}

// GetLastNumber returns the greatest file number so far.
func (s *Set) GetLastNumber() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastNumber
}

// ReserveNumber makes the numbers of new files greater than number.
func (s *Set) ReserveNumber(number uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastNumber = max(s.lastNumber, number)
}

// CheckExists returns an error that wraps os.ErrNotExist if something else has deleted file.
func (s *Set) CheckExists(file *File) error {
	_, err := s.fs.Stat(file.Path())
	return err
}
