package symbols

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/bench/photo"
)

func buildPhotos(first, count uint64) (values [][]byte) {
	for index := range count {
		values = append(values, photo.AppendValue(nil, first+index, 1))
	}
	return values
}

func trainTable(samples [][]byte) *Table { return Train(samples, func() {}) }

func decodeString(table *Table, encoded []byte, size int) (raw []byte, isValid bool) {
	raw = make([]byte, size, size+DecodeSlack)
	return raw, table.Decode(raw, encoded)
}

func restrictTable(t require.TestingT, table *Table, selected Set) *Table {
	restricted, err := ParseTable(table.AppendEncoded(nil, &selected))
	require.NoError(t, err)
	return restricted
}

// The zero byte equals the padding of symbols and of the end of the input.
func TestMatcherFindsTheLongestSymbolAndDecodeInvertsIt(t *testing.T) {
	strings := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 'a', 0xff}), 0, 150)
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(strings, 0, 20).Draw(t, "samples")
		table := trainTable(append(append(samples, samples...), samples...))
		for _, raw := range append(samples, strings.Draw(t, "raw")) {
			var window [maxSymbolSize]byte
			copy(window[:], raw)
			expectedSize := 1
			for code := range table.codes.iterate() {
				if symbol := table.getSymbol(code); bytes.HasPrefix(raw, symbol) {
					expectedSize = max(expectedSize, len(symbol))
				}
			}
			_, size := table.GetMatcher().findLongest(&window, len(raw))
			require.Equal(t, expectedSize, size)

			if encoded, isSmaller := table.GetMatcher().AppendEncoded(nil, raw); isSmaller {
				decoded, isValid := decodeString(table, encoded, len(raw))
				require.True(t, isValid)
				require.Equal(t, raw, decoded)
			}
		}
	})
}

func TestTableCompressesUnseenRecordsAndGivesUpOnRandomOnes(t *testing.T) {
	matcher := trainTable(buildPhotos(0, 300)).GetMatcher()
	for _, raw := range buildPhotos(1000, 100) {
		encoded, isSmaller := matcher.AppendEncoded(nil, raw)
		require.True(t, isSmaller)
		require.Less(t, len(encoded), len(raw)*2/5)
	}
	random := make([]byte, 10_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	encoded, isSmaller := matcher.AppendEncoded(nil, random)
	require.False(t, isSmaller)
	require.Less(t, len(encoded), 500)
}

func TestRestrictedTablesHoldOnlyPartsOfTheirStringsAndExtendEachOther(t *testing.T) {
	values := buildPhotos(0, 100)
	table := trainTable(values)
	var extended *Table
	var allEncoded [][]byte
	for _, raw := range values[:5] {
		encoded, _ := table.GetMatcher().AppendEncoded(nil, raw)
		if extended != nil {
			_, isValid := decodeString(extended, encoded, len(raw))
			require.False(t, isValid, "a table that omits a used symbol")
		}
		// The codes after the end of a string must not count.
		followed, _ := table.GetMatcher().AppendEncoded(bytes.Clone(encoded), values[99])
		var usage Usage
		usage.Mark(followed[:len(encoded)])
		restricted := restrictTable(t, table, usage.ToSet())
		for code := range restricted.codes.iterate() {
			require.Contains(t, string(raw), string(restricted.getSymbol(code)))
		}
		extended, allEncoded = restricted.Extend(extended), append(allEncoded, encoded)
	}
	for i, encoded := range allEncoded {
		decoded, isValid := decodeString(extended, encoded, len(values[i]))
		require.True(t, isValid)
		require.Equal(t, values[i], decoded)
	}
	require.Same(t, extended, extended.Extend(trainTable(values[1:])), "a table with another ID")
}

func FuzzParseTableAndDecode(f *testing.F) {
	values := buildPhotos(0, 4)
	table := trainTable(values)
	encoded, _ := table.GetMatcher().AppendEncoded(nil, values[0])
	f.Add(table.AppendEncoded(nil, &table.codes), encoded, uint16(len(values[0])))
	f.Add(table.AppendEncoded(nil, &table.codes), values[0], uint16(0))
	f.Fuzz(func(t *testing.T, encodedTable, data []byte, size uint16) {
		table, err := ParseTable(encodedTable)
		if err != nil {
			return
		}
		require.Equal(t, table.data, restrictTable(t, table, table.codes).data)
		decodeString(table, data, int(size))
		if encoded, isSmaller := table.GetMatcher().AppendEncoded(nil, data); isSmaller {
			decoded, isValid := decodeString(table, encoded, len(data))
			require.True(t, isValid)
			require.Equal(t, data, decoded)
		}
	})
}
