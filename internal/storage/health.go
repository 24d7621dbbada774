package storage

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// maxFlushFailures is the number of consecutive failed flushes that fails the engine.
const maxFlushFailures = 10

// health follows Pebble's background work without taking its locks.
type health struct {
	// committedBytes - flushedBytes approximates the size of all memtables.
	committedBytes, flushingBytes, flushedBytes atomic.Int64
	sublevelCount                               atomic.Int32
	flushFailureCount                           atomic.Int32
	failure                                     atomic.Pointer[error]
	// changed wakes monitorHealth after a flush or a compaction.
	changed chan struct{}
}

func (h *health) signalChange() {
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

// IsBacklogged reports that flushes or compactions are behind, well before Commit would stall.
func (e *Engine) IsBacklogged() bool {
	unflushedBytes := e.health.committedBytes.Load() - e.health.flushedBytes.Load()
	return unflushedBytes > stallMemtableCount/2*e.getMemtableSize() || e.health.sublevelCount.Load() > stallSublevelCount/2
}

// fail makes the engine unusable. Pebble's locks may be held.
func (e *Engine) fail(err error) {
	err = fmt.Errorf("storage failed: %w", classifyError(err))
	if e.health.failure.CompareAndSwap(nil, &err) {
		e.cancel(err)
		go e.options.OnFatal(err)
	}
}

// refuseWriteAfterFailure freezes the disk once the engine has failed. Pebble expects its Fatalf
// to end the process, and must not persist anything after that call returns.
func (e *Engine) refuseWriteAfterFailure(operation errorfs.Op) error {
	failure := e.health.failure.Load()
	if failure == nil || operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
		return nil
	}
	return *failure
}

func (e *Engine) monitorHealth() {
	for {
		e.health.sublevelCount.Store(e.db.Metrics().Levels[0].Sublevels)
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
				h.signalChange()
			} else if h.flushFailureCount.Add(1) == maxFlushFailures {
				e.fail(fmt.Errorf("flush: %w", info.Err))
			}
		},
		CompactionEnd: func(pebble.CompactionInfo) { h.signalChange() },
		BackgroundError: func(err error) {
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
