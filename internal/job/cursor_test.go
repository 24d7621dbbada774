package job

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

func sortKeys(keys []string) []string {
	slices.SortFunc(keys, func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
	return keys
}

func TestMergeVisitsEachKeyOnceWithItsSides(t *testing.T) {
	ctx := t.Context()
	rapid.Check(t, func(t *rapid.T) {
		// Tagged keys have equal hashes.
		keySets := rapid.SliceOfDistinct(rapid.StringMatching(`(\{[ab]\})?[xy]{1,2}`), rapid.ID)
		expected := map[string]string{}
		newSide := func(name string) Cursor {
			side := &ClusterCursor{}
			for _, key := range sortKeys(keySets.Draw(t, name)) {
				side.Records = append(side.Records, page.Record{Key: []byte(key), Value: []byte(name)})
				expected[key] += name
			}
			return side
		}
		actual := map[string]string{}
		var order []string
		require.NoError(t, MergeCursors(ctx, newSide("left"), newSide("right"), func(left, right *page.Row) error {
			var key string
			for _, row := range []*page.Row{left, right} {
				if row != nil {
					key = string(row.Key)
					actual[key] += string(row.Value)
				}
			}
			order = append(order, key)
			return nil
		}))
		require.Equal(t, expected, actual)
		require.Equal(t, sortKeys(slices.Collect(maps.Keys(expected))), order)
	})
}
