package position_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/position"
)

func TestSetMatchesBitmapModel(t *testing.T) {
	var bounds []position.Position
	for hash := range uint64(4) {
		for _, key := range []string{"", "a", "a\x00", "b"} {
			bounds = append(bounds, position.New(hash<<62, []byte(key)))
		}
	}
	bounds = append(bounds, position.End())
	rapid.Check(t, func(t *rapid.T) {
		set := &position.Set{}
		// isMember[i] models the positions from bounds[i] to bounds[i+1].
		isMember := make([]bool, len(bounds)-1)
		for range 20 {
			first, limit := rapid.IntRange(0, len(isMember)).Draw(t, "first"), rapid.IntRange(0, len(isMember)).Draw(t, "limit")
			interval, modelPart := position.Interval{Start: bounds[first], End: bounds[limit]}, isMember[first:max(first, limit)]
			require.Equal(t, slices.Contains(modelPart, true), set.Overlaps(interval))
			require.Equal(t, !slices.Contains(modelPart, false), set.Covers(interval))

			isAdded := rapid.Bool().Draw(t, "isAdded")
			if isAdded {
				set.Add(interval)
			} else {
				set.Remove(interval)
			}
			for i := range modelPart {
				modelPart[i] = isAdded
			}

			complement := set.Complement(position.All())
			for i, expected := range isMember {
				require.Equal(t, expected, set.Contains(bounds[i]))
				require.Equal(t, !expected, complement.Contains(bounds[i]))
			}
			require.InDelta(t, 1, set.Fraction()+complement.Fraction(), 1e-9)
			require.Equal(t, !slices.Contains(isMember, true), set.IsEmpty())
			intervals := set.Intervals()
			for i, actual := range intervals {
				require.False(t, actual.IsEmpty())
				require.True(t, i == 0 || intervals[i-1].End.Less(actual.Start), "intervals touch: %v", intervals)
			}
			require.Equal(t, intervals, position.NewSet(rapid.Permutation(intervals).Draw(t, "order")...).Intervals())
		}
	})
}
