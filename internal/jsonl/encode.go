// Package jsonl implements the JSON Lines record format of the command line and of exports.
//
// A record is {"key": "…", "value": "…", "version": "…"} on one line. Bytes that are not UTF-8
// are written in standard base64 under the name key_base64 or value_base64.
package jsonl

import (
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
	"unicode/utf8"
)

// AppendRecord appends the line of one record, with its newline, to dst.
func AppendRecord(dst, key, value []byte, version uint64) []byte {
	dst = AppendField(append(dst, '{'), "key", key)
	dst = AppendField(append(dst, ','), "value", value)
	return appendVersion(dst, version)
}

// AppendKey appends the line of a record without its value, as a keys-only scan prints it.
func AppendKey(dst, key []byte, version uint64) []byte {
	return appendVersion(AppendField(append(dst, '{'), "key", key), version)
}

// AppendField appends "name":"data" to dst, or "name_base64":"…" if data is not UTF-8.
func AppendField(dst []byte, name string, data []byte) []byte {
	dst = append(append(dst, '"'), name...)
	if utf8.Valid(data) {
		dst = appendEscaped(append(dst, `":"`...), data)
	} else {
		dst = base64.StdEncoding.AppendEncode(append(dst, `_base64":"`...), data)
	}
	return append(dst, '"')
}

func appendVersion(dst []byte, version uint64) []byte {
	dst = strconv.AppendUint(append(dst, `,"version":"`...), version, 10)
	return append(dst, "\"}\n"...)
}

// appendEscaped appends valid UTF-8 text as the content of a JSON string. Escaping is most of the
// cost of a JSON Lines scan or export, so it examines eight bytes at a time.
func appendEscaped(dst, text []byte) []byte {
	const maxEscapeSize = len(`\u0000`)
	for len(text) > 0 {
		chunk := text[:min(len(text), 4096)]
		text = text[len(chunk):]
		dst = slices.Grow(dst, len(chunk)*maxEscapeSize)
		output, size := dst[:cap(dst)], len(dst)
		for len(chunk) > 0 {
			if len(chunk) >= 8 {
				word := binary.LittleEndian.Uint64(chunk)
				binary.LittleEndian.PutUint64(output[size:], word)
				plainCount := countPlainBytes(word)
				size, chunk = size+plainCount, chunk[plainCount:]
				if plainCount == 8 {
					continue
				}
			}
			size += putCharacter(output[size:], chunk[0])
			chunk = chunk[1:]
		}
		dst = output[:size]
	}
	return dst
}

// countPlainBytes returns how many low-order bytes of word precede the first one that needs an
// escape. A borrow can only set a flag above a byte that is itself flagged.
func countPlainBytes(word uint64) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	quotes, backslashes := word^('"'*ones), word^('\\'*ones)
	flags := ((word - ' '*ones) | (quotes - ones) | (backslashes - ones)) &^ word & highBits
	return bits.TrailingZeros64(flags) / 8
}

// putCharacter writes one byte of a JSON string to output, and returns the size written.
func putCharacter(output []byte, character byte) int {
	const hexDigits = "0123456789abcdef"
	switch {
	case character == '"' || character == '\\':
		output[0], output[1] = '\\', character
		return 2
	case character == '\n':
		return copy(output, `\n`)
	case character < ' ':
		copy(output, `\u00`)
		output[4], output[5] = hexDigits[character>>4], hexDigits[character&0xf]
		return 6
	default:
		output[0] = character
		return 1
	}
}
