// Package diskmonitor watches the disk under a data directory for stalled writes and low space.
//
// Pebble's vfs.WithDiskHealthChecks is not used: it does not watch files from OpenReadWrite, and it
// measures wall time, so it reports a process that was paused during a sync as a stall.
package diskmonitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	tickInterval = 250 * time.Millisecond
	// StallTimeout is how long one write or sync may take before the disk counts as stalled.
	StallTimeout = 10 * time.Second
	stallTicks   = uint64(StallTimeout / tickInterval)
	// The reserve is the space kept free for deletes, flushes and compactions: a share of the disk,
	// up to maxReserveSize.
	reserveDivisor = 5
	maxReserveSize = 1 << 30
)

// ErrStalled reports a write or sync that has not returned within StallTimeout.
var ErrStalled = errors.New("disk is stalled")

// Monitor watches one directory. Its methods are safe for concurrent use.
type Monitor struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger

	// tick counts the checks, and so stands still while the process is paused.
	tick atomic.Uint64
	// pendingCounts[t % len] counts the operations that started in tick t and have not returned.
	pendingCounts [stallTicks + 2]atomic.Int32
	isFull        atomic.Bool

	syncDuration                prometheus.Histogram
	writtenBytes                prometheus.Counter
	freeBytes, totalBytes, full prometheus.Gauge
}

// New returns a monitor that has measured the free space once. registerer may be nil.
func New(fs vfs.FS, directory string, registerer prometheus.Registerer, logger *slog.Logger) *Monitor {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	m := &Monitor{
		fs: fs, directory: directory, logger: logger,
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "telwick_disk_sync_duration_seconds", Help: "Duration of file syncs.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
		}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{Name: "telwick_disk_written_bytes_total", Help: "Bytes written to the data directory."}),
		freeBytes:    newGauge("telwick_disk_free_bytes", "Space available on the disk of the data directory."),
		totalBytes:   newGauge("telwick_disk_total_bytes", "Size of the disk of the data directory."),
		full:         newGauge("telwick_disk_full", "1 while the node refuses puts for lack of space."),
	}
	m.checkSpace()
	return m
}

// FS returns the file system whose writes and syncs the monitor watches.
func (m *Monitor) FS() vfs.FS { return watchedFS{m.fs, m} }

// IsFull reports whether the free space was below the reserve at the last check.
func (m *Monitor) IsFull() bool { return m.isFull.Load() }

// Run checks the disk until ctx ends. It calls onStall, which must not block, for each stall.
func (m *Monitor) Run(ctx context.Context, onStall func(error)) {
	// A stalled disk can block the query of free space, so the stall check has its own goroutine.
	go runEveryTick(ctx, m.checkSpace)
	runEveryTick(ctx, func() {
		tick := m.tick.Add(1)
		if tick > stallTicks && m.getPendingCount(tick-stallTicks-1).Load() > 0 {
			onStall(fmt.Errorf("%w: a write or sync under %s has taken more than %s", ErrStalled, m.directory, StallTimeout))
		}
	})
}

func runEveryTick(ctx context.Context, check func()) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			check()
		}
	}
}

func (m *Monitor) getPendingCount(tick uint64) *atomic.Int32 {
	return &m.pendingCounts[tick%uint64(len(m.pendingCounts))]
}

// beginOperation returns the counter that the caller decrements when its operation has returned.
func (m *Monitor) beginOperation() *atomic.Int32 {
	count := m.getPendingCount(m.tick.Load())
	count.Add(1)
	return count
}

func (m *Monitor) checkSpace() {
	usage, err := m.fs.GetDiskUsage(m.directory)
	if err != nil {
		return // An in-memory file system has no size, and a failing disk also fails its writes.
	}
	m.freeBytes.Set(float64(usage.AvailBytes))
	m.totalBytes.Set(float64(usage.TotalBytes))
	reserve := min(usage.TotalBytes/reserveDivisor, maxReserveSize)
	isFull := usage.AvailBytes < reserve
	if m.isFull.Swap(isFull) == isFull {
		return
	}
	if isFull {
		m.full.Set(1)
		m.logger.Error("disk is nearly full; refusing puts", "free_bytes", usage.AvailBytes, "reserve_bytes", reserve)
	} else {
		m.full.Set(0)
		m.logger.Info("disk has space again; accepting puts", "free_bytes", usage.AvailBytes)
	}
}
