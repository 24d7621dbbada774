package hold

import (
	"bytes"
	"fmt"
	"math"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/position"
)

// targetChunkSize is the unit in which holds are rewritten and stored. A chunk can exceed it by one hold.
const targetChunkSize = 4 << 10

// chunk is an immutable, non-empty sequence of sorted holds.
type chunk struct {
	data    []byte
	offsets []uint16
	// lastHash is that of the last hold, and digest is Summary.Digest of all.
	lastHash, digest uint64
	hasPrefix        bool
}

// newChunk requires the encoding of valid holds.
func newChunk(data []byte, holdCount int) *chunk {
	c := &chunk{data: data, offsets: make([]uint16, 0, holdCount)}
	for offset := 0; offset < len(data); offset += encodedHold(data[offset:]).getSize() {
		e := encodedHold(data[offset:])
		c.offsets, c.lastHash = append(c.offsets, uint16(offset)), position.HashKey(e.getKey())
		c.digest, c.hasPrefix = c.digest+e.computeDigest(), c.hasPrefix || e.isPrefix()
	}
	return c
}

func parseChunk(data []byte) (*chunk, error) {
	holds, err := Decode(data)
	if err != nil {
		return nil, err
	}
	if len(holds) == 0 || len(data) > math.MaxUint16 {
		return nil, fmt.Errorf("a chunk has %d holds in %d bytes", len(holds), len(data))
	}
	return newChunk(data, len(holds)), nil
}

// buildChunks divides sorted holds into chunks of about equal size.
func buildChunks(holds []Hold) (chunks []*chunk) {
	remainingSize := 0
	for _, h := range holds {
		remainingSize += h.GetEncodedSize()
	}
	for len(holds) > 0 {
		maxSize, size, count := remainingSize/((remainingSize+targetChunkSize-1)/targetChunkSize), 0, 0
		for ; size < maxSize; count++ {
			size += holds[count].GetEncodedSize()
		}
		chunks = append(chunks, newChunk(Append(make([]byte, 0, size), holds[:count]...), count))
		holds, remainingSize = holds[count:], remainingSize-size
	}
	return chunks
}

// replaceHolds returns the chunks of holds, which are c itself if it has exactly those.
func (c *chunk) replaceHolds(holds []Hold) []*chunk {
	if len(holds) == len(c.offsets) && bytes.Equal(Append(make([]byte, 0, len(c.data)), holds...), c.data) {
		return []*chunk{c}
	}
	return buildChunks(holds)
}

func (c *chunk) getEncoded(index int) encodedHold { return c.data[c.offsets[index]:] }

func (c *chunk) getFirst() Hold { return c.getEncoded(0).decode("") }

func (c *chunk) getLast() Hold { return c.getEncoded(len(c.offsets) - 1).decode("") }

func (c *chunk) listHolds() []Hold {
	holds, previousCase := make([]Hold, len(c.offsets)), ""
	for i := range holds {
		holds[i] = c.getEncoded(i).decode(previousCase)
		previousCase = holds[i].Case
	}
	return holds
}

// getMemorySize includes the chunk's pointer in a table, and its share of a Filter.
func (c *chunk) getMemorySize() int {
	const offsetSize, filterSizePerHold, pointerSize = 2, 3, 8
	return int(unsafe.Sizeof(*c)) + len(c.data) + (offsetSize+filterSizePerHold)*len(c.offsets) + pointerSize
}

func (e encodedHold) computeDigest() uint64 { return xxh3.Hash(e[:e.getSize()]) }
