package blockfile

import (
	"fmt"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// MaxReadSize bounds one read of a file. Reads start at one block and double up to it, so that a
// small page reads little and a cold scan reads much.
const MaxReadSize = 512 << 10

// Reader reads and decodes the blocks of one file at a time. What it returns is valid until it reads
// another block. It is not safe for concurrent use.
type Reader struct {
	set     *Set
	buffer  *[]byte
	decoder block.Decoder

	file     *File
	contents *fileContents
	// data holds the current block, and any before limit that were read with it.
	data           []byte
	current, limit int
	// readSize is the size of the next read, and maxReadSize its bound.
	readSize, maxReadSize int
}

// AcquireReader returns a pooled reader, which the caller releases.
func (s *Set) AcquireReader() *Reader { return s.readers.Get().(*Reader) }

// Release returns the reader to its pool, and its buffers to theirs, which bounds their sum.
func (r *Reader) Release() {
	r.decoder.Release()
	r.decoder.Buffers.Put(r.buffer)
	r.buffer, r.data, r.file, r.contents = nil, nil, nil, nil
	r.set.readers.Put(r)
}

// Reset directs the reader to file, and returns the blocks that overlap a non-empty interval.
func (r *Reader) Reset(file *File, interval position.Interval) (first, limit int, err error) {
	if err := r.openFile(file); err != nil {
		return 0, 0, err
	}
	first, r.limit = r.contents.index.FindRange(interval)
	return first, r.limit, nil
}

func (r *Reader) openFile(file *File) (err error) {
	r.file, r.data, r.readSize, r.maxReadSize = file, nil, 0, MaxReadSize
	r.contents, err = file.open()
	if err == nil {
		r.decoder.Table = r.contents.table
	}
	return err
}

// GetIndex returns the index of the file.
func (r *Reader) GetIndex() *Index { return &r.contents.index }

// GetTable returns the symbol table of the file and the codes that its blocks use, or nil.
func (r *Reader) GetTable() (*symbols.Table, *symbols.Set) { return r.contents.table, r.contents.codes }

// GetDecoder returns the decoder that holds the current block.
func (r *Reader) GetDecoder() *block.Decoder { return &r.decoder }

// readBlock makes data start with a block.
func (r *Reader) readBlock(blockIndex int) error {
	index := &r.contents.index
	if len(r.data) > 0 && blockIndex >= r.current && index.SumSize(r.current, blockIndex) < len(r.data) {
		r.data, r.current = r.data[index.SumSize(r.current, blockIndex):], blockIndex
		return nil
	}
	size := index.SumSize(blockIndex, index.findReadLimit(blockIndex, r.limit, r.readSize))
	r.readSize = min(2*size, r.maxReadSize)
	return r.read(blockIndex, size)
}

// read sets data to size bytes from the start of a block.
func (r *Reader) read(blockIndex, size int) error {
	if r.buffer == nil || cap(*r.buffer) < size {
		r.decoder.Buffers.Put(r.buffer)
		r.buffer = r.decoder.Buffers.Get(size)
	}
	r.data, r.current = (*r.buffer)[:size], blockIndex
	err := readFullAt(&r.file.handle, r.data, int64(r.contents.index.entries[blockIndex].Offset))
	if err != nil {
		r.data = nil
	}
	return r.wrapError(err)
}

// ReadStored returns the verified bytes of a block.
func (r *Reader) ReadStored(blockIndex int) (data []byte, header block.Header, err error) {
	if err := r.readBlock(blockIndex); err != nil {
		return nil, header, err
	}
	header, err = block.Check(r.data)
	if err == nil {
		err = r.contents.index.checkHeader(blockIndex, &header)
	}
	if err != nil {
		return nil, header, r.wrapError(err)
	}
	return r.data[:header.Size()], header, nil
}

// ReadKeys returns the rows of a block, which lack their values until DecodeValues.
func (r *Reader) ReadKeys(blockIndex int) ([]block.Row, error) {
	if err := r.readBlock(blockIndex); err != nil {
		return nil, err
	}
	rows, err := r.decoder.DecodeKeys(r.data)
	if err := r.checkOpenBlock(err); err != nil {
		return nil, err
	}
	return rows, nil
}

// OpenBlock is ReadKeys for a caller that needs no rows.
func (r *Reader) OpenBlock(blockIndex int) error {
	if err := r.readBlock(blockIndex); err != nil {
		return err
	}
	return r.checkOpenBlock(r.decoder.Open(r.data))
}

// checkOpenBlock returns decodeErr, or else an error if the block is not the one that the index expects.
func (r *Reader) checkOpenBlock(decodeErr error) error {
	if decodeErr != nil {
		return r.wrapError(decodeErr)
	}
	return r.wrapError(r.contents.index.checkHeader(r.current, r.decoder.Header()))
}

// StartSplice calls splicer.Start for the current block.
func (r *Reader) StartSplice(splicer *block.Splicer, dst []byte, interval position.Interval) error {
	return r.wrapError(splicer.Start(dst, &r.decoder, r.data, interval))
}

// CheckValues verifies the values of the current block without decoding them.
func (r *Reader) CheckValues() error { return r.wrapError(r.decoder.CheckValues(r.data)) }

// DecodeValues fills in the values of the rows that ReadKeys has returned.
func (r *Reader) DecodeValues() error { return r.wrapError(r.decoder.DecodeValues(r.data)) }

// DecodeSymbolValue calls Decoder.DecodeSymbolValue for the current block.
func (r *Reader) DecodeSymbolValue(index int) error {
	return r.wrapError(r.decoder.DecodeSymbolValue(index))
}

func (r *Reader) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("block %d of %s: %w", r.current, r.file.path, storeerr.Classify(err))
}
