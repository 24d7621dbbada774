package watermark

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"github.com/telwick/telwick/position"
)

// A token is tokenPrefix and the unpadded URL-safe base64 of a tokenHeader, the cluster ID, both bounds
// and the CRC-32C of all that. The prefix holds the format version.
const tokenPrefix = "w1."

type tokenHeader struct {
	RecoveryEpoch, Version            uint64
	Head                              Head
	ClusterIDSize, StartSize, EndSize uint16
}

var errInvalidToken = errors.New("it is damaged, or not from a change scan")

// FormatToken returns the text form of a mark of the cluster clusterID.
func (m Mark) FormatToken(clusterID string) string {
	start, end := m.Interval.Start.Encode(), m.Interval.End.Encode()
	header := tokenHeader{m.RecoveryEpoch, m.Version, m.Head, uint16(len(clusterID)), uint16(len(start)), uint16(len(end))}
	payload, _ := binary.Append(nil, binary.BigEndian, header) // Every field has a fixed size.
	payload = append(append(append(payload, clusterID...), start...), end...)
	payload = binary.BigEndian.AppendUint32(payload, crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli)))
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(payload)
}

// ParseToken is the inverse of Mark.FormatToken.
func ParseToken(token string) (mark Mark, clusterID string, err error) {
	var header tokenHeader
	payload, textErr := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(token, tokenPrefix))
	size, headerErr := binary.Decode(payload, binary.BigEndian, &header)
	if textErr != nil || headerErr != nil || len(payload) != size+int(header.ClusterIDSize)+int(header.StartSize)+int(header.EndSize)+crc32.Size {
		return Mark{}, "", errInvalidToken
	}
	clusterID, bounds := string(payload[size:][:header.ClusterIDSize]), payload[size+int(header.ClusterIDSize):]
	start, startErr := position.Decode(bounds[:header.StartSize])
	end, endErr := position.Decode(bounds[header.StartSize:][:header.EndSize])
	mark = Mark{position.Interval{Start: start, End: end}, header.RecoveryEpoch, header.Version, header.Head}
	// Encoding again checks the prefix and the checksum.
	if startErr != nil || endErr != nil || end.Less(start) || mark.FormatToken(clusterID) != token {
		return Mark{}, "", errInvalidToken
	}
	return mark, clusterID, nil
}
