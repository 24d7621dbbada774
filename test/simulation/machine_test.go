package simulation

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/simulation/invariant"
	"github.com/telwick/telwick/test/simulation/simdisk"
)

const maxSlowPointDelay = 6 * time.Second

// machine is a host and a disk, on which one process at a time runs a node. Only the goroutine
// that has reserved a machine changes it.
type machine struct {
	simulation    *simulation
	name, address string
	zone          string
	disk          *simdisk.Disk
	// diskID changes whenever the disk may have lost synced data.
	diskID          int64
	maySetDataAside atomic.Bool
	// hasRebooted is true from a reboot until the node has shown that its disk is current: see confirmReboots.
	hasRebooted atomic.Bool
	// unconfirmedPartitionIDs holds the partitions that existed when the last reboot was confirmed, and of which
	// no replica has passed its fence on this machine since. The right side of a missed split is one.
	unconfirmedPartitionIDs sync.Map
	// fences belongs to the last process. Unlike process, it may be read without the reservation.
	fences atomic.Pointer[fenceTracker]
	// faultEndTime is when the machine's last fault ended.
	faultEndTime time.Time
	// markers survives a process and a change of the disk, but not a power loss.
	markers *lineage.MemoryMarkers
	// isUptimeEnded lasts from a reboot until the next start, and startedDiskID is the diskID of the last start.
	isUptimeEnded bool
	startedDiskID int64
	// maxFeatureLevel is that of the binary of the next start.
	maxFeatureLevel feature.Level
	// process is nil while the machine is down.
	process     *process
	clockOffset atomic.Int64
	reservation sync.Mutex
}

// process is one server.Run. A goroutine cannot be killed, so a crash gives the machine a copy of
// the disk, cuts the process off from the network, and lets it shut down unobserved.
type process struct {
	simulation *simulation
	host       *simnet.Host
	invariants *invariant.Process
	fences     fenceTracker
	registry   *prometheus.Registry
	cancel     context.CancelFunc
	exited     chan struct{}
	isKilled   atomic.Bool
	// resumed is set during a pause, and closed at its end.
	resumed   atomic.Pointer[chan struct{}]
	diskFault atomic.Pointer[diskFault]
	// writeRateLimit is in bytes per second, or nil.
	writeRateLimit atomic.Pointer[float64]
	// slowPoint is delayed each time, by up to maxSlowPointDelay.
	slowPoint  atomic.Pointer[testhook.Point]
	breakpoint atomic.Pointer[breakpoint]
	// stagedSegmentCount counts the segments of snapshots that the process has received.
	stagedSegmentCount atomic.Int64
}

func newMachine(s *simulation, name, zone string) *machine {
	m := &machine{simulation: s, name: name, address: name + ":7400", zone: zone, diskID: s.lastDiskID.Add(1), markers: &lineage.MemoryMarkers{}}
	m.disk, m.maxFeatureLevel = m.newEmptyDisk(), feature.Newest
	return m
}

func (m *machine) start() {
	s := m.simulation
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{simulation: s, host: s.network.StartHost(m.name), registry: prometheus.NewRegistry(), cancel: cancel, exited: make(chan struct{})}
	m.process, p.invariants = p, s.invariants.StartProcess(m.name, m.diskID)
	m.fences.Store(&p.fences)
	logger := slog.New(processLogHandler{s.logger.Handler(), p}).With("host", m.name)
	if m.isUptimeEnded || m.startedDiskID != m.diskID {
		s.lastUptimeStart.Store(time.Now().UnixNano())
	}
	m.isUptimeEnded, m.startedDiskID = false, m.diskID
	maxFeatureLevel := uint32(m.maxFeatureLevel)
	config := server.Config{
		ClusterName:   cmp.Or(s.clusterID, "simulation"),
		DataDirectory: dataDirectory, Listen: m.address, Zone: m.zone, Join: listEndpoints(s.machines), Insecure: true, Memory: s.config.Memory,
		FS: p.wrapDisk(m.disk), Markers: m.markers, Network: p.host, Registry: p.registry, Logger: logger,
		Hooks: &testhook.Hooks{
			OnPoint: func(point testhook.Point) { p.delayAtPoint(m, point) }, OnReplicaStep: p.checkReplicaStep, OnLogReclaim: p.checkLogReclaim,
			Sizes: s.config.Sizes, WriteRateLimit: p.getWriteRateLimit,
			MaxFeatureLevel: func() uint32 { return maxFeatureLevel },
			ClockOffset:     func() time.Duration { return time.Duration(m.clockOffset.Load()) },
		},
	}
	s.goroutines.Go(func() {
		defer close(p.exited)
		defer p.invariants.End()
		if err := server.Run(ctx, config); err != nil {
			logger.Error("process exited", "error", err)
		}
	})
}

func (m *machine) hasWrongClock() bool { return m.clockOffset.Load() != 0 }

type crashKind int

const (
	// crashKill is SIGKILL: connections close, and the disk keeps every write.
	crashKill crashKind = iota
	// crashPowerLoss leaves connections silent, and drops some or all unsynced writes.
	crashPowerLoss
)

func (m *machine) crash(kind crashKind) {
	s, p := m.simulation, m.process
	if p == nil {
		return
	}
	s.logger.Info("FAULT crash", "host", m.name, "is_power_loss", kind == crashPowerLoss)
	p.invariants.End()
	if kind == crashPowerLoss {
		p.host.PowerOff()
		m.reboot(pick(s.random, 0, 0, 0.5))
	} else {
		p.host.Kill()
		m.markers = m.markers.Clone()
		m.disk = m.disk.CloneWithCache()
	}
	p.isKilled.Store(true)
	p.resume()
	m.collectCounters()
	p.cancel()
	m.process = nil
}

// terminate is SIGTERM.
func (m *machine) terminate() {
	m.simulation.logger.Info("FAULT terminate", "host", m.name)
	m.collectCounters()
	m.process.cancel()
	<-m.process.exited
	m.process.host.Kill()
	m.process = nil
}

// reboot keeps each unsynced write with probability keptShare. No process may use the disk.
func (m *machine) reboot(keptShare float64) {
	m.markers, m.disk = &lineage.MemoryMarkers{}, m.disk.CloneAfterPowerLoss(keptShare)
	m.hasRebooted.Store(true)
	m.isUptimeEnded = true
}

func (m *machine) kill() { m.crash(crashKill) }

func (m *machine) cutPower() { m.crash(crashPowerLoss) }

func (m *machine) terminateAndReboot() {
	m.terminate()
	m.simulation.logger.Info("FAULT reboot", "host", m.name)
	m.reboot(1)
}

func (m *machine) stopRandomly() {
	pick(m.simulation.random, m.terminate, m.terminateAndReboot, m.kill, m.cutPower, m.cutPower)()
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// restartIfExited does what a service manager does for a process that gave up.
func (m *machine) restartIfExited() {
	if m.process.hasExited() {
		m.simulation.count("process exits")
		m.crash(crashKill)
		m.start()
	}
}

func (p *process) checkReplicaStep(step testhook.ReplicaStep) {
	p.fences.recordStep(step)
	if err := p.invariants.CheckStep(step); err != nil {
		p.simulation.reportFailure("%v", err)
	}
}

func (p *process) checkLogReclaim(partitionID, discardedIndex, durableIndex uint64) {
	if err := p.invariants.CheckLogReclaim(partitionID, discardedIndex, durableIndex); err != nil {
		p.simulation.reportFailure("%v", err)
	}
}

// pause stops the event loop, the disk and the network of the process. Its other timers run on.
func (p *process) pause() {
	p.resumed.Store(new(make(chan struct{})))
	p.host.SetPaused(true)
}

func (p *process) resume() {
	if resumed := p.resumed.Swap(nil); resumed != nil {
		p.host.SetPaused(false)
		close(*resumed)
	}
}

func (p *process) getWriteRateLimit() float64 {
	if limit := p.writeRateLimit.Load(); limit != nil {
		return *limit
	}
	return math.Inf(1)
}

func (p *process) waitWhilePaused() {
	if resumed := p.resumed.Load(); resumed != nil {
		<-*resumed
	}
}

func (p *process) delayAtPoint(m *machine, point testhook.Point) {
	s := p.simulation
	p.waitWhilePaused()
	if stop := p.breakpoint.Load(); stop != nil && stop.point == point && p.breakpoint.CompareAndSwap(stop, nil) {
		close(stop.reachedSignal)
		<-stop.resumeSignal
	}
	if slowPoint := p.slowPoint.Load(); slowPoint != nil && *slowPoint == point && !p.isKilled.Load() {
		time.Sleep(drawDuration(s.random, maxSlowPointDelay))
		return
	}
	limit, oneIn := s.config.MaxPointDelay, 2
	switch point {
	case testhook.RewriteBeforeInstall:
		if s.timedCallCount.Load() > 0 {
			return
		}
	case testhook.LoopRound:
		limit, oneIn = limit/20, 200
	case testhook.ReadAfterBarrier, testhook.BeforeSizeEstimate:
		oneIn = 12
	case testhook.SnapshotAfterSegment:
		p.stagedSegmentCount.Add(1)
		return
	case testhook.BeforeCutStep:
		limit, oneIn = min(limit, maxCutStepDelay), 20
	case testhook.BeforeCutPause, testhook.BeforeCutResume:
		p.delayCutStep(m, point)
		return
	case testhook.PageAfterView:
		oneIn = 8
	}
	if s.random.IntN(oneIn) == 0 && !p.isKilled.Load() && !s.isTimed.Load() {
		time.Sleep(drawDuration(s.random, limit))
	}
}

// processLogHandler keeps a killed process out of the trace.
type processLogHandler struct {
	slog.Handler
	process *process
}

func (h processLogHandler) Enabled(context.Context, slog.Level) bool {
	return !h.process.isKilled.Load()
}

func (h processLogHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return processLogHandler{h.Handler.WithAttrs(attributes), h.process}
}
