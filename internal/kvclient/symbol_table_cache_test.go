package kvclient

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/encoding/symbols"
)

func TestSymbolsFromOneNodeAreOfferedToEveryNode(t *testing.T) {
	var trained []*symbols.Table
	for i := range 5 {
		trained = append(trained, symbols.Train([][]byte{bytes.Repeat(fmt.Append(nil, "some words ", i), 100)}, func() {}))
	}
	rapid.Check(t, func(t *rapid.T) {
		var cache symbolTableCache
		learned := map[symbols.ID]*symbols.Set{}
		addresses := rapid.SampledFrom([]string{"a", "b", "c"})
		for range 20 {
			whole, mask := rapid.SampledFrom(trained).Draw(t, "table"), symbols.Set(bytes.Repeat([]byte{rapid.Byte().Draw(t, "mask")}, symbols.SetSize))
			part, err := symbols.ParseTable(whole.AppendEncoded(nil, &mask))
			require.NoError(t, err)
			if learned[part.ID()] == nil {
				learned[part.ID()] = &symbols.Set{}
			}
			learned[part.ID()].AddAll(new(part.Codes()))
			source := addresses.Draw(t, "source")
			cache.add(source, part)
			for _, address := range []string{source, "unvisited"} {
				offered := cache.listRecent(address)
				require.LessOrEqual(t, len(offered), maxOfferedTables)
				require.True(t, slices.ContainsFunc(offered, func(table *symbols.Table) bool { return table.ID() == part.ID() }))
				for _, table := range offered {
					require.Equal(t, *learned[table.ID()], table.Codes())
				}
			}
		}
	})
}
