package hold

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// newRandomKey returns keys of a few tags, many of which are prefixes of each other. Their size makes chunks small.
func newRandomKey(random *rand.Rand) []byte {
	key := []byte([]string{"{a}", "{b}", "{c}", "plain"}[random.IntN(4)])
	for range 1 + random.IntN(7) {
		key = append(key, strings.Repeat([]string{"\x00", "x", "\xff"}[random.IntN(3)], 1+20*random.IntN(2))...)
	}
	return key
}

func newRandomHolds(random *rand.Rand, count int) (holds []Hold) {
	for range count {
		key := newRandomKey(random)
		holds = append(holds, Hold{Key: key, IsPrefix: key[0] == '{' && len(key) > 30 && random.IntN(4) == 0,
			Case: fmt.Sprint("case-", random.IntN(2)), SourceID: random.Uint64N(3)})
	}
	return Sort(holds)
}

func listAll(t *testing.T, table *Table, interval position.Interval) (holds []Hold) {
	for !interval.IsEmpty() {
		var encoded []byte
		encoded, interval.Start = table.ReadPage(interval, "")
		page, err := Decode(encoded)
		require.NoError(t, err)
		holds = append(holds, page...)
	}
	return holds
}

func selectHolds(holds []Hold, isSelected func(Hold) bool) (selected []Hold) {
	for _, h := range holds {
		if isSelected(h) {
			selected = append(selected, h)
		}
	}
	return selected
}

func applyToModel(model map[string]Hold, changes []Hold, isRemoval bool) {
	for _, change := range changes {
		switch stored, isStored := model[change.String()]; {
		case isRemoval && (change.SourceID == 0 || change.SourceID == stored.SourceID):
			delete(model, change.String())
		case !isRemoval && (!isStored || change.SourceID == 0):
			model[change.String()] = change
		}
	}
}

func TestTableEqualsItsModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table *Table
	model, storedChunks := map[string]Hold{}, map[string]bool{}
	var expected []Hold
	var filter Filter
	for range 60 {
		changes, isRemoval, previous := newRandomHolds(random, 1+random.IntN(250)), random.IntN(4) == 0, table
		if isRemoval {
			first := random.IntN(len(expected) + 1)
			changes = Sort(append(changes, expected[first:min(first+150, len(expected))]...))
			table = table.Remove(changes)
			filter.Update(table, nil)
		} else {
			var err error
			table, err = table.Add(changes)
			require.NoError(t, err)
			filter.Update(table, changes)
		}
		applyToModel(model, changes, isRemoval)
		expected = Sort(slices.Collect(maps.Values(model)))
		require.Equal(t, expected, listAll(t, table, position.All()))

		table.VisitChangedChunks(previous, func(data []byte) { delete(storedChunks, string(data)) }, func(data []byte) { storedChunks[string(data)] = true })
		var encodedChunks [][]byte
		for data := range storedChunks {
			encodedChunks = append(encodedChunks, []byte(data))
		}
		loaded, err := ParseTable(encodedChunks)
		require.NoError(t, err)
		require.Equal(t, expected, listAll(t, loaded, position.All()))
		require.Equal(t, loaded.GetMemorySize(), table.GetMemorySize())

		checkQueries(t, random, table, &filter, expected)
	}
	require.Greater(t, len(table.chunks), 10)
}

func checkQueries(t *testing.T, random *rand.Rand, table *Table, filter *Filter, holds []Hold) {
	for range 100 {
		key := newRandomKey(random)
		expected := slices.ContainsFunc(holds, func(h Hold) bool { return bytes.Equal(key, h.Key) || (h.IsPrefix && bytes.HasPrefix(key, h.Key)) })
		require.Equal(t, expected, table.Covers(key, false), "key %q", key)
		require.True(t, !expected || filter.MayCover(key), "key %q", key)
		expected = slices.ContainsFunc(holds, func(h Hold) bool { return h.IsPrefix && bytes.HasPrefix(key, h.Key) })
		require.Equal(t, expected, table.Covers(key, true), "prefix %q", key)
	}
	for range 5 {
		start, end := position.OfKey(newRandomKey(random)), position.OfKey(newRandomKey(random))
		interval := position.Interval{Start: position.Min(start, end), End: position.Max(start, end).Successor()}
		overlapping := selectHolds(holds, func(h Hold) bool { return h.Interval().Overlaps(interval) })
		starting := selectHolds(overlapping, func(h Hold) bool { return interval.Contains(position.OfKey(h.Key)) })
		require.Equal(t, overlapping, listAll(t, table.Clip(interval), position.All()))
		require.Equal(t, overlapping, append(table.ListInherited(interval.Start), listAll(t, table, interval)...))
		require.Equal(t, Summarize(starting...), table.Summarize(interval))
		require.Equal(t, table.Summarize(position.Interval{Start: interval.Start, End: position.End()}).Count, table.CountFrom(interval.Start))
		require.True(t, len(overlapping) == 0 || table.MayOverlap(interval))
	}
}

func newKeyHolds(count int) (holds []Hold) {
	for i := range count {
		holds = append(holds, Hold{Key: fmt.Appendf(nil, "{user%07d}/photo/%012d", i, i), Case: "2031-17"})
	}
	return Sort(holds)
}

func TestPagesCoverALargeTable(t *testing.T) {
	holds := newKeyHolds(20_000)
	table := NewTable(holds)
	encoded, next := table.ReadPage(position.All(), "other")
	require.Empty(t, encoded)
	require.False(t, next.IsEnd(), "a page without a match is bounded too")
	require.Equal(t, holds, listAll(t, table, position.All()))
}

func TestRepeatedAdditionChangesNoChunk(t *testing.T) {
	holds := newKeyHolds(1000)
	table := NewTable(holds)
	next, err := table.Add(holds[100:300])
	require.NoError(t, err)
	fail := func([]byte) { t.Error("a chunk has changed") }
	next.VisitChangedChunks(table, fail, fail)
}

func TestCasesOfOneKeyAreBounded(t *testing.T) {
	var holds []Hold
	for i := range MaxCaseCount {
		holds = append(holds, Hold{Key: []byte("key"), Case: fmt.Sprint(i)})
	}
	table, err := (*Table)(nil).Add(Sort(holds))
	require.NoError(t, err)
	_, err = table.Add([]Hold{{Key: []byte("key"), Case: "further"}})
	require.True(t, pb.HasCode(err, pb.Code_CODE_TOO_LARGE), "%v", err)
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, newRandomHolds(rand.New(rand.NewPCG(1, 2)), 5)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if holds, err := Decode(data); err == nil {
			require.True(t, bytes.Equal(data, Append(nil, holds...)))
		}
	})
}

func TestFilterPassesFewOtherKeysAsItsTableGrowsAndShrinks(t *testing.T) {
	holds := newKeyHolds(20_000)
	var table *Table
	var filter Filter
	countPassed := func(keys []Hold, suffix string) (count int) {
		for _, h := range keys {
			if filter.MayCover(append(slices.Clone(h.Key), suffix...)) {
				count++
			}
		}
		return count
	}
	for added := range slices.Chunk(holds, 2000) {
		table, _ = table.Add(added)
		filter.Update(table, added)
		require.Less(t, countPassed(holds, "other"), len(holds)/40)
	}
	require.Equal(t, len(holds), countPassed(holds, ""))
	table = table.Remove(holds[1000:])
	filter.Update(table, nil)
	require.Equal(t, 1000, countPassed(holds[:1000], ""))
	require.Less(t, countPassed(holds[1000:], ""), len(holds)/40)
}
