package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	formatVersion = 1

	minMemtableSize = 4 << 20
	maxMemtableSize = 64 << 20
	// Pebble stalls writes at these thresholds. IsBacklogged reports half of them.
	stallMemtableCount = 6
	stallSublevelCount = 24

	tableBlockSize = 64 << 10
)

func (e *Engine) getMemtableSize() int64 {
	return min(max(e.options.MemorySize/16, minMemtableSize), maxMemtableSize)
}

func (e *Engine) buildDatabaseOptions() *pebble.Options {
	options := &pebble.Options{
		FS:         errorfs.Wrap(e.options.FS, errorfs.InjectorFunc(e.refuseWriteAfterFailure)),
		DisableWAL: true,
		// Pebble charges memtables to the cache.
		CacheSize:                   max(e.options.MemorySize/2, 3*minMemtableSize),
		MemTableSize:                uint64(e.getMemtableSize()),
		MemTableStopWritesThreshold: stallMemtableCount,
		L0StopWritesThreshold:       stallSublevelCount,
		LBaseMaxBytes:               8 * e.getMemtableSize(),
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Logger:                      databaseLogger{e},
		EventListener:               e.buildEventListener(),
	}
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.FileCacheShards = 1
	// Scans must not trigger compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0] = pebble.LevelOptions{BlockSize: tableBlockSize, FilterPolicy: bloom.FilterPolicy(10)}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.EnsureDefaults()
	return options
}

func (e *Engine) openDatabase() (err error) {
	e.health.changed = make(chan struct{}, 1)
	e.db, err = pebble.Open(e.options.FS.PathJoin(e.options.Directory, "pebble"), e.buildDatabaseOptions())
	return err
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
