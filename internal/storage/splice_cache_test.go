package storage

import (
	"bytes"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

func TestSpliceCacheKeepsItsBoundAndTheBlocksOfEveryReference(t *testing.T) {
	const cacheSize = 128 << 10
	rapid.Check(t, func(t *rapid.T) {
		cache, held := newSpliceCache(cacheSize), map[*splice][]byte{}
		for stamp, size := range rapid.SliceOfN(rapid.IntRange(0, 24<<10), 1, 60).Draw(t, "sizes") {
			key, blocks := spliceKey{blockIndex: rapid.IntRange(0, 20).Draw(t, "block")}, bytes.Repeat([]byte{byte(stamp)}, size)
			added := cache.newSplice(blocks)
			cache.add(key, uint64(stamp), added)
			require.Nil(t, cache.acquire(key, uint64(stamp+1)))
			if rapid.Bool().Draw(t, "isHeld") && added.getMemorySize() <= cacheSize/maxSpliceEntryDivisor {
				held[cache.acquire(key, uint64(stamp))] = blocks
			}
			added.Release()
			require.LessOrEqual(t, cache.size, int64(cacheSize))
		}
		for s, expected := range held {
			require.True(t, bytes.Equal(expected, s.blocks))
		}
	})
}

// scanViews reads every page with a new result of open, and knows the file's symbols if options.KnownCodes is not nil.
func scanViews(t require.TestingT, open func(position.Interval) (*View, error), options PageOptions) (all []page.Record) {
	for unread := position.All(); !unread.IsEmpty(); {
		view, err := open(unread)
		require.NoError(t, err)
		records, next := readView(t, view, options)
		all, unread.Start = append(all, records...), next
	}
	return all
}

func readView(t require.TestingT, view *View, options PageOptions) ([]page.Record, position.Position) {
	var knownTables []*symbols.Table
	if options.KnownCodes != nil {
		knownTables = learnFileSymbols(view, options.KnownCodes)
	}
	start := view.span.Interval.Start
	body, next, err := view.ReadAndClose(func(view *View) (*page.Body, position.Position, error) { return view.ReadPage(options) })
	require.NoError(t, err)
	records, err := decodeBody(body, position.Interval{Start: start, End: next}, knownTables...)
	require.NoError(t, err)
	return records, next
}

// Views and pins of different moments fill and use the cache in any order.
func TestCachedSplicesMatchTheModelOfEveryViewAndPin(t *testing.T) {
	source, sourceRecords := startSymbolStore(t, 1)
	snapshot := writeSnapshot(t, source, allData)
	var hitCount float64
	rapid.Check(t, func(t *rapid.T) {
		engine, expected, version := openEngine(t, vfs.NewMem()), maps.Clone(sourceRecords), uint64(1000)
		var pendingReads []func()
		defer func() {
			for _, read := range pendingReads {
				read()
			}
			hitCount += testutil.ToFloat64(engine.reader.metrics.cachedSplices)
			require.NoError(t, engine.Close())
		}()
		require.NoError(t, engine.Replace(Replacement{Clear: allData, Staged: stageSnapshot(t, engine, allData, snapshot)}))
		drawOptions := func(t *rapid.T) PageOptions {
			options := PageOptions{KeysOnly: rapid.IntRange(0, 3).Draw(t, "keysOnly") == 3, IsLocal: rapid.IntRange(0, 5).Draw(t, "isLocal") == 5}
			if rapid.Bool().Draw(t, "knowsSymbols") {
				options.KnownCodes = map[symbols.ID]symbols.Set{}
			}
			return options
		}
		openView := func(interval position.Interval) (*View, error) {
			return engine.OpenView(Span{Keyspace: KeyspaceData, Interval: interval})
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				batch := engine.NewBatch()
				for _, index := range rapid.SliceOfN(rapid.Uint64Range(0, 330), 1, 20).Draw(t, "indexes") {
					at := position.OfKey(photo.AppendKey(nil, index))
					if version++; version%4 == 0 {
						expected.delete(batch, at)
					} else {
						expected.put(batch, at, photo.AppendValue(nil, index, version), version)
					}
				}
				require.NoError(t, batch.Commit())
			},
			"scan": func(t *rapid.T) {
				options := drawOptions(t)
				requireEqualRecords(t, expected.selectRecords(position.All(), options), scanViews(t, openView, options))
			},
			"open view": func(*rapid.T) {
				view, err := openView(position.All())
				require.NoError(t, err)
				viewModel, options := maps.Clone(expected), drawOptions(t)
				pendingReads = append(pendingReads, func() {
					records, next := readView(t, view, options)
					requireEqualRecords(t, viewModel.selectRecords(position.Interval{Start: position.Start(), End: next}, options), records)
				})
			},
			"open pin": func(*rapid.T) {
				pin, err := engine.OpenPin(allData, 1)
				require.NoError(t, err)
				pinModel, options := maps.Clone(expected), drawOptions(t)
				read := func() {
					requireEqualRecords(t, pinModel.selectRecords(position.All(), options), scanViews(t, pin.OpenView, options))
				}
				pendingReads = append(pendingReads, read, read)
			},
			"read earlier moment": func(t *rapid.T) {
				if len(pendingReads) == 0 {
					t.Skip()
				}
				index := rapid.IntRange(0, len(pendingReads)-1).Draw(t, "index")
				read := pendingReads[index]
				pendingReads = slices.Delete(pendingReads, index, index+1)
				read()
			},
			"seal or rewrite": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "rewrites") {
					require.NoError(t, engine.Rewrite(Span{Keyspace: KeyspaceData, Interval: position.Segment(rapid.Uint64Range(0, 3).Draw(t, "part"), 4)}))
				} else {
					require.NoError(t, engine.compactor.startEpoch())
				}
			},
		})
	})
	require.Positive(t, hitCount)
}

// Each commit gives the same version to several keys, so a page with a stale splice has an old or a mixed version.
func TestPagesBesideConcurrentCommitsAreCurrentAndAtomic(t *testing.T) {
	const firstVersion, commitCount = 1000, 400
	engine, expected := startSymbolStore(t, 1)
	written := map[string]bool{}
	for i, at := range expected.listPositions() {
		written[at.Key()] = i%7 == 0
	}
	var committedVersion atomic.Uint64
	commit := func(version uint64) {
		batch := engine.NewBatch()
		for key, isWritten := range written {
			if isWritten {
				batch.Put(KeyspaceData, position.HashKey([]byte(key)), []byte(key), nil, version)
			}
		}
		assert.NoError(t, batch.Commit())
		committedVersion.Store(version)
	}
	commit(firstVersion)
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 3 {
		readers.Go(func() {
			for minVersion := uint64(0); minVersion < firstVersion+commitCount && !t.Failed(); {
				minVersion = committedVersion.Load()
				records, _, err := readPage(engine, position.All(), PageOptions{KeysOnly: true})
				records = slices.DeleteFunc(records, func(record page.Record) bool { return !written[string(record.Key)] })
				if assert.NoError(t, err) && assert.Greater(t, len(records), 1) {
					assert.GreaterOrEqual(t, records[0].Version, minVersion)
					assert.False(t, slices.ContainsFunc(records, func(record page.Record) bool { return record.Version != records[0].Version }))
				}
			}
		})
	}
	for version := range uint64(commitCount) {
		commit(firstVersion + version + 1)
		runtime.Gosched()
	}
}

// countCachedSplices verifies a scan, and returns how many of its blocks the cache has supplied.
func countCachedSplices(t *testing.T, engine *Engine, expected model, options PageOptions) float64 {
	options.KnownCodes = map[symbols.ID]symbols.Set{}
	before := testutil.ToFloat64(engine.reader.metrics.cachedSplices)
	actual, err := scanPages(t, engine, position.All(), options)
	require.NoError(t, err)
	requireEqualRecords(t, expected.selectRecords(position.All(), options), actual)
	return testutil.ToFloat64(engine.reader.metrics.cachedSplices) - before
}

// startStoreWithDeltas returns a store with a delta row in most blocks, and the position of a row in an inner block.
func startStoreWithDeltas(t *testing.T) (*Engine, model, position.Position) {
	engine, expected := startSymbolStore(t, 1)
	batch := engine.NewBatch()
	for index := uint64(0); index < 300; index += 3 {
		expected.put(batch, position.OfKey(photo.AppendKey(nil, index)), photo.AppendValue(nil, index, 2), 1000+index)
	}
	require.NoError(t, batch.Commit())
	return engine, expected, position.OfKey(photo.AppendKey(nil, 3))
}

func TestCachedSpliceIsUsedOnlyUntilARowOfItsBlockChanges(t *testing.T) {
	engine, expected, at := startStoreWithDeltas(t)
	require.Zero(t, countCachedSplices(t, engine, expected, PageOptions{}))
	blockCount := countCachedSplices(t, engine, expected, PageOptions{})
	require.Greater(t, blockCount, 10.0)
	batch := engine.NewBatch()
	for _, change := range []func(){
		func() { expected.put(batch, at, []byte("first"), 2000) },
		func() { expected.put(batch, at, []byte("other"), 2000) },
		func() { expected.put(batch, at, []byte("other"), 2001) },
		func() { expected.delete(batch, at) },
	} {
		change()
		require.NoError(t, batch.Commit())
		require.Equal(t, blockCount-1, countCachedSplices(t, engine, expected, PageOptions{}))
	}
	require.Zero(t, countCachedSplices(t, engine, expected, PageOptions{IsLocal: true}))
}

func TestVerifiedPageReplacesDamagedSplices(t *testing.T) {
	engine, expected, _ := startStoreWithDeltas(t)
	countCachedSplices(t, engine, expected, PageOptions{})
	for _, element := range engine.reader.splices.elements {
		if blocks := element.Value.(*splice).blocks; len(blocks) > 0 {
			blocks[len(blocks)-1] ^= 1
		}
	}
	_, err := scanPages(t, engine, position.All(), PageOptions{KnownCodes: map[symbols.ID]symbols.Set{}})
	require.Error(t, err)
	require.Zero(t, countCachedSplices(t, engine, expected, PageOptions{Verify: true}))
	require.Positive(t, countCachedSplices(t, engine, expected, PageOptions{}))
}

func TestCachedSpliceIsNotUsedIfTheTableLacksItsCodes(t *testing.T) {
	engine, expected, _ := startStoreWithDeltas(t)
	countCachedSplices(t, engine, expected, PageOptions{})
	for _, element := range engine.reader.splices.elements {
		if s := element.Value.(*splice); !s.isClean {
			s.codes = &symbols.Set{0: 1} // Code 0 is a literal, which is in no table's set.
		}
	}
	require.Zero(t, countCachedSplices(t, engine, expected, PageOptions{}))
}
