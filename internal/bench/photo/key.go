package photo

import (
	"encoding/binary"
	"encoding/hex"
)

const (
	// KeyPrefix starts every key.
	KeyPrefix = "photo/"
	// KeySize is the length of every key: the prefix, the owner, a slash and the photo ID.
	KeySize = len(KeyPrefix) + ownerDigitCount + 1 + hexWordSize
	// MaxIndex is the largest index whose owner fits ownerDigitCount digits.
	MaxIndex = photosPerOwner*10_000_000_000 - 1

	photosPerOwner  = 200
	ownerDigitCount = 10
	hexWordSize     = 16

	// The photo ID is index * idMultiplier; idInverse is the inverse of idMultiplier modulo 2^64.
	idMultiplier = 0x9E3779B97F4A7C15
	idInverse    = 0xF1DE83E19937733D
)

// FormatKey returns the key of record index.
func FormatKey(index uint64) string {
	var buffer [KeySize]byte
	return string(AppendKey(buffer[:0], index))
}

// AppendKey appends the key of record index to dst. It requires index <= MaxIndex.
func AppendKey(dst []byte, index uint64) []byte {
	dst = appendPadded(append(dst, KeyPrefix...), index/photosPerOwner, ownerDigitCount)
	return appendHexWord(append(dst, '/'), index*idMultiplier)
}

// ParseKey is the inverse of AppendKey. It rejects every key that AppendKey does not produce.
func ParseKey(key []byte) (index uint64, ok bool) {
	const slashOffset = len(KeyPrefix) + ownerDigitCount
	if len(key) != KeySize || string(key[:len(KeyPrefix)]) != KeyPrefix || key[slashOffset] != '/' {
		return 0, false
	}
	owner, rest := parseDecimal(key[len(KeyPrefix):slashOffset])
	id, ok := parseHexWord(key[slashOffset+1:])
	index = id * idInverse
	return index, ok && len(rest) == 0 && index/photosPerOwner == owner
}

// appendPadded appends the last digitCount decimal digits of number.
func appendPadded(dst []byte, number uint64, digitCount int) []byte {
	dst = append(dst, "0000000000"[:digitCount]...)
	for offset := len(dst) - 1; offset >= len(dst)-digitCount; offset-- {
		dst[offset] += byte(number % 10)
		number /= 10
	}
	return dst
}

func appendHexWord(dst []byte, word uint64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], word)
	return hex.AppendEncode(dst, encoded[:])
}

// The parsers below run for every scanned record, where strconv would triple their cost.

// parseDecimal returns the value of the leading digits of text and the bytes after them.
func parseDecimal(text []byte) (number uint64, rest []byte) {
	for offset, character := range text {
		if character-'0' > 9 {
			return number, text[offset:]
		}
		number = number*10 + uint64(character-'0')
	}
	return number, nil
}

// parseHexWord parses the first 16 bytes of text as lower-case hexadecimal digits.
func parseHexWord(text []byte) (word uint64, ok bool) {
	high, isHighValid := parseHexDigits(binary.BigEndian.Uint64(text))
	low, isLowValid := parseHexDigits(binary.BigEndian.Uint64(text[8:]))
	return high<<32 | low, isHighValid && isLowValid
}

// parseHexDigits parses eight digits in parallel, and validates them by encoding the result again.
func parseHexDigits(digits uint64) (number uint64, ok bool) {
	const ones = 0x0101010101010101
	nibbles := (digits&(0x0f*ones) + 9*(digits>>6&ones)) & (0x0f * ones)
	isLetter := (nibbles + 6*ones) >> 4 & ones
	ok = nibbles+'0'*ones+('a'-'9'-1)*isLetter == digits
	number = (nibbles | nibbles>>4) & 0x00ff00ff00ff00ff
	number = (number | number>>8) & 0x0000ffff0000ffff
	return (number | number>>16) & 0xffffffff, ok
}
