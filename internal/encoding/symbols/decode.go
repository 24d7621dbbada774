package symbols

import "encoding/binary"

// Codes are packed from the least significant bit, and the last byte is padded with zeros. A group
// of groupCodeCount codes fills groupSize bytes.
const (
	groupCodeCount = 8
	groupSize      = codeBits
	halfGroupBits  = groupCodeCount / 2 * codeBits

	// DecodeSlack is the spare capacity that Decode may overwrite after its output.
	DecodeSlack = 256 + maxSymbolSize
)

// loadGroup returns the first and the last four codes of a group, in the low bits of two words.
func loadGroup(encoded []byte) (low, high uint64) {
	return binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[groupSize-8:]) >> (64 - halfGroupBits)
}

// loadPartialGroup is loadGroup for fewer than groupSize bytes. The missing codes are 0.
func loadPartialGroup(encoded []byte) (low, high uint64) {
	if cap(encoded) >= groupSize {
		low, high = loadGroup(encoded[:groupSize])
	} else {
		var padded [groupSize]byte
		copy(padded[:], encoded)
		low, high = loadGroup(padded[:])
	}
	bitCount := countCodes(encoded) * codeBits
	return low & (1<<min(bitCount, halfGroupBits) - 1), high & (1<<max(bitCount-halfGroupBits, 0) - 1)
}

func countCodes(encoded []byte) int { return 8 * len(encoded) / codeBits }

// Decode fills dst, which must have DecodeSlack bytes of spare capacity. It reports false if encoded
// has another decoded size, as it does if the table omits one of its symbols.
func (t *Table) Decode(dst, encoded []byte) bool {
	size, offset := len(dst), 0
	dst = dst[:size+DecodeSlack]
	entries, data := &t.entries, t.data
	for len(encoded) > 0 && offset <= size {
		var low, high uint64
		window := (*[DecodeSlack]byte)(dst[offset:])
		if len(encoded) >= groupSize {
			low, high = loadGroup(encoded)
			encoded = encoded[groupSize:]
		} else {
			// Each missing code decodes to one byte after the output.
			low, high = loadPartialGroup(encoded)
			offset, encoded = offset-(groupCodeCount-countCodes(encoded)), nil
		}
		// Every copy has the same size, so no branch depends on the data.
		store := func(start uint, code uint64) uint {
			entry := uint(entries[code&codeMask])
			symbol := *(*[maxSymbolSize]byte)(data[entry>>8 : entry>>8+maxSymbolSize : entry>>8+maxSymbolSize])
			*(*[maxSymbolSize]byte)(window[start&0xff:]) = symbol
			return start + entry&0xff
		}
		end := store(store(store(store(0, low), low>>codeBits), low>>(2*codeBits)), low>>(3*codeBits))
		offset += int(store(store(store(store(end, high), high>>codeBits), high>>(2*codeBits)), high>>(3*codeBits)))
	}
	return offset == size
}

// HasSymbolsOf reports whether the table has every symbol of encoded, which then decodes equally with any
// table of the same ID that has them.
func (t *Table) HasSymbolsOf(encoded []byte) bool {
	isPresent := byte(1)
	check := func(code uint64) { isPresent &= t.decodable[code&codeMask/8] >> (code % 8) }
	for len(encoded) > 0 {
		var low, high uint64
		if len(encoded) >= groupSize {
			low, high = loadGroup(encoded)
			encoded = encoded[groupSize:]
		} else {
			low, high = loadPartialGroup(encoded)
			encoded = nil
		}
		for range groupCodeCount / 2 {
			check(low)
			check(high)
			low, high = low>>codeBits, high>>codeBits
		}
	}
	return isPresent != 0
}
