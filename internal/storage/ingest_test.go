package storage

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// putRun adds a run with incompressible values at sorted positions to batch and to the model.
func (m model) putRun(t require.TestingT, batch *Batch, run Run, positions []position.Position) {
	encoder, random := block.Encoder{TargetSize: 2 << 10}, rand.NewChaCha8([32]byte{byte(run.FirstVersion)})
	var expectedSkipped []uint32
	for i, at := range positions {
		record := page.Record{Key: []byte(at.Key()), Value: make([]byte, 600), Version: run.FirstVersion + uint64(i)}
		_, _ = random.Read(record.Value)
		if !encoder.CanAdd(record.Key, record.Value) {
			run.Blocks, _ = encoder.Finish(run.Blocks)
		}
		encoder.Add(at.Hash(), record.Key, record.Value, 77)
		if run.IfAbsent && m[at].Version != 0 {
			expectedSkipped = append(expectedSkipped, uint32(i))
		} else {
			m[at] = record
		}
	}
	run.Blocks, _ = encoder.Finish(run.Blocks)
	skipped, err := batch.PutRun(run)
	require.NoError(t, err)
	require.Equal(t, expectedSkipped, skipped)
}

// commitRun commits a run of 8 records into one of 64 equal intervals.
func (m model) commitRun(t require.TestingT, engine *Engine, index uint64) {
	run := Run{Span: Span{Keyspace: KeyspaceData, Interval: position.Segment(index, 64)}, FirstVersion: 1 + 8*index}
	var positions []position.Position
	for i := range uint64(8) {
		positions = append(positions, position.New(run.Span.Interval.Start.Hash()+i/2, []byte{byte(i)}))
	}
	batch := engine.NewBatch()
	m.putRun(t, batch, run, positions)
	require.NoError(t, batch.Commit())
}

func TestRunsBecomeFilesThatMaintenanceMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, expected := startEngine(t, vfs.NewMem()), model{}
		for _, index := range rand.Perm(64) {
			expected.commitRun(t, engine, uint64(index))
		}
		require.Zero(t, countDeltaRows(t, engine))
		require.Len(t, engine.table.listSegments(allData), 64)
		requireContents(t, engine, expected)

		batch := engine.NewBatch()
		for _, at := range expected.listPositions()[4:12] {
			expected.put(batch, at, []byte("newer"), 1000)
		}
		require.NoError(t, batch.Commit())
		time.Sleep(2 * maxRetiredAge)
		require.LessOrEqual(t, len(listBlockFiles(t, engine)), 8)
		requireContents(t, engine, expected)
		require.Zero(t, countFailedGets(t, engine, expected, nil))
	})
}

// syncHookFS calls onSync before each sync of a block file. errorfs does not intercept SyncData.
type syncHookFS struct {
	vfs.FS
	onSync func() error
}

func newBlockSyncFS(fs vfs.FS, onSync func() error) vfs.FS { return syncHookFS{fs, onSync} }

func (fs syncHookFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, blockfile.Suffix) {
		return file, err
	}
	return syncHookFile{file, fs.onSync}, nil
}

type syncHookFile struct {
	vfs.File
	onSync func() error
}

func (f syncHookFile) SyncData() error {
	if err := f.onSync(); err != nil {
		return err
	}
	return f.File.SyncData()
}

func TestFlushWaitsForIngestedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, expected := vfs.NewCrashableMem(), model{}
		engine := startEngine(t, newBlockSyncFS(fs, func() error {
			time.Sleep(time.Second)
			return nil
		}))
		expected.commitRun(t, engine, 1)
		expected.commitRun(t, engine, 3)
		requireContents(t, startEngine(t, fs.CrashClone(vfs.CrashCloneCfg{})), model{})
		require.NoError(t, engine.Flush())
		requireContents(t, startEngine(t, fs.CrashClone(vfs.CrashCloneCfg{})), expected)
	})
}

func TestFailedSyncOfIngestedFileKeepsItsCommitOffTheDisk(t *testing.T) {
	fs := vfs.NewCrashableMem()
	engine := openEngine(t, newBlockSyncFS(fs, func() error { return errorfs.ErrInjected }))
	batch := engine.NewBatch()
	model{}.putRun(t, batch, Run{Span: allData, FirstVersion: 1}, []position.Position{position.New(1, []byte("a"))})
	require.ErrorIs(t, errors.Join(batch.Commit(), engine.Flush()), errorfs.ErrInjected)
	_ = engine.Close()
	requireContents(t, startEngine(t, fs.CrashClone(vfs.CrashCloneCfg{})), model{})
}

func TestRunIsStoredAsRowsIfItsFileCannotBeWritten(t *testing.T) {
	var isFailing atomic.Bool
	engine := startEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, blockfile.Suffix) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	expected := model{}
	isFailing.Store(true)
	expected.commitRun(t, engine, 0)
	require.Equal(t, len(expected), countDeltaRows(t, engine))
	isFailing.Store(false)
	expected.commitRun(t, engine, 1)
	requireContents(t, engine, expected)
}

func TestUnsyncedFilesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		engine, expected := startEngine(t, newBlockSyncFS(vfs.NewMem(), func() error {
			<-released
			return nil
		})), model{}
		batch := engine.NewBatch()
		for index := range uint64(maxUnsyncedFiles + 1) {
			require.Equal(t, index >= maxUnsyncedFiles/2, engine.IsIngestionBacklogged())
			span := Span{Keyspace: KeyspaceData, Interval: position.Segment(index, 1000)}
			expected.putRun(t, batch, Run{Span: span, FirstVersion: 1}, []position.Position{position.New(span.Interval.Start.Hash(), []byte("a"))})
			require.NoError(t, batch.Commit())
		}
		require.Equal(t, 1, countDeltaRows(t, engine))
		close(released)
		synctest.Wait()
		require.False(t, engine.IsIngestionBacklogged())
		requireContents(t, engine, expected)
	})
}

func TestBatchWithRunRefusesOtherRecords(t *testing.T) {
	engine := startEngine(t, vfs.NewMem())
	batch := engine.NewBatch()
	model{}.putRun(t, batch, Run{Span: allData, FirstVersion: 1}, []position.Position{position.New(1, []byte("a"))})
	batch.Put(KeyspaceData, 2, []byte("b"), nil, 2)
	require.ErrorIs(t, batch.Commit(), errBatchHasRun)
	requireContents(t, engine, model{})
}
