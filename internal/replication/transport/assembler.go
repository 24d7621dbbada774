package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// assembler turns the frames of a sendQueue back into envelopes.
type assembler struct {
	envelopes []Envelope
	// fragments holds, for each partition, the parts of its unfinished envelope.
	fragments    map[uint64][][]byte
	fragmentSize int
}

// addFrame decodes the body of a frame, which it does not retain.
func (a *assembler) addFrame(kind byte, body []byte) (err error) {
	if kind == frameEnvelopes {
		a.envelopes, err = decodeEnvelopes(a.envelopes, bytes.Clone(body))
		return err
	}
	partitionID, n := binary.Uvarint(body)
	if kind != frameFragment && kind != frameLastFragment || n <= 0 || n == len(body) {
		return fmt.Errorf("malformed frame of kind %d with %d bytes", kind, len(body))
	}
	body = body[n:]
	if kind == frameLastFragment {
		parts := a.fragments[partitionID]
		delete(a.fragments, partitionID)
		encoded := bytes.Join(append(parts, body), nil)
		a.fragmentSize -= len(encoded) - len(body)
		a.envelopes, err = decodeEnvelopes(a.envelopes, encoded)
		return err
	}
	if a.fragmentSize += len(body); a.fragmentSize > 2*maxLaneSize {
		return fmt.Errorf("unfinished envelopes have %d bytes; the limit is %d", a.fragmentSize, 2*maxLaneSize)
	}
	if a.fragments == nil {
		a.fragments = map[uint64][][]byte{}
	}
	a.fragments[partitionID] = append(a.fragments[partitionID], bytes.Clone(body))
	return nil
}
