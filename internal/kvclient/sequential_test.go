package kvclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyBackToBackWritesAreSequential(t *testing.T) {
	for name, test := range map[string]struct {
		pause                      time.Duration
		hasOtherCall, isSequential bool
	}{
		"back to back": {isSequential: true},
		"paced":        {pause: 2 * time.Millisecond},
		"concurrent":   {hasOtherCall: true},
	} {
		var detector sequentialDetector
		now := time.Unix(0, 0)
		if test.hasOtherCall {
			detector.recordStart(now)
		}
		for range minSequentialCount {
			require.False(t, detector.recordStart(now), name)
			detector.recordEnd(now, now.Add(time.Millisecond))
			now = now.Add(time.Millisecond + test.pause)
		}
		require.Equal(t, test.isSequential, detector.recordStart(now), name)
	}
}
