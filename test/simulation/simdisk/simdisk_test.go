package simdisk

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/durable"
)

const filePath = "/data/file"

func createDurableFile(t *testing.T) (*Disk, vfs.File) {
	disk := New(1<<20, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, durable.CreateDirectory(disk, "/data"))
	file, err := disk.Create(filePath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, durable.SyncDirectory(disk, "/data"))
	return disk, file
}

func appendText(t *testing.T, file vfs.File, text string) {
	_, err := file.Write([]byte(text))
	require.NoError(t, err)
}

func readText(t *testing.T, disk *Disk) string {
	file, err := disk.Open(filePath)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(content)
}

func TestUnsyncedWriteSurvivesAKillButNotALaterPowerLoss(t *testing.T) {
	disk, file := createDurableFile(t)
	appendText(t, file, "synced")
	require.NoError(t, file.Sync())
	appendText(t, file, " unsynced")
	afterKill := disk.CloneWithCache()
	appendText(t, file, " late")
	require.Equal(t, "synced unsynced", readText(t, afterKill))
	require.Equal(t, "synced unsynced", readText(t, afterKill.CloneAfterPowerLoss(1)))
	require.Equal(t, "synced", readText(t, afterKill.CloneAfterPowerLoss(0)))
}

func TestPagesOfAFailedSyncAreReadableButStoredOnlyIfWrittenAgain(t *testing.T) {
	disk, file := createDurableFile(t)
	text := strings.Repeat("x", 20*pageSize)
	appendText(t, file, text)
	disk.SetSyncFault(func(string, int) bool { return true })
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	disk.SetSyncFault(nil)
	require.NoError(t, file.Sync())
	require.Equal(t, text, readText(t, disk))
	require.Contains(t, readText(t, disk.CloneAfterPowerLoss(1)), "\x00")
	evicted := disk.CloneWithCache()
	evicted.EvictCleanPages()
	require.Contains(t, readText(t, evicted), "\x00")

	_, err := file.WriteAt([]byte(text), 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.Equal(t, text, readText(t, disk.CloneAfterPowerLoss(0)))
}

func TestUnsyncedRenameIsAtomicInAPowerLoss(t *testing.T) {
	disk, _ := createDurableFile(t)
	require.NoError(t, disk.Rename(filePath, "/data/renamed"))
	var outcomes []string
	for range 50 {
		names, err := disk.CloneAfterPowerLoss(0.5).List("/data")
		require.NoError(t, err)
		outcomes = append(outcomes, strings.Join(names, ","))
	}
	slices.Sort(outcomes)
	require.Equal(t, []string{"file", "renamed"}, slices.Compact(outcomes))
}

func TestFullDiskTakesAPrefixOfAWrite(t *testing.T) {
	disk, file := createDurableFile(t)
	disk.Fill(3)
	_, err := file.Write([]byte("abcdef"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	disk.ReleaseSpace()
	appendText(t, file, "xyz")
	require.Equal(t, "abcxyz", readText(t, disk))
}
