package symbols

import "encoding/binary"

const (
	// DecodeSlack is the spare capacity that Decode may overwrite after its output.
	DecodeSlack = maxSymbolSize

	// One load yields at least 57 bits.
	codesPerLoad = 57 / (maxPrefixBits + codeBits)
)

// loadBits returns the bits of encoded from bitOffset, which is inside it. Bits are packed from the
// least significant one. Those after the end are arbitrary.
func loadBits(encoded []byte, bitOffset uint) uint64 {
	rest := encoded[bitOffset/8:]
	if cap(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		rest = padded[:]
	}
	return binary.LittleEndian.Uint64(rest[:8]) >> (bitOffset % 8)
}

// codeReader extracts the codes of a string in batches. Its loop has few enough variables to keep the
// chain from one code to the next in registers.
type codeReader struct {
	bitOffset uint
	step      step
	codes     [8 * codesPerLoad]uint16
}

// readBatch returns the next codes, or none at the end. Up to codesPerLoad-1 codes after the last bit,
// and any in the padding before it, are arbitrary.
func (r *codeReader) readBatch(m *model, encoded []byte) []uint16 {
	s, bitOffset, count := r.step, r.bitOffset, 0
	for ; count <= len(r.codes)-codesPerLoad && bitOffset < 8*uint(len(encoded)); count += codesPerLoad {
		input, codes := loadBits(encoded, bitOffset), (*[codesPerLoad]uint16)(r.codes[count:])
		readCode := func() uint16 {
			s = m.findStep(s, input)
			code := s.getCode(input)
			bitOffset, input = bitOffset+s.getTotalBits(), input>>s.getTotalBits()
			return uint16(code)
		}
		codes[0] = readCode()
		codes[1] = readCode()
		codes[2] = readCode()
	}
	r.step, r.bitOffset = s, bitOffset
	return r.codes[:count]
}

// Decode fills dst, which must have DecodeSlack bytes of spare capacity. It reports false if encoded
// has another decoded size, as it does if the table omits one of its symbols.
func (t *Table) Decode(dst, encoded []byte) bool {
	m, data := t.model, t.data
	var offset, bitOffset uint
	var s step
	for m != nil && bitOffset < 8*uint(len(encoded)) {
		input := loadBits(encoded, bitOffset)
		{
			s = m.findStep(s, input)
			entry := uint(t.entries[s.getCode(input)])
			bitOffset, input = bitOffset+s.getTotalBits(), input>>s.getTotalBits()
			symbol := *(*[maxSymbolSize]byte)(data[entry>>8 : entry>>8+maxSymbolSize : entry>>8+maxSymbolSize])
			*(*[maxSymbolSize]byte)(dst[offset : offset+maxSymbolSize : offset+maxSymbolSize]) = symbol
			offset += entry & 0xff
			if offset >= uint(len(dst)) {
				break
			}
		}
		{
			s = m.findStep(s, input)
			entry := uint(t.entries[s.getCode(input)])
			bitOffset, input = bitOffset+s.getTotalBits(), input>>s.getTotalBits()
			symbol := *(*[maxSymbolSize]byte)(data[entry>>8 : entry>>8+maxSymbolSize : entry>>8+maxSymbolSize])
			*(*[maxSymbolSize]byte)(dst[offset : offset+maxSymbolSize : offset+maxSymbolSize]) = symbol
			offset += entry & 0xff
			if offset >= uint(len(dst)) {
				break
			}
		}
		{
			s = m.findStep(s, input)
			entry := uint(t.entries[s.getCode(input)])
			bitOffset, input = bitOffset+s.getTotalBits(), input>>s.getTotalBits()
			symbol := *(*[maxSymbolSize]byte)(data[entry>>8 : entry>>8+maxSymbolSize : entry>>8+maxSymbolSize])
			*(*[maxSymbolSize]byte)(dst[offset : offset+maxSymbolSize : offset+maxSymbolSize]) = symbol
			offset += entry & 0xff
			if offset >= uint(len(dst)) {
				break
			}
		}
	}
	return offset == uint(len(dst)) && (bitOffset+7)/8 == uint(len(encoded))
}

// Mark adds to usage the codes of a valid string that decodes to size bytes.
func (t *Table) Mark(usage *Usage, encoded []byte, size int) {
	var reader codeReader
	for size > 0 {
		codes := reader.readBatch(t.model, encoded)
		if len(codes) == 0 {
			return
		}
		for i := 0; i < len(codes) && size > 0; i++ {
			usage[codes[i]&codeMask] = 1
			size -= int(t.entries[codes[i]&codeMask] & 0xff)
		}
	}
}
