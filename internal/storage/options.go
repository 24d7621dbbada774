package storage

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/internal/storage/deltastore"
)

const (
	defaultMemorySize   = 256 << 20
	defaultSegmentSize  = 48 << 20
	defaultMaxOpenFiles = 2048
	maxSpliceCacheSize  = 128 << 20
	minMemtableSize     = 4 << 20
	maxMemtableSize     = 64 << 20
)

// Options configures an Engine. Only Directory is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// MemorySize bounds caches, memtables and indexes, in bytes.
	MemorySize int64
	// MaxOpenFiles is divided among block files (a half), tables and unsynced runs (a quarter each).
	MaxOpenFiles int
	// Scheduler admits background work. If it is nil, that work runs at once.
	Scheduler *admission.Scheduler
	// GetPurgeAfter returns the time within which deleted and overwritten values leave the disk.
	// A Pin keeps them for up to GetMaxPinAge longer.
	GetPurgeAfter, GetMaxPinAge func() time.Duration
	Log                         WriteAheadLog
	// MarksQuarantinedRecords, unless nil, reports whether Quarantine may use jsonl.AppendQuarantinedRecord.
	MarksQuarantinedRecords func() bool
	// GetBallastSize returns the bytes that FS does not report as free, and releases when a write needs them.
	GetBallastSize func() uint64
	// OnFatal is called once, on its own goroutine, when the whole store becomes unusable.
	OnFatal func(error)
	// OnCorruption is called when background work finds a span corrupt or unreadable. It must not block.
	OnCorruption func(Span, error)
	Logger       *slog.Logger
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
	if o.MaxOpenFiles <= 0 {
		o.MaxOpenFiles = defaultMaxOpenFiles
	}
	if o.GetPurgeAfter == nil {
		o.GetPurgeAfter = func() time.Duration { return defaultPurgeAfter }
	}
	if o.GetMaxPinAge == nil {
		o.GetMaxPinAge = o.GetPurgeAfter
	}
	if o.GetBallastSize == nil {
		o.GetBallastSize = func() uint64 { return 0 }
	}
	if o.Log == nil {
		o.Log = absentLog{}
	}
	if o.OnFatal == nil {
		o.OnFatal = func(error) {}
	}
	if o.OnCorruption == nil {
		o.OnCorruption = func(Span, error) {}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
}

func (o *Options) measureSpace() compaction.DiskSpace {
	usage, err := o.FS.GetDiskUsage(o.Directory)
	if err != nil {
		return compaction.NewDiskSpace(0, 0)
	}
	return compaction.NewDiskSpace(usage.AvailBytes, usage.TotalBytes)
}

func (o *Options) computeSizes() compaction.Sizes {
	space := o.measureSpace()
	return compaction.Sizes{
		Block:      o.Hooks.GetSize(testhook.DataBlockSize, block.TargetSize),
		Segment:    o.Hooks.GetSize(testhook.DataFileSize, space.LimitSegmentSize(defaultSegmentSize)),
		Memtable:   o.Hooks.GetSize(testhook.MemtableSize, space.LimitMemtableSize(min(max(o.MemorySize/16, minMemtableSize), maxMemtableSize))),
		MinRewrite: o.Hooks.GetSize(testhook.RewriteSize, block.TargetSize/2),
	}
}

func (o *Options) buildDeltaOptions(sizes compaction.Sizes) deltastore.Options {
	return deltastore.Options{
		FS: o.FS, Directory: o.FS.PathJoin(o.Directory, deltaDirectory), Scheduler: o.Scheduler, OnFatal: o.OnFatal, Logger: o.Logger,
		MaxOpenTables: o.MaxOpenFiles / 4,
		// A quarter of the memory is for spliced blocks, and the rest for the record cache, block indexes and buffers.
		CacheSize: o.Hooks.GetSize(testhook.TableCacheSize, max(o.MemorySize/2, 3*minMemtableSize)), MemtableSize: sizes.Memtable,
	}
}
