// Package storage holds the records and replica metadata of one node.
//
// The engine knows nothing of partitions: callers name spans of the order, so a split touches no
// data. Commits are not synced, because the Raft log is the write-ahead log. A crash keeps a
// prefix of the commits, and Flush makes all of them durable.
//
// The engine divides each keyspace into segments of its own. A segment is an immutable file of
// compressed blocks (package blockfile) plus deltas of recent writes (package deltastore). A page
// sends the blocks that no delta touches without decoding them. Engine only connects these parts:
//
//   - segmentTable lists the segments, and changes atomically with their rows.
//   - recordReader opens views, and finds single records.
//   - rowEncoder compresses the values of new rows.
//   - ingester stores bulk writes as files.
//   - compactor rewrites and merges segments.
//   - purger bounds the time for which dead values stay on disk.
//   - maintainer runs the last two as package compaction decides, and limits the pins of cuts.
//
// docs/storage-format.md describes the stored bytes.
package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/internal/storage/keyspace"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

type (
	// Keyspace names one of the independent orders of keys.
	Keyspace = keyspace.ID
	// Span is an interval of one keyspace.
	Span = keyspace.Span
)

// The keyspaces.
const (
	KeyspaceSystem = keyspace.System
	KeyspaceData   = keyspace.Data
	keyspaceCount  = keyspace.Count
)

var (
	// ErrCorrupt classifies stored or streamed bytes that fail a checksum.
	ErrCorrupt = storeerr.ErrCorrupt
	// ErrUnreadableTable classifies an I/O error in a read of one of Pebble's tables.
	ErrUnreadableTable = storeerr.ErrUnreadableTable
	// ErrClosed reports the use of an engine after Close.
	ErrClosed = deltastore.ErrClosed
)

// The subdirectories of the store.
const (
	deltaDirectory = "pebble"
	blockDirectory = "blocks"
)

// Engine is the store of one node. It is safe for concurrent use.
type Engine struct {
	options Options
	sizes   compaction.Sizes

	deltas      *deltastore.Store
	files       *blockfile.Set
	table       *segmentTable
	reader      *recordReader
	ingester    *ingester
	compactor   *compactor
	purger      *purger
	staging     *stagingArea
	pins        *pinSet
	batchTarget batchTarget

	background sync.WaitGroup
	closeOnce  sync.Once
}

// Open opens the store in options.Directory, and creates it if it does not exist. It returns
// ErrCorrupt, and deletes nothing, if files of the store are missing or truncated.
func Open(options Options) (*Engine, error) {
	e, err := openParts(options, deltastore.Open)
	if err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", options.Directory, err)
	}
	e.deltas.Start()
	e.background.Go(e.newMaintainer().run)
	return e, nil
}

// openParts returns an engine that compacts and removes nothing.
func openParts(options Options, openDeltas func(deltastore.Options) (*deltastore.Store, error)) (*Engine, error) {
	options.setDefaults()
	e := &Engine{options: options, sizes: options.computeSizes(), pins: newPinSet()}
	names, err := options.FS.List(options.Directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	e.files = blockfile.NewSet(options.FS, options.FS.PathJoin(options.Directory, blockDirectory), options.MemorySize, options.MaxOpenFiles/2)
	unsyncedFiles := e.files.NewSyncQueue()
	deltaOptions := options.buildDeltaOptions(e.sizes)
	deltaOptions.BeforeFlush = unsyncedFiles.Sync
	// These directories are created after the database.
	deltaOptions.MustExist = slices.Contains(names, blockDirectory) || slices.Contains(names, QuarantineDirectory)
	e.deltas, err = openDeltas(deltaOptions)
	if err != nil {
		return nil, err
	}
	if err := e.loadState(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	if options.Scheduler != nil {
		options.Scheduler.PublishBacklog(e.deltas.Backlog.GetLevel)
	}
	metrics := registerMetrics(options.Metrics, e.table)
	e.pins.registerMetrics(options.Metrics)
	runner := sliceRunner{scheduler: options.Scheduler, deltas: e.deltas}
	e.reader = &recordReader{table: e.table, deltas: e.deltas, files: e.files, runner: runner, sizes: e.sizes, metrics: metrics}
	e.reader.splices = newSpliceCache(min(options.MemorySize/4, maxSpliceCacheSize))
	e.reader.maxSymbolValueSize = int(options.Hooks.GetSize(testhook.SymbolValueSize, block.MaxSymbolValueSize))
	e.purger.reader, e.pins.reader = e.reader, e.reader
	e.ingester = newIngester(e.reader, unsyncedFiles, &options, metrics)
	e.compactor = &compactor{
		table: e.table, deltas: e.deltas, files: e.files, reader: e.reader, sizes: e.sizes, metrics: metrics, hooks: options.Hooks, lock: chanlock.New(),
		getBallastSize: options.GetBallastSize,
	}
	encoder := &rowEncoder{reader: e.reader, matchers: newMatcherCache(options.MemorySize / 32)}
	e.batchTarget = batchTarget{
		deltas: e.deltas, table: e.table, reader: e.reader, ingester: e.ingester, encoder: encoder, writeTimes: &e.purger.writeTimes, writes: e.deltas.NewBatch(),
	}
	e.background.Go(func() { e.ingester.runSyncs(e.deltas) })
	return e, nil
}

// loadState reads the segment table, the purge schedule and the unfinished snapshots.
func (e *Engine) loadState() error {
	e.table = &segmentTable{deltas: e.deltas, files: e.files}
	e.staging = &stagingArea{table: e.table}
	e.purger = &purger{
		deltas: e.deltas, files: e.files, table: e.table, staging: e.staging, log: e.options.Log,
		getTime: e.options.Hooks.Now, getPurgeAfter: e.options.GetPurgeAfter, openTime: time.Now(),
	}
	e.table.onSpanEmptied, e.staging.onDiscard = e.purger.requestFinalPurge, e.purger.requestFinalPurge
	if err := e.table.load(); err != nil {
		return err
	}
	_, oldestEpoch := e.table.findMinEpochs()
	if err := e.deltas.LoadSymbols(oldestEpoch, e.table.loadSymbolTables); err != nil {
		return err
	}
	return errors.Join(e.staging.load(), e.files.OpenDirectory(), e.reserveMarkedNumbers(), e.purger.load())
}

func (e *Engine) newMaintainer() *maintainer {
	return &maintainer{
		options: &e.options, sizes: e.sizes, deltas: e.deltas, files: e.files, table: e.table,
		compactor: e.compactor, ingester: e.ingester, purger: e.purger, pins: e.pins,
	}
}

// Close stops background work. It does not flush. Views and bodies must be released first.
func (e *Engine) Close() (err error) {
	e.closeOnce.Do(func() {
		e.deltas.Stop()
		e.background.Wait()
		e.pins.closeSelected(func(*Pin) bool { return true })
		err = e.deltas.Close()
		e.files.Close()
	})
	return err
}

// NewBatch returns an empty batch, which is reusable after Commit.
func (e *Engine) NewBatch() *Batch { return &Batch{batchTarget: &e.batchTarget} }

// Flush makes every earlier commit durable.
func (e *Engine) Flush() error { return e.deltas.Flush() }

// OpenView captures span. It does no I/O.
func (e *Engine) OpenView(span Span) (*View, error) { return e.reader.openView(span) }

// Get returns a copy of the value of a record, and its version. The version is 0 if it is absent.
func (e *Engine) Get(keyspace Keyspace, hash uint64, key []byte) (value []byte, version uint64, err error) {
	var finder blockfile.Finder
	defer finder.Release()
	version, err = e.reader.findRecord(&finder, keyspace, hash, key, &value)
	if version == 0 {
		value = nil
	}
	return value, version, err
}

// LoadMetadata returns the metadata of every partition, by partition ID and name.
func (e *Engine) LoadMetadata() (map[uint64]map[string][]byte, error) { return e.deltas.LoadMetadata() }

// ReadDurableMetadata returns, by partition ID, the value of name that a crash would keep.
func (e *Engine) ReadDurableMetadata(name string) (map[uint64][]byte, error) {
	return e.deltas.ReadDurableMetadata(name)
}

// Rewrite merges every earlier write in span into files now. Maintenance does so by itself when it
// pays; tests and benchmarks call Rewrite to reach that state at a known time.
func (e *Engine) Rewrite(span Span) error { return e.compactor.rewriteSpan(span) }

// IsBacklogged reports that flushes or compactions are behind, well before Commit would stall.
func (e *Engine) IsBacklogged() bool {
	return e.deltas.Backlog.GetLevel() >= admission.BacklogSlowsWrites
}

// GetWriteRateLimit returns the bytes per second that callers should commit at most: +Inf without a
// backlog, and 0 just before Commit would stall.
func (e *Engine) GetWriteRateLimit() float64 { return e.deltas.Backlog.GetWriteRateLimit() }

// GetSmallWriteRateLimit is a finite GetWriteRateLimit for small writes, which is higher beside large values.
func (e *Engine) GetSmallWriteRateLimit() float64 { return e.deltas.Backlog.GetSmallWriteRateLimit() }

// EstimateReadShare returns the part of the memory for pinned blocks that one page or get can take, which may exceed 1.
// It is 0 unless recent writes have large values. Pages and gets each have an eighth of Options.MemorySize.
func (e *Engine) EstimateReadShare() float64 {
	return float64(e.deltas.EstimatePinnedSize()) / (float64(e.options.MemorySize) / 8)
}

// IsIngestionBacklogged reports that runs arrive faster than their files are synced and merged.
func (e *Engine) IsIngestionBacklogged() bool { return e.ingester.exceedsShare(0.5) }

// IsPurgingLastRecords reports whether the store may have just lost the last record of the data
// keyspace, and its files or the log's still hold values. A suspended snapshot counts too.
func (e *Engine) IsPurgingLastRecords() bool { return !e.staging.isEmpty() || e.purger.hasFinalPurge() }

// IsFinalPurgeDeferred reports whether the files may hold values of removed replicas although IsPurgingLastRecords is
// false: the store has been reopened, or had other records. Clearing the data keyspace then starts that purge.
func (e *Engine) IsFinalPurgeDeferred() bool {
	request := e.purger.finalPurge.Load()
	return request != nil && request.isDeferred
}

// IsPurged reports whether neither IsPurgingLastRecords nor IsFinalPurgeDeferred holds.
func (e *Engine) IsPurged() bool { return e.staging.isEmpty() && e.purger.finalPurge.Load() == nil }

// IsTemporary reports whether err is a lack of resources or an interruption, and so no sign of damage.
func IsTemporary(err error) bool { return storeerr.IsTemporary(err) }

// Exists reports whether directory holds a store that has been opened, intact or not.
func Exists(fs vfs.FS, directory string) (bool, error) {
	names, err := fs.List(fs.PathJoin(directory, deltaDirectory))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return len(names) > 0, err
}
