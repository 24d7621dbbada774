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
			pacer.entryCount = test.concurrency
			pacer.recordStart(now)
			for pacer.entryCount = 1; pacer.getDelay(now, 0) > 0; {
				require.Zero(t, pacer.getDelay(now.Add(syncInterval), 0))
				require.Zero(t, pacer.getDelay(now, amortizedSize))
				pacer.entryCount++
			}
			require.Equal(t, test.expectedHeldCount, pacer.entryCount-1)
		})
	}
}
