package writepolicy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDemotionDoublesOnlyWhileANodeStaysLate(t *testing.T) {
	var late LateFollowers
	now := time.Unix(1e9, 0)
	measureDemotion := func() time.Duration {
		require.True(t, late.Add(now, 2))
		require.False(t, late.Add(now, 2))
		require.False(t, late.Contains(now, 3))
		startTime := now
		for late.Contains(now, 2) {
			now = now.Add(time.Millisecond)
		}
		return now.Sub(startTime)
	}
	for expected := minDemotion; expected < 4*maxDemotion; expected *= 2 {
		require.Equal(t, min(expected, maxDemotion), measureDemotion())
	}
	now = now.Add(relapseDuration)
	require.Equal(t, minDemotion, measureDemotion())
}
