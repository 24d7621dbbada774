package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncPacerHoldsOnlyWhileMoreWritesCanArrive(t *testing.T) {
	for name, test := range map[string]struct{ concurrency, expectedHeldCount int }{
		"one sequential writer": {1, 0},
		"four writers":          {4, 3},
		"many writers":          {1000, amortizedEntryCount - 1},
	} {
		t.Run(name, func(t *testing.T) {
			var pacer syncPacer
			now := time.Unix(0, 0)
			pacer.addRequest(test.concurrency, maxSyncInterval)
			pacer.recordStart(now)
			for pacer.addRequest(1, maxSyncInterval); pacer.getStartTime(0).After(now); pacer.addRequest(1, maxSyncInterval) {
				require.Equal(t, now.Add(maxSyncInterval), pacer.getStartTime(0))
				require.Equal(t, now, pacer.getStartTime(amortizedSize))
			}
			require.Equal(t, test.expectedHeldCount, pacer.entryCount-1)
		})
	}
}

func TestSyncPacerUsesTheShortestRequestedInterval(t *testing.T) {
	var pacer syncPacer
	for _, interval := range []time.Duration{maxSyncInterval, minSyncInterval, maxSyncInterval} {
		pacer.addRequest(1, interval)
	}
	require.Equal(t, pacer.lastStartTime.Add(minSyncInterval), pacer.getStartTime(0))
}
