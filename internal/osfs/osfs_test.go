package osfs_test

import (
	"io/fs"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/osfs"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestSyncsRunBesideGarbageCollection(t *testing.T) {
	disk := osfs.New()
	var group errgroup.Group
	for range 4 {
		file, err := disk.OpenReadWrite(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		group.Go(func() (err error) {
			for i := 0; i < 20 && err == nil; i++ {
				if _, err = file.Write([]byte("data")); err == nil {
					err = file.SyncData()
				}
				runtime.GC()
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestSyncReportsError(t *testing.T) {
	directory, err := osfs.New().OpenDir(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
	require.NoError(t, directory.Close())
	require.Error(t, directory.Sync())
}

func TestSyncThreadReportsError(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the thread")
	}
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := osfs.New().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.ErrorIs(t, pipe.SyncData(), syscall.EINVAL)
	require.NoError(t, pipe.Close())
	require.Error(t, pipe.Close())
}

func TestRemove(t *testing.T) {
	disk, directory := osfs.New(), t.TempDir()
	path := filepath.Join(directory, "file")
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.Error(t, disk.Remove(directory))
	require.NoError(t, disk.Remove(path))
	require.ErrorIs(t, disk.Remove(path), fs.ErrNotExist)
	require.NoError(t, disk.Remove(directory))
}
