package block

import (
	"encoding/binary"
	"fmt"

	"github.com/telwick/telwick/internal/encoding/symbols"
)

// AppendTable appends a block of KindTable with the symbols of table whose codes are in selected.
func AppendTable(dst []byte, table *symbols.Table, selected symbols.Set) []byte {
	start := len(dst)
	dst = table.AppendEncoded(append(dst, make([]byte, HeaderSize)...), &selected)
	header := Header{Kind: KindTable, keys: column{codec: CodecNone, storedSize: len(dst) - start - HeaderSize}, values: column{codec: CodecNone}}
	header.seal(dst[start:])
	return dst
}

// DecodeTable verifies and decodes the block of KindTable at the start of data, and returns the
// rest of data.
func DecodeTable(data []byte) (table *symbols.Table, rest []byte, err error) {
	header, err := Check(data)
	if err != nil {
		return nil, nil, err
	}
	if header.Kind != KindTable {
		return nil, nil, fmt.Errorf("%w: block of kind %d, expected a symbol table", ErrChecksum, header.Kind)
	}
	table, err = symbols.ParseTable(data[HeaderSize:header.KeySectionSize()])
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrChecksum, err)
	}
	return table, data[header.Size():], nil
}

// GetTableID returns the ID of the table of the symbol block that starts data, or else 0. It verifies nothing.
func GetTableID(data []byte) symbols.ID {
	header, err := ParseHeader(data)
	if err != nil || header.Kind != KindSymbols || len(data) < HeaderSize+symbols.IDSize {
		return 0
	}
	return symbols.ID(binary.LittleEndian.Uint64(data[HeaderSize:]))
}
