package block

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

// A symbol block encodes each key and value by itself, with a table that is stored elsewhere:
//
//	header | table ID, then an entry for each record | the stored values, back to back
//
// An entry has five uvarints: the version, twice the key size, the stored key size, the value size and
// the stored value size. The stored key follows. A key or value whose two sizes are equal is not
// encoded. If the second field is odd, the hash is not that of the key, and precedes the key.

// entry locates a record of a symbol block. The offsets are relative to the two columns.
type entry struct {
	version                        uint64
	offset, keyOffset, valueOffset uint32
	// rawKeyOffset and rawValueOffset are sums over the earlier records.
	rawKeyOffset, rawValueOffset uint32
	hasHash                      bool
}

// parseSize returns the uvarint of up to three bytes at offset. After an error, and only then, the
// next offset is beyond data.
func parseSize(data []byte, offset int) (size uint32, nextOffset int) {
	for shift := uint(0); shift < 21 && offset < len(data); shift += 7 {
		digit := data[offset]
		size, offset = size|uint32(digit&0x7f)<<shift, offset+1
		if digit < 0x80 {
			return size, offset
		}
	}
	return 0, len(data) + 1
}

// parseSizes is parseSize for the four sizes of an entry.
func parseSizes(data []byte, offset int) (keyField, storedKeySize, valueSize, storedValueSize uint32, nextOffset int) {
	// One load covers the usual entry: sizes of one byte for the key, and of two for the value.
	const continuationBits, usualBits, usualSize = 0x808080808080, 0x008000800000, 6
	if offset+8 <= len(data) {
		if word := binary.LittleEndian.Uint64(data[offset:]); word&continuationBits == usualBits {
			return uint32(uint8(word)), uint32(uint8(word >> 8)), uint32(word>>16&0x7f | word>>17&0x3f80), uint32(word>>32&0x7f | word>>33&0x3f80), offset + usualSize
		}
	}
	keyField, offset = parseSize(data, offset)
	storedKeySize, offset = parseSize(data, offset)
	valueSize, offset = parseSize(data, offset)
	storedValueSize, offset = parseSize(data, offset)
	return keyField, storedKeySize, valueSize, storedValueSize, offset
}

// parseEntries sets d.entries, with a last one that holds the totals.
func (d *Decoder) parseEntries(data []byte) error {
	h := &d.header
	keys := data[HeaderSize:h.KeySectionSize()]
	if len(keys) < symbols.IDSize || d.Table == nil || symbols.ID(binary.LittleEndian.Uint64(keys)) != d.Table.ID() {
		return fmt.Errorf("%w: the symbol table of a block is missing", ErrChecksum)
	}
	entries := slices.Grow(d.entries[:0], h.RecordCount+1)[:h.RecordCount+1]
	d.storedKeys, d.entries = keys, entries
	var valueOffset, rawKeyOffset, rawValueOffset int
	offset := symbols.IDSize
	for i := range entries {
		e := &entries[i]
		e.offset, e.valueOffset, e.rawKeyOffset, e.rawValueOffset = uint32(offset), uint32(valueOffset), uint32(rawKeyOffset), uint32(rawValueOffset)
		if i == h.RecordCount {
			break
		}
		version, versionSize := binary.Uvarint(keys[offset:])
		keyField, storedKeySize, valueSize, storedValueSize, next := parseSizes(keys, offset+max(versionSize, 0))
		next += int(keyField&1) * hashSize
		e.version, e.keyOffset, e.hasHash = version, uint32(next), keyField&1 != 0
		offset, valueOffset = next+int(storedKeySize), valueOffset+int(storedValueSize)
		rawKeyOffset, rawValueOffset = rawKeyOffset+int(keyField>>1), rawValueOffset+int(valueSize)
		if versionSize <= 0 || offset > len(keys) {
			return fmt.Errorf("%w: key column ends inside record %d", ErrChecksum, i)
		}
	}
	if offset != len(keys) || valueOffset != h.values.storedSize || rawKeyOffset != h.keys.rawSize || rawValueOffset != h.values.rawSize {
		return fmt.Errorf("%w: the columns of a block do not match its %d records", ErrChecksum, h.RecordCount)
	}
	return nil
}

func (d *Decoder) getStoredKey(index int) []byte {
	return d.storedKeys[d.entries[index].keyOffset:d.entries[index+1].offset]
}

// GetStoredValue returns the value of a record of a symbol block, which is encoded unless it has its raw size. It requires CheckValues.
func (d *Decoder) GetStoredValue(index int) []byte {
	return d.storedValues[d.entries[index].valueOffset:d.entries[index+1].valueOffset]
}

// decodeString fills raw, which has decodeSlack bytes of spare capacity, and reports whether it could.
func (d *Decoder) decodeString(raw, stored []byte) bool {
	if len(raw) == len(stored) {
		copy(raw, stored)
		return true
	}
	return d.Table.Decode(raw, stored)
}

func newSymbolError(index int) error {
	return fmt.Errorf("%w: record %d does not decode to its size", ErrChecksum, index)
}

// decodeSymbolKeys sets rows to the records from the index first, without their values.
func (d *Decoder) decodeSymbolKeys(rows []Row, first int) error {
	raw := d.allocate(int(d.entries[first+len(rows)].rawKeyOffset - d.entries[first].rawKeyOffset))
	for i := range rows {
		e, next := &d.entries[first+i], &d.entries[first+i+1]
		raw = raw[len(raw) : len(raw)+int(next.rawKeyOffset-e.rawKeyOffset)]
		if !d.decodeString(raw, d.getStoredKey(first+i)) {
			return newSymbolError(first + i)
		}
		row := &rows[i]
		row.Key, row.Value, row.Version, row.ValueSize = slices.Clip(raw), nil, e.version, int(next.rawValueOffset-e.rawValueOffset)
	}
	// Hashing a key just after its overlapping stores would stall the loads.
	for i := range rows {
		if e := &d.entries[first+i]; e.hasHash {
			rows[i].Hash = binary.LittleEndian.Uint64(d.storedKeys[e.keyOffset-hashSize:])
		} else {
			rows[i].Hash = position.HashKey(rows[i].Key)
		}
	}
	return nil
}

// decodeSymbolValues fills in the values of rows, which are the records from the index first.
func (d *Decoder) decodeSymbolValues(rows []Row, first int) error {
	raw := d.allocate(int(d.entries[first+len(rows)].rawValueOffset - d.entries[first].rawValueOffset))
	for i := range rows {
		raw = raw[len(raw) : len(raw)+rows[i].ValueSize]
		if !d.decodeString(raw, d.GetStoredValue(first+i)) {
			return newSymbolError(first + i)
		}
		rows[i].Value = slices.Clip(raw)
	}
	return nil
}

// markSymbols adds the codes of the records in [first, limit) to usage. It requires CheckValues.
func (d *Decoder) markSymbols(usage *symbols.Usage, first, limit int) {
	d.markKeySymbols(usage, first, limit)
	for i := first; i < limit; i++ {
		markStored(usage, d.GetStoredValue(i), int(d.entries[i+1].rawValueOffset-d.entries[i].rawValueOffset))
	}
}

func (d *Decoder) markKeySymbols(usage *symbols.Usage, first, limit int) {
	for i := first; i < limit; i++ {
		markStored(usage, d.getStoredKey(i), int(d.entries[i+1].rawKeyOffset-d.entries[i].rawKeyOffset))
	}
}

func markStored(usage *symbols.Usage, stored []byte, rawSize int) {
	if len(stored) != rawSize {
		usage.Mark(stored)
	}
}
