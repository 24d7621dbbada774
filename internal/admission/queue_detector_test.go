package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFluctuatingQueueOnAFullLinkIsNotLearnedAsNoise(t *testing.T) {
	var detector queueDetector
	for range noiseSampleCount {
		detector.addProbe(0, true)
	}
	for range noiseSampleCount {
		var signal queueSignal
		for _, delayMs := range []time.Duration{0, 8, 2, 9, 2, 7} {
			signal = detector.addProbe(delayMs*time.Millisecond, false)
		}
		require.Equal(t, queueStanding, signal)
	}
}
