package blockfile

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

const indexEntrySize = 32

// indexEntry describes one block. The offsets are sums over all earlier blocks.
type indexEntry struct {
	// Hash and the key at BoundKeyOffset are the lower bound of the block.
	Hash                                            uint64
	BoundKeyOffset, Offset, RawOffset, RecordOffset uint32
	KeySectionSize, Checksum                        uint32
}

// Index locates the blocks of a file. Block i holds the file's records in [bound i,
// bound i+1). The first bound is the start of the order and the last is its end. The index has no
// pointers for the garbage collector to scan, and takes 0.05% of the raw size.
type Index struct {
	// entries has one more entry than there are blocks, which holds the totals.
	entries   []indexEntry
	boundKeys []byte
}

func newIndex() Index { return Index{entries: make([]indexEntry, 1)} }

// GetBlockCount returns the number of blocks.
func (x *Index) GetBlockCount() int { return len(x.entries) - 1 }

func (x *Index) getTotals() indexEntry { return x.entries[x.GetBlockCount()] }

func (x *Index) addBlock(bound position.Position, header *block.Header) {
	entry := &x.entries[x.GetBlockCount()]
	entry.KeySectionSize, entry.Checksum = uint32(header.KeySectionSize()), uint32(header.Checksum)
	if x.GetBlockCount() > 0 {
		entry.Hash, x.boundKeys = bound.Hash(), append(x.boundKeys, bound.Key()...)
	}
	x.entries = append(x.entries, indexEntry{
		BoundKeyOffset: uint32(len(x.boundKeys)),
		Offset:         entry.Offset + uint32(header.Size()),
		RawOffset:      entry.RawOffset + uint32(header.RawSize()),
		RecordOffset:   entry.RecordOffset + uint32(header.RecordCount),
	})
}

func (x *Index) getBoundKey(blockIndex int) []byte {
	return x.boundKeys[x.entries[blockIndex].BoundKeyOffset:x.entries[blockIndex+1].BoundKeyOffset]
}

// GetBound returns the lower bound of a block, or the end of the order after the last block.
func (x *Index) GetBound(blockIndex int) position.Position {
	if blockIndex == x.GetBlockCount() {
		return position.End()
	}
	return position.New(x.entries[blockIndex].Hash, x.getBoundKey(blockIndex))
}

// GetBounds returns the interval that contains the records of a block.
func (x *Index) GetBounds(blockIndex int) position.Interval {
	return position.Interval{Start: x.GetBound(blockIndex), End: x.GetBound(blockIndex + 1)}
}

// findBlock returns the block whose bounds contain p.
func (x *Index) findBlock(p position.Position) int {
	return sort.Search(x.GetBlockCount(), func(i int) bool { return p.CompareKey(x.entries[i].Hash, x.getBoundKey(i)) < 0 }) - 1
}

// FindRange returns the blocks that overlap a non-empty interval.
func (x *Index) FindRange(interval position.Interval) (first, limit int) {
	limit = sort.Search(x.GetBlockCount(), func(i int) bool { return interval.End.CompareKey(x.entries[i].Hash, x.getBoundKey(i)) <= 0 })
	return x.findBlock(interval.Start), limit
}

// SumSize returns the stored bytes of the blocks in [first, limit).
func (x *Index) SumSize(first, limit int) int {
	return int(x.entries[limit].Offset - x.entries[first].Offset)
}

// SumRawSize returns the uncompressed bytes of the blocks in [first, limit).
func (x *Index) SumRawSize(first, limit int) int64 {
	return int64(x.entries[limit].RawOffset - x.entries[first].RawOffset)
}

// SumRecordCount returns the number of records of the blocks in [first, limit).
func (x *Index) SumRecordCount(first, limit int) int {
	return int(x.entries[limit].RecordOffset - x.entries[first].RecordOffset)
}

// checkHeader verifies that a block with intact checksums is the one that the index expects.
func (x *Index) checkHeader(blockIndex int, header *block.Header) error {
	if uint32(header.Checksum) != x.entries[blockIndex].Checksum || header.Size() != x.SumSize(blockIndex, blockIndex+1) {
		return fmt.Errorf("%w: block does not match the index", storeerr.ErrCorrupt)
	}
	return nil
}

// appendEncoded appends the entries and then the bound keys.
func (x *Index) appendEncoded(dst []byte) ([]byte, error) {
	dst, err := binary.Append(dst, binary.LittleEndian, x.entries)
	return append(dst, x.boundKeys...), err
}

func decodeIndex(encoded []byte, blockCount int) (x Index, err error) {
	errInvalid := fmt.Errorf("%w: invalid index of %d bytes for %d blocks", storeerr.ErrCorrupt, len(encoded), blockCount)
	if blockCount < 1 || blockCount >= len(encoded)/indexEntrySize {
		return x, errInvalid
	}
	x.entries = make([]indexEntry, blockCount+1)
	size, err := binary.Decode(encoded, binary.LittleEndian, x.entries)
	x.boundKeys = append(x.boundKeys, encoded[size:]...)
	if err != nil || x.entries[0].Hash != 0 || x.entries[1].BoundKeyOffset != 0 || int(x.getTotals().BoundKeyOffset) != len(x.boundKeys) {
		return x, errInvalid
	}
	for i, entry := range x.entries[:blockCount] {
		size := x.SumSize(i, i+1)
		if entry.BoundKeyOffset > x.entries[i+1].BoundKeyOffset || size > block.MaxSize || int(entry.KeySectionSize) > size {
			return x, errInvalid
		}
	}
	return x, nil
}

// findReadLimit returns the end of the longest sequence of blocks in [first, limit) that starts at
// first and fits in maxSize bytes. It has at least one block.
func (x *Index) findReadLimit(first, limit, maxSize int) int {
	readLimit := first + 1
	for readLimit < limit && x.SumSize(first, readLimit+1) <= maxSize {
		readLimit++
	}
	return readLimit
}
