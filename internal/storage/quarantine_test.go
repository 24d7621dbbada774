package storage

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// quarantineQuotaFS has spareBytes for JSON Lines files beside the reserve.
type quarantineQuotaFS struct {
	vfs.FS
	spareBytes int64
}

func (fs quarantineQuotaFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 30
	freeBytes := int64(limits.ComputeDiskReserve(totalBytes)) + fs.spareBytes
	names, err := fs.List(directory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && strings.HasSuffix(name, ".jsonl") {
			freeBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: uint64(freeBytes)}, err
}

func TestQuarantineWithoutSpaceForACopyKeepsEveryRecord(t *testing.T) {
	checkLinkedQuarantine(t, position.All(), 50_000)
}

func TestLinkedQuarantineYieldsNoRecordOutsideItsSpan(t *testing.T) {
	checkLinkedQuarantine(t, position.Interval{Start: position.Segment(1, 7).Start, End: position.Segment(5, 7).End}, 50_000)
}

// checkLinkedQuarantine uses a disk with spareBytes beside the reserve, which is negative below it.
func checkLinkedQuarantine(t *testing.T, interval position.Interval, spareBytes int64) {
	span := allData
	span.Interval = interval
	options := buildTestOptions(quarantineQuotaFS{vfs.Default, spareBytes})
	options.Directory = t.TempDir()
	engine, err := Open(options)
	require.NoError(t, err)
	defer engine.Close()
	expected := loadFiles(t, engine)
	for at, record := range loadRecords(t, engine, 20, 200, 2) {
		require.NotEqual(t, expected[at], record)
		expected[at] = record
	}
	for at := range expected {
		if !interval.Contains(at) {
			delete(expected, at)
		}
	}
	path, err := engine.Quarantine(span, "replica")
	if spareBytes < 0 {
		require.ErrorIs(t, err, syscall.ENOSPC)
		staged := engine.StageSnapshot(span)
		path, err = engine.QuarantineBelowReserve(span, "replica", staged)
		staged.Discard()
	}
	require.NoError(t, err)
	require.Equal(t, "replica-recent.jsonl", filepath.Base(path))
	require.NoError(t, errors.Join(engine.Replace(Replacement{Clear: allData}), engine.table.flushAndReleaseFiles(), engine.files.RemoveUnreferenced()))

	lines, err := os.ReadFile(path)
	require.NoError(t, err)
	actual := salvageLinkedFiles(t, filepath.Dir(path))
	maps.Copy(actual, parseRecords(t, lines))
	require.Len(t, actual, len(expected))
	for at, record := range expected {
		require.Equal(t, record.Value, actual[at].Value, "%v", at)
	}
}

func TestDamagedFileBesideAFullCopyYieldsNoRecordOutsideItsSpan(t *testing.T) {
	options := buildTestOptions(quarantineQuotaFS{vfs.Default, 1 << 29})
	options.Directory = t.TempDir()
	engine, err := Open(options)
	require.NoError(t, err)
	defer engine.Close()
	positions := loadFiles(t, engine).listPositions()
	corruptFirstBlock(t, vfs.Default, engine)
	span := allData
	span.Interval.End = positions[30]
	require.True(t, engine.table.listSegments(allData)[0].span.Interval.Contains(span.Interval.End), "the file must extend past the span")
	path, err := engine.Quarantine(span, "replica")
	require.NoError(t, err)
	require.Equal(t, "replica.jsonl", filepath.Base(path))
	actual := salvageLinkedFiles(t, filepath.Dir(path))
	require.NotEmpty(t, actual)
	require.Subset(t, positions[:30], actual.listPositions())
}

// salvageLinkedFiles moves quarantineDirectory, and returns the records that salvage reads from its block files.
func salvageLinkedFiles(t *testing.T, quarantineDirectory string) model {
	source := t.TempDir()
	require.NoError(t, os.Rename(quarantineDirectory, filepath.Join(source, blockDirectory)))
	salvaged, err := OpenSalvaged(SalvageOptions{
		FS: vfs.Default, Link: os.Symlink,
		SourceDirectory: source, WorkDirectory: t.TempDir(), IsSystemKey: func([]byte) bool { return false }, OnProblem: func(err error) { t.Log(err) },
	})
	require.NoError(t, err)
	defer salvaged.Close()
	records, err := scanPages(t, salvaged, position.All(), PageOptions{})
	require.NoError(t, err)
	actual := model{}
	for _, record := range records {
		actual[position.OfKey(record.Key)] = record
	}
	return actual
}

func parseRecords(t *testing.T, lines []byte) model {
	actual := model{}
	for reader := jsonl.NewReader(bytes.NewReader(lines)); ; {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		record.Value = bytes.Clone(record.Value)
		actual[position.OfKey(record.Key)] = record
	}
	return actual
}

func TestQuarantineFailsWhileABlockFileIsForbidden(t *testing.T) {
	var isForbidden atomic.Bool
	engine := startEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLink && isForbidden.Load() {
			return syscall.EPERM
		}
		if operation.Kind == errorfs.OpFileReadAt && isForbidden.Load() && strings.HasSuffix(operation.Path, blockfile.Suffix) {
			return syscall.EACCES
		}
		return nil
	})))
	expected := loadFiles(t, engine)
	isForbidden.Store(true)
	_, err := engine.Quarantine(allData, "replica")
	require.ErrorIs(t, err, os.ErrPermission)

	isForbidden.Store(false)
	path, err := engine.Quarantine(allData, "replica")
	require.NoError(t, err)
	file, err := engine.options.FS.Open(path)
	require.NoError(t, err)
	defer file.Close()
	lines, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Len(t, parseRecords(t, lines), len(expected))
}
