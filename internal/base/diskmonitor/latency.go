package diskmonitor

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
)

const (
	latencyWindowTicks = uint64(time.Second / tickInterval)
	// maxSyncDuration caps what one finished sync contributes, since it includes any pause of the process.
	maxSyncDuration = 500 * time.Millisecond
	// An idle log leaves the latency as it was, so one of minProbedLatency or more is measured again
	// in each tick, and a lower one after maxIdleTicks.
	minProbedLatency = 10 * time.Millisecond
	maxIdleTicks     = uint64(10 * time.Second / tickInterval)
	probeFileName    = "sync-probe"
)

// latencyMeter measures the syncs that writes wait for.
type latencyMeter struct {
	// pendingTick is 1 more than the tick in which the log's current sync started, or 0. probeTick is the same for a probe.
	pendingTick, probeTick atomic.Uint64
	// pendingStartTime is the nanoseconds from epoch to the start of the log's current sync, plus 1, or 0.
	pendingStartTime atomic.Int64
	epoch            time.Time
	// syncTime and syncCount only grow.
	syncTime, syncCount atomic.Int64
	// mean covers the last window that had a sync.
	mean atomic.Int64
	// idleTicks counts the ticks since the last sync.
	idleTicks atomic.Uint64
	// history holds syncTime and syncCount as of the last ticks. Only finishTick uses it.
	history [latencyWindowTicks]struct{ syncTime, syncCount int64 }
}

// TimeLogSync calls sync, which syncs the Raft log. A sync that had nothing to write says nothing
// about the disk. Calls must not overlap.
func (m *Monitor) TimeLogSync(sync func() (hasWritten bool, err error)) error {
	m.latency.pendingTick.Store(m.tick.Load() + 1)
	defer m.latency.pendingTick.Store(0)
	startTime := time.Now()
	m.latency.pendingStartTime.Store(int64(startTime.Sub(m.latency.epoch)) + 1)
	defer m.latency.pendingStartTime.Store(0)
	hasWritten, err := sync()
	if hasWritten {
		m.latency.recordSync(time.Since(startTime))
	}
	return err
}

// GetSyncLatency returns the mean duration of the last second's log syncs, or the time for which the
// current one or a probe has been pending if that is longer.
func (m *Monitor) GetSyncLatency() time.Duration {
	latency := time.Duration(m.latency.mean.Load())
	tick := m.tick.Load()
	for _, pendingTick := range [...]uint64{m.latency.pendingTick.Load(), m.latency.probeTick.Load()} {
		if pendingTick != 0 && tick > pendingTick {
			latency = max(latency, time.Duration(tick-pendingTick)*tickInterval)
		}
	}
	return latency
}

func (l *latencyMeter) recordSync(duration time.Duration) {
	l.syncTime.Add(int64(min(duration, maxSyncDuration)))
	l.syncCount.Add(1)
}

func (l *latencyMeter) finishTick(tick uint64) {
	oldest, previous := &l.history[tick%latencyWindowTicks], l.history[(tick-1)%latencyWindowTicks]
	syncCount, syncTime := l.syncCount.Load(), l.syncTime.Load()
	if syncCount > oldest.syncCount {
		l.mean.Store((syncTime - oldest.syncTime) / (syncCount - oldest.syncCount))
	}
	if syncCount == previous.syncCount {
		l.idleTicks.Add(1)
	} else {
		l.idleTicks.Store(0)
	}
	oldest.syncTime, oldest.syncCount = syncTime, syncCount
}

// probeLatency keeps a slow disk from looking healthy, or a recovered one slow, for lack of writes.
func (m *Monitor) probeLatency() {
	requiredTicks := maxIdleTicks
	if time.Duration(m.latency.mean.Load()) >= minProbedLatency {
		requiredTicks = 1
	}
	if m.latency.idleTicks.Load() < requiredTicks {
		return
	}
	m.latency.probeTick.Store(m.tick.Load() + 1)
	defer m.latency.probeTick.Store(0)
	file, err := m.fs.OpenReadWrite(m.fs.PathJoin(m.directory, probeFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return // A failing disk also fails the node's own writes.
	}
	defer file.Close()
	startTime := time.Now()
	_ = durable.WriteAt(file, []byte{0}, 0) // A failing disk also fails the node's own writes.
	m.latency.recordSync(time.Since(startTime))
}

// SyncSampler measures the syncs between two of its calls. It is not safe for concurrent use.
type SyncSampler struct {
	meter               *latencyMeter
	syncTime, syncCount int64
}

// NewSyncSampler returns a sampler of the log's syncs and of the probes.
func (m *Monitor) NewSyncSampler() *SyncSampler { return &SyncSampler{meter: &m.latency} }

// TakeLatency returns the mean duration of the syncs that have ended since the last call, or the age of the log's
// current sync if that is longer. Without either it returns false, and a short age counts as none.
func (s *SyncSampler) TakeLatency() (latency time.Duration, isMeasured bool) {
	syncCount, syncTime := s.meter.syncCount.Load(), s.meter.syncTime.Load()
	if isMeasured = syncCount > s.syncCount; isMeasured {
		latency = time.Duration((syncTime - s.syncTime) / (syncCount - s.syncCount))
	}
	s.syncCount, s.syncTime = syncCount, syncTime
	if startTime := s.meter.pendingStartTime.Load(); startTime != 0 {
		if age := time.Since(s.meter.epoch) - time.Duration(startTime); age >= minProbedLatency {
			return max(latency, age), true
		}
	}
	return latency, isMeasured
}
