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
