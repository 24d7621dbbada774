// Package jsonl implements the JSON Lines record format of the command line and of exports.
//
// A record is {"key": "…", "value": "…", "version": "…"} on one line. Bytes that are not UTF-8
// are written in standard base64 under the name key_base64 or value_base64.
package jsonl

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/base64"
)

// AppendRecord appends the line of one record, with its newline, to dst.
func AppendRecord(dst, key, value []byte, version uint64) []byte {
	dst = AppendField(append(dst, '{'), "key", key)
	dst = AppendField(append(dst, ','), "value", value)
	return appendVersion(dst, version)
}

// AppendQuarantinedRecord is AppendRecord with the field "quarantined", which keeps an import from replacing newer values by default.
// It needs feature level 3: release 0.4.0 takes such a line for damage, and would erase it.
func AppendQuarantinedRecord(dst, key, value []byte, version uint64) []byte {
	dst = AppendField(append(dst, '{'), "key", key)
	dst = AppendField(append(dst, ','), "value", value)
	return appendVersion(append(dst, `,"quarantined":true`...), version)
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
		dst = AppendBase64(append(dst, `_base64":"`...), data)
	}
	return append(dst, '"')
}

// AppendBase64 appends data in standard base64. It uses vector instructions, unlike encoding/base64.
func AppendBase64(dst, data []byte) []byte {
	size := base64.StdEncoding.EncodedLen(len(data))
	dst = slices.Grow(dst, size)[:len(dst)+size]
	base64.StdEncoding.Encode(dst[len(dst)-size:], data)
	return dst
}

func appendVersion(dst []byte, version uint64) []byte {
	dst = strconv.AppendUint(append(dst, `,"version":"`...), version, 10)
	return append(dst, "\"}\n"...)
}

const (
	// blockSize is the number of bytes whose escapes one bit mask locates.
	blockSize = 64
	// copySize is the size of a copy that needs no loop. Most runs between two escapes are shorter.
	copySize = 32
	// windowSize is a power of two that exceeds the encoding of a block, at 6 bytes for an escape.
	windowSize = 512
)

// An inputBlock and an outputWindow have room for a copy that starts at their end.
type (
	inputBlock   [2 * blockSize]byte
	outputWindow [windowSize + blockSize]byte
)

// escapeTable holds the encoding of each byte in a JSON string, with its size in the highest byte.
var escapeTable = func() (table [256]uint64) {
	for character := range table {
		encoding := []byte{byte(character)}
		if character < utf8.RuneSelf {
			quoted, _ := jsontext.AppendQuote(nil, encoding) // ASCII is valid UTF-8.
			encoding = quoted[1 : len(quoted)-1]
		}
		word := [8]byte{7: byte(len(encoding))}
		copy(word[:], encoding)
		table[character] = binary.LittleEndian.Uint64(word[:])
	}
	return table
}()

// appendEscaped appends valid UTF-8 text as the content of a JSON string. Escaping is most of the
// cost of a JSON Lines scan or export, so it avoids an unpredictable branch for each quote.
func appendEscaped(dst, text []byte) []byte {
	var tail [3 * blockSize]byte
	for isInTail := false; len(text) > 0; {
		if len(text) < len(inputBlock{}) && !isInTail {
			text, isInTail = tail[:copy(tail[:], text)], true
		}
		size := min(len(text), blockSize)
		dst = slices.Grow(dst, len(outputWindow{}))
		encodedSize := encodeBlock((*outputWindow)(dst[len(dst):cap(dst)]), (*inputBlock)(text[:cap(text)]), uint(size))
		dst, text = dst[:len(dst)+int(encodedSize)], text[size:]
	}
	return dst
}

// encodeBlock encodes the first size bytes of input. The remainders only remove bounds checks.
func encodeBlock(output *outputWindow, input *inputBlock, size uint) (written uint) {
	mask := locateEscapes(input[0:]) | locateEscapes(input[8:])<<8 | locateEscapes(input[16:])<<16 | locateEscapes(input[24:])<<24 |
		locateEscapes(input[32:])<<32 | locateEscapes(input[40:])<<40 | locateEscapes(input[48:])<<48 | locateEscapes(input[56:])<<56
	read := uint(0)
	for mask &= 1<<size - 1; mask != 0; mask &= mask - 1 {
		next := uint(bits.TrailingZeros64(mask))
		source, target := read%blockSize, written%windowSize
		copyRun(output[target:], input[source:])
		if next-read > copySize {
			copyRun(output[target+copySize:], input[source+copySize:])
		}
		target = (written + next - read) % windowSize
		entry := escapeTable[input[next%blockSize]]
		binary.LittleEndian.PutUint64(output[target:], entry)
		read, written = next+1, target+uint(entry>>56)
	}
	source, target := read%blockSize, written%windowSize
	copyRun(output[target:], input[source:])
	copyRun(output[target+copySize:], input[source+copySize:])
	return written + size - read
}

// copyRun copies copySize bytes in halves, which the compiler moves without a call.
func copyRun(target, source []byte) {
	to, from := (*[copySize]byte)(target), (*[copySize]byte)(source)
	*(*[copySize / 2]byte)(to[:]) = [copySize / 2]byte(from[:])
	*(*[copySize / 2]byte)(to[copySize/2:]) = [copySize / 2]byte(from[copySize/2:])
}

// locateEscapes returns a bit for each of the first 8 bytes of text that needs an escape.
func locateEscapes(text []byte) uint64 {
	const ones, lowBits, highBits = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f, 0x8080808080808080
	word := binary.LittleEndian.Uint64(text)
	// Flipping bit 1 maps the quote to 0x20 and keeps the control characters below it. No sum carries.
	low := word & lowBits
	isPlain := ((low^2*ones)+(0x7f-0x20)*ones)&((low^'\\'*ones)+lowBits) | word
	return (^isPlain & highBits) * 0x0002040810204081 >> 56
}
