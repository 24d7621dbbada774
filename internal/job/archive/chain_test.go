package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

// "chain" has a catch-up, then an increment with deleted keys, and then one with unchanged versions. In "updates",
// a full export and its increment have each lost their cut, and a further increment has stopped after its update.
func TestStoredChainOpens(t *testing.T) {
	for night, expected := range map[string]map[string]string{
		"updates/0":          {"b": "1", "c": "0", "d": "0", "e": "0", "f": "0", "g": "1"},
		"updates/1":          {"b": "1", "d": "2", "e": "0", "f": "0", "g": "1"},
		"updates/unfinished": {"b": "1", "d": "2", "e": "3", "f": "3", "g": "1"},
		"chain/0":            {"a": "0", "b": "0", "c": "0", "d": "0", "e": "0", "f": "0"},
		"chain/1":            {"b": "1", "c": "0", "d": "0", "e": "0", "f": "0"},
		"chain/2":            {"b": "1", "d": "2", "e": "0", "f": "0"},
	} {
		export, err := Open(t.Context(), "testdata/"+night, time.Minute)
		require.NoError(t, err)
		isFinished := night != "updates/unfinished"
		assert.Equal(t, isFinished, export.CheckComplete() == nil, night)
		assert.Equal(t, isFinished && strings.HasPrefix(night, "updates/"), export.IsConsistent, night)
		records, cursor := map[string]string{}, export.NewCursor(position.All())
		for row, err := cursor.Next(t.Context()); row != nil || err != nil; row, err = cursor.Next(t.Context()) {
			require.NoError(t, err)
			records[string(row.Key)] = string(row.Value)
		}
		cursor.Close()
		assert.Equal(t, expected, records, "night %s", night)
	}
}

// Release 0.3.0 merged the pass and the catch-up into separate files.
func TestResumedMergeKeepsNoFileThatLacksTheCatchUp(t *testing.T) {
	input, err := OpenComplete(t.Context(), "testdata/chain/0", time.Minute)
	require.NoError(t, err)
	store := openTestStore(t, t.TempDir())
	header := Header{Format: FormatNative, ClusterID: input.ClusterID, StartTime: input.StartTime, Merge: &MergeInfo{InputSHA256: input.ManifestSHA256}}
	session, err := StartSession(t.Context(), store, header, nil)
	require.NoError(t, err)
	for expectedCount, interval := range []position.Interval{position.Segment(0, 2), position.Segment(1, 2)} {
		require.NoError(t, session.Release(t.Context(), []StagedFile{writeFile(t, session, interval, nil)}))
		session.Close()
		session, _, err = input.StartMerge(t.Context(), store, "")
		require.NoError(t, err)
		assert.Len(t, session.Files, expectedCount)
	}
	session.Close()
}

// The stored backup has two segments, each with two writers.
func TestStoredContinuousBackupOpens(t *testing.T) {
	latest, err := OpenComplete(t.Context(), "testdata/continuous/changes", time.Minute)
	require.NoError(t, err)
	recorded, err := latest.state.ReadRange(t.Context())
	require.NoError(t, err)
	first, err := latest.At(t.Context(), recorded.StartTime)
	require.NoError(t, err)
	for export, expected := range map[*Export]map[string]string{
		first:  {"a": "", "b": "1", "c": "0", "{t}d": "1"},
		latest: {"a": "", "b": "1", "c": "", "{t}d": "2"},
	} {
		for key, value := range expected {
			at := position.OfKey([]byte(key))
			oneKey := position.Interval{Start: at, End: at.Successor()}
			for _, scope := range []position.Interval{oneKey, position.OfPrefix([]byte(key)), position.All()} {
				lines, err := readInterval(t, export.Focus(scope), oneKey)
				require.NoError(t, err)
				if value == "" {
					assert.Empty(t, lines)
				} else if assert.Len(t, lines, 1) {
					assert.Contains(t, lines[0], "="+value+"@")
				}
			}
		}
	}
}
