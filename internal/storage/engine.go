// Package storage holds the records and replica metadata of one node.
//
// The engine knows nothing of partitions: callers name spans of the order, so a split touches no
// data. Commits are not synced, because the Raft log is the write-ahead log. A crash keeps a
// prefix of the commits, and Flush makes all of them durable.
//
// The engine divides each keyspace into segments of its own. A segment is an immutable file of
// compressed blocks plus deltas of recent writes in Pebble. A page is a range of the file, sent
// without decoding, plus the deltas. A background rewrite merges grown deltas into a new file.
// docs/storage-format.md describes the stored bytes.
package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// Keyspace names one of the independent orders of keys.
type Keyspace uint8

// The keyspaces.
const (
	KeyspaceSystem Keyspace = iota
	KeyspaceData
	keyspaceCount
)

// Span is an interval of one keyspace.
type Span struct {
	Keyspace Keyspace
	Interval position.Interval
}

// String formats the span for logs and error messages.
func (s Span) String() string { return fmt.Sprintf("keyspace %d %v", s.Keyspace, s.Interval) }

var (
	// ErrCorrupt classifies stored or streamed bytes that fail a checksum.
	ErrCorrupt = storeerr.ErrCorrupt
	// ErrClosed reports the use of an engine after Close.
	ErrClosed = errors.New("storage engine is closed")
)

const (
	maxIdleReadBufferSize = 4 << 20
	defaultMemorySize     = 256 << 20
	defaultSegmentSize    = 48 << 20
)

// Options configures an Engine. Only Directory is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// MemorySize bounds caches, memtables and indexes, in bytes.
	MemorySize int64
	// Scheduler admits background work. If it is nil, that work runs at once.
	Scheduler *admission.Scheduler
	// GetPurgeAfter returns the time within which deleted and overwritten values leave the disk.
	GetPurgeAfter func() time.Duration
	Log           WriteAheadLog
	// OnFatal is called once, on its own goroutine, when the whole store becomes unusable.
	OnFatal func(error)
	// OnDamage is called when background work finds a span corrupt. It must not block.
	OnDamage func(Span, error)
	Logger   *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// Hooks is nil outside tests.
	Hooks *testhook.Hooks
}

func (o *Options) setDefaults() {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.MemorySize <= 0 {
		o.MemorySize = defaultMemorySize
	}
	if o.GetPurgeAfter == nil {
		o.GetPurgeAfter = func() time.Duration { return defaultPurgeAfter }
	}
	if o.Log == nil {
		o.Log = absentLog{}
	}
	if o.OnFatal == nil {
		o.OnFatal = func(error) {}
	}
	if o.OnDamage == nil {
		o.OnDamage = func(Span, error) {}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
}

// sizes are the engine's size parameters, in uncompressed bytes.
type sizes struct {
	block, segment, memtable int64
	// minRewrite is the least stale size for which a segment is rewritten before it expires.
	minRewrite int64
}

func (o *Options) computeSizes() sizes {
	space := o.measureSpace()
	return sizes{
		block:      o.Hooks.GetSize(testhook.DataBlockSize, page.TargetBlockSize),
		segment:    o.Hooks.GetSize(testhook.DataFileSize, space.limitSize(defaultSegmentSize, segmentsPerReserve)),
		memtable:   o.Hooks.GetSize(testhook.MemtableSize, space.limitSize(min(max(o.MemorySize/16, minMemtableSize), maxMemtableSize), memtablesPerReserve)),
		minRewrite: o.Hooks.GetSize(testhook.RewriteSize, page.TargetBlockSize/2),
	}
}

// Engine is the store of one node. It is safe for concurrent use.
type Engine struct {
	// isSpaceLow is what maintenance last measured.
	isSpaceLow atomic.Bool

	options           Options
	sizes             sizes
	metrics           metrics
	db                *pebble.DB
	databaseDirectory *deltastore.Directory
	health            health
	// ctx ends when the engine fails or closes, with the reason as its cause.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	background sync.WaitGroup
	closeOnce  sync.Once

	// commitLock orders commits with changes of the table. It is a channel because its holder may
	// wait for a flush, which a mutex must not do under virtual time.
	commitLock chan struct{}
	// flushLock admits one Flush at a time, and guards finishedFlushCount.
	flushLock          chan struct{}
	startedFlushCount  atomic.Uint64
	finishedFlushCount uint64
	// writes is the memory that each Batch.Commit reuses. commitLock guards it.
	writes *pebble.Batch
	// tableMutex makes the table and a new Pebble iterator one consistent view. Changing the
	// table requires both locks, and reading it either.
	tableMutex     sync.RWMutex
	table          [keyspaceCount][]*segment
	lastGeneration atomic.Uint64
	// writtenBytes counts committed records, for the rewrite policy.
	writtenBytes atomic.Int64

	files        fileSet
	ingestion    ingestion
	compactor    epochCompactor
	purger       purger
	records      recordCache
	blockReaders sync.Pool
	// rewriteLock admits one rewrite at a time.
	rewriteLock chan struct{}
}

// Open opens the store in options.Directory, and creates it if it does not exist.
func Open(options Options) (*Engine, error) {
	options.setDefaults()
	e := &Engine{options: options, sizes: options.computeSizes(), commitLock: make(chan struct{}, 1), flushLock: make(chan struct{}, 1), rewriteLock: make(chan struct{}, 1)}
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.files = fileSet{fs: options.FS, directory: options.FS.PathJoin(options.Directory, "blocks"), byNumber: map[uint64]*blockFile{}}
	e.ingestion.initialize(e)
	e.purger.engine = e
	e.records = newRecordCache(options.MemorySize / 8)
	readBuffers := bufferpool.New(int(min(options.MemorySize/16, maxIdleReadBufferSize)))
	e.blockReaders.New = func() any { return &blockReader{decoder: page.BlockDecoder{Buffers: readBuffers}} }
	if err := e.openDatabase(); err != nil {
		e.cancel(ErrClosed)
		return nil, fmt.Errorf("open storage in %s: %w", options.Directory, storeerr.Classify(err))
	}
	for _, step := range []func() error{e.checkFormatVersion, e.loadTable, e.loadEpoch, e.dropStagedDeltas, e.openBlockDirectory, e.purger.load} {
		if err := step(); err != nil {
			return nil, errors.Join(fmt.Errorf("open storage in %s: %w", options.Directory, storeerr.Classify(err)), e.Close())
		}
	}
	e.writes = e.db.NewBatch()
	e.registerMetrics()
	e.background.Go(e.monitorHealth)
	e.background.Go(e.runMaintenance)
	e.background.Go(e.runEpochCompactions)
	e.background.Go(e.runIngestionSyncs)
	return e, nil
}

// Close stops background work. It does not flush. Views and bodies must be released first.
func (e *Engine) Close() (err error) {
	e.closeOnce.Do(func() {
		e.cancel(ErrClosed)
		e.background.Wait()
		e.syncIngestedFiles()
		err = errors.Join(e.db.Close(), e.databaseDirectory.Close(), e.files.closeAll())
	})
	return err
}

// checkUsable returns the reason why the engine has failed or closed, or nil.
func (e *Engine) checkUsable() error {
	if e.ctx.Err() == nil {
		return nil
	}
	return context.Cause(e.ctx)
}

// Flush makes every earlier commit durable.
func (e *Engine) Flush() error {
	if err := e.checkUsable(); err != nil {
		return err
	}
	// Each flush ends a memtable early, which counts in full toward Pebble's stall of all commits.
	// So one runs at a time, and those that wait share the next.
	earlierFlushCount := e.startedFlushCount.Load()
	defer acquireLock(e.flushLock)()
	if e.finishedFlushCount > earlierFlushCount {
		return e.checkUsable()
	}
	flushNumber := e.startedFlushCount.Add(1)
	// AsyncFlush can wait for an earlier flush while it holds the mutex that commits need.
	release := acquireLock(e.commitLock)
	flushed, err := e.db.AsyncFlush()
	release()
	if err != nil {
		return fmt.Errorf("flush: %w", err)
	}
	// Pebble retries a failed flush without end, so the wait also ends when the engine fails.
	select {
	case <-flushed:
		e.finishedFlushCount = flushNumber
	case <-e.ctx.Done():
	}
	return e.checkUsable()
}

// runSlice runs a short slice of background work. The control plane never waits for scans.
func (e *Engine) runSlice(ctx context.Context, keyspace Keyspace, class admission.Class, work func() error) error {
	if err := errors.Join(ctx.Err(), e.checkUsable()); err != nil {
		return err
	}
	if e.options.Scheduler == nil || keyspace == KeyspaceSystem {
		return work()
	}
	var workErr error
	if err := e.options.Scheduler.Run(ctx, class, func() { workErr = work() }); err != nil {
		return err
	}
	return workErr
}

// IsTemporary reports whether err is a lack of resources or an interruption, and so no sign of damage.
func IsTemporary(err error) bool { return storeerr.IsTemporary(err) }

// Exists reports whether directory holds a store that has been opened, intact or not.
func Exists(fs vfs.FS, directory string) (bool, error) {
	names, err := fs.List(fs.PathJoin(directory, "pebble"))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return len(names) > 0, err
}
