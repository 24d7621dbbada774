package osfs

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyBackgroundWritesWaitForTheDiskLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const foregroundSize = 2 << 20
		disk := &fileSystem{FS: vfs.Default, pacer: newDiskPacer()}
		measureWait := func(category vfs.DiskWriteCategory, size int) time.Duration {
			start := time.Now()
			file, err := disk.Create(filepath.Join(t.TempDir(), "file"), category)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.Write(make([]byte, size))
			require.NoError(t, err)
			return time.Since(start)
		}
		disk.pacer.countLogWrite(1)
		require.Zero(t, measureWait(ForegroundWrite, foregroundSize))
		expected := foregroundSize*time.Second/minBulkRate - burstDuration
		require.InEpsilon(t, expected, measureWait(vfs.WriteCategoryUnspecified, writebackSize), 0.01)
	})
}
