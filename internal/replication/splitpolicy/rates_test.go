package splitpolicy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanRateIsZeroAfterOneIdleWindowWhileItsAverageDecays(t *testing.T) {
	var tracker LoadTracker
	for _, step := range []struct{ recordCount, expectedRate, expectedAverage float32 }{{100 * WindowSeconds, 100, 50}, {0, 0, 25}} {
		tracker.EndWindow(Window{}, 0, int64(step.recordCount))
		_, rate := tracker.GetRates()
		require.InDelta(t, step.expectedRate, rate, 0)
		require.InDelta(t, step.expectedAverage, tracker.GetAverageScanRate(), 0)
	}
}
