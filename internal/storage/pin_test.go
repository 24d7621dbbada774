package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

func openPin(t *testing.T, engine *Engine, groupID uint64) *Pin {
	pin, err := engine.OpenPin(allData, groupID)
	require.NoError(t, err)
	return pin
}

func readPin(pin *Pin, interval position.Interval) (records []page.Record, err error) {
	for !interval.IsEmpty() {
		view, err := pin.OpenView(interval)
		if err != nil {
			return nil, err
		}
		body, next, err := view.ReadAndClose(func(v *View) (*page.Body, position.Position, error) { return v.ReadPage(PageOptions{}) })
		if err != nil {
			return nil, err
		}
		decoded, err := decodeBody(body, position.Interval{Start: interval.Start, End: next})
		if err != nil {
			return nil, err
		}
		records, interval.Start = append(records, decoded...), next
	}
	return records, nil
}

func requirePinContents(t *testing.T, pin *Pin, interval position.Interval, expected model) {
	t.Helper()
	actual, err := readPin(pin, interval)
	require.NoError(t, err)
	requireEqualRecords(t, expected.selectRecords(interval, PageOptions{}), actual)
}

// measureStore returns the bytes of the files of the store in fs.
func measureStore(fs vfs.FS) (size int64) {
	for _, directory := range []string{fs.PathJoin(testDirectory, blockDirectory), fs.PathJoin(testDirectory, deltaDirectory)} {
		names, _ := fs.List(directory) // It does not exist at first.
		for _, name := range names {
			if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil {
				size += info.Size()
			}
		}
	}
	return size
}

func TestPinKeepsItsRecordsAndNoMemtable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		engine := startEngine(t, fs)
		var pins []*Pin
		var states []model
		// Each pin has rows in a memtable, and those after the first have files and tables too.
		for version := uint64(1); version <= 6; version++ {
			states, pins = append(states, loadRecords(t, engine, 1000, 1000, version)), append(pins, openPin(t, engine, version))
			loadRecords(t, engine, 1000, 1000, 100+version)
			require.NoError(t, engine.Flush())
			require.NoError(t, engine.Rewrite(allData))
		}
		time.Sleep(2 * maxRetiredAge)
		// Pebble keeps one memtable for reuse.
		require.LessOrEqual(t, engine.deltas.GetMetrics().MemTable.ZombieCount, int64(1))
		for i, pin := range pins {
			requirePinContents(t, pin, position.All(), states[i])
		}
		pinnedSize, usage := measureStore(fs), engine.GetPinUsage()

		for _, pin := range pins {
			pin.Close()
		}
		// Without writes, Pebble would keep the tables.
		time.Sleep(maxRetiredAge + 3*maintenanceInterval)
		require.InEpsilon(t, pinnedSize-measureStore(fs), usage.Bytes, 0.05)
		require.Less(t, measureStore(fs), int64(700<<10))
		require.False(t, engine.HoldsPinnedFiles())
		_, err := pins[0].OpenView(position.All())
		require.ErrorIs(t, err, ErrNotPinned)
	})
}

func TestPinReleasesTheFilesOfFinishedIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := startEngine(t, vfs.NewMem())
		expected := loadRecords(t, engine, 4000, 1000, 1)
		require.NoError(t, engine.Rewrite(allData))
		time.Sleep(2 * maxRetiredAge)
		pin := openPin(t, engine, 1)
		loadRecords(t, engine, 4000, 1000, 2)
		require.NoError(t, engine.Rewrite(allData))
		time.Sleep(2 * maxRetiredAge)
		wholeBytes := engine.GetPinnedBytes()

		first, last := position.Segment(0, 4), position.Segment(3, 4)
		require.True(t, pin.Retain(position.NewSet(first, last)))
		time.Sleep(2 * maintenanceInterval)
		require.InEpsilon(t, wholeBytes/2, engine.GetPinnedBytes(), 0.15)
		requirePinContents(t, pin, first, expected)
		requirePinContents(t, pin, last, expected)
		_, err := readPin(pin, position.All())
		require.ErrorIs(t, err, ErrNotPinned)
	})
}

func TestPinEndsAtItsMaximumAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := buildTestOptions(vfs.NewMem())
		options.GetMaxPinAge = func() time.Duration { return time.Minute }
		engine, err := Open(options)
		require.NoError(t, err)
		defer engine.Close()
		expected, pin := loadRecords(t, engine, 10, 10, 1), openPin(t, engine, 1)
		time.Sleep(time.Minute - time.Millisecond)
		requirePinContents(t, pin, position.All(), expected)
		time.Sleep(2 * maintenanceInterval)
		require.Empty(t, pin.ListIntervals())
	})
}

// boundedFS has the free space that the store leaves of boundedDiskSize.
type boundedFS struct{ vfs.FS }

const boundedDiskSize = 40 << 20

func (fs boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: boundedDiskSize, AvailBytes: uint64(max(boundedDiskSize-measureStore(fs), 0))}, nil
}

func TestOldestPinsGiveWayBeforeTheReserveIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := boundedFS{vfs.NewMem()}
		engine := startEngine(t, fs)
		var pins []*Pin
		var expected model
		// The pins would take twice the disk.
		for version := uint64(1); version <= 30; version++ {
			expected, pins = loadRecords(t, engine, 2500, 1000, version), append(pins, openPin(t, engine, version))
			for range 10 {
				time.Sleep(maintenanceInterval)
				require.LessOrEqual(t, measureStore(fs), int64(boundedDiskSize-limits.ComputeDiskReserve(boundedDiskSize)))
			}
		}
		require.Empty(t, pins[0].ListIntervals())
		require.NotEmpty(t, pins[len(pins)-3].ListIntervals())
		requirePinContents(t, pins[len(pins)-1], position.All(), expected)
	})
}
