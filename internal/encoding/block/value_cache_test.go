package block

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestValueCacheReturnsTheLastValueAndNeverAnOverwrittenOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cache := NewValueCache(2 * MaxSymbolValueSize)
		var values [][]byte
		for last, size := range rapid.SliceOfN(rapid.IntRange(0, MaxSymbolValueSize), 1, 30).Draw(t, "sizes") {
			values = append(values, bytes.Repeat([]byte{byte(last)}, size))
			cache.add(valueID{tableFingerprint: 1, version: uint64(last)}, values[last])
			for i, expected := range values {
				if actual, isFound := cache.appendStored(nil, valueID{tableFingerprint: 1, version: uint64(i)}); isFound || i == last {
					require.True(t, isFound && bytes.Equal(expected, actual), "value %d after value %d", i, last)
				}
			}
		}
	})
}

func TestEncoderWithACacheTellsValuesOfOneVersionApart(t *testing.T) {
	encoder := Encoder{Cache: NewValueCache(1 << 20), FillsCache: true}
	for _, words := range [][2]string{{"old", "old"}, {"old", "new"}, {"new", "new"}, {"new", "new"}} {
		value := bytes.Repeat([]byte(words[1]), 100)
		encoder.Table = trainTable(words[0])
		encoder.Add(1, []byte("key"), value, 1)
		data, _ := encoder.Finish(nil)
		rows, err := (&Decoder{Table: encoder.Table}).Decode(data)
		require.NoError(t, err)
		require.Equal(t, value, rows[0].Value)
	}
}
