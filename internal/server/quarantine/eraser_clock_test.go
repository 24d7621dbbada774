package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestItemWithAFutureTimeIsErasedAfterPurgeAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, _, _ := startDivergedTest(t)
		e.now = e.now.Add(-365 * 24 * time.Hour) // The clock was a year ahead at the quarantine.
		e.eraser.visitItems(t.Context())
		originals := e.readFiles()
		time.Sleep(testPurgeAfter / 4)
		e.eraser.visitItems(t.Context())
		require.Equal(t, originals, e.readFiles())
		time.Sleep(testPurgeAfter / 2)
		e.eraser.visitItems(t.Context())
		require.NotEqual(t, originals, e.readFiles())
	})
}
