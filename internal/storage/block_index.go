package storage

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/telwick/telwick/internal/encoding/page"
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

// blockIndex locates the blocks of a file. Block i holds the file's records in [bound i,
// bound i+1). The first bound is the start of the order and the last is its end. The index has no
// pointers for the garbage collector to scan, and takes 0.05% of the raw size.
type blockIndex struct {
	// entries has one more entry than there are blocks, which holds the totals.
	entries   []indexEntry
	boundKeys []byte
}

func newBlockIndex() blockIndex { return blockIndex{entries: make([]indexEntry, 1)} }

func (x *blockIndex) getBlockCount() int { return len(x.entries) - 1 }

func (x *blockIndex) getTotals() indexEntry { return x.entries[x.getBlockCount()] }

func (x *blockIndex) addBlock(bound position.Position, header *page.BlockHeader) {
	entry := &x.entries[x.getBlockCount()]
	entry.KeySectionSize, entry.Checksum = uint32(header.KeySectionSize()), uint32(header.Checksum)
	if x.getBlockCount() > 0 {
		entry.Hash, x.boundKeys = bound.Hash(), append(x.boundKeys, bound.Key()...)
	}
	x.entries = append(x.entries, indexEntry{
		BoundKeyOffset: uint32(len(x.boundKeys)),
		Offset:         entry.Offset + uint32(header.Size()),
		RawOffset:      entry.RawOffset + uint32(header.RawSize()),
		RecordOffset:   entry.RecordOffset + uint32(header.RecordCount),
	})
}

func (x *blockIndex) getBoundKey(block int) []byte {
	return x.boundKeys[x.entries[block].BoundKeyOffset:x.entries[block+1].BoundKeyOffset]
}

// getBound returns the lower bound of a block, or the end of the order after the last block.
func (x *blockIndex) getBound(block int) position.Position {
	if block == x.getBlockCount() {
		return position.End()
	}
	return position.New(x.entries[block].Hash, x.getBoundKey(block))
}

// findBlock returns the block whose bounds contain p.
func (x *blockIndex) findBlock(p position.Position) int {
	return sort.Search(x.getBlockCount(), func(i int) bool { return p.CompareKey(x.entries[i].Hash, x.getBoundKey(i)) < 0 }) - 1
}

// findRange returns the blocks that overlap a non-empty interval.
func (x *blockIndex) findRange(interval position.Interval) (first, limit int) {
	limit = sort.Search(x.getBlockCount(), func(i int) bool { return interval.End.CompareKey(x.entries[i].Hash, x.getBoundKey(i)) <= 0 })
	return x.findBlock(interval.Start), limit
}

func (x *blockIndex) sumSize(first, limit int) int {
	return int(x.entries[limit].Offset - x.entries[first].Offset)
}

func (x *blockIndex) sumRawSize(first, limit int) int64 {
	return int64(x.entries[limit].RawOffset - x.entries[first].RawOffset)
}

func (x *blockIndex) sumRecordCount(first, limit int) int {
	return int(x.entries[limit].RecordOffset - x.entries[first].RecordOffset)
}

// checkBlock verifies the checksums and the identity of the block that starts data.
func (x *blockIndex) checkBlock(block int, data []byte) error {
	header, err := page.CheckBlock(data)
	if err != nil {
		return err
	}
	return x.checkHeader(block, &header)
}

// checkHeader verifies that a block with intact checksums is the one that the index expects.
func (x *blockIndex) checkHeader(block int, header *page.BlockHeader) error {
	if uint32(header.Checksum) != x.entries[block].Checksum || header.Size() != x.sumSize(block, block+1) {
		return fmt.Errorf("%w: block does not match the index", ErrCorrupt)
	}
	return nil
}

// appendEncoded appends the entries and then the bound keys.
func (x *blockIndex) appendEncoded(dst []byte) ([]byte, error) {
	dst, err := binary.Append(dst, binary.LittleEndian, x.entries)
	return append(dst, x.boundKeys...), err
}

func decodeBlockIndex(encoded []byte, blockCount int) (x blockIndex, err error) {
	errInvalid := fmt.Errorf("%w: invalid index of %d bytes for %d blocks", ErrCorrupt, len(encoded), blockCount)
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
		size := x.sumSize(i, i+1)
		if entry.BoundKeyOffset > x.entries[i+1].BoundKeyOffset || size > page.MaxBlockSize || int(entry.KeySectionSize) > size {
			return x, errInvalid
		}
	}
	return x, nil
}

// findReadLimit returns the end of the longest run of blocks in [first, limit) that starts at
// first and fits in maxSize bytes. The run has at least one block.
func (x *blockIndex) findReadLimit(first, limit, maxSize int) int {
	readLimit := first + 1
	for readLimit < limit && x.sumSize(first, readLimit+1) <= maxSize {
		readLimit++
	}
	return readLimit
}
