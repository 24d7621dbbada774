package symbols

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestResetMarksExactlyItsCodesAndTheLiterals(t *testing.T) {
	var usage Usage
	rapid.Check(t, func(t *rapid.T) {
		var codes Set
		var expected Usage
		for code := range literalCount {
			expected[code] = 1
		}
		for _, code := range rapid.SliceOf(rapid.IntRange(literalCount, codeCount-1)).Draw(t, "codes") {
			codes.add(code)
			expected[code] = 1
		}
		usage.Reset(&codes)
		require.True(t, expected == usage)
		require.Equal(t, codes, usage.ToSet())
	})
}
