package diskmonitor

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestReportsOnlySyncsThatExceedTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		slowFS := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			time.Sleep(delay)
			return nil
		}))
		monitor := New(sizedFS{slowFS, new(atomic.Uint64)}, "/", nil, slog.New(slog.DiscardHandler))
		stalls := make(chan error, 10)
		go monitor.Run(t.Context(), func(err error) { stalls <- err })
		file, err := monitor.FS().OpenReadWrite("/log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)

		delay = StallTimeout - time.Second
		for range 5 {
			require.NoError(t, file.Sync())
		}
		require.Empty(t, stalls)

		delay = StallTimeout + time.Second
		require.NoError(t, file.Sync())
		require.Len(t, stalls, 1)
		require.ErrorIs(t, <-stalls, ErrStalled)
	})
}

// sizedFS is a disk of 100 GiB with adjustable free space.
type sizedFS struct {
	vfs.FS
	freeSize *atomic.Uint64
}

func (fs sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeSize.Load(), TotalBytes: 100 << 30}, nil
}

func TestIsFullFollowsFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := sizedFS{vfs.NewMem(), new(atomic.Uint64)}
		fs.freeSize.Store(maxReserveSize - 1)
		monitor := New(fs, "/", nil, slog.New(slog.DiscardHandler))
		require.True(t, monitor.IsFull())
		go monitor.Run(t.Context(), func(err error) { t.Error(err) })
		fs.freeSize.Store(maxReserveSize)
		time.Sleep(time.Second)
		require.False(t, monitor.IsFull())
	})
}
