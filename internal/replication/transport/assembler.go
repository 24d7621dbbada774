package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// maxUnfinishedCount exceeds the large envelopes that fit in a sendQueue.
const maxUnfinishedCount = DefaultMemory / 2 / fragmentSize

// assembler turns the frames of a sendQueue back into envelopes.
type assembler struct {
	envelopes []Envelope
	memory    *sharedMemory
	// unfinished holds at most one envelope for each partition.
	unfinished map[uint64]partialEnvelope
	preloads   preloadStore
}

type partialEnvelope struct {
	fragments [][]byte
	size      int
	isDropped bool
}

func newAssembler(memory *sharedMemory) assembler {
	return assembler{memory: memory, unfinished: map[uint64]partialEnvelope{}, preloads: preloadStore{memory, map[uint64][]byte{}}}
}

// addFrame decodes the body of a frame, which it does not retain.
func (a *assembler) addFrame(kind byte, body []byte) (err error) {
	if kind == frameEnvelopes {
		a.envelopes, err = decodeEnvelopes(a.envelopes, decoder{data: body, isBorrowed: true}, &a.preloads)
		return err
	}
	partitionID, n := binary.Uvarint(body)
	if (kind != frameFragment && kind != frameLastFragment) || n <= 0 || n == len(body) {
		return fmt.Errorf("malformed frame of kind %d with %d bytes", kind, len(body))
	}
	if kind == frameFragment {
		return a.addFragment(partitionID, body[n:])
	}
	partial := a.unfinished[partitionID]
	delete(a.unfinished, partitionID)
	a.memory.add(-partial.size)
	if !partial.isDropped {
		a.envelopes, err = decodeEnvelopes(a.envelopes, decoder{data: bytes.Join(append(partial.fragments, body[n:]), nil)}, &a.preloads)
	}
	return err
}

// addFragment drops a large envelope for which there is no memory. Ending the connection instead would
// look like the failure of a leader.
func (a *assembler) addFragment(partitionID uint64, fragment []byte) error {
	partial := a.unfinished[partitionID]
	switch {
	case partial.isDropped:
	case partial.size+len(fragment) > fragmentSize && len(fragment) > a.memory.getFreeSize():
		a.memory.add(-partial.size)
		a.releasePreloads(append(partial.fragments, fragment))
		partial = partialEnvelope{isDropped: true}
	default:
		a.memory.add(len(fragment))
		partial.fragments, partial.size = append(partial.fragments, bytes.Clone(fragment)), partial.size+len(fragment)
	}
	a.unfinished[partitionID] = partial
	if len(a.unfinished) > maxUnfinishedCount {
		return fmt.Errorf("the connection has more than %d unfinished envelopes", maxUnfinishedCount)
	}
	return nil
}

// releasePreloads frees the preloads that a dropped envelope names, which the sender has forgotten.
// Its insertions come first, and only its first fragment can be short.
func (a *assembler) releasePreloads(fragments [][]byte) {
	d := decoder{data: bytes.Join(fragments[:min(len(fragments), 2)], nil)}
	insertions, _ := d.readInsertions(nil)
	for _, i := range insertions {
		a.preloads.release(i.preloadID)
	}
}

func (a *assembler) discardAll() {
	for _, partial := range a.unfinished {
		a.memory.add(-partial.size)
	}
	clear(a.unfinished)
	a.preloads.releaseAll()
}
