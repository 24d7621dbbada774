package blockfile

import (
	"encoding/binary"
	"io"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
)

// VisitIntactRecords visits the records of the intact blocks in the content of a file, without its
// summary. It returns the size of the rest, apart from the index.
func VisitIntactRecords(content []byte, visit func(*block.Row)) (unreadableSize int) {
	var decoder block.Decoder
	for len(content) > 0 {
		rows, err := decoder.Decode(content)
		switch {
		case err == nil:
			for i := range rows {
				visit(&rows[i])
			}
			content = content[decoder.Header().Size():]
		case isIndex(content):
			return unreadableSize
		default:
			content = content[1:]
			unreadableSize++
		}
	}
	// A file without an index is truncated.
	return max(unreadableSize, 1)
}

// isIndex reports whether data starts like an index: with a first entry whose bound and offsets are 0.
func isIndex(data []byte) bool {
	var entries [2]indexEntry
	if len(data) < len(entries)*indexEntrySize || binary.LittleEndian.Uint64(data) != 0 {
		return false
	}
	_, err := binary.Decode(data, binary.LittleEndian, entries[:])
	first, second := entries[0], entries[1]
	return err == nil && first == indexEntry{KeySectionSize: first.KeySectionSize, Checksum: first.Checksum} &&
		first.KeySectionSize > block.HeaderSize && first.KeySectionSize <= second.Offset && second.Offset <= block.MaxSize && second.BoundKeyOffset == 0
}

// RebuildIndex gives a file whose index is unreadable one for its leading intact blocks. Reads after
// those fail. Nothing proves that the blocks are those of the summary, so only salvage may use it.
func (f *File) RebuildIndex() error {
	handle, err := f.fs.Open(f.path)
	if err != nil {
		return err
	}
	// Both calls end at the damage, which reads of the last block report.
	content, _ := io.ReadAll(handle)
	var decoder block.Decoder
	index, bound := newIndex(), position.Start()
	_ = decoder.VisitBlocks(content, func(_ []byte, rows []block.Row) error {
		index.addBlock(bound, decoder.Header())
		bound = rows[len(rows)-1].Position().Successor()
		return nil
	})
	index.addBlock(bound, &block.Header{})
	f.contents.Store(&fileContents{handle: handle, index: index})
	return nil
}
