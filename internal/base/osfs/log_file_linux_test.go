package osfs_test

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/blockingio"
	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/osfs"
)

// The writes overlap, extend the files, and alternate between them and between the disk and the page cache.
func TestLogFileReadsWhatWasWrittenInAnyWay(t *testing.T) {
	const blockSize, fileSize = 4096, 1 << 20
	disk := osfs.New()
	var files [2]vfs.File
	var expected [2][fileSize]byte
	for index := range files {
		var err error
		files[index], err = disk.OpenReadWrite(filepath.Join(t.TempDir(), "log"), osfs.LogWrite)
		require.NoError(t, err)
		defer files[index].Close()
	}
	for step := range 200 {
		index := step / 25 % 2
		size := []int{blockSize, blockSize, 3 * blockSize, 256 << 10, 260 << 10, 100}[mathrand.N(6)]
		offset := mathrand.N((fileSize-size)/blockSize) * blockSize
		data := expected[index][offset:][:size]
		_, _ = rand.Read(data)
		require.NoError(t, durable.WriteAt(files[index], data, int64(offset)))
		if step%5 == 0 {
			runtime.GC()
			actual := make([]byte, offset+size)
			_, err := files[index].ReadAt(actual, 0)
			require.NoError(t, err)
			require.Equal(t, expected[index][:len(actual)], actual, "step %d", step)
		}
	}
	t.Logf("%d writes used io_uring", blockingio.GetRingWriteCount())
}

// A duplicate of the direct descriptor keeps its lock, as a write in flight does after its process has exited.
func TestLogFileOpensOnlyAfterTheDirectWritesOfAnotherProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	first, err := osfs.New().OpenReadWrite(path, osfs.LogWrite)
	require.NoError(t, err)
	require.NoError(t, durable.WriteAt(first, make([]byte, 4096), 0))
	duplicate := duplicateDirectDescriptor(t, path)
	require.NoError(t, first.Close())
	if duplicate == nil {
		t.Skip("the temporary directory gets no direct writes")
	}
	const delay = 100 * time.Millisecond
	start := time.Now()
	time.AfterFunc(delay, func() { _ = duplicate.Close() })
	second, err := osfs.New().OpenReadWrite(path, osfs.LogWrite)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), delay)
	require.NoError(t, second.Close())
}

func duplicateDirectDescriptor(t *testing.T, path string) *os.File {
	var expected, actual unix.Stat_t
	require.NoError(t, unix.Stat(path, &expected))
	for fd := range 1024 {
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err == nil && flags&unix.O_DIRECT != 0 && unix.Fstat(fd, &actual) == nil && actual.Ino == expected.Ino {
			duplicate, err := unix.Dup(fd)
			require.NoError(t, err)
			return os.NewFile(uintptr(duplicate), path)
		}
	}
	return nil
}
