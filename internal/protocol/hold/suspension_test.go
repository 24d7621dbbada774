package hold

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

func TestEndSuspensionsChangesOnlyTheSuspendedHoldsOfItsInterval(t *testing.T) {
	holds := []Hold{
		{Key: []byte("{u}/"), IsPrefix: true, Case: "inherited", SourceID: 1},
		{Key: []byte("{u}/1"), Case: "before", SourceID: 1},
		{Key: []byte("{u}/2"), Case: "carried", SourceID: 1, Generation: 7},
		{Key: []byte("{u}/2"), Case: "own"},
		{Key: []byte("{u}/2"), Case: "suspended", SourceID: 1},
		{Key: []byte("{u}/3"), Case: "after", SourceID: 1},
	}
	interval := position.Interval{Start: position.OfKey([]byte("{u}/2")), End: position.OfKey([]byte("{u}/3"))}
	table := NewTable(holds).EndSuspensions(interval)
	holds[0].Generation, holds[4].Generation = unknownGeneration, unknownGeneration
	require.Equal(t, holds, table.AppendHolds(nil))
	require.Same(t, table, table.EndSuspensions(interval))
	require.Nil(t, NewTable(nil).EndSuspensions(interval))
}
