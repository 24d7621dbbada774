package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/splitpolicy"
)

func TestScanRateIsZeroAfterOneIdleWindow(t *testing.T) {
	n := &Node{shared: &shared{}}
	for _, expectedRate := range []int{100, 0} {
		n.scanMeter.addRecords(expectedRate * splitpolicy.WindowSeconds)
		n.scanMeter.endWindow()
		require.InDelta(t, expectedRate, n.GetScanRate(), 0)
	}
}
