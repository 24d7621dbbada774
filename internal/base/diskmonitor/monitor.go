// Package diskmonitor takes every measurement of the disk under a data directory: its space and the
// latency of its syncs, from which package health classifies the node. It also keeps the node from
// using the last bytes, and reports a disk that has stopped.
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

	"github.com/telwick/telwick/internal/base/blockingio"
	"github.com/telwick/telwick/internal/base/limits"
)

const (
	tickInterval = 250 * time.Millisecond
	// StallTimeout is how long one write or sync may take before the disk counts as stalled.
	StallTimeout = 10 * time.Second
	stallTicks   = uint64(StallTimeout / tickInterval)
)

// ErrStalled reports a write or sync that has not returned within StallTimeout.
var ErrStalled = errors.New("disk is stalled")

// Monitor watches one directory. Its methods are safe for concurrent use.
type Monitor struct {
	fs        vfs.FS
	directory string

	// tick counts the checks, and so stands still while the process is paused.
	tick atomic.Uint64
	// pendingCounts[t % len] counts the operations that started in tick t and have not returned.
	pendingCounts [stallTicks + 2]atomic.Int32
	latency       latencyMeter
	space         spaceGuard

	syncDuration prometheus.Histogram
	writtenBytes prometheus.Counter
}

// New returns a monitor that has measured the free space once. registerer may be nil.
func New(fs vfs.FS, directory string, registerer prometheus.Registerer, logger *slog.Logger) *Monitor {
	factory := promauto.With(registerer)
	m := &Monitor{
		fs: fs, directory: directory,
		space: spaceGuard{fs: fs, directory: directory, ballast: openBallast(fs, directory, logger)},
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "telwick_disk_sync_duration_seconds", Help: "Duration of file syncs.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
		}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{Name: "telwick_disk_written_bytes_total", Help: "Bytes written to the data directory."}),
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "telwick_disk_io_uring_writes_total", Help: "Syncs of the log that used io_uring."},
		func() float64 { return float64(blockingio.GetRingWriteCount()) })
	m.latency.epoch = time.Now()
	m.space.measure()
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("telwick_disk_free_bytes", "Space available on the disk of the data directory.", func() float64 { return float64(m.space.freeBytes.Load()) })
	addGauge("telwick_disk_total_bytes", "Size of the disk of the data directory.", func() float64 { return float64(m.space.totalBytes.Load()) })
	addGauge("telwick_disk_full", "1 while the free space is below the reserve.", func() float64 {
		if m.IsFull() {
			return 1
		}
		return 0
	})
	return m
}

// FS returns the file system whose writes and syncs the monitor watches.
func (m *Monitor) FS() vfs.FS { return watchedFS{m.fs, m} }

// IsFull reports whether the free space was below the reserve at the last check.
func (m *Monitor) IsFull() bool {
	totalBytes, freeBytes := m.GetSpace()
	return freeBytes < limits.ComputeDiskReserve(totalBytes)
}

// GetSpace returns the result of the last check. Both are 0 if the file system has no size.
// A lack of inodes lowers freeBytes.
func (m *Monitor) GetSpace() (totalBytes, freeBytes uint64) {
	return m.space.totalBytes.Load(), m.space.usableBytes.Load()
}

// GetBallastSize returns the bytes that writes to FS can use besides the free space.
func (m *Monitor) GetBallastSize() uint64 {
	return uint64(len(m.space.ballast.names)) * ballastFileSize
}

// Run checks the disk until ctx ends. It calls onStall, which must not block, for each stall.
func (m *Monitor) Run(ctx context.Context, onStall func(error)) {
	// A stalled disk can block the measurements, so the stall check has its own goroutine.
	go runEveryTick(ctx, func() {
		m.space.maintain()
		m.probeLatency()
	})
	runEveryTick(ctx, func() {
		tick := m.tick.Add(1)
		m.latency.finishTick(tick)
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
