package storage

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// writeChunkSize is the size and alignment of writes to a block file. Writeback starts after each
// one, so that a sync of the Raft log never queues behind a whole file.
const writeChunkSize = 256 << 10

// fileWriter creates one block file at a time. Adding blocks does no I/O, so that a scheduler
// slice never waits for writeback.
type fileWriter struct {
	files   *fileSet
	index   blockIndex
	pending []byte
	// file and handle are nil until the first write.
	file   *blockFile
	handle vfs.File
}

func (e *Engine) newFileWriter() *fileWriter {
	return &fileWriter{files: &e.files, index: newBlockIndex()}
}

func (w *fileWriter) addEncodedBlock(bound position.Position, block []byte, header *page.BlockHeader) {
	w.pending = append(w.pending, block...)
	w.index.addBlock(bound, header)
}

// addFirstBlock adds the verified block at the start of data, and returns the rest of data.
func (w *fileWriter) addFirstBlock(bound position.Position, data []byte) (rest []byte, err error) {
	header, err := page.ParseBlockHeader(data)
	if err == nil {
		w.addEncodedBlock(bound, data[:header.Size()], &header)
	}
	return data[header.Size():], err
}

func (w *fileWriter) finishBlock(bound position.Position, encoder *page.BlockEncoder) {
	var header page.BlockHeader
	w.pending, header = encoder.Finish(w.pending)
	w.index.addBlock(bound, &header)
}

// writeChunks writes the whole chunks among the pending bytes.
func (w *fileWriter) writeChunks() error {
	return w.write(len(w.pending) - len(w.pending)%writeChunkSize)
}

func (w *fileWriter) write(size int) error {
	if size == 0 {
		return nil
	}
	if err := w.checkFreeSpace(); err != nil {
		return err
	}
	if w.file == nil {
		w.file = w.files.acquireNew()
		handle, err := w.files.fs.Create(w.file.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.handle = vfs.NewSyncingFile(handle, vfs.SyncingFileOptions{BytesPerSync: writeChunkSize})
	}
	_, err := w.handle.Write(w.pending[:size])
	w.pending = w.pending[:copy(w.pending, w.pending[size:])]
	return err
}

// checkFreeSpace keeps a block file from taking the last of the disk, which the Raft log and Pebble
// cannot do without. A file system that does not report its usage passes.
func (w *fileWriter) checkFreeSpace() error {
	const maxReservedBytes = 256 << 20
	usage, err := w.files.fs.GetDiskUsage(w.files.directory)
	if reservedBytes := min(usage.TotalBytes/16, maxReservedBytes); err == nil && usage.AvailBytes < reservedBytes {
		return fmt.Errorf("%w: disk has %d free bytes, and block files leave %d", syscall.ENOSPC, usage.AvailBytes, reservedBytes)
	}
	return nil
}

// finishFile makes the file durable and starts the next one. It returns the segment that the file
// fills, without deltas. The segment holds a reference, or has no file if there were no blocks.
func (w *fileWriter) finishFile(span Span) (*segment, error) {
	if w.index.getBlockCount() == 0 {
		return &segment{span: span}, nil
	}
	finished, handle, err := w.finishUnsyncedFile(span)
	if err != nil {
		return nil, err
	}
	if err := w.files.syncAndClose(handle); err != nil {
		finished.file.release()
		return nil, err
	}
	return finished, nil
}

// syncAndClose makes new files durable.
func (s *fileSet) syncAndClose(handles ...vfs.File) (err error) {
	for _, handle := range handles {
		err = errors.Join(err, handle.Sync(), handle.Close())
	}
	return errors.Join(err, durable.SyncDirectory(s.fs, s.directory))
}

// finishUnsyncedFile is finishFile for a file with blocks, but leaves syncAndClose to the caller.
func (w *fileWriter) finishUnsyncedFile(span Span) (*segment, vfs.File, error) {
	encodedIndex, err := w.index.appendEncoded(nil)
	w.pending = append(w.pending, encodedIndex...)
	if err = errors.Join(err, w.write(len(w.pending))); err != nil {
		return nil, nil, err
	}
	file, handle, totals := w.file, w.handle, w.index.getTotals()
	file.IndexChecksum, file.IndexOffset, file.IndexSize = xxh3.Hash(encodedIndex), totals.Offset, uint32(len(encodedIndex))
	file.BlockCount, file.RecordCount, file.RawSize = uint32(w.index.getBlockCount()), totals.RecordOffset, totals.RawOffset
	w.file, w.handle, w.index = nil, nil, newBlockIndex()
	return &segment{span: span, file: file, fileBytes: int64(file.RawSize)}, handle, nil
}

// abort discards an unfinished file, if there is one.
func (w *fileWriter) abort() {
	if w.handle != nil {
		// The file is garbage, so a failure to close it loses nothing.
		_ = w.handle.Close()
	}
	w.file.release()
	w.file, w.handle, w.index, w.pending = nil, nil, newBlockIndex(), w.pending[:0]
}
