package blockfile

import (
	"bytes"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
)

// FindRecord is Finder.FindRecord for a single key.
func (s *Set) FindRecord(file *File, hash uint64, key []byte, value *[]byte) (uint64, error) {
	var finder Finder
	defer finder.Release()
	return finder.FindRecord(s, file, hash, key, value)
}

// Finder looks up single records, and keeps its last block open until Release. The versions of adjacent keys then take
// one read and one decoding. The zero value is ready, and is not safe for concurrent use.
type Finder struct {
	reader *Reader
	// openFile is nil, or has the block whose keys the reader's decoder holds.
	openFile *File
}

// Release frees the buffers. The finder can be used again.
func (f *Finder) Release() {
	if f.reader != nil {
		f.reader.Release()
		*f = Finder{}
	}
}

// FindRecord returns the version of a record in a file of s, or 0. If value is not nil, it receives a copy
// of the value. Otherwise only the key section of a block is read.
func (f *Finder) FindRecord(s *Set, file *File, hash uint64, key []byte, value *[]byte) (uint64, error) {
	if cached := s.records.get(file.Number, hash, key); cached != nil {
		if value != nil {
			*value = bytes.Clone(cached.Value)
		}
		return cached.Version, nil
	}
	if f.reader == nil {
		f.reader = s.AcquireReader()
	}
	row, err := f.findRow(file, hash, key, value != nil)
	if row == nil {
		return 0, err
	}
	if value != nil {
		*value = bytes.Clone(row.Value)
		s.records.add(file.Number, row)
	}
	return row.Version, nil
}

func (f *Finder) findRow(file *File, hash uint64, key []byte, needsValue bool) (*block.Row, error) {
	r, isOpen := f.reader, f.openFile == file
	f.openFile = nil
	if err := r.openFile(file); err != nil {
		return nil, err
	}
	index := &r.contents.index
	blockIndex := index.findBlock(position.New(hash, key))
	if needsValue || !isOpen || blockIndex != r.current {
		size := int(index.entries[blockIndex].KeySectionSize)
		if needsValue {
			size = index.SumSize(blockIndex, blockIndex+1)
		}
		if err := r.read(blockIndex, size); err != nil {
			return nil, err
		}
		if err := r.checkOpenBlock(r.decoder.Open(r.data)); err != nil {
			return nil, err
		}
	}
	var data []byte
	if needsValue {
		data = r.data
	}
	row, err := r.decoder.FindRow(hash, key, data)
	if err == nil && !needsValue {
		f.openFile = file
	}
	return row, r.wrapError(err)
}
