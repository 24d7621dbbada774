package storage

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

const (
	// maxFlushFailures is the number of consecutive failed flushes that fails the engine.
	maxFlushFailures = 10
	// maxBackgroundCorruptions is the number of checksum errors in background work that fails it.
	maxBackgroundCorruptions = 50
	// backgroundRetryDelay follows each failure of Pebble's background work.
	backgroundRetryDelay = 100 * time.Millisecond
	// tableWritesPerSlice blocks are as much work as rewriteSliceBytes.
	tableWritesPerSlice = rewriteSliceBytes / tableBlockSize
)

// health follows Pebble's background work without taking its locks.
type health struct {
	// committedBytes - flushedBytes approximates the size of all memtables.
	committedBytes, flushingBytes, flushedBytes atomic.Int64
	sublevelCount                               atomic.Int32
	flushFailureCount                           atomic.Int32
	tableWriteCount                             atomic.Uint32
	// backgroundCorruption is the last of corruptionCount checksum errors in background work.
	backgroundCorruption atomic.Pointer[error]
	corruptionCount      atomic.Int32
	hasBackgroundError   atomic.Bool
	failure              atomic.Pointer[error]
	// changed wakes monitorHealth after a flush or a compaction.
	changed wakeup.Signal
}

// IsBacklogged reports that flushes or compactions are behind, well before Commit would stall.
func (e *Engine) IsBacklogged() bool { return e.isBackloggedBy(1) }

// isBackloggedBy reports a backlog of more than the given share of the one that slows writes.
func (e *Engine) isBackloggedBy(share float64) bool {
	return e.countUnflushedMemtables() > share*stallMemtableCount/2 || float64(e.health.sublevelCount.Load()) > share*stallSublevelCount/2
}

// fail makes the engine unusable. Pebble's locks may be held.
func (e *Engine) fail(err error) {
	err = fmt.Errorf("storage failed: %w", storeerr.Classify(err))
	if e.health.failure.CompareAndSwap(nil, &err) {
		e.cancel(err)
		go e.options.OnFatal(err)
	}
}

// admitOperation precedes each file operation of Pebble.
func (e *Engine) admitOperation(operation errorfs.Op) error {
	// Pebble retries failed flushes, compactions and table statistics at once. Each of them soon
	// creates or reads a table, with no lock held.
	isTableAccess := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpFileReadAt
	if isTableAccess && isTablePath(operation.Path) && e.health.hasBackgroundError.Load() && e.health.hasBackgroundError.Swap(false) {
		time.Sleep(backgroundRetryDelay)
	}
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
		return nil
	}
	// A flush may make the segments of ingested files durable, and creates a table first.
	if operation.Kind == errorfs.OpCreate && isTablePath(operation.Path) {
		e.syncIngestedFiles()
	}
	// Pebble expects its Fatalf to end the process, and must not persist anything after it returns.
	if failure := e.health.failure.Load(); failure != nil {
		return *failure
	}
	// Pebble has no hook that paces both flushes and compactions, but holds no lock in these writes.
	isTableWrite := operation.Kind == errorfs.OpFileWrite && isTablePath(operation.Path)
	if !isTableWrite || e.options.Scheduler == nil {
		return nil
	}
	// One write can be a value of 1 MiB.
	e.options.Scheduler.YieldIfDue()
	if e.health.tableWriteCount.Add(1)%tableWritesPerSlice == 0 {
		// An error means shutdown, and the write then proceeds at once.
		_ = e.options.Scheduler.Yield(e.ctx, admission.ClassCompaction)
	}
	return nil
}

// countSublevels returns the depth of level 0. The tables of different epochs do not overlap, so
// those that wait for a compaction also count by their size.
func (e *Engine) countSublevels() int32 {
	return max(e.db.Metrics().Levels[0].Sublevels, int32(e.sumWaitingBytes()/e.sizes.memtable))
}

func (e *Engine) logFailure(message string, err error) {
	if err != nil && e.checkUsable() == nil {
		e.options.Logger.Warn(message, "error", err)
	}
}

func (e *Engine) monitorHealth() {
	for {
		e.health.sublevelCount.Store(e.countSublevels())
		// Pebble stops compacting around a corrupt table, or keeps reading it. Unless rebuilding its
		// replicas drops the table whole, flushes and then all writes stall.
		if cause := e.health.backgroundCorruption.Load(); cause != nil && (e.IsBacklogged() || e.health.corruptionCount.Load() >= maxBackgroundCorruptions) {
			e.fail(fmt.Errorf("background work: %w", *cause))
		}
		select {
		case <-e.health.changed:
		case <-e.ctx.Done():
			return
		}
	}
}

func (e *Engine) buildEventListener() *pebble.EventListener {
	h := &e.health
	return &pebble.EventListener{
		FlushBegin: func(pebble.FlushInfo) { h.flushingBytes.Store(h.committedBytes.Load()) },
		FlushEnd: func(info pebble.FlushInfo) {
			// Pebble reports a successful flush that writes no table with an unexported error.
			if info.Err == nil || info.Err.Error() == "pebble: empty table" {
				h.flushFailureCount.Store(0)
				h.flushedBytes.Store(h.flushingBytes.Load())
				h.changed.Notify()
			} else if h.flushFailureCount.Add(1) == maxFlushFailures {
				e.fail(fmt.Errorf("flush: %w", info.Err))
			}
		},
		CompactionEnd: func(pebble.CompactionInfo) { h.changed.Notify() },
		BackgroundError: func(err error) {
			h.hasBackgroundError.Store(true)
			if pebble.IsCorruptionError(err) {
				h.backgroundCorruption.Store(&err)
				h.corruptionCount.Add(1)
				h.changed.Notify()
			}
			if h.failure.Load() == nil {
				e.options.Logger.Warn("storage background work failed", "error", err)
			}
		},
		// The read that found the corruption fails with it. The default handler ends the process.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			e.options.Logger.Error("storage table is corrupt", "path", info.Path, "error", info.Details)
		},
	}
}

// databaseLogger adapts the engine's logger to Pebble.
type databaseLogger struct{ engine *Engine }

func (databaseLogger) Infof(string, ...any) {}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.engine.options.Logger.Error("storage error", "error", fmt.Sprintf(format, arguments...))
}

func (l databaseLogger) Fatalf(format string, arguments ...any) {
	l.engine.fail(fmt.Errorf("%s", fmt.Sprintf(format, arguments...)))
}
