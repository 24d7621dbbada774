package simulation

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/protocol/simnet"
)

// fault is one kind of fault. inject gets a reserved, running machine, and returns when the fault
// has ended and the machine runs again. It returns false if it could not inject the fault now.
type fault struct {
	name   string
	inject func(*injector, context.Context, *machine) bool
}

var faults = []fault{
	{"crash", (*injector).crashMachine},
	{"crash of all", (*injector).crashAllMachines},
	{"graceful restart", (*injector).restartMachine},
	{"old disk", (*injector).restoreOldDisk},
	{"old disk while the leader is cut off", (*injector).restoreOldDiskInPartition},
	{"empty disk", (*injector).replaceDisk},
	{"declared lost", (*injector).declareLost},
	{"decommission", (*injector).decommission},
	{"corrupt file", (*injector).corruptDisk},
	{"disk errors", (*injector).failDiskOperations},
	{"disk stall", (*injector).stallDisk},
	{"full disk", (*injector).fillDisk},
	{"pause", (*injector).pauseMachine},
	{"clock step", (*injector).stepClock},
	{"network partition", (*injector).partitionNetwork},
	{"connection resets", (*injector).resetConnections},
	{"store backlog", (*injector).limitWriteRate},
}

// injector injects overlapping faults, but never a second disk loss before the first is repaired.
type injector struct {
	*simulation
	hasUnrepairedLoss atomic.Bool
	// hasCorruption means that a disk may have damage that nothing has read.
	hasCorruption atomic.Bool
	// networkMu reserves the network for one partition at a time.
	networkMu         sync.Mutex
	isDecommissioning atomic.Bool
	// backups holds earlier images of each machine's disk, guarded by the machine's reservation.
	backups map[*machine]*[]*vfs.MemFS
}

func newInjector(s *simulation) *injector {
	i := &injector{simulation: s, backups: map[*machine]*[]*vfs.MemFS{}}
	for _, m := range s.machines {
		i.backups[m] = &[]*vfs.MemFS{m.cloneDisk(vfs.CrashCloneCfg{})}
	}
	return i
}

// run injects faults until ctx ends, and returns when all have ended.
func (i *injector) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for sleep(ctx, drawDuration(i.random, 2*i.config.FaultInterval)) {
		name, m := pick(i.random, i.config.FaultNames...), pick(i.random, i.machines...)
		f := faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
		running.Go(func() {
			if !m.reservation.TryLock() {
				return
			}
			defer m.reservation.Unlock()
			m.restartIfExited()
			*i.backups[m] = append(*i.backups[m], m.cloneDisk(vfs.CrashCloneCfg{}))
			i.logger.Info("FAULT "+name, "host", m.name)
			wasInjected := f.inject(i, ctx, m)
			i.logger.Info("FAULT "+name+" ended", "host", m.name, "was_injected", wasInjected)
			if wasInjected {
				i.count("fault: " + name)
			}
		})
	}
}

// waitDuringFault sleeps for the length of a fault: often shorter than the cluster's timeouts,
// sometimes longer than all of them.
func (i *injector) waitDuringFault(ctx context.Context) {
	sleep(ctx, drawDuration(i.random, pick(i.random, 50*time.Millisecond, time.Second, 4*time.Second, 12*time.Second)))
}

func (i *injector) drawCrashKind() crashKind {
	return pick(i.random, crashKill, crashPowerLoss, crashPowerLoss)
}

func (i *injector) crashMachine(ctx context.Context, m *machine) bool {
	for isFirst := true; isFirst || i.random.IntN(4) == 0; isFirst = false {
		m.crash(i.drawCrashKind())
		i.waitDuringFault(ctx)
		m.start()
		// A further crash interrupts the recovery.
		sleep(ctx, drawDuration(i.random, 500*time.Millisecond))
	}
	return true
}

// reserveOthers reserves the machines that no other fault holds. The caller must unlock them.
func (i *injector) reserveOthers() (reserved []*machine) {
	for _, m := range i.machines {
		if m.reservation.TryLock() {
			reserved = append(reserved, m)
		}
	}
	return reserved
}

func (i *injector) crashAllMachines(ctx context.Context, first *machine) bool {
	others := i.reserveOthers()
	var restarts sync.WaitGroup
	for _, m := range append(others, first) {
		m.crash(crashPowerLoss)
		restarts.Go(func() {
			sleep(ctx, drawDuration(i.random, 2*time.Second))
			m.start()
			if m != first {
				m.reservation.Unlock()
			}
		})
	}
	restarts.Wait()
	return true
}

func (i *injector) restartMachine(ctx context.Context, m *machine) bool {
	m.terminate()
	i.waitDuringFault(ctx)
	m.start()
	return true
}

func (i *injector) failDiskOperations(ctx context.Context, m *machine) bool {
	share := pick(i.random, 0.01, 0.1, 1)
	m.process.diskFault.Store(pick(i.random, &diskFault{readErrorShare: share}, &diskFault{readErrorShare: share}, &diskFault{writeErrorShare: share}))
	i.waitDuringFault(ctx)
	m.process.diskFault.Store(nil)
	m.restartIfExited()
	return true
}

func (i *injector) stallDisk(_ context.Context, m *machine) bool {
	duration := drawDuration(i.random, pick(i.random, 2*time.Second, 14*time.Second))
	m.process.diskFault.Store(&diskFault{stallEnd: time.Now().Add(duration)})
	time.Sleep(duration)
	m.process.diskFault.Store(nil)
	return true
}

func (i *injector) fillDisk(ctx context.Context, m *machine) bool {
	m.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1<<30 - 1, AvailBytes: 1})
	i.waitDuringFault(ctx)
	m.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
	return true
}

func (i *injector) limitWriteRate(ctx context.Context, m *machine) bool {
	m.process.writeRateLimit.Store(new(pick[float64](i.random, 0, 300, 3000)))
	i.waitDuringFault(ctx)
	m.process.writeRateLimit.Store(nil)
	return true
}

func (i *injector) pauseMachine(ctx context.Context, m *machine) bool {
	m.process.pause()
	i.waitDuringFault(ctx)
	m.process.resume()
	return true
}

// stepClock is permanent: the node keeps its wrong clock.
func (i *injector) stepClock(_ context.Context, m *machine) bool {
	step := drawDuration(i.random, pick(i.random, 10*time.Second, time.Hour, 10_000*time.Hour))
	m.clockOffset.Store(int64(step) * pick[int64](i.random, -1, 1))
	return true
}

// blockBetween cuts side off from the other machines in both directions. Clients reach all.
func (i *injector) blockBetween(side []*machine) {
	for _, inside := range side {
		for _, outside := range i.machines {
			if !slices.Contains(side, outside) {
				i.blockLink(inside.name, outside.name)
				i.blockLink(outside.name, inside.name)
			}
		}
	}
}

func (i *injector) blockLink(from, to string) {
	i.logger.Info("FAULT block", "from", from, "to", to)
	i.network.Block(from, to)
}

func (i *injector) partitionNetwork(ctx context.Context, m *machine) bool {
	if !i.networkMu.TryLock() {
		return false
	}
	defer i.networkMu.Unlock()
	hosts := slices.Clone(clientHosts)
	for _, other := range i.machines {
		hosts = append(hosts, other.name)
	}
	switch shape := pick(i.random, "sides", "sides", "inbound", "outbound", "links"); shape {
	case "sides":
		i.blockBetween([]*machine{m, pick(i.random, m, pick(i.random, i.machines...))})
	case "links":
		for range hosts {
			i.blockLink(pick(i.random, hosts...), pick(i.random, hosts...))
		}
	default:
		for _, other := range hosts {
			if shape == "inbound" {
				i.blockLink(other, m.name)
			} else {
				i.blockLink(m.name, other)
			}
		}
	}
	i.waitDuringFault(ctx)
	i.network.Heal()
	return true
}

// resetConnections resets the connections of m, and then for a while any connection often.
func (i *injector) resetConnections(ctx context.Context, m *machine) bool {
	i.network.ResetConnections(m.name)
	base := i.config.Network
	i.network.SetConditions(simnet.Conditions{MinDelay: base.MinDelay, MaxDelay: base.MaxDelay, StallProbability: 0.02, MaxStall: 2 * time.Second, ResetProbability: 0.03})
	sleep(ctx, drawDuration(i.random, 3*time.Second))
	i.network.SetConditions(base)
	return true
}
