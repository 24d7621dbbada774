package storage

import (
	"bytes"
	"errors"
	"fmt"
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

// No virtual time passes, so maintenance neither finds the damage nor reads freeBytes.
func TestQuarantineOfADifferenceKeepsWhatTheSnapshotLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directory = testDirectory + "/" + QuarantineDirectory
		fs := &fixedUsageFS{vfs.NewMem(), fixedDiskSize}
		source, engine := startEngine(t, vfs.NewMem()), startEngine(t, fs)
		loadFilesAndDeltas(t, source)
		stored := loadFilesAndDeltas(t, engine)
		corruptFirstBlock(t, fs, engine)
		positions, span := stored.listPositions(), allData
		span.Interval.End = positions[len(positions)-2]
		expected, batch := model{}, source.NewBatch()
		for _, index := range []int{100, 200, 300, len(positions) - 2, len(positions) - 1} {
			expected[positions[index]] = stored[positions[index]]
		}
		index, err := engine.table.listSegments(allData)[0].file.LoadIndex()
		require.NoError(t, err)
		damaged := index.GetBounds(0)
		for at, record := range stored {
			if damaged.Contains(at) && record.Version == 2 {
				expected[at] = record
			}
		}
		require.Greater(t, len(expected), 5, "a delta row must hide a record of the damaged block")
		model{}.delete(batch, positions[100])
		model{}.put(batch, positions[200], []byte("another value"), stored[positions[200]].Version)
		model{}.put(batch, positions[300], stored[positions[300]].Value, 3)
		model{}.put(batch, position.OfKey([]byte("only in the snapshot")), nil, 3)
		require.NoError(t, batch.Commit())
		view, err := source.OpenView(span)
		require.NoError(t, err)
		var stream bytes.Buffer
		staged := engine.StageSnapshot(span)
		defer staged.Discard()
		require.NoError(t, errors.Join(view.WriteSnapshot(t.Context(), &stream), view.Close(), engine.ReceiveSnapshot(t.Context(), staged, SnapshotOrigin{}, &stream)))

		// The differing records alone would fit in 10,000 bytes, and the damaged file does not.
		reserve := limits.ComputeDiskReserve(fixedDiskSize)
		for _, keptFreeBytes := range []uint64{reserve, reserve / 2} {
			fs.freeBytes = keptFreeBytes + 10_000 - uint64(estimateStoredSize(staged.segments, span.Interval))
			_, err = engine.QuarantineDifference(allData, "replica", staged)
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.Empty(t, findPaths(t, fs, directory, ""))
		}
		for _, fs.freeBytes = range []uint64{reserve - 1000, reserve * 3 / 4} {
			name := fmt.Sprint("replica-", fs.freeBytes)
			_, err = engine.Quarantine(allData, name)
			require.ErrorIs(t, err, syscall.ENOSPC)
			path, err := engine.QuarantineDifference(allData, name, staged)
			require.NoError(t, err)
			require.Len(t, findPaths(t, fs, directory, name), 3, "the records, the damaged file and its span")
			editFile(t, fs, findPaths(t, fs, directory, spanSuffix)[0], func(content []byte) []byte {
				require.JSONEq(t, fmt.Sprintf(`[{"start": %q, "end": %q}]`, damaged.Start.Token(), damaged.End.Token()), string(content))
				return content
			})
			editFile(t, fs, path, func(lines []byte) []byte {
				actual := parseRecords(t, lines)
				require.Equal(t, expected.listPositions(), actual.listPositions())
				for at, record := range expected {
					require.Equal(t, record.Value, actual[at].Value)
				}
				return lines
			})
		}
	})
}
