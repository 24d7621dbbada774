package blockfile

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/osfs"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

// WriteChunkSize is the size and alignment of writes to a block file. Writeback starts after each
// one, so that a sync of the Raft log never queues behind a whole file.
const WriteChunkSize = 256 << 10

// Writer creates one block file at a time. Adding blocks does no I/O, so that a scheduler
// slice never waits for writeback.
type Writer struct {
	files    *Set
	category vfs.DiskWriteCategory
	// getReleasableBytes is nil unless the writer is from NewRewriteWriter.
	getReleasableBytes func() uint64
	index              Index
	pending            []byte
	// table and codes are the arguments of SetTable, which matter only if hasSymbolBlocks.
	table           *symbols.Table
	codes           symbols.Set
	hasSymbolBlocks bool
	// file and handle are nil until the first write.
	file   *File
	handle vfs.File
}

// NewWriter returns a writer of files in the set.
func (s *Set) NewWriter() *Writer {
	return &Writer{files: s, category: vfs.WriteCategoryUnspecified, index: newIndex()}
}

// NewForegroundWriter is NewWriter for files that a client's write waits for.
func (s *Set) NewForegroundWriter() *Writer {
	return &Writer{files: s, category: osfs.ForegroundWrite, index: newIndex()}
}

// NewRewriteWriter is NewWriter for a file that replaces stored records. It may use more of the last free
// space, including the result of getReleasableBytes, which the file system frees as writes need it.
func (s *Set) NewRewriteWriter(getReleasableBytes func() uint64) *Writer {
	w := s.NewWriter()
	w.getReleasableBytes = getReleasableBytes
	return w
}

// GetIndex returns the index of the blocks added so far.
func (w *Writer) GetIndex() *Index { return &w.index }

// HasSymbolBlocks reports whether a block added so far needs a symbol table.
func (w *Writer) HasSymbolBlocks() bool { return w.hasSymbolBlocks }

// Reserve makes room for size more bytes of blocks.
func (w *Writer) Reserve(size int) { w.pending = slices.Grow(w.pending, size) }

// AddEncodedBlock adds the verified block with header that starts data. bound is its lower bound.
func (w *Writer) AddEncodedBlock(bound position.Position, data []byte, header *block.Header) {
	w.pending = append(w.pending, data[:header.Size()]...)
	w.indexBlock(bound, header)
}

func (w *Writer) indexBlock(bound position.Position, header *block.Header) {
	w.index.addBlock(bound, header)
	w.hasSymbolBlocks = w.hasSymbolBlocks || header.Kind == block.KindSymbols
}

// SetTable sets the table of the file's symbol blocks, and the codes that they use.
func (w *Writer) SetTable(table *symbols.Table, codes symbols.Set) { w.table, w.codes = table, codes }

// TryAddTable adds to the arguments of SetTable, unless table has another ID. table may be nil.
func (w *Writer) TryAddTable(table *symbols.Table, codes *symbols.Set) bool {
	if table == nil {
		return true
	}
	if w.table != nil && w.table.ID() != table.ID() {
		return false
	}
	w.table = table.Extend(w.table)
	w.codes.AddAll(codes)
	return true
}

// AddRenumberedBlock adds the result of encoder.AppendRenumbered.
func (w *Writer) AddRenumberedBlock(bound position.Position, encoder *block.Encoder, data []byte, source *block.Decoder, firstVersion uint64) error {
	pending, header, err := encoder.AppendRenumbered(w.pending, data, source, firstVersion)
	if err != nil {
		return err
	}
	w.pending = pending
	w.indexBlock(bound, &header)
	return nil
}

// FinishBlock adds the current block of encoder.
func (w *Writer) FinishBlock(bound position.Position, encoder *block.Encoder) {
	var header block.Header
	w.pending, header = encoder.Finish(w.pending)
	w.indexBlock(bound, &header)
}

// CheckRecordCount returns an error unless the blocks added so far hold expectedCount records.
func (w *Writer) CheckRecordCount(expectedCount int) error {
	return block.CheckRecordCount(int(w.index.getTotals().RecordOffset), expectedCount)
}

// WriteChunks writes the whole chunks among the pending bytes.
func (w *Writer) WriteChunks() error {
	return w.write(len(w.pending) - len(w.pending)%WriteChunkSize)
}

func (w *Writer) write(size int) error {
	if size == 0 {
		return nil
	}
	if err := w.checkFreeSpace(); err != nil {
		return err
	}
	if w.file == nil {
		w.file = w.files.acquireNew()
		handle, err := w.files.fs.Create(w.file.path, w.category)
		if err != nil {
			return err
		}
		w.handle = vfs.NewSyncingFile(handle, vfs.SyncingFileOptions{BytesPerSync: WriteChunkSize})
	}
	_, err := w.handle.Write(w.pending[:size])
	w.pending = w.pending[:copy(w.pending, w.pending[size:])]
	return err
}

// checkFreeSpace keeps a block file from taking the last of the disk, which the Raft log and Pebble
// cannot do without. A file system that does not report its usage passes.
func (w *Writer) checkFreeSpace() error {
	const maxReservedBytes = 256 << 20
	usage, err := w.files.fs.GetDiskUsage(w.files.directory)
	freeBytes, reservedBytes := usage.AvailBytes, min(usage.TotalBytes/16, maxReservedBytes)
	if w.getReleasableBytes != nil {
		// A quarter holds the flush of one memtable.
		freeBytes, reservedBytes = freeBytes+w.getReleasableBytes(), reservedBytes/4
	}
	if err == nil && freeBytes < reservedBytes {
		return fmt.Errorf("%w: disk has %d free bytes, and block files leave %d", syscall.ENOSPC, freeBytes, reservedBytes)
	}
	return nil
}

// Finish makes the file durable and starts the next one. It returns a reference to the file, or nil
// if there were no blocks.
func (w *Writer) Finish() (*File, error) {
	if w.index.GetBlockCount() == 0 {
		return nil, nil
	}
	file, handle, err := w.finishUnsynced()
	if err != nil {
		return nil, err
	}
	if err := w.files.syncAndClose(handle); err != nil {
		file.Release()
		return nil, err
	}
	return file, nil
}

// FinishInto is Finish for a file with blocks, but leaves the sync to queue.
func (w *Writer) FinishInto(queue *SyncQueue) (*File, error) {
	file, handle, err := w.finishUnsynced()
	if err == nil {
		queue.add(handle)
	}
	return file, err
}

// syncAndClose makes new files durable.
func (s *Set) syncAndClose(handles ...vfs.File) (err error) {
	for _, handle := range handles {
		err = errors.Join(err, handle.Sync(), handle.Close())
	}
	return errors.Join(err, durable.SyncDirectory(s.fs, s.directory))
}

func (w *Writer) finishUnsynced() (*File, vfs.File, error) {
	tableOffset := len(w.pending)
	if w.hasSymbolBlocks {
		if w.table == nil {
			return nil, nil, errors.New("file has symbol blocks and no symbol table")
		}
		if tableCodes := w.table.Codes(); !tableCodes.ContainsAll(&w.codes) {
			return nil, nil, errors.New("file uses a symbol that its table omits")
		}
		w.pending = block.AppendTable(w.pending, w.table, w.codes)
	}
	tableSize := uint32(len(w.pending) - tableOffset)
	encodedIndex, err := w.index.appendEncoded(nil)
	w.pending = append(w.pending, encodedIndex...)
	err = errors.Join(err, w.write(len(w.pending)))
	if err != nil {
		return nil, nil, err
	}
	file, handle, totals := w.file, w.handle, w.index.getTotals()
	file.IndexChecksum, file.IndexOffset, file.IndexSize = xxh3.Hash(encodedIndex), totals.Offset+tableSize, uint32(len(encodedIndex))
	file.BlockCount, file.RecordCount, file.RawSize = uint32(w.index.GetBlockCount()), totals.RecordOffset, totals.RawOffset
	if w.hasSymbolBlocks {
		file.writtenTable = w.files.tables.share(w.table)
	}
	w.reset()
	return file, handle, nil
}

// Abort discards an unfinished file, if there is one.
func (w *Writer) Abort() {
	if w.handle != nil {
		// The file is garbage, so a failure to close it loses nothing.
		_ = w.handle.Close()
	}
	w.file.Release()
	w.reset()
}

func (w *Writer) reset() {
	*w = Writer{files: w.files, category: w.category, getReleasableBytes: w.getReleasableBytes, index: newIndex(), pending: w.pending[:0]}
}
