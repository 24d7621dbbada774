package block

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/position"
)

func TestSmallBlockDoesNotStopCompression(t *testing.T) {
	encoder := Encoder{Codec: CodecMinLZ}
	for _, valueSize := range []int{1, TargetSize / 2} {
		encoder.Add(0, []byte("key"), make([]byte, valueSize), 1)
		block, _ := encoder.Finish(nil)
		require.Less(t, len(block), 1<<10)
	}
}

func TestLargestIncompressibleRecordIsStoredRaw(t *testing.T) {
	record := Record{Key: make([]byte, limits.MaxKeySize), Value: make([]byte, limits.MaxValueSize), Version: 1}
	_, _ = rand.NewChaCha8([32]byte{}).Read(record.Value)
	var encoder Encoder
	encoder.Add(1, record.Key, record.Value, record.Version)
	block, header := encoder.Finish(nil)
	require.Equal(t, CodecNone, header.values.codec)
	rows, err := new(Decoder).Decode(block)
	require.NoError(t, err)
	require.Equal(t, record, rows[0].Record)
}

// FuzzDecode gives each input valid checksums, so that it reaches the column decoders.
func FuzzDecode(f *testing.F) {
	for codec := range CodecNone + 1 {
		f.Add(encodeOneBlock(codec, buildSortedRows(3)...))
	}
	decoder := Decoder{Table: trainTable("\x00")}
	f.Add(encodeSymbolBlock(decoder.Table, buildSortedRows(3)))
	f.Add(AppendTable(nil, decoder.Table, decoder.Table.Codes()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, err := ParseHeader(data); err == nil && header.Size() <= len(data) {
			data = bytes.Clone(data)
			header.seal(data[:header.Size()])
			_, _, _ = DecodeTable(data)
			if decoder.Open(data) == nil {
				_, _ = decoder.FindRow(position.HashKey([]byte("key-1")), []byte("key-1"), data)
			}
			if rows, err := decoder.Decode(data); err == nil {
				require.Len(t, rows, header.RecordCount)
			}
		}
	})
}
