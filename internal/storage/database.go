package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/storage/deltastore"
)

const (
	formatVersion = 3

	minMemtableSize = 4 << 20
	maxMemtableSize = 64 << 20
	// Pebble stalls writes at these thresholds. IsBacklogged reports half of them.
	stallMemtableCount = 6
	stallSublevelCount = 48
	// partialMemtableCount allows for the memtable that Flush has ended early, and the one that it ends next.
	partialMemtableCount = 2
	// compactionSublevelCount flushes are merged into the earlier tables of their epoch at a time.
	compactionSublevelCount = 8

	tableBlockSize = 32 << 10
)

func (e *Engine) buildDatabaseOptions(compactions pebble.CompactionScheduler) *pebble.Options {
	options := &pebble.Options{
		FS:         absorbingFS{errorfs.Wrap(e.options.FS, errorfs.InjectorFunc(e.admitOperation)), e},
		DisableWAL: true,
		// Pebble charges memtables to the cache. The other half is for the record cache, block
		// indexes and buffers.
		CacheSize:                   e.options.Hooks.GetSize(testhook.TableCacheSize, max(e.options.MemorySize/2, 3*minMemtableSize)),
		MemTableSize:                uint64(e.sizes.memtable),
		MemTableStopWritesThreshold: stallMemtableCount + partialMemtableCount,
		L0StopWritesThreshold:       stallSublevelCount,
		// Pebble compacts at half of this threshold.
		L0CompactionThreshold: 2 * compactionSublevelCount,
		// Epochs do not overlap, so one level below level 0 holds them all.
		LBaseMaxBytes:      math.MaxInt64 / 2,
		FormatMajorVersion: pebble.FormatValueSeparation,
		Logger:             databaseLogger{e},
		EventListener:      e.buildEventListener(),
	}
	// The kernel's own readahead can put many MiB ahead of a sync of the log.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	options.Experimental.FileCacheShards = 1
	options.Experimental.SpanPolicyFunc = findTableLimit
	options.Experimental.CompactionScheduler = compactions
	// Scans must not trigger compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	// The filter of a table is built without a yield, so tables do not grow with their level.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(max(e.sizes.memtable/4, 1<<20), 8<<20)
	}
	options.Levels[0] = pebble.LevelOptions{BlockSize: tableBlockSize, FilterPolicy: yieldingFilterPolicy{bloom.FilterPolicy(10), e}}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.EnsureDefaults()
	e.yieldBeforeBlocks(options)
	return options
}

func (e *Engine) openDatabase() error {
	e.health.changed = wakeup.NewSignal()
	fs := e.options.FS
	directory := fs.PathJoin(e.options.Directory, "pebble")
	names, err := fs.List(e.options.Directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	// These directories are created after the database.
	mustExist := slices.Contains(names, "blocks") || slices.Contains(names, QuarantineDirectory)
	if e.databaseDirectory, err = deltastore.RecoverDirectory(fs, directory, mustExist); err != nil {
		return err
	}
	compactions := newGatedScheduler()
	e.db, err = pebble.Open(directory, e.buildDatabaseOptions(compactions))
	switch failure := e.checkUsable(); {
	case failure != nil && err == nil:
		err = errors.Join(failure, e.db.Close())
	case failure != nil:
		err = failure
	case err != nil:
		err = e.databaseDirectory.ClassifyOpenError(err, e.buildDatabaseOptions(newGatedScheduler()))
	default:
		compactions.open()
		return nil
	}
	return errors.Join(err, e.databaseDirectory.Close())
}

// With one compaction at a time, the default scheduler's timer has nothing to grant, and a failed
// Open would leak its goroutine.
func newGatedScheduler() *gatedScheduler {
	return &gatedScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// gatedScheduler starts no compaction before pebble.Open has succeeded. An Open that fails closes
// the file cache under a running compaction, which then panics.
type gatedScheduler struct {
	pebble.CompactionScheduler
	isOpen atomic.Bool
}

func (s *gatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

func (s *gatedScheduler) open() {
	s.isOpen.Store(true)
	// Returning a grant starts the compaction that was refused.
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}

// checkFormatVersion refuses a store of another format, and marks a new store.
func (e *Engine) checkFormatVersion() error {
	key := []byte{prefixFormat}
	stored, closer, err := e.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return e.db.Set(key, binary.AppendUvarint(nil, formatVersion), pebble.NoSync)
	}
	if err != nil {
		return err
	}
	version, _ := binary.Uvarint(stored)
	if err := closer.Close(); err != nil {
		return err
	}
	if version != formatVersion {
		return fmt.Errorf("storage format version %d is not supported: this release reads version %d", version, formatVersion)
	}
	return nil
}
