package fastgzip

import (
	"encoding/binary"
	"math/bits"
)

const (
	// A shorter match than minMatchLength saves too few bytes for its mispredicted branches.
	minMatchLength = 8
	maxMatchLength = 258
	maxDistance    = 32 << 10
	// The hash table fits in the processor's first cache.
	hashBits = 13
	// The search skips minStride bytes, and one more for each 1<<strideShift bytes without a match.
	minStride   = 11
	strideShift = 8
)

// match repeats earlier bytes, after literalCount bytes that have no match.
type match struct{ literalCount, length, distance uint16 }

type matcher struct {
	// offsets holds the low bits of the last offset with each hash.
	offsets [1 << hashBits]uint16
	matches [stepSize / minMatchLength]match
}

func (m *matcher) reset() { clear(m.offsets[:]) }

func loadWord(data []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(data[offset : offset+8 : offset+8])
}

func hashWord(word uint64) uint64 { return word * 0x9e3779b185ebca87 >> (64 - hashBits) }

// findMatches returns the matches of data[start:], which has at most stepSize bytes.
func (m *matcher) findMatches(data []byte, start int) []match {
	matchCount := 0
	for offset := start; offset+minMatchLength <= len(data); {
		word := loadWord(data, offset)
		entry := &m.offsets[hashWord(word)]
		distance := int(uint16(offset)-*entry-1)%maxDistance + 1
		*entry = uint16(offset)
		if distance > offset || loadWord(data, offset-distance) != word {
			offset += minStride + (offset-start)>>strideShift
			continue
		}
		end := offset + minMatchLength
		if offset-distance >= 8 {
			offset -= min(bits.LeadingZeros64(loadWord(data, offset-8)^loadWord(data, offset-distance-8))/8, offset-start)
		}
		for limit := min(offset+maxMatchLength, len(data)); end+8 <= limit; end += 8 {
			if difference := loadWord(data, end) ^ loadWord(data, end-distance); difference != 0 {
				end += bits.TrailingZeros64(difference) / 8
				break
			}
		}
		m.matches[matchCount] = match{uint16(offset - start), uint16(end - offset), uint16(distance)}
		matchCount++
		start, offset = end, end
	}
	return m.matches[:matchCount]
}
