package blockfile

import "github.com/telwick/telwick/internal/encoding/block"

// OpenKeySection is OpenBlock, but reads no values. Until the next Reset, only it and ReadRecord may read.
func (r *Reader) OpenKeySection(blockIndex int) error {
	return r.openPrefix(blockIndex, int(r.contents.index.entries[blockIndex].KeySectionSize))
}

func (r *Reader) openPrefix(blockIndex, size int) error {
	if err := r.read(blockIndex, size); err != nil {
		return err
	}
	return r.checkOpenBlock(r.decoder.Open(r.data))
}

// ReadRecord returns a record of the block of OpenKeySection, with its value.
func (r *Reader) ReadRecord(recordIndex int) (*block.Row, error) {
	if size := r.contents.index.SumSize(r.current, r.current+1); len(r.data) < size {
		if err := r.openPrefix(r.current, size); err != nil {
			return nil, err
		}
	}
	row, err := r.decoder.DecodeRecord(recordIndex, r.data)
	return row, r.wrapError(err)
}

// LoadBlocks brings up to MaxReadSize bytes of the blocks in [first, limit) into the page cache, and returns
// their end. One large read costs a disk less than a small one for each key section.
func (r *Reader) LoadBlocks(first, limit int, waitForDisk func(wait func())) (loadedLimit int) {
	index := &r.contents.index
	loadedLimit = index.findReadLimit(first, limit, MaxReadSize)
	handle, err := r.file.handle.pin()
	if err == nil { // The read of the block reports an error.
		loadRange(handle, int64(index.entries[first].Offset), int64(index.SumSize(first, loadedLimit)), waitForDisk)
		r.file.handle.unpin()
	}
	return loadedLimit
}
