package archive

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// modelCut is a state of the model's cluster.
type modelCut struct {
	Cut
	records map[position.Position]page.Record
}

// commitCut makes a cut, of which segment i reads nothing, a part or all if actions[i] is '-', 'p' or 'w'. 'u' reads without the cut.
func (m *backupModel) commitCut(actions string) modelCut {
	m.writeKeys(30)
	m.now = m.now.Add(5 * time.Second)
	cut := modelCut{Cut{ID: fmt.Sprint(m.random.Uint64()), Time: m.now}, maps.Clone(m.live)}
	for index, writer := range m.writers {
		switch part := writer.log.segment; actions[index] {
		case 'p':
			writer.AddPage(m.readPage(part.Split(2)[0]))
			require.NoError(m.t, writer.CommitCut(m.t.Context(), cut.Cut, false))
		case 'w':
			writer.AddPage(m.readPage(part.Interval()))
			require.NoError(m.t, writer.CommitCut(m.t.Context(), cut.Cut, true))
		case 'u':
			writer.AddPage(m.readPage(part.Interval()))
			require.NoError(m.t, writer.Commit(m.t.Context(), m.now, cut.GetEndTime()))
		}
	}
	return cut
}

func TestStateIsTheLastCommonCutUnlessLaterPagesHaveNone(t *testing.T) {
	m := newBackupModel(t, 1, 3, 200)
	// expected is the index of the step whose cut is selected after a step, or one of these.
	const none, uncut = -1, -2
	steps := []struct {
		actions  string
		expected int
	}{
		{"wp-", none}, {"-ww", none}, {"ww-", none}, {"www", 3}, {"wwp", 3}, {"w-w", 3}, {"pww", 3}, {"ww-", 3}, {"www", 8},
		{"wuw", uncut}, {"-w-", uncut}, {"w-w", uncut}, {"www", 12}, {"uuu", uncut}, {"wwp", uncut}, {"www", 15},
	}
	var cuts []modelCut
	var newest []map[position.Position]page.Record
	checkState := func(state *Export, index int) {
		defer func(held map[position.Position]page.Record) { m.held = held }(m.held)
		expected := steps[index].expected
		require.Equal(t, expected >= 0, state.IsConsistent, "step %d", index)
		if m.held = newest[index]; expected == uncut {
			require.ErrorContains(t, state.CheckCut(t.Context()), "--allow-inconsistent", "step %d", index)
			m.requireHeld(state)
			return
		}
		require.NoError(t, state.CheckCut(t.Context()))
		require.Equal(t, index-expected >= 3, state.IsStale(), "step %d", index)
		if state.IsStale() {
			m.requireHeld(state.PreferNewest())
		}
		require.Equal(t, cuts[expected].ID, state.Cut.ID)
		m.held = cuts[expected].records
		m.requireHeld(state)
	}
	for index, step := range steps {
		cuts = append(cuts, m.commitCut(step.actions))
		newest = append(newest, maps.Clone(m.held))
		m.writers[index%3] = m.takeOver(index % 3)
		recorded, err := m.backup.ReadRange(t.Context())
		if step.expected == none {
			require.ErrorIs(t, err, ErrUnfinished)
			require.ErrorIs(t, m.openLatest().CheckComplete(), ErrUnfinished)
			continue
		}
		require.NoError(t, err)
		assert.Equal(t, cuts[3].GetEndTime(), recorded.StartTime)
		assert.Equal(t, step.expected >= 0, recorded.IsConsistent)
		checkState(m.openLatest(), index)
	}
	for index, step := range steps {
		state, err := m.openLatest().At(t.Context(), cuts[index].GetEndTime())
		if step.expected == none {
			require.ErrorContains(t, err, "outside the recorded range")
			continue
		}
		require.NoError(t, err)
		checkState(state, index)
	}
}

// Release 0.3.0 wrote the base and the first rounds of the fixture's two segments. Each later process overwrote the keys a to f, and deleted one.
func TestStoredRoundsOfEachKindStillRestore(t *testing.T) {
	latest, err := OpenComplete(t.Context(), "testdata/continuous-cuts/changes", testTimeout)
	require.NoError(t, err)
	for at, expected := range map[string]struct {
		keys, value      string
		isCut, needsFlag bool
	}{
		"2027-01-10T06:32:04Z":      {keys: "abcde", value: "release"},
		"2027-01-10T06:32:12Z":      {keys: "abcdf", value: "cut", isCut: true},
		"2027-01-10T06:32:13.1747Z": {keys: "abcdf", value: "cut", isCut: true},
		"":                          {keys: "abcef", value: "uncut", needsFlag: true},
	} {
		state := latest
		if at != "" {
			requestedTime, err := time.Parse(time.RFC3339, at)
			require.NoError(t, err)
			state, err = latest.At(t.Context(), requestedTime)
			require.NoError(t, err)
		}
		assert.Equal(t, expected.isCut, state.IsConsistent, at)
		assert.Equal(t, expected.needsFlag, state.CheckCut(t.Context()) != nil, at)
		lines, err := readInterval(t, state, position.All())
		require.NoError(t, err)
		require.Len(t, lines, len(expected.keys))
		slices.Sort(lines)
		for index, key := range expected.keys {
			assert.Contains(t, lines[index], fmt.Sprintf("%q=%s@", string(key), expected.value))
		}
	}
}
