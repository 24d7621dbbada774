package storage

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/position"
)

const fixedDiskSize = 1 << 30

// fixedUsageFS reports a disk of fixedDiskSize with freeBytes.
type fixedUsageFS struct {
	vfs.FS
	freeBytes uint64
}

func (fs *fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: fixedDiskSize, AvailBytes: fs.freeBytes}, nil
}

// No virtual time passes, so maintenance does not read freeBytes.
func TestQuarantineTakesHalfOfTheReserveOnlyIfTheNodeAlreadyRefusesPuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directory = testDirectory + "/" + QuarantineDirectory
		fs := &fixedUsageFS{vfs.NewMem(), fixedDiskSize}
		engine := startEngine(t, fs)
		loadFilesAndDeltas(t, engine)
		view, err := engine.OpenView(allData)
		require.NoError(t, err)
		var stream bytes.Buffer
		staged := engine.StageSnapshot(allData)
		defer staged.Discard()
		require.NoError(t, errors.Join(view.WriteSnapshot(t.Context(), &stream), view.Close(), engine.ReceiveSnapshot(t.Context(), staged, SnapshotOrigin{}, &stream)))

		// With the first figure, only the staged snapshot has taken the node below its reserve.
		reserve := limits.ComputeDiskReserve(fixedDiskSize)
		for _, fs.freeBytes = range []uint64{reserve - 1000, reserve/2 - 1} {
			_, err = engine.QuarantineBelowReserve(allData, "replica", staged)
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.Empty(t, findPaths(t, fs, directory, ""))
		}
		fs.freeBytes = reserve * 3 / 4
		_, err = engine.Quarantine(allData, "replica")
		require.ErrorIs(t, err, syscall.ENOSPC)
		_, err = engine.QuarantineBelowReserve(allData, "replica", staged)
		require.NoError(t, err)
	})
}

func TestQuarantineBelowTheReserveKeepsEveryRecord(t *testing.T) {
	checkLinkedQuarantine(t, position.All(), -int64(limits.ComputeDiskReserve(fixedDiskSize))/4)
}
