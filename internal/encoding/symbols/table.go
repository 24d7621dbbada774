// Package symbols compresses short byte strings one by one, against a static table of frequent
// substrings. An encoded string is a sequence of fixed-width codes, so it can be copied between
// blocks without being decoded. journal/decisions/clean-pages.md compares it with library codecs.
package symbols

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"weak"
)

const (
	codeBits  = 13
	codeCount = 1 << codeBits
	codeMask  = codeCount - 1
	// The first literalCount codes stand for single bytes. The symbols follow in bytewise order.
	literalCount  = 256
	minSymbolSize = 2
	maxSymbolSize = 32

	// IDSize is the size of an encoded ID.
	IDSize = 8
)

var errInvalidTable = errors.New("invalid symbol table")

// ID identifies a result of Train. Tables with one ID differ only in the symbols that they omit.
type ID uint64

// Table maps codes to symbols. It is immutable, and safe for concurrent use.
type Table struct {
	id ID
	// entries holds offset<<8 | size for each code. An omitted symbol has the size 0.
	entries [codeCount]uint32
	// data ends with maxSymbolSize bytes of padding.
	data  []byte
	codes Set
	// decodable is codes with the literals.
	decodable Set
	// matcher is several times larger than the table, so it lasts only while it is in use.
	matcher atomic.Pointer[weak.Pointer[Matcher]]
}

func newTable(id ID, sizeHint int) *Table {
	t := &Table{id: id, data: make([]byte, literalCount, literalCount+sizeHint+maxSymbolSize)}
	for code := range literalCount {
		t.data[code], t.entries[code] = byte(code), uint32(code<<8|1)
	}
	return t
}

func (t *Table) addSymbol(code int, symbol []byte) {
	t.entries[code] = uint32(len(t.data)<<8 | len(symbol))
	t.data = append(t.data, symbol...)
	t.codes.add(code)
}

// seal follows the last addSymbol.
func (t *Table) seal() {
	t.data = append(t.data, make([]byte, maxSymbolSize)...)
	t.decodable = t.codes
	for code := range literalCount {
		t.decodable.add(code)
	}
}

func (t *Table) getSymbol(code int) []byte {
	entry := t.entries[code]
	return t.data[entry>>8:][:uint8(entry)]
}

// ID returns the ID of the table.
func (t *Table) ID() ID { return t.id }

// HasCodes reports whether every one of codes has a symbol.
func (t *Table) HasCodes(codes *Set) bool { return t.codes.ContainsAll(codes) }

// Codes returns the codes that have a symbol.
func (t *Table) Codes() Set { return t.codes }

// AppendEncoded appends the ID, and those symbols whose codes are in selected. A symbol is the size
// of the prefix that it shares with the previous one, the size of the rest, and the rest. If codes
// are skipped before it, the first byte has the bit skipFlag, and their count precedes the rest.
func (t *Table) AppendEncoded(dst []byte, selected *Set) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(t.id))
	var previous []byte
	nextCode := literalCount
	for code := range selected.iterate() {
		symbol := t.getSymbol(code)
		if len(symbol) < minSymbolSize {
			continue
		}
		sharedSize := 0
		for sharedSize < min(len(previous), len(symbol)) && previous[sharedSize] == symbol[sharedSize] {
			sharedSize++
		}
		dst = append(dst, byte(sharedSize), byte(len(symbol)-sharedSize))
		if code > nextCode {
			dst[len(dst)-2] |= skipFlag
			dst = binary.AppendUvarint(dst, uint64(code-nextCode))
		}
		dst = append(dst, symbol[sharedSize:]...)
		previous, nextCode = symbol, code+1
	}
	return dst
}

const skipFlag = 0x80

// ParseTable is the inverse of AppendEncoded.
func ParseTable(encoded []byte) (*Table, error) {
	id, err := parseID(encoded)
	if err != nil {
		return nil, err
	}
	t := newTable(id, 3*len(encoded)/2)
	if err := visitSymbols(encoded[IDSize:], t.addSymbol); err != nil {
		return nil, err
	}
	t.seal()
	return t, nil
}

func parseID(encoded []byte) (ID, error) {
	if len(encoded) < IDSize {
		return 0, fmt.Errorf("%w: %d bytes", errInvalidTable, len(encoded))
	}
	return ID(binary.LittleEndian.Uint64(encoded)), nil
}

// visitSymbols parses rest, which follows the ID of an encoded table. symbol is valid only during the call.
func visitSymbols(rest []byte, visit func(code int, symbol []byte)) error {
	symbol := make([]byte, 0, maxSymbolSize)
	for code := literalCount; len(rest) > 0; code++ {
		if len(rest) < 3 {
			return fmt.Errorf("%w: truncated at code %d", errInvalidTable, code)
		}
		hasSkip, sharedSize, suffixSize := rest[0]&skipFlag != 0, int(rest[0]&^skipFlag), int(rest[1])
		rest = rest[2:]
		if hasSkip {
			skipCount, size := binary.Uvarint(rest)
			if size <= 0 || skipCount >= codeCount {
				return fmt.Errorf("%w: invalid skip at code %d", errInvalidTable, code)
			}
			code, rest = code+int(skipCount), rest[size:]
		}
		size := sharedSize + suffixSize
		if code >= codeCount || sharedSize > len(symbol) || suffixSize > len(rest) || size < minSymbolSize || size > maxSymbolSize ||
			bytes.Compare(rest[:suffixSize], symbol[sharedSize:]) <= 0 {
			return fmt.Errorf("%w: code %d is out of range or out of order", errInvalidTable, code)
		}
		symbol, rest = append(symbol[:sharedSize], rest[:suffixSize]...), rest[suffixSize:]
		visit(code, symbol)
	}
	return nil
}

// Extend returns a table with the symbols of t, and those of other if that has the same ID. other
// may be nil.
func (t *Table) Extend(other *Table) *Table {
	if other == nil || other == t || other.id != t.id {
		return t
	}
	if other.codes.ContainsAll(&t.codes) {
		return other
	}
	if t.codes.ContainsAll(&other.codes) {
		return t
	}
	extended := newTable(t.id, max(len(t.data), len(other.data))*9/8)
	for code := literalCount; code < codeCount; code++ {
		if t.codes.contains(code) {
			extended.addSymbol(code, t.getSymbol(code))
		} else if other.codes.contains(code) {
			extended.addSymbol(code, other.getSymbol(code))
		}
	}
	extended.seal()
	return extended
}
