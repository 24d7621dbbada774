package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

// fileSummary identifies a block file: its blocks, followed by their index. The segment table
// holds the summary, so a file that is stale or belongs elsewhere fails IndexChecksum.
type fileSummary struct {
	Number, IndexChecksum            uint64
	IndexOffset, IndexSize           uint32
	BlockCount, RecordCount, RawSize uint32
}

// blockFile is an immutable file of blocks. It is opened on first use and stays open.
type blockFile struct {
	fileSummary
	fs   vfs.FS
	path string
	// referenceCount counts segments (in the table, retired or staged), views and bodies.
	referenceCount atomic.Int32
	contents       atomic.Pointer[fileContents]
	// suspectOffset is 1 more than the offset of the last range that failed to be sent, or 0.
	suspectOffset atomic.Int64
	// isRewritten is true once a rewrite has replaced a segment of the file.
	isRewritten atomic.Bool
}

type fileContents struct {
	handle vfs.File
	index  blockIndex
}

// acquire adds a reference to a file that has one. Like release, it accepts a nil file.
func (f *blockFile) acquire() {
	if f != nil {
		f.referenceCount.Add(1)
	}
}

// release drops a reference. Maintenance removes a file that has none.
func (f *blockFile) release() {
	if f != nil {
		f.referenceCount.Add(-1)
	}
}

func acquireFiles(segments []*segment) {
	for _, s := range segments {
		s.file.acquire()
	}
}

func releaseFiles(segments []*segment) {
	for _, s := range segments {
		s.file.release()
	}
}

// open returns the handle and the index. It holds no lock during I/O, so callers may race.
func (f *blockFile) open() (*fileContents, error) {
	if contents := f.contents.Load(); contents != nil {
		return contents, nil
	}
	// Readers size their own reads. The kernel's readahead would be evicted before it is used.
	handle, err := f.fs.Open(f.path, vfs.RandomReadsOption)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	contents := &fileContents{handle: handle}
	if contents.index, err = f.readIndex(handle); err != nil {
		return nil, errors.Join(fmt.Errorf("read the index of %s: %w", f.path, err), handle.Close())
	}
	if !f.contents.CompareAndSwap(nil, contents) {
		return f.contents.Load(), handle.Close()
	}
	return contents, nil
}

func (f *blockFile) readIndex(handle vfs.File) (blockIndex, error) {
	encoded := make([]byte, f.IndexSize)
	if err := readFullAt(handle, encoded, int64(f.IndexOffset)); err != nil {
		return blockIndex{}, err
	}
	if xxh3.Hash(encoded) != f.IndexChecksum {
		return blockIndex{}, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	return decodeBlockIndex(encoded, int(f.BlockCount))
}

func (f *blockFile) close() error {
	if contents := f.contents.Swap(nil); contents != nil {
		return contents.handle.Close()
	}
	return nil
}

func readFullAt(handle vfs.File, buffer []byte, offset int64) error {
	size, err := handle.ReadAt(buffer, offset)
	switch {
	case size == len(buffer):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return fmt.Errorf("%w: file ends before offset %d", ErrCorrupt, offset+int64(len(buffer)))
	}
	return err
}

// blockReader is the pooled memory for reading and decoding blocks.
type blockReader struct {
	buffer  *[]byte
	decoder page.BlockDecoder
}

func (e *Engine) acquireBlockReader() *blockReader { return e.blockReaders.Get().(*blockReader) }

// releaseBlockReader returns the buffers separately, because sync.Pool does not bound their sum.
func (e *Engine) releaseBlockReader(r *blockReader) {
	r.decoder.Release()
	r.decoder.Buffers.Put(r.buffer)
	r.buffer = nil
	e.blockReaders.Put(r)
}

// read returns size bytes from the start of a block. They are valid until the next call.
func (r *blockReader) read(contents *fileContents, block, size int) ([]byte, error) {
	if r.buffer == nil || cap(*r.buffer) < size {
		r.decoder.Buffers.Put(r.buffer)
		r.buffer = r.decoder.Buffers.Get(size)
	}
	data := (*r.buffer)[:size]
	return data, readFullAt(contents.handle, data, int64(contents.index.entries[block].Offset))
}

// readChecked returns the blocks in [first, limit) after verifying their checksums.
func (r *blockReader) readChecked(contents *fileContents, first, limit int) ([]byte, error) {
	data, err := r.read(contents, first, contents.index.sumSize(first, limit))
	for block := first; block < limit && err == nil; block++ {
		err = contents.index.checkBlock(block, data[contents.index.sumSize(first, block):])
	}
	return data, storeerr.Classify(err)
}

// decodeKeys decodes the keys of a block whose bytes start data.
func (r *blockReader) decodeKeys(contents *fileContents, block int, data []byte) ([]page.Row, error) {
	rows, err := r.decoder.DecodeKeys(data)
	if err != nil {
		return nil, err
	}
	return rows, contents.index.checkHeader(block, r.decoder.Header())
}
