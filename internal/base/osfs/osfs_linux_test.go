package osfs_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/blockingio"
	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/osfs"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestSyncsRunBesideGarbageCollection(t *testing.T) {
	disk := osfs.New()
	var group errgroup.Group
	var files []vfs.File
	for range 4 {
		file, err := disk.OpenReadWrite(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		group.Go(func() (err error) {
			for i := 0; i < 20 && err == nil; i++ {
				err = durable.WriteAt(file, bytes.Repeat([]byte{byte(i)}, 4), int64(4*i))
				runtime.GC()
			}
			return err
		})
		files = append(files, file)
	}
	require.NoError(t, group.Wait())
	for _, file := range files {
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Len(t, actual, 80)
		for offset, value := range actual {
			require.EqualValues(t, offset/4, value)
		}
	}
}

func TestSyncReportsError(t *testing.T) {
	directory, err := osfs.New().OpenDir(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
	require.NoError(t, directory.Close())
	require.Error(t, directory.Sync())
}

func TestSyncThreadReportsError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := osfs.New().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.ErrorIs(t, durable.WriteAt(pipe, nil, 0), syscall.EINVAL)
	require.ErrorIs(t, durable.WriteAt(pipe, []byte("data"), 0), syscall.ESPIPE)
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

func TestReadAtReturnsWhatWasWritten(t *testing.T) {
	disk, path, expected := osfs.New(), filepath.Join(t.TempDir(), "file"), make([]byte, 3<<20)
	_, _ = rand.Read(expected)
	writer, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for chunk := range slices.Chunk(expected, 100_000) {
		_, err = writer.Write(chunk)
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(writer.Sync(), writer.Close()))
	reader, err := disk.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	for _, evictedOffset := range []int64{int64(len(expected)), 2 << 20, 0} {
		evictFrom(t, reader, evictedOffset)
		actual := make([]byte, len(expected))
		size, err := reader.ReadAt(actual, 5)
		require.ErrorIs(t, err, io.EOF)
		require.True(t, bytes.Equal(expected[5:], actual[:size]))
	}
}

func evictFrom(t *testing.T, file vfs.File, offset int64) {
	require.NoError(t, unix.Fadvise(int(file.Fd()), offset, 0, unix.FADV_DONTNEED))
}

func TestSendfileOfUncachedRange(t *testing.T) {
	file, err := osfs.New().Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write([]byte("skipped, sent"))
	require.NoError(t, errors.Join(err, file.Sync()))
	evictFrom(t, file, 0)
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	receiver := os.NewFile(uintptr(sockets[1]), "receiver")
	defer receiver.Close()
	size, err := blockingio.Sendfile(uintptr(sockets[0]), file.Fd(), 9, 4)
	require.NoError(t, errors.Join(err, unix.Close(sockets[0])))
	require.Equal(t, 4, size)
	actual, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.Equal(t, "sent", string(actual))
}

func TestRemoveKeepsContentsThatAreStillReachable(t *testing.T) {
	disk, directory, expected := osfs.New(), t.TempDir(), bytes.Repeat([]byte("data"), 2<<20)
	createFile := func(name string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, expected, 0o600))
		return path
	}
	linkedPath, openPath, linkPath := createFile("linked"), createFile("open"), filepath.Join(directory, "link")
	require.NoError(t, os.Link(linkedPath, linkPath))
	reader, err := os.Open(openPath)
	require.NoError(t, err)
	defer reader.Close()
	// An O_PATH descriptor shows the size, and does not count as a reader.
	unusedPath := createFile("unused")
	unused, err := os.OpenFile(unusedPath, unix.O_PATH, 0)
	require.NoError(t, err)
	defer unused.Close()

	// Files are freed in order, so once the last is empty the others would be too.
	for _, path := range []string{linkedPath, openPath, unusedPath} {
		require.NoError(t, disk.Remove(path))
		require.NoFileExists(t, path)
	}
	require.Eventually(t, func() bool {
		info, err := unused.Stat()
		return err == nil && info.Size() == 0
	}, time.Minute, time.Millisecond)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the open file changed")
	actual, err = os.ReadFile(linkPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the linked file changed")
}
