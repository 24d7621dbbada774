package deltastore

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

const (
	// maxFlushFailures is the number of consecutive failed flushes that fails the store.
	maxFlushFailures = 10
	// maxBackgroundCorruptions is the number of checksum or read errors in background work that fails it.
	maxBackgroundCorruptions = 50
	// backgroundRetryDelay follows each failure of Pebble's background work.
	backgroundRetryDelay = 100 * time.Millisecond
	// emptyFlushText is the unexported error of a successful flush that writes no table.
	emptyFlushText = "pebble: empty table"
)

// monitor follows Pebble's background work. It updates the backlog, and fails the store if the work
// keeps failing. It is also Pebble's logger.
type monitor struct {
	backlog *Backlog
	status  *status
	logger  *slog.Logger
	// changed wakes run after a flush or a compaction.
	changed wakeup.Signal
	// compactionFailures holds one error of a compaction until compactRange takes it.
	compactionFailures chan error

	flushingBytes, flushingLargeBytes atomic.Int64
	flushFailureCount                 atomic.Int32
	corruptTables                     corruptTableSet
	hasNewError                       atomic.Bool
}

func (m *monitor) run(measure func()) {
	for {
		measure()
		// Pebble stops compacting around a corrupt table, or keeps reading it. Unless rebuilding its
		// replicas drops the table whole, flushes and then all writes stall.
		if count, cause := m.corruptTables.countErrors(); count >= maxBackgroundCorruptions ||
			(count > 0 && m.backlog.GetLevel() >= admission.BacklogSlowsWrites) {
			m.status.fail(fmt.Errorf("background work: %w", cause))
		}
		select {
		case <-m.changed:
		case <-m.status.ctx.Done():
			return
		}
	}
}

// delayAfterError precedes each access to a table. Pebble retries failed flushes, compactions and
// table statistics at once, and each of them soon makes one.
func (m *monitor) delayAfterError() {
	if m.hasNewError.Load() && m.hasNewError.Swap(false) {
		time.Sleep(backgroundRetryDelay)
	}
}

func (m *monitor) buildEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		FlushBegin:      m.observeFlushStart,
		FlushEnd:        m.observeFlush,
		CompactionEnd:   m.observeCompaction,
		BackgroundError: m.observeError,
		// The read that found the corruption fails with it. The default handler ends the process.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			m.logger.Error("storage table is corrupt", "path", info.Path, "error", info.Details)
		},
	}
}

func (m *monitor) observeFlushStart(pebble.FlushInfo) {
	m.flushingBytes.Store(m.backlog.committedBytes.Load())
	m.flushingLargeBytes.Store(m.backlog.largeBytes.Load())
}

func (m *monitor) observeFlush(info pebble.FlushInfo) {
	if info.Err == nil || info.Err.Error() == emptyFlushText {
		m.flushFailureCount.Store(0)
		m.backlog.flushedBytes.Store(m.flushingBytes.Load())
		m.backlog.flushedLargeBytes.Store(m.flushingLargeBytes.Load())
		m.changed.Notify()
	} else if m.flushFailureCount.Add(1) == maxFlushFailures {
		m.status.fail(fmt.Errorf("flush: %w", info.Err))
	}
}

func (m *monitor) observeCompaction(info pebble.CompactionInfo) {
	m.changed.Notify()
	if info.Err == nil || errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		return
	}
	select {
	case m.compactionFailures <- info.Err:
	default:
	}
}

func (m *monitor) observeError(err error) {
	m.hasNewError.Store(true)
	if errors.Is(storeerr.Classify(err), storeerr.ErrCorrupt) || errors.Is(err, storeerr.ErrUnreadableTable) {
		m.corruptTables.addError(err)
		m.changed.Notify()
	}
	if m.status.getFailure() == nil {
		m.logger.Warn("storage background work failed", "error", err)
	}
}

func (*monitor) Infof(string, ...any) {}

func (m *monitor) Errorf(format string, arguments ...any) {
	m.logger.Error("storage error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf returns, although Pebble expects it to end the process. failStopFS then stops all writes.
func (m *monitor) Fatalf(format string, arguments ...any) {
	m.status.fail(fmt.Errorf(format, arguments...))
}
