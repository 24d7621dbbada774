package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

// encodingTest is a store with symbol blocks, whose records the test overwrites.
type encodingTest struct {
	*testing.T
	engine   *Engine
	expected model
	version  uint64
}

func startEncodingTest(t *testing.T, fs vfs.FS) *encodingTest {
	source, expected := startSymbolStore(t, 1)
	e := &encodingTest{T: t, expected: expected, version: 1000}
	e.openStore(fs)
	t.Cleanup(func() { require.NoError(t, e.engine.Close()) })
	require.NoError(t, e.engine.Replace(Replacement{Clear: allData, Staged: stageSnapshot(t, e.engine, allData, writeSnapshot(t, source, allData))}))
	return e
}

func (e *encodingTest) openStore(fs vfs.FS) {
	options := buildTestOptions(fs)
	options.Hooks.Sizes[testhook.RewriteSize] = 1 << 40
	options.GetPurgeAfter = func() time.Duration { return testPurgeAfter }
	var err error
	e.engine, err = Open(options)
	require.NoError(e, err)
}

func (e *encodingTest) restartStore() {
	require.NoError(e, errors.Join(e.engine.Flush(), e.engine.Close()))
	e.openStore(e.engine.options.FS)
}

func (e *encodingTest) putValue(batch *Batch, index uint64, value []byte) {
	e.version++
	e.expected.put(batch, position.OfKey(photo.AppendKey(nil, index)), value, e.version)
	batch.SetMetadata(testPartitionID, "version", encodeVersion(e.version))
}

func (e *encodingTest) putPhotos(batch *Batch, firstIndex, count uint64) *Batch {
	for index := firstIndex; index < firstIndex+count; index++ {
		e.putValue(batch, index, photo.AppendValue(nil, index, e.version))
	}
	return batch
}

// commitEncoded commits batch after the files have loaded their tables.
func (e *encodingTest) commitEncoded(batch *Batch) error {
	e.engine.table.loadSymbolTables()
	return batch.Commit()
}

func (e *encodingTest) commitPhotos(firstIndex, count uint64) {
	require.NoError(e, e.commitEncoded(e.putPhotos(e.engine.NewBatch(), firstIndex, count)))
}

func (e *encodingTest) countEncodedRows() (rowCount int) {
	view, err := e.engine.OpenView(allData)
	require.NoError(e, err)
	defer view.Close()
	c := view.openDeltaCursor(position.All())
	defer c.close()
	c.keepsEncoded = true
	for {
		row, err := c.next()
		require.NoError(e, err)
		if row == nil {
			return rowCount
		}
		if row.Table != nil {
			rowCount++
		}
	}
}

// requireAllReads checks pages of blocks and of rows, change pages, gets, a replica check and a snapshot.
func (e *encodingTest) requireAllReads() {
	for _, options := range []PageOptions{{}, {IsLocal: true}, {MaxRecords: 7}, {KeysOnly: true}} {
		actual, err := scanPages(e, e.engine, position.All(), options)
		require.NoError(e, err)
		requireEqualRecords(e, e.expected.selectRecords(position.All(), options), actual)
	}
	records := e.expected.selectRecords(position.All(), PageOptions{})
	for _, record := range records {
		value, version, err := e.engine.Get(KeyspaceData, position.HashKey(record.Key), record.Key)
		require.NoError(e, err)
		requireEqualRecords(e, []page.Record{record}, []page.Record{{Key: record.Key, Value: value, Version: version}})
	}
	view, err := e.engine.OpenView(allData)
	require.NoError(e, err)
	actual, err := iterateView(view)
	require.NoError(e, errors.Join(err, view.Close()))
	requireEqualRecords(e, records, actual)

	receiver := startEngine(e, vfs.NewMem())
	require.NoError(e, receiver.Replace(Replacement{Clear: allData, Staged: stageSnapshot(e, receiver, allData, writeSnapshot(e, e.engine, allData))}))
	requireContents(e, receiver, e.expected)

	sinceVersion := e.version - 20
	requireEqualRecords(e, slices.DeleteFunc(records, func(record page.Record) bool { return record.Version < sinceVersion }), e.searchChanges(sinceVersion))
}

func (e *encodingTest) searchChanges(sinceVersion uint64) (changed []page.Record) {
	changes := ChangeOptions{
		SinceVersion: sinceVersion, MayHaveDeletions: func(uint64) bool { return false },
		ListWritten: listNoWrites,
	}
	for unread := allData; !unread.Interval.IsEmpty(); {
		view, err := e.engine.OpenView(unread)
		require.NoError(e, err)
		body, _, next, err := view.ReadChanges(PageOptions{}, changes)
		require.NoError(e, errors.Join(err, view.Close()))
		records, err := decodeBody(body, position.Interval{Start: unread.Interval.Start, End: next})
		require.NoError(e, err)
		changed, unread.Interval.Start = append(changed, records...), next
	}
	return changed
}

func (e *encodingTest) hasStoredBytes(pathPrefix string, content string) bool {
	return slices.ContainsFunc(findPaths(e.T, e.engine.options.FS, pathPrefix, "0"), func(path string) bool {
		file, err := e.engine.options.FS.Open(path)
		require.NoError(e, err)
		stored, err := io.ReadAll(file)
		require.NoError(e, errors.Join(err, file.Close()))
		return bytes.Contains(stored, []byte(content))
	})
}

func TestRowsAreEncodedAndEveryReadDecodesThem(t *testing.T) {
	e := startEncodingTest(t, vfs.NewMem())
	e.commitPhotos(280, 40)
	require.Equal(t, 40, e.countEncodedRows())
	e.requireAllReads()
	e.restartStore()
	require.Equal(t, 40, e.countEncodedRows())
	e.requireAllReads()
	moveToFiles(t, e.engine)
	e.restartStore()
	e.requireAllReads()
}

func TestIncompressibleShortAndLargeValuesStayRaw(t *testing.T) {
	e := startEncodingTest(t, vfs.NewMem())
	batch := e.engine.NewBatch()
	for index, value := range [][]byte{nil, []byte(frequentValue), newWriteHistory().generateBytes(1000), bytes.Repeat([]byte(frequentValue), 6000)} {
		e.putValue(batch, uint64(index), value)
	}
	require.NoError(t, e.commitEncoded(batch))
	require.Zero(t, e.countEncodedRows())
	e.requireAllReads()

	require.NoError(t, e.engine.Replace(Replacement{Clear: allData}))
	newWriteHistory().insertRecords(t, e.engine, 800)
	moveToFiles(t, e.engine)
	require.Equal(t, []*symbols.Table{nil}, slices.Compact(listTables(t, e.engine)))
	e.commitPhotos(0, 10)
	require.Zero(t, e.countEncodedRows())
}

func TestCommitEncodesABoundedSize(t *testing.T) {
	e := startEncodingTest(t, vfs.NewMem())
	e.commitPhotos(0, 300)
	require.InDelta(t, maxEncodingSize>>10, e.countEncodedRows(), 15)
	e.requireAllReads()
}

func TestRowKeepsASymbolThatNoFileHas(t *testing.T) {
	e := startEncodingTest(t, vfs.NewMem())
	e.commitPhotos(300, 40)
	deleteFrequentValues(t, e.engine, e.expected)
	moveToFiles(t, e.engine)
	require.NotContains(t, string(slices.Concat(readFileContents(t, e.engine)...)), frequentValue)
	batch := e.engine.NewBatch()
	e.putValue(batch, 0, bytes.Repeat([]byte(frequentValue), 10))
	require.NoError(t, e.commitEncoded(batch))
	e.restartStore()
	require.Equal(t, 1, e.countEncodedRows())
	e.requireAllReads()
	e.restartStore()
	moveToFiles(t, e.engine)
	e.restartStore()
	e.requireAllReads()
}

func TestRowsOfAnotherTableAreEncodedAgain(t *testing.T) {
	e := startEncodingTest(t, vfs.NewMem())
	other, otherRecords := startSymbolStore(t, 2)
	moved := Span{Keyspace: KeyspaceData, Interval: position.Segment(1, 3)}
	require.NoError(t, e.engine.Replace(Replacement{Clear: moved, Staged: stageSnapshot(t, e.engine, moved, writeSnapshot(t, other, moved))}))
	maps.DeleteFunc(otherRecords, func(at position.Position, _ page.Record) bool { return !moved.Interval.Contains(at) })
	maps.Copy(e.expected, otherRecords)
	moveToFiles(t, e.engine)
	require.NoError(t, e.engine.compactor.startEpoch())
	e.commitPhotos(280, 40)
	require.NoError(t, e.engine.compactor.mergeSegments(e.engine.table.listSegments(allData)))
	e.restartStore()
	require.Positive(t, e.countEncodedRows())
	e.requireAllReads()
	moveToFiles(t, e.engine)
	e.restartStore()
	e.requireAllReads()
}

func TestCrashAtAnyWriteKeepsTheSymbolsOfEveryRow(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e := startEncodingTest(t, fs)
	require.NoError(t, e.engine.Close())
	var mutex sync.Mutex
	var crashes []vfs.FS
	e.openStore(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(crashes) % 2 * 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		}
		return nil
	})))
	history := map[string]model{"": maps.Clone(e.expected)}
	for round := range uint64(3) {
		for _, finish := range []func() error{e.engine.Flush, e.engine.compactor.startEpoch} {
			e.commitPhotos(e.version%300, 20)
			history[string(encodeVersion(e.version))] = maps.Clone(e.expected)
			require.NoError(t, finish())
		}
		if round == 1 {
			moveToFiles(t, e.engine)
			dropUnusedEpochs(t, e.engine)
		}
	}
	require.NoError(t, errors.Join(e.engine.Flush(), e.engine.Close()))
	for _, crashed := range crashes {
		e.openStore(crashed)
		metadata, err := e.engine.LoadMetadata()
		require.NoError(t, err)
		requireContents(t, e.engine, history[string(metadata[testPartitionID]["version"])])
		require.NoError(t, e.engine.Close())
	}
}

func TestSymbolOfDeletedRowsLeavesPagesAtOnceAndTheDiskInTime(t *testing.T) {
	for _, restartCount := range []int{0, 8} {
		synctest.Test(t, func(t *testing.T) {
			e := startEncodingTest(t, vfs.NewMem())
			batch := e.engine.NewBatch()
			e.putValue(batch, 0, bytes.Repeat([]byte(frequentValue), 10))
			require.NoError(t, errors.Join(e.commitEncoded(batch), e.engine.Flush()))
			require.Equal(t, 1, e.countEncodedRows())
			deleteFrequentValues(t, e.engine, e.expected)
			require.NotContains(t, string(slices.Concat(encodePages(t, e.engine, PageOptions{})...)), frequentValue)
			require.NotContains(t, string(writeSnapshot(t, e.engine, allData)), frequentValue)
			require.True(t, e.hasStoredBytes(testDatabaseDirectory, frequentValue))
			// Later epochs use the same table.
			for step := range 8 {
				e.commitPhotos(0, 20)
				if step < restartCount {
					e.restartStore()
				}
				time.Sleep(testPurgeAfter / 8)
			}
			synctest.Wait()
			require.False(t, e.hasStoredBytes(testDatabaseDirectory, frequentValue))
			require.False(t, e.hasStoredBytes(testDirectory+"/blocks", frequentValue))
			requireContents(t, e.engine, e.expected)
		})
	}
}

func TestLostSymbolsComeFromFilesOrFailTheRead(t *testing.T) {
	fs := vfs.NewMem()
	e := startEncodingTest(t, fs)
	e.commitPhotos(300, 40)
	deleteFrequentValues(t, e.engine, e.expected)
	require.NoError(t, e.engine.compactor.startEpoch())
	moveToFiles(t, e.engine)
	dropUnusedEpochs(t, e.engine)
	require.NoError(t, errors.Join(e.engine.table.flushAndReleaseFiles(), e.engine.files.RemoveUnreferenced(), e.engine.deltas.CompactEpochs(0, 1)))
	// The files have every symbol of the second value, and not that of the first.
	batch, lost := e.engine.NewBatch(), position.OfKey(photo.AppendKey(nil, 0))
	e.putValue(batch, 0, bytes.Repeat([]byte(frequentValue), 10))
	e.putValue(batch, 1, photo.AppendValue(nil, 2, 1))
	require.NoError(t, errors.Join(e.commitEncoded(batch), e.engine.Flush()))
	require.Equal(t, 2, e.countEncodedRows())
	tableNames := listRowTables(t, e.engine)
	require.Len(t, tableNames, 2, "symbols and rows have separate tables")
	require.NoError(t, e.engine.Close())
	for _, lostPatterns := range [][]string{nil, {"MANIFEST-*"}, {"MANIFEST-*", "TABLES"}} {
		salvaged := salvageWithout(t, fs, lostPatterns)
		requireContents(t, salvaged, e.expected)
		require.NoError(t, salvaged.Close())
	}

	editFile(t, fs, fs.PathJoin(testDatabaseDirectory, slices.Min(tableNames)), func(data []byte) []byte {
		data[bytes.Index(data, []byte(frequentValue))] ^= 1
		return data
	})
	delete(e.expected, lost)
	salvaged := salvageWithout(t, fs, []string{"MANIFEST-*", "TABLES"})
	requireContents(t, salvaged, e.expected)
	require.NoError(t, salvaged.Close())

	e.openStore(fs)
	_, _, err := e.engine.Get(KeyspaceData, lost.Hash(), []byte(lost.Key()))
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = scanPages(t, e.engine, position.All(), PageOptions{})
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, e.engine.Rewrite(allData), ErrCorrupt)
	for _, interval := range []position.Interval{{End: lost}, {Start: lost.Successor(), End: position.End()}} {
		actual, err := scanPages(t, e.engine, interval, PageOptions{})
		require.NoError(t, err)
		requireEqualRecords(t, e.expected.selectRecords(interval, PageOptions{}), actual)
	}
}

func TestMatcherCacheEvictsOnlyIdleMatchers(t *testing.T) {
	var tables [3]*symbols.Table
	for i := range tables {
		var err error
		tables[i], err = symbols.ParseTable(fmt.Appendf(nil, "%08d", i))
		require.NoError(t, err)
	}
	cache := newMatcherCache(2 * matcherSize)
	hasMatcher := func(index int, elapsed time.Duration) bool {
		_, matcher := cache.findMatcher(tables[index], time.Unix(0, 0).Add(elapsed))
		return matcher != nil
	}
	require.True(t, hasMatcher(0, 0))
	require.True(t, hasMatcher(1, time.Second))
	require.False(t, hasMatcher(2, time.Second))
	require.True(t, hasMatcher(2, matcherIdleTimeout))
	require.False(t, hasMatcher(0, matcherIdleTimeout))
}
