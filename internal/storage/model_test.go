package storage

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/position"
)

// Few hashes and short keys make collisions, overwrites and bounds inside a collision common.
var (
	hashGenerator = rapid.SampledFrom([]uint64{0, 1, 7, 1 << 32, 1 << 62, 1 << 63, 3 << 62, math.MaxUint64})
	keyGenerator  = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 1, 3)

	positionGenerator = rapid.Custom(func(t *rapid.T) position.Position {
		return position.New(hashGenerator.Draw(t, "hash"), keyGenerator.Draw(t, "key"))
	})
	boundGenerator = rapid.OneOf(positionGenerator, rapid.Just(position.Start()), rapid.Just(position.End()),
		rapid.Map(hashGenerator, func(hash uint64) position.Position { return position.New(hash, nil) }))
	intervalGenerator = rapid.Custom(func(t *rapid.T) position.Interval {
		a, b := boundGenerator.Draw(t, "a"), boundGenerator.Draw(t, "b")
		if a == b {
			return position.All()
		}
		return position.Interval{Start: position.Min(a, b), End: position.Max(a, b)}
	})
)

// engineMachine drives an engine and a model with the same operations.
type engineMachine struct {
	fs       *vfs.MemFS
	engine   *Engine
	expected model
	version  uint64
	// history holds the model after each commit that a crash may go back to, by version.
	history map[uint64]model
	// heldView was opened when the contents were heldModel.
	heldView  *View
	heldModel model
}

const testPartitionID = 9

func encodeVersion(version uint64) []byte { return position.New(version, nil).Encode() }

func (m *engineMachine) Write(t *rapid.T) {
	const photoSize = 1000
	batch := m.engine.NewBatch()
	m.version++
	for range rapid.IntRange(1, 40).Draw(t, "count") {
		at := positionGenerator.Draw(t, "position")
		actualVersion, err := batch.GetVersion(KeyspaceData, at.Hash(), []byte(at.Key()))
		require.NoError(t, err)
		require.Equal(t, m.expected[at].Version, actualVersion)
		if size := rapid.SampledFrom([]int{-1, 0, 3, 200, photoSize, photoSize, 5000}).Draw(t, "size"); size < 0 {
			m.expected.delete(batch, at)
		} else if size == photoSize {
			m.expected.put(batch, at, photo.AppendValue(nil, at.Hash()%300, m.version), m.version)
		} else {
			m.expected.put(batch, at, bytes.Repeat([]byte{byte(m.version)}, size), m.version)
		}
		batch.Put(KeyspaceSystem, at.Hash(), []byte(at.Key()), []byte("other keyspace"), m.version)
	}
	batch.SetMetadata(testPartitionID, "version", encodeVersion(m.version))
	require.NoError(t, batch.Commit())
	m.history[m.version] = maps.Clone(m.expected)
}

// installSymbolBlocks gives the store files with a symbol table, so that its rows are encoded.
func (m *engineMachine) installSymbolBlocks(t *rapid.T, snapshot []byte, records model) {
	require.NoError(t, m.engine.Replace(Replacement{Clear: allData, Staged: stageSnapshot(t, m.engine, allData, snapshot)}))
	require.NoError(t, m.engine.Flush())
	m.expected, m.history[0] = maps.Clone(records), records
}

// PutRun clears half of the intervals first, so that runs often become files.
func (m *engineMachine) PutRun(t *rapid.T) {
	span := Span{Keyspace: KeyspaceData, Interval: intervalGenerator.Draw(t, "interval")}
	if rapid.Bool().Draw(t, "clear") {
		m.replace(t, span, Span{})
	}
	positions := rapid.SliceOfNDistinct(positionGenerator, 20, 40, rapid.ID).Draw(t, "positions")
	positions = slices.DeleteFunc(positions, func(at position.Position) bool { return !span.Interval.Contains(at) })
	slices.SortFunc(positions, position.Position.Compare)
	ifAbsent := rapid.Bool().Draw(t, "ifAbsent")
	// Two runs with consecutive intervals leave segments to merge.
	for part := range slices.Chunk(positions, (len(positions)+2)/2) {
		run := Run{Span: span, FirstVersion: m.version + 1, IfAbsent: ifAbsent}
		if last := part[len(part)-1]; last != positions[len(positions)-1] {
			run.Span.Interval.End = last.Successor()
		}
		span.Interval.Start = run.Span.Interval.End
		batch := m.engine.NewBatch()
		m.expected.putRun(t, batch, run, part)
		m.version += uint64(len(part))
		batch.SetMetadata(testPartitionID, "version", encodeVersion(m.version))
		require.NoError(t, batch.Commit())
		m.history[m.version] = maps.Clone(m.expected)
	}
}

func describeSegments(segments []*segment) (descriptions []compaction.Segment) {
	for _, s := range segments {
		descriptions = append(descriptions, s.describe())
	}
	return descriptions
}

// Merge may write between planning a merge and running it.
func (m *engineMachine) Merge(t *rapid.T) {
	segments := m.engine.table.listSegments(allData)
	for _, merge := range compaction.PlanMerges(describeSegments(segments), m.engine.sizes, time.Now().Add(compaction.MergeDelay)) {
		if rapid.Bool().Draw(t, "write") {
			m.Write(t)
		}
		if err := m.engine.compactor.mergeSegments(segments[merge.First:merge.Limit]); !errors.Is(err, errSegmentChanged) {
			require.NoError(t, err)
		}
	}
}

func (m *engineMachine) Get(t *rapid.T) {
	at := positionGenerator.Draw(t, "position")
	value, version, err := m.engine.Get(KeyspaceData, at.Hash(), []byte(at.Key()))
	require.NoError(t, err)
	require.Equal(t, m.expected[at].Version, version)
	require.Equal(t, string(m.expected[at].Value), string(value))
	value, _, err = m.engine.Get(KeyspaceSystem, at.Hash(), []byte(at.Key()))
	require.NoError(t, err)
	require.Contains(t, []string{"", "other keyspace"}, string(value))
}

func (m *engineMachine) Scan(t *rapid.T) {
	interval := intervalGenerator.Draw(t, "interval")
	options := PageOptions{
		Prefix:     []byte(rapid.SampledFrom([]string{"", "", "", "", "a", "\xffb"}).Draw(t, "prefix")),
		KeysOnly:   rapid.IntRange(0, 3).Draw(t, "keysOnly") == 3,
		Verify:     rapid.Bool().Draw(t, "verify"),
		MaxRecords: rapid.SampledFrom([]int{0, 0, 0, 1, 2, 7, 50, minBlockPageRecords}).Draw(t, "maxRecords"),
		MaxBytes:   rapid.SampledFrom([]int{0, 0, 0, 1, 6000, 12_000, 50_000}).Draw(t, "maxBytes"),

		IsLocal: rapid.Bool().Draw(t, "isLocal"),
	}
	if rapid.IntRange(0, 4).Draw(t, "hasFilter") == 4 {
		options.Contains = []byte(rapid.SampledFrom([]string{`"flash":true`, `"visibility":"public","legal_hold":false`, "\x02\x02\x02\x02"}).Draw(t, "contains"))
	}
	if rapid.Bool().Draw(t, "knowsSymbols") {
		options.KnownCodes = map[symbols.ID]symbols.Set{}
	}
	actual, err := scanPages(t, m.engine, interval, options)
	require.NoError(t, err)
	requireEqualRecords(t, m.expected.selectRecords(interval, options), actual)
}

func (m *engineMachine) FindMedian(t *rapid.T) {
	interval := intervalGenerator.Draw(t, "interval")
	view, err := m.engine.OpenView(Span{Keyspace: KeyspaceData, Interval: interval})
	require.NoError(t, err)
	median, isFound, err := view.FindMedian()
	require.NoError(t, err)
	require.NoError(t, view.Close())
	require.Equal(t, len(m.expected.selectRecords(interval, PageOptions{})) >= 2, isFound)
	if isFound {
		require.NotEmpty(t, m.expected.selectRecords(position.Interval{Start: interval.Start, End: median}, PageOptions{}))
		require.NotEmpty(t, m.expected.selectRecords(position.Interval{Start: median, End: interval.End}, PageOptions{}))
	}
}

func (m *engineMachine) MoveToDisk(t *rapid.T) { moveToDisk(t, m.engine) }

func (m *engineMachine) Rewrite(t *rapid.T) {
	require.NoError(t, m.engine.Rewrite(Span{Keyspace: KeyspaceData, Interval: intervalGenerator.Draw(t, "interval")}))
}

// Freeze leaves a segment as an interrupted rewrite does.
func (m *engineMachine) Freeze(t *rapid.T) {
	segments := m.engine.table.listSegments(allData)
	_, err := m.engine.compactor.freezeDelta(segments[rapid.IntRange(0, 100).Draw(t, "segment")%len(segments)])
	if !errors.Is(err, errSegmentChanged) {
		require.NoError(t, err)
	}
}

func (m *engineMachine) BuildFilters(t *rapid.T) {
	for _, s := range m.engine.table.listSegments(allData) {
		if err := m.engine.reader.buildFilters(s); !errors.Is(err, errSegmentChanged) {
			require.NoError(t, err)
		}
	}
}

func (m *engineMachine) DropFilters(t *rapid.T) {
	budget := filterBudget{remainingBytes: rapid.Int64Range(0, 4000).Draw(t, "budget")}
	for _, s := range m.engine.table.listSegments(allData) {
		budget.admitFilters(s)
	}
}

func (m *engineMachine) StartEpoch(t *rapid.T) { require.NoError(t, m.engine.compactor.startEpoch()) }

func dropUnusedEpochs(t require.TestingT, engine *Engine) {
	_, err := engine.table.dropUnusedEpochs(0)
	require.NoError(t, err)
}

func (m *engineMachine) Reclaim(t *rapid.T) {
	dropUnusedEpochs(t, m.engine)
	require.NoError(t, m.engine.table.mergeEmptySegments())
	require.NoError(t, m.engine.table.flushAndReleaseFiles())
	require.NoError(t, m.engine.files.RemoveUnreferenced())
}

// Replace clears an interval, and may install a snapshot of a part of it.
func (m *engineMachine) Replace(t *rapid.T) {
	cleared := Span{Keyspace: KeyspaceData, Interval: intervalGenerator.Draw(t, "cleared")}
	installed := Span{Keyspace: KeyspaceData, Interval: cleared.Interval.Intersect(intervalGenerator.Draw(t, "installed"))}
	m.replace(t, cleared, installed)
}

func (m *engineMachine) replace(t *rapid.T, cleared, installed Span) {
	m.version++
	replacement := Replacement{Clear: cleared, PartitionID: testPartitionID, Metadata: map[string][]byte{"version": encodeVersion(m.version)}}
	if !installed.Interval.IsEmpty() {
		replacement.Staged = stageSnapshot(t, m.engine, installed, writeSnapshot(t, m.engine, installed))
		if rapid.Bool().Draw(t, "endStagedEpoch") {
			m.StartEpoch(t)
			moveToFiles(t, m.engine)
			dropUnusedEpochs(t, m.engine)
		}
		// The installation must undo this write.
		batch := m.engine.NewBatch()
		batch.Put(KeyspaceData, installed.Interval.Start.Hash(), []byte(installed.Interval.Start.Key()), nil, m.version)
		require.NoError(t, batch.Commit())
	}
	require.NoError(t, m.engine.Replace(replacement))
	maps.DeleteFunc(m.expected, func(at position.Position, _ page.Record) bool {
		return cleared.Interval.Contains(at) && !installed.Interval.Contains(at)
	})
	m.history = map[uint64]model{m.version: maps.Clone(m.expected)}
}

// SwapView checks that the held view has not changed, and opens the next one.
func (m *engineMachine) SwapView(t *rapid.T) {
	m.releaseView(t)
	var err error
	m.heldView, err = m.engine.OpenView(allData)
	require.NoError(t, err)
	m.heldModel = maps.Clone(m.expected)
}

func (m *engineMachine) releaseView(t *rapid.T) {
	if m.heldView == nil {
		return
	}
	view := m.heldView
	m.heldView = nil
	defer view.Close()
	actual, err := iterateView(view)
	require.NoError(t, err)
	requireEqualRecords(t, m.heldModel.selectRecords(position.All(), PageOptions{}), actual)
}

// Crash must keep a prefix of the commits that includes the durable ones.
func (m *engineMachine) Crash(t *rapid.T) {
	m.releaseView(t)
	if rapid.Bool().Draw(t, "flush") {
		require.NoError(t, m.engine.Flush())
		m.history = map[uint64]model{m.version: m.history[m.version]}
	}
	durable, err := m.engine.ReadDurableMetadata("version")
	require.NoError(t, err)
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, m.engine.Close())
	m.engine = openEngine(t, m.fs)

	metadata, err := m.engine.LoadMetadata()
	require.NoError(t, err)
	stored := metadata[testPartitionID]["version"]
	require.GreaterOrEqual(t, string(stored), string(durable[testPartitionID]))
	m.version = 0
	if stored != nil {
		decoded, err := position.Decode(stored)
		require.NoError(t, err)
		m.version = decoded.Hash()
	}
	require.Contains(t, m.history, m.version)
	m.expected = maps.Clone(m.history[m.version])
	m.history = map[uint64]model{m.version: m.history[m.version]}
	requireContents(t, m.engine, m.expected)
}

func (m *engineMachine) Check(t *rapid.T) {
	table := m.engine.table
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	var expected segmentTotals
	expected.addSegments(1, slices.Concat(table.segments[:]...)...)
	require.Equal(t, expected, table.totals)
}

func TestEngineMatchesModel(t *testing.T) {
	source, sourceRecords := startSymbolStore(t, 1)
	snapshot := writeSnapshot(t, source, allData)
	rapid.Check(t, func(t *rapid.T) {
		m := &engineMachine{fs: vfs.NewCrashableMem(), expected: model{}, history: map[uint64]model{0: {}}}
		m.engine = openEngine(t, m.fs)
		defer func() {
			m.releaseView(t)
			require.NoError(t, m.engine.Close())
		}()
		if rapid.Bool().Draw(t, "hasSymbolBlocks") {
			m.installSymbolBlocks(t, snapshot, sourceRecords)
		}
		t.Repeat(rapid.StateMachineActions(m))
		requireContents(t, m.engine, m.expected)
	})
}
