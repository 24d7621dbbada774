package pb

import (
	"encoding/binary"
	"strconv"

	"github.com/zeebo/xxh3"
)

// ComputeChecksum returns the checksum of a page's claim, which is never 0. It ties the bounds to the
// filters and the cut of request and to the body, given the body's own checksum. Intact frames alone would not
// show that the three belong together.
func (h *PageHeader) ComputeChecksum(request *PageRequest, bodyChecksum []byte) uint64 {
	claim := binary.LittleEndian.AppendUint32(make([]byte, 0, 128), h.BodySize)
	for _, field := range [...][]byte{h.From, h.Next, request.End, request.Prefix, bodyChecksum} {
		claim = append(binary.AppendUvarint(claim, uint64(len(field))), field...)
	}
	claim = strconv.AppendBool(strconv.AppendBool(claim, request.KeysOnly), request.ValueDigests)
	if h.Changes != nil {
		for _, field := range [...]uint64{request.Changes.GetSinceVersion(), uint64(h.Changes.Proof), uint64(len(h.Changes.Keys)), uint64(len(h.Changes.Versions))} {
			claim = binary.AppendUvarint(claim, field)
		}
	}
	if request.CutId != 0 {
		claim = binary.LittleEndian.AppendUint64(append(claim, "cut"...), request.CutId)
	}
	if len(request.Contains) > 0 {
		claim = append(append(claim, "contains"...), request.Contains...)
	}
	return xxh3.Hash(claim) | 1
}
