package watermark

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

func FuzzParseToken(f *testing.F) {
	seed, err := base64.RawURLEncoding.DecodeString(Mark{Interval: position.All(), Version: 7}.FormatToken("id")[len(tokenPrefix):])
	require.NoError(f, err)
	f.Add(seed[:len(seed)-crc32.Size])
	f.Fuzz(func(t *testing.T, fields []byte) {
		payload := binary.BigEndian.AppendUint32(fields[:len(fields):len(fields)], crc32.Checksum(fields, crc32.MakeTable(crc32.Castagnoli)))
		if mark, _, err := ParseToken(tokenPrefix + base64.RawURLEncoding.EncodeToString(payload)); err == nil {
			require.False(t, mark.Interval.End.Less(mark.Interval.Start))
		}
	})
}
