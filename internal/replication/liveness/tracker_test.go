package liveness

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyNeighborsStaySuspected(t *testing.T) {
	const neighborID, otherID = 2, 3
	tracker := NewTracker()
	tracker.SetNeighbors(slices.Values([]uint64{neighborID}))
	require.False(t, tracker.RecordContact(otherID))
	for range SuspicionTicks - 1 {
		require.Empty(t, tracker.Tick())
	}
	require.ElementsMatch(t, []uint64{neighborID, otherID}, tracker.Tick())
	require.Empty(t, tracker.Tick())

	require.True(t, tracker.IsSuspected(neighborID))
	require.EqualValues(t, SuspicionTicks+1, tracker.CountSilentTicks(neighborID))
	require.False(t, tracker.IsSuspected(otherID))
	require.False(t, tracker.HasRecentContact(otherID))
}

func TestDisconnectStartsASuspicionThatAnyMessageEnds(t *testing.T) {
	tracker := NewTracker()
	require.False(t, tracker.RecordDisconnect(2))
	tracker.RecordContact(2)
	require.True(t, tracker.RecordDisconnect(2))
	require.False(t, tracker.RecordDisconnect(2))
	require.True(t, tracker.RecordContact(2))
	require.False(t, tracker.IsSuspected(2))
}
