package storage

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var allData = Span{Keyspace: KeyspaceData, Interval: position.All()}

const testDirectory = "node/storage"

// buildTestOptions selects small blocks and segments.
func buildTestOptions(fs vfs.FS) Options {
	sizes := map[testhook.Size]int64{testhook.DataBlockSize: 2 << 10, testhook.DataFileSize: 64 << 10, testhook.RewriteSize: 1 << 10}
	return Options{FS: fs, Directory: testDirectory, MemorySize: 32 << 20, Hooks: &testhook.Hooks{Sizes: sizes}}
}

func openEngine(t require.TestingT, fs vfs.FS) *Engine {
	engine, err := Open(buildTestOptions(fs))
	require.NoError(t, err)
	return engine
}

// startEngine opens an engine that closes when the test ends.
func startEngine(t testing.TB, fs vfs.FS) *Engine {
	engine := openEngine(t, fs)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine
}

// model is the expected contents of the data keyspace.
type model map[position.Position]page.Record

func (m model) put(batch *Batch, at position.Position, value []byte, version uint64) {
	key := []byte(at.Key())
	batch.Put(KeyspaceData, at.Hash(), key, value, version)
	m[at] = page.Record{Key: key, Value: value, Version: version}
}

func (m model) delete(batch *Batch, at position.Position) {
	batch.Delete(KeyspaceData, at.Hash(), []byte(at.Key()))
	delete(m, at)
}

func (m model) listPositions() []position.Position {
	return slices.SortedFunc(maps.Keys(m), position.Position.Compare)
}

// selectRecords returns what a scan of interval must return.
func (m model) selectRecords(interval position.Interval, options PageOptions) []page.Record {
	var records []page.Record
	for _, at := range m.listPositions() {
		if record := m[at]; interval.Contains(at) && bytes.HasPrefix(record.Key, options.Prefix) && bytes.Contains(record.Value, options.Contains) {
			if options.KeysOnly {
				record.Value = nil
			}
			records = append(records, record)
		}
	}
	return records
}

// loadRecords commits recordCount half-compressible records of about valueSize bytes.
func loadRecords(t require.TestingT, engine *Engine, recordCount, valueSize int, version uint64) model {
	expected := model{}
	random := rand.NewChaCha8([32]byte{byte(version)})
	batch := engine.NewBatch()
	for i := range recordCount {
		value := make([]byte, valueSize)
		_, _ = random.Read(value[:valueSize/2])
		expected.put(batch, position.OfKey(fmt.Appendf(nil, "key-%d", i)), value, version)
		if i%100 == 99 {
			require.NoError(t, batch.Commit())
		}
	}
	require.NoError(t, batch.Commit())
	return expected
}

func decodeBody(body *page.Body, interval position.Interval, knownTables ...*symbols.Table) ([]page.Record, error) {
	defer body.Release()
	encoded, err := body.Encode()
	if err != nil {
		return nil, err
	}
	if len(encoded) != body.Size() || len(encoded) > page.MaxBodySize {
		panic(fmt.Sprintf("body has %d bytes, and Size is %d", len(encoded), body.Size()))
	}
	return (&page.Decoder{KnownTables: knownTables}).Decode(encoded, interval)
}

// readPage acts as a client that has the symbols of the page's file if options.KnownCodes is not nil.
func readPage(engine *Engine, interval position.Interval, options PageOptions) ([]page.Record, position.Position, error) {
	view, err := engine.OpenView(Span{Keyspace: KeyspaceData, Interval: interval})
	if err != nil {
		return nil, position.Position{}, err
	}
	var knownTables []*symbols.Table
	if options.KnownCodes != nil {
		knownTables = learnFileSymbols(view, options.KnownCodes)
	}
	body, next, err := view.ReadPage(options)
	// Close repeats an error of ReadPage.
	_ = view.Close()
	if err != nil {
		return nil, next, err
	}
	records, err := decodeBody(body, position.Interval{Start: interval.Start, End: next}, knownTables...)
	return records, next, err
}

// learnFileSymbols sets knownCodes to those of the view's first file, which is the least that admits
// stored and cached blocks. It returns a table with no other symbol.
func learnFileSymbols(view *View, knownCodes map[symbols.ID]symbols.Set) []*symbols.Table {
	clear(knownCodes)
	file, reader := view.segments[0].file, view.reader.files.AcquireReader()
	defer reader.Release()
	if file == nil {
		return nil
	}
	if _, _, err := reader.Reset(file, position.All()); err != nil {
		return nil // ReadPage reports it.
	}
	table, codes := reader.GetTable()
	if table == nil {
		return nil
	}
	restricted, _, err := block.DecodeTable(block.AppendTable(nil, table, *codes))
	if err != nil {
		panic(err)
	}
	knownCodes[table.ID()] = *codes
	return []*symbols.Table{restricted}
}

// scanPages reads interval page by page, and checks the bounds of each page.
func scanPages(t require.TestingT, engine *Engine, interval position.Interval, options PageOptions) ([]page.Record, error) {
	var all []page.Record
	for !interval.IsEmpty() {
		records, next, err := readPage(engine, interval, options)
		if err != nil {
			return nil, err
		}
		require.True(t, interval.Start.Less(next) && !interval.End.Less(next), "next %v is outside %v", next, interval)
		if options.MaxRecords > 0 {
			require.LessOrEqual(t, len(records), options.MaxRecords)
		}
		if options.MaxBytes > 0 && len(records) > 1 {
			require.LessOrEqual(t, sumRecordBytes(records), options.MaxBytes)
		}
		all, interval.Start = append(all, records...), next
	}
	return all, nil
}

func sumRecordBytes(records []page.Record) (size int) {
	for _, record := range records {
		size += len(record.Key) + len(record.Value)
	}
	return size
}

func iterateView(view *View) (records []page.Record, err error) {
	err = view.Iterate(context.Background(), func(_ uint64, key, value []byte, version uint64) error {
		records = append(records, page.Record{Key: bytes.Clone(key), Value: bytes.Clone(value), Version: version})
		return nil
	})
	return records, err
}

func requireEqualRecords(t require.TestingT, expected, actual []page.Record) {
	require.Equal(t, len(expected), len(actual), "record count")
	for i := range expected {
		if !bytes.Equal(expected[i].Key, actual[i].Key) || !bytes.Equal(expected[i].Value, actual[i].Value) || expected[i].Version != actual[i].Version {
			require.Failf(t, "records differ", "index %d: expected %q at version %d, actual %q at version %d",
				i, expected[i].Key, expected[i].Version, actual[i].Key, actual[i].Version)
		}
	}
}

func requireContents(t require.TestingT, engine *Engine, expected model) {
	records := expected.selectRecords(position.All(), PageOptions{})
	for _, knownCodes := range []map[symbols.ID]symbols.Set{nil, {}} {
		actual, err := scanPages(t, engine, position.All(), PageOptions{KnownCodes: knownCodes})
		require.NoError(t, err)
		requireEqualRecords(t, records, actual)
	}
}

func writeSnapshot(t require.TestingT, engine *Engine, span Span) []byte {
	view, err := engine.OpenView(span)
	require.NoError(t, err)
	var stream bytes.Buffer
	require.NoError(t, view.WriteSnapshot(context.Background(), &stream))
	require.NoError(t, view.Close())
	return stream.Bytes()
}

func stageSnapshot(t require.TestingT, engine *Engine, span Span, stream []byte) *Staged {
	const trailer = "next message"
	reader := bytes.NewReader(append(slices.Clip(stream), trailer...))
	staged := engine.StageSnapshot(span)
	require.NoError(t, engine.ReceiveSnapshot(context.Background(), staged, SnapshotOrigin{}, reader))
	require.Equal(t, len(trailer), reader.Len(), "unread bytes")
	return staged
}

// moveToDisk takes every record out of the memtables.
func moveToDisk(t require.TestingT, engine *Engine) {
	require.NoError(t, engine.Flush())
}

// moveToFiles merges every delta into files.
func moveToFiles(t require.TestingT, engine *Engine) {
	require.NoError(t, engine.Rewrite(allData))
}

func listBlockFiles(t require.TestingT, engine *Engine) []string {
	names, err := engine.options.FS.List(engine.options.FS.PathJoin(engine.options.Directory, blockDirectory))
	require.NoError(t, err)
	return names
}

func listRowTables(t require.TestingT, engine *Engine) []string {
	names, err := engine.deltas.ListRowTables()
	require.NoError(t, err)
	return names
}

func isTablePath(path string) bool { return strings.HasSuffix(path, ".sst") }

// isRewriteDue reports whether maintenance would rewrite a segment under heavy writes.
func isRewriteDue(engine *Engine) bool {
	m := engine.newMaintainer()
	m.writeRate, m.space = compaction.RewriteBudget, engine.options.measureSpace()
	return len(m.buildPlan().rewrites) > 0
}

func countDeltaRows(t require.TestingT, engine *Engine) (rowCount int) {
	require.NoError(t, engine.deltas.VisitAllRows(func(deltastore.Generation, *block.Row) error {
		rowCount++
		return nil
	}))
	return rowCount
}

func sumStaleBytes(engine *Engine) (staleBytes int64) {
	for _, s := range engine.table.listSegments(allData) {
		staleBytes += s.computeStaleBytes()
	}
	return staleBytes
}
