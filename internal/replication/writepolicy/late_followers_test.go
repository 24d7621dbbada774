package writepolicy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDemotionGrowsOnlyWhileANodeStaysLate(t *testing.T) {
	var late LateFollowers
	now := time.Unix(1e9, 0)
	measureDemotion := func() time.Duration {
		require.True(t, late.Add(now, 2, true))
		require.False(t, late.Add(now, 2, true))
		require.Equal(t, []uint64{2}, late.AppendDemoted(nil, now))
		startTime := now
		for len(late.AppendDemoted(nil, now)) > 0 {
			now = now.Add(time.Millisecond)
		}
		return now.Sub(startTime)
	}
	observeAnswers := func(count int, isWrite bool) {
		for range count {
			now = now.Add(time.Millisecond)
			late.ObserveAnswer(now, now, 2, isWrite)
		}
	}
	for expected := minDemotion; expected < 4*maxDemotion; expected *= 2 {
		require.Equal(t, min(expected, maxDemotion), measureDemotion())
		observeAnswers(100, false)
		now = now.Add(time.Minute)
	}
	observeAnswers(30, true)
	require.True(t, late.IsEmpty())
	for range 10 {
		require.Equal(t, minDemotion, measureDemotion())
		observeAnswers(4, true)
	}
}
