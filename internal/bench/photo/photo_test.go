package photo

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestParseKeyAcceptsOnlyGeneratedKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := rapid.Uint64Max(MaxIndex).Draw(t, "index")
		key := AppendKey(nil, index)
		require.Equal(t, fmt.Sprintf("photo/%010d/%016x", index/200, index*idMultiplier), FormatKey(index))
		actual, ok := ParseKey(key)
		require.True(t, ok)
		require.Equal(t, index, actual)

		key[rapid.IntRange(0, KeySize-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		if other, ok := ParseKey(key); ok {
			require.Equal(t, FormatKey(other), string(key))
		}
	})
}

func TestParseValueDetectsEveryChangedByte(t *testing.T) {
	for _, value := range [][]byte{AppendValue([]byte("x"), 77, 5)[1:], AppendRandomValue([]byte("x"), 77, 5, 300)[1:]} {
		index, revision, ok := ParseValue(value)
		require.True(t, ok)
		assert.Equal(t, [2]uint64{77, 5}, [2]uint64{index, revision})
		for offset := range value {
			_, _, ok = ParseValue(value[:offset])
			require.False(t, ok, "truncated to %d bytes", offset)
			for bit := range 8 {
				value[offset] ^= 1 << bit
				_, _, ok = ParseValue(value)
				require.False(t, ok, "offset %d, bit %d", offset, bit)
				value[offset] ^= 1 << bit
			}
		}
	}
}

func TestValuesAreDeterministicJSONOfAboutOneKilobyte(t *testing.T) {
	const recordCount = 2000
	totalSize := 0
	for index := range uint64(recordCount) {
		value := AppendValue(nil, index, index%3)
		require.True(t, json.Valid(value), "%s", value)
		require.Equal(t, value, AppendValue(nil, index, index%3))
		totalSize += KeySize + len(value)
	}
	assert.InDelta(t, 1000, totalSize/recordCount, 60)
	assert.Len(t, AppendRandomValue(nil, 1, 2, 1001), 1001)
}

func BenchmarkAppendValue(b *testing.B) {
	var value []byte
	for index := uint64(0); b.Loop(); index++ {
		value = AppendValue(value[:0], index, 0)
	}
}

func BenchmarkParseRecord(b *testing.B) {
	key, value := AppendKey(nil, 123456), AppendValue(nil, 123456, 0)
	for b.Loop() {
		ParseKey(key)
		ParseValue(value)
	}
}
