package blockfile

import (
	"encoding/binary"

	"github.com/telwick/telwick/internal/encoding/block"
)

// VisitIntactRecords visits the records of the intact blocks in the content of a file, without its
// summary. It returns the size of the rest, apart from the index.
func VisitIntactRecords(content []byte, visit func(*block.Row)) (unreadableSize int) {
	var decoder block.Decoder
	for len(content) > 0 {
		rows, err := decoder.Decode(content)
		if err == nil {
			for i := range rows {
				visit(&rows[i])
			}
			content = content[decoder.Header().Size():]
		} else if isIndex(content) {
			return unreadableSize
		} else {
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
