package blockfile

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/blockingio"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// Summary identifies a block file: its blocks, their symbol table if they need one, and their index. The segment table
// holds the summary, so a file that is stale or belongs elsewhere fails IndexChecksum.
type Summary struct {
	Number, IndexChecksum            uint64
	IndexOffset, IndexSize           uint32
	BlockCount, RecordCount, RawSize uint32
}

// File is an immutable file of blocks. Its index is read on first use and stays in memory.
type File struct {
	Summary
	// NeedsConversion marks column blocks that no symbol table has been tried on. It is not stored.
	NeedsConversion atomic.Bool

	handle cachedHandle
	path   string
	set    *Set
	// referenceCount counts segments (in the table, retired or staged), views and bodies.
	referenceCount atomic.Int32
	contents       atomic.Pointer[fileContents]
	// writtenTable is nil unless this process has written the file with symbol blocks.
	writtenTable *symbols.Table
	// suspectOffset is 1 more than the offset of the last range that failed to be sent, or 0.
	suspectOffset atomic.Int64
	isRewritten   atomic.Bool
	writeStamps   atomic.Pointer[WriteStamps]
}

type fileContents struct {
	index Index
	// table is nil without symbol blocks. It may have more symbols than the codes that the file uses.
	table *symbols.Table
	codes *symbols.Set
}

// Acquire adds a reference to a file that has one. Like Release, it accepts a nil file.
func (f *File) Acquire() {
	if f != nil {
		f.referenceCount.Add(1)
	}
}

// Release drops a reference. Set.RemoveUnreferenced removes a file that has none.
func (f *File) Release() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		f.set.addReleased(f)
	}
}

// CountReferences returns the number of references.
func (f *File) CountReferences() int { return int(f.referenceCount.Load()) }

// Path returns the path of the file.
func (f *File) Path() string { return f.path }

// MarkRewritten records that a rewrite has replaced a part of the file.
func (f *File) MarkRewritten() { f.isRewritten.Store(true) }

// IsRewritten reports whether MarkRewritten was called.
func (f *File) IsRewritten() bool { return f.isRewritten.Load() }

// LoadIndex returns the index, which it reads at its first call.
func (f *File) LoadIndex() (*Index, error) {
	contents, err := f.open()
	if err != nil {
		return nil, err
	}
	return &contents.index, nil
}

// LoadTable returns a table for the symbol blocks of the file, or nil if it has none.
func (f *File) LoadTable() (*symbols.Table, error) {
	contents, err := f.open()
	if err != nil {
		return nil, err
	}
	return contents.table, nil
}

// GetLoadedIndex returns the index, or nil if that would need I/O.
func (f *File) GetLoadedIndex() *Index {
	if contents := f.contents.Load(); contents != nil {
		return &contents.index
	}
	return nil
}

// GetLoadedTable is LoadTable, unless that would need I/O. The table of a new file needs none.
func (f *File) GetLoadedTable() (table *symbols.Table, isLoaded bool) {
	if contents := f.contents.Load(); contents != nil {
		return contents.table, true
	}
	return f.writtenTable, f.writtenTable != nil
}

// open returns the index and the symbol table. It holds no lock during I/O, so callers may race.
func (f *File) open() (*fileContents, error) {
	if contents := f.contents.Load(); contents != nil {
		return contents, nil
	}
	contents, err := f.readContents()
	if err != nil {
		return nil, err
	}
	f.contents.CompareAndSwap(nil, contents)
	return f.contents.Load(), nil
}

// VerifyIndex reads the index and the symbol table again, as the next process will.
func (f *File) VerifyIndex() error {
	_, err := f.readContents()
	return err
}

// Evict makes the next reads of the index, the symbol table and the blocks of a non-empty interval reach the disk.
func (f *File) Evict(interval position.Interval) error {
	index, err := f.LoadIndex()
	if err != nil {
		return err
	}
	handle, err := f.handle.pin()
	if err != nil {
		return err
	}
	defer f.handle.unpin()
	evictRange := func(start, end uint32) {
		// The kernel keeps a folio that is only partly within the range.
		const maxFolioSize = 2 << 20
		offset := int64(start) / maxFolioSize * maxFolioSize
		blockingio.Evict(handle.Fd(), offset, (int64(end)/maxFolioSize+1)*maxFolioSize-offset)
	}
	if handle.Fd() != vfs.InvalidFd {
		first, limit := index.FindRange(interval)
		evictRange(index.entries[first].Offset, index.entries[limit].Offset)
		evictRange(index.getTotals().Offset, f.IndexOffset+f.IndexSize)
	}
	return nil
}

func (f *File) readContents() (*fileContents, error) {
	index, err := f.readIndex()
	contents := &fileContents{index: index}
	if err == nil {
		err = f.readTable(contents)
	}
	if err != nil {
		return nil, fmt.Errorf("read the index of %s: %w", f.path, err)
	}
	return contents, nil
}

func (f *File) readIndex() (Index, error) {
	encoded := make([]byte, f.IndexSize)
	if err := readFullAt(&f.handle, encoded, int64(f.IndexOffset)); err != nil {
		return Index{}, err
	}
	if xxh3.Hash(encoded) != f.IndexChecksum {
		return Index{}, fmt.Errorf("%w: checksum mismatch", storeerr.ErrCorrupt)
	}
	return decodeIndex(encoded, int(f.BlockCount))
}

// readTable reads the symbol table between the blocks and the index, if there is one.
func (f *File) readTable(contents *fileContents) error {
	offset := contents.index.getTotals().Offset
	if offset >= f.IndexOffset {
		return nil
	}
	encoded := make([]byte, f.IndexOffset-offset)
	if err := readFullAt(&f.handle, encoded, int64(offset)); err != nil {
		return err
	}
	table, _, err := block.DecodeTable(encoded)
	if err != nil {
		return storeerr.Classify(err)
	}
	contents.table, contents.codes = f.set.tables.share(table), new(table.Codes())
	return nil
}

func readFullAt(handle io.ReaderAt, buffer []byte, offset int64) error {
	size, err := handle.ReadAt(buffer, offset)
	switch {
	case size == len(buffer):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return fmt.Errorf("%w: file ends before offset %d", storeerr.ErrCorrupt, offset+int64(len(buffer)))
	}
	return err
}
