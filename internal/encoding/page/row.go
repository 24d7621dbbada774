package page

import (
	"encoding/binary"
	"fmt"
)

// An uncompressed row holds the hash (8 bytes), version (8), key size (2) and value size (4),
// then the key and the value.
const rowHeaderSize = 22

// ComputeRowSize returns the size of an uncompressed row.
func ComputeRowSize(key, value []byte) int { return rowHeaderSize + len(key) + len(value) }

// AppendRow appends an uncompressed row to dst.
func AppendRow(dst []byte, hash uint64, key, value []byte, version uint64) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, hash)
	dst = binary.LittleEndian.AppendUint64(dst, version)
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(key)))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(value)))
	return append(append(dst, key...), value...)
}

// ParseRow sets r to the uncompressed row at the start of data, and returns the rest of data.
func ParseRow(data []byte, r *Row) (rest []byte, err error) {
	if len(data) >= rowHeaderSize {
		keyEnd := rowHeaderSize + int(binary.LittleEndian.Uint16(data[16:]))
		r.ValueSize = int(binary.LittleEndian.Uint32(data[18:]))
		if valueEnd := keyEnd + r.ValueSize; valueEnd <= len(data) {
			r.Hash, r.Version = binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])
			r.Key, r.Value = data[rowHeaderSize:keyEnd:keyEnd], data[keyEnd:valueEnd:valueEnd]
			return data[valueEnd:], nil
		}
	}
	return nil, fmt.Errorf("%w: truncated row of %d bytes", ErrChecksum, len(data))
}
