package symbols

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// requireSearchAgrees compares the search in the codes of raw with one in raw.
func requireSearchAgrees(t require.TestingT, searcher *Searcher, table *Table, raw, text []byte) {
	encoded, isSmaller := table.GetMatcher().AppendEncoded(nil, raw)
	switch pattern := text[max(len(text)-maxPatternSize, 0):]; {
	case !isSmaller:
	case bytes.Contains(raw, text):
		require.True(t, searcher.MayContain(encoded), "%q contains %q", raw, text)
	case !bytes.Contains(append(bytes.Clone(raw), make([]byte, groupCodeCount)...), pattern):
		require.False(t, searcher.MayContain(encoded), "%q lacks %q", raw, text)
	}
}

// Few byte values give long symbols and patterns that overlap themselves. The zero byte equals the padding of codes.
func TestSearchInCodesAgreesWithASearchInDecodedStrings(t *testing.T) {
	generateString := func(minSize, maxSize int) *rapid.Generator[[]byte] {
		return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'a', 'a', 0xff}), minSize, maxSize)
	}
	searcher := new(Searcher)
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(generateString(1, 200), 1, 20).Draw(t, "samples")
		table := trainTable(append(append(samples, samples...), samples...))
		source := rapid.SampledFrom(append(samples, generateString(1, 70).Draw(t, "other"))).Draw(t, "source")
		start := rapid.IntRange(0, len(source)-1).Draw(t, "start")
		text := source[start:rapid.IntRange(start+1, len(source)).Draw(t, "end")]
		searcher.Reset(table, text)
		for _, raw := range samples {
			requireSearchAgrees(t, searcher, table, raw, text)
		}
	})
}

// Photos have symbols of the largest size, so a match ends at every offset of one.
func TestSearchFindsEverySubstringOfAPhoto(t *testing.T) {
	photos, searcher := buildPhotos(0, 1000), new(Searcher)
	table := trainTable(photos)
	for _, size := range []int{1, 2, maxPatternSize, maxPatternSize + 1, 100} {
		for start := 0; start+size <= len(photos[0]); start++ {
			text := photos[0][start : start+size]
			searcher.Reset(table, text)
			for _, raw := range photos[:3] {
				requireSearchAgrees(t, searcher, table, raw, text)
			}
		}
	}
}

func TestSearchDoesNotSkipAStringWithAMissingSymbol(t *testing.T) {
	photos, searcher := buildPhotos(0, 100), new(Searcher)
	table := trainTable(photos)
	encoded, _ := table.GetMatcher().AppendEncoded(nil, photos[0])
	searcher.Reset(table, []byte("absent text"))
	require.False(t, searcher.MayContain(encoded))
	searcher.Reset(restrictTable(t, table, Set{}), []byte("absent text"))
	require.True(t, searcher.MayContain(encoded))
}
