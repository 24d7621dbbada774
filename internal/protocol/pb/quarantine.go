package pb

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/position"
)

// Interval returns the interval of h, which is empty if its bounds are malformed.
func (h *SpanHistory) Interval() position.Interval {
	interval, _ := DecodeInterval(h.GetStart(), h.GetEnd())
	return interval
}

// EncodeWithChecksum returns the content of a file for DecodeSpanHistory.
func (h *SpanHistory) EncodeWithChecksum() []byte {
	encoded := Marshal(h)
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
}

// DecodeSpanHistory returns nil unless content is intact.
func DecodeSpanHistory(content []byte) *SpanHistory {
	const checksumSize = 8
	size, history := len(content)-checksumSize, &SpanHistory{}
	if size < 0 || binary.LittleEndian.Uint64(content[size:]) != xxh3.Hash(content[:size]) || proto.Unmarshal(content[:size], history) != nil {
		return nil
	}
	return history
}
