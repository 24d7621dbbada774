// Package jsonfields finds top-level fields in JSON objects, in one pass that also validates them.
package jsonfields

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math/bits"
	"unicode/utf8"
)

// maxDepth is the nesting limit of encoding/json.
const maxDepth = 10_000

// invalid is the offset that a function returns for a syntax error.
const invalid = -1

// Find sets values[i] to the JSON text of the field names[i] of object, or to nil if it has none. Of repeated
// names, the last counts. It returns false, and only nil values, unless object is one JSON object in UTF-8,
// which may start with a byte order mark.
func Find(object []byte, names []string, values [][]byte) bool {
	clear(values)
	object = bytes.TrimPrefix(object, []byte("\ufeff"))
	end := skipSpace(object, 0)
	if hasByte(object, end, '{') && utf8.Valid(object) {
		end = skipObject(object, end, 1, names, values)
		if end != invalid && skipSpace(object, end) == len(object) {
			return true
		}
	}
	clear(values)
	return false
}

// Unquote returns the content of a valid JSON string. An unpaired surrogate becomes U+FFFD.
func Unquote(text []byte) []byte {
	if bytes.IndexByte(text, '\\') < 0 {
		return text[1 : len(text)-1]
	}
	var content string
	_ = json.Unmarshal(text, &content) // text is valid.
	return []byte(content)
}

func hasByte(text []byte, offset int, expected byte) bool {
	return uint(offset) < uint(len(text)) && text[offset] == expected
}

func skipSpace(text []byte, offset int) int {
	for uint(offset) < uint(len(text)) && text[offset] <= ' ' &&
		(text[offset] == ' ' || text[offset] == '\n' || text[offset] == '\t' || text[offset] == '\r') {
		offset++
	}
	return offset
}

// skipValue and the other skip functions take the offset of a value's first byte, and return the offset after its last.
func skipValue(text []byte, offset, depth int) int {
	if offset >= len(text) {
		return invalid
	}
	switch text[offset] {
	case '"':
		end, _ := skipString(text, offset)
		return end
	case '{':
		return skipObject(text, offset, depth+1, nil, nil)
	case '[':
		return skipArray(text, offset, depth+1)
	case 't':
		return skipLiteral(text, offset, "true")
	case 'f':
		return skipLiteral(text, offset, "false")
	case 'n':
		return skipLiteral(text, offset, "null")
	}
	return skipNumber(text, offset)
}

func skipObject(text []byte, offset, depth int, names []string, values [][]byte) int {
	offset = skipSpace(text, offset+1)
	if depth <= maxDepth && hasByte(text, offset, '}') {
		return offset + 1
	}
	for depth <= maxDepth && hasByte(text, offset, '"') {
		nameEnd, hasEscape := skipString(text, offset)
		colon := skipSpace(text, nameEnd)
		if !hasByte(text, colon, ':') {
			break
		}
		start := skipSpace(text, colon+1)
		end := skipValue(text, start, depth)
		if end == invalid {
			break
		}
		name := text[offset+1 : nameEnd-1]
		if hasEscape && names != nil {
			name = Unquote(text[offset:nameEnd])
		}
		for i := range names {
			if names[i] == string(name) {
				values[i] = text[start:end]
			}
		}
		offset = skipSpace(text, end)
		if hasByte(text, offset, '}') {
			return offset + 1
		}
		if !hasByte(text, offset, ',') {
			break
		}
		offset = skipSpace(text, offset+1)
	}
	return invalid
}

func skipArray(text []byte, offset, depth int) int {
	offset = skipSpace(text, offset+1)
	if depth <= maxDepth && hasByte(text, offset, ']') {
		return offset + 1
	}
	for depth <= maxDepth {
		offset = skipSpace(text, skipValue(text, offset, depth))
		if hasByte(text, offset, ']') {
			return offset + 1
		}
		if !hasByte(text, offset, ',') {
			break
		}
		offset = skipSpace(text, offset+1)
	}
	return invalid
}

func skipString(text []byte, offset int) (end int, hasEscape bool) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for offset++; offset < len(text); offset++ {
		for ; offset+8 < len(text); offset += 8 {
			// The lowest set bit marks the first quote, backslash or control character.
			word := binary.LittleEndian.Uint64(text[offset:])
			if marks := ((word ^ '"'*ones - ones) | (word ^ '\\'*ones - ones) | (word - ' '*ones)) &^ word & highBits; marks != 0 {
				offset += bits.TrailingZeros64(marks) / 8
				break
			}
		}
		switch character := text[offset]; {
		case character == '"':
			return offset + 1, hasEscape
		case character < ' ':
			return invalid, false
		case character == '\\':
			size := measureEscape(text[offset+1:])
			if size == 0 {
				return invalid, false
			}
			offset, hasEscape = offset+size, true
		}
	}
	return invalid, false
}

// measureEscape returns the size of the escape sequence that follows a backslash, or 0 if it is invalid.
func measureEscape(text []byte) int {
	switch {
	case len(text) > 0 && bytes.IndexByte([]byte(`"\/bfnrt`), text[0]) >= 0:
		return 1
	case len(text) >= 5 && text[0] == 'u' && len(bytes.TrimLeft(text[1:5], "0123456789abcdefABCDEF")) == 0:
		return 5
	}
	return 0
}

func skipLiteral(text []byte, offset int, literal string) int {
	if end := offset + len(literal); end <= len(text) && string(text[offset:end]) == literal {
		return end
	}
	return invalid
}

func skipNumber(text []byte, offset int) int {
	if hasByte(text, offset, '-') {
		offset++
	}
	if hasByte(text, offset, '0') {
		offset++
	} else {
		offset = skipDigits(text, offset)
	}
	if hasByte(text, offset, '.') {
		offset = skipDigits(text, offset+1)
	}
	if hasByte(text, offset, 'e') || hasByte(text, offset, 'E') {
		if hasByte(text, offset+1, '+') || hasByte(text, offset+1, '-') {
			offset++
		}
		offset = skipDigits(text, offset+1)
	}
	return offset
}

// skipDigits requires at least one digit.
func skipDigits(text []byte, start int) int {
	end := start
	for end < len(text) && text[end]-'0' <= 9 {
		end++
	}
	if end == start {
		return invalid
	}
	return end
}
