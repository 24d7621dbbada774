// Package symbols compresses short byte strings one by one, against a static table of frequent
// substrings. An encoded string depends on nothing but the table, so it can be copied between
// blocks without being decoded. journal/clean-pages.md compares it with library codecs.
package symbols

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"weak"
)

const (
	codeBits  = 13
	codeCount = 1 << codeBits
	codeMask  = codeCount - 1
	// Every single byte is a symbol, called a literal.
	literalCount = 256
	// modelCode has no symbol. In a Set, it stands for the model and the literals.
	modelCode = 0
	// omittedEntry makes a string that uses an omitted symbol decode to a wrong size.
	omittedEntry  = 0xff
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
	// entries holds offset<<8 | size for each code.
	entries [codeCount]uint32
	// data ends with maxSymbolSize bytes of padding.
	data  []byte
	codes Set
	// model is nil unless codes has modelCode.
	model *model
	// matcher is several times larger than the table, so it lasts only while it is in use.
	matcher atomic.Pointer[weak.Pointer[Matcher]]
}

func newTable(id ID, sizeHint int) *Table {
	t := &Table{id: id, data: make([]byte, 0, sizeHint+maxSymbolSize)}
	for code := range t.entries {
		t.entries[code] = omittedEntry
	}
	return t
}

func (t *Table) setModel(m *model) {
	t.model = m
	t.codes.add(modelCode)
}

func (t *Table) addSymbol(code int, symbol []byte) {
	t.entries[code] = uint32(len(t.data)<<8 | len(symbol))
	t.data = append(t.data, symbol...)
	t.codes.add(code)
}

func (t *Table) addPadding() { t.data = append(t.data, make([]byte, maxSymbolSize)...) }

func (t *Table) getSymbol(code int) []byte {
	entry := t.entries[code]
	if entry == omittedEntry {
		return nil
	}
	return t.data[entry>>8:][:uint8(entry)]
}

// ID returns the ID of the table.
func (t *Table) ID() ID { return t.id }

// Codes returns the codes that have a symbol.
func (t *Table) Codes() Set { return t.codes }

// AppendEncoded appends the ID, 1 and the model or else 0, and the selected symbols. A symbol is the size
// of the prefix that it shares with the previous one, the size of the rest, and the rest. If codes
// are skipped before it, the first byte has the bit skipFlag, and their count precedes the rest.
func (t *Table) AppendEncoded(dst []byte, selected *Set) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(t.id))
	hasModel, candidates := selected.contains(modelCode) && t.model != nil, selected
	if hasModel {
		dst, candidates = t.model.appendEncoded(append(dst, 1)), &t.codes
	} else {
		dst = append(dst, 0)
	}
	var previous []byte
	nextCode := modelCode + 1
	for code := range candidates.iterate() {
		symbol := t.getSymbol(code)
		if len(symbol) == 0 || (len(symbol) > 1 && !selected.contains(code)) {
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
	if len(encoded) <= IDSize {
		return nil, fmt.Errorf("%w: %d bytes", errInvalidTable, len(encoded))
	}
	t := newTable(ID(binary.LittleEndian.Uint64(encoded)), 3*len(encoded)/2)
	rest := encoded[IDSize+1:]
	if encoded[IDSize] != 0 {
		m, afterModel, err := parseModel(rest)
		if err != nil {
			return nil, err
		}
		t.setModel(m)
		rest = afterModel
	}
	if err := t.parseSymbols(rest); err != nil {
		return nil, err
	}
	t.addPadding()
	if t.model != nil && !t.hasAllLiterals() {
		return nil, fmt.Errorf("%w: a literal is missing", errInvalidTable)
	}
	return t, nil
}

func (t *Table) hasAllLiterals() bool {
	var isPresent [literalCount]bool
	for _, entry := range &t.entries {
		if uint8(entry) == 1 {
			isPresent[t.data[entry>>8]] = true
		}
	}
	return !slices.Contains(isPresent[:], false)
}

func (t *Table) parseSymbols(rest []byte) error {
	symbol := make([]byte, 0, maxSymbolSize)
	for code := modelCode + 1; len(rest) > 0; code++ {
		if len(rest) < 2 {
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
		if code >= codeCount || sharedSize > len(symbol) || suffixSize > len(rest) || size < 1 || size > maxSymbolSize {
			return fmt.Errorf("%w: code %d or its size is out of range", errInvalidTable, code)
		}
		symbol, rest = append(symbol[:sharedSize], rest[:suffixSize]...), rest[suffixSize:]
		t.addSymbol(code, symbol)
	}
	return nil
}

// Extend returns a table with the symbols of t, and those of other if that has the same ID. other
// may be nil.
func (t *Table) Extend(other *Table) *Table {
	if other == nil || other.id != t.id {
		return t
	}
	if other.codes.ContainsAll(&t.codes) {
		return other
	}
	if t.codes.ContainsAll(&other.codes) {
		return t
	}
	extended := newTable(t.id, max(len(t.data), len(other.data))*9/8)
	if m := cmp.Or(t.model, other.model); m != nil {
		extended.setModel(m)
	}
	for code := modelCode + 1; code < codeCount; code++ {
		if t.codes.contains(code) {
			extended.addSymbol(code, t.getSymbol(code))
		} else if other.codes.contains(code) {
			extended.addSymbol(code, other.getSymbol(code))
		}
	}
	extended.addPadding()
	return extended
}
