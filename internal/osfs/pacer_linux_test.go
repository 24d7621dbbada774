package osfs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspendedPacingDoesNotDelayWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &fileSystem{pacer: newDiskPacer()}
		measureWrites := func() time.Duration {
			start := time.Now()
			for range 2 * minBulkRate / writebackSize {
				fs.pacer.countLogWrite(1)
				fs.pacer.wait(writebackSize)
			}
			return time.Since(start)
		}
		require.Greater(t, measureWrites(), time.Second)
		fs.SuspendPacing(true)
		require.Zero(t, measureWrites())
		fs.SuspendPacing(false)
		require.Greater(t, measureWrites(), time.Second)
	})
}
