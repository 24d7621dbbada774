package simulation

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/test/simulation/simdisk"
)

// fault gets a reserved, running machine, and returns when the fault has ended and the machine runs
// again. It returns false if it could not inject the fault now.
type fault func(*injector, context.Context, *machine) bool

var faults = map[string]fault{
	"crash":            (*injector).crashMachine,
	"crash of all":     (*injector).crashAllMachines,
	"graceful restart": (*injector).restartMachine,
	"pause":            (*injector).pauseMachine,
	"slow step":        (*injector).slowOnePoint,
	"clock step":       (*injector).stepClock,
	"all clocks":       (*injector).stepAllClocks,

	"old disk":                             (*injector).restoreOldDisk,
	"old disk while the leader is cut off": (*injector).restoreOldDiskInPartition,
	"empty disk":                           (*injector).wipeDisk,
	"corrupt file":                         (*injector).corruptDisk,

	"wrong data directory":    (*injector).swapDataDirectory,
	"cloned disk":             (*injector).cloneMachine,
	"declared lost":           (*injector).declareLost,
	"live node declared lost": (*injector).declareLiveNodeLost,
	"decommission":            (*injector).decommission,
	"new latency target":      (*injector).changeLatencyTarget,

	"read errors":                       (*injector).failReads,
	"read errors beside a lagging node": (*injector).failReadsBesideLaggingNode,
	"write errors":                      (*injector).failWrites,
	"failed syncs":                      (*injector).failSyncs,
	"disk stall":                        (*injector).stallDisk,
	"slow disk":                         (*injector).slowDisk,
	"full disk":                         (*injector).fillDisk,
	"store backlog":                     (*injector).limitWriteRate,

	"network partition":    (*injector).partitionNetwork,
	"interrupted snapshot": (*injector).interruptSnapshot,
	"connection resets":    (*injector).resetConnections,
	"network bit flips":    (*injector).flipNetworkBits,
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
	backups map[*machine]*[]*simdisk.Disk
}

func newInjector(s *simulation) *injector {
	i := &injector{simulation: s, backups: map[*machine]*[]*simdisk.Disk{}}
	for _, m := range s.machines {
		i.backups[m] = &[]*simdisk.Disk{m.copyDisk()}
	}
	return i
}

// run injects faults until ctx ends, and returns when all have ended.
func (i *injector) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for sleep(ctx, drawDuration(i.random, 2*i.config.FaultInterval)) {
		name, m := pickWeighted(i.random, i.config.FaultWeights), pick(i.random, i.machines...)
		i.confirmReboots()
		running.Go(func() {
			if !m.reservation.TryLock() {
				return
			}
			defer m.reservation.Unlock()
			m.restartIfExited()
			i.takeBackup(m)
			i.logger.Info("FAULT "+name, "host", m.name)
			wasInjected := faults[name](i, ctx, m)
			m.faultEndTime = time.Now()
			i.logger.Info("FAULT "+name+" ended", "host", m.name, "was_injected", wasInjected)
			if wasInjected {
				i.count("fault: " + name)
			}
		})
	}
}

func (i *injector) takeBackup(m *machine) { *i.backups[m] = append(*i.backups[m], m.copyDisk()) }

// waitDuringFault sleeps for the length of a fault: often shorter than the cluster's timeouts,
// sometimes longer than all of them.
func (i *injector) waitDuringFault(ctx context.Context) {
	sleep(ctx, drawDuration(i.random, pick(i.random, 50*time.Millisecond, time.Second, 4*time.Second, i.config.MaxFaultDuration)))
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
	others, kind := i.reserveOthers(), i.drawCrashKind()
	var restarts sync.WaitGroup
	for _, m := range append(others, first) {
		m.crash(kind)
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
	pick(i.random, m.terminate, m.terminateAndReboot)()
	i.takeBackup(m)
	i.waitDuringFault(ctx)
	m.start()
	return true
}

func (i *injector) pauseMachine(ctx context.Context, m *machine) bool {
	m.process.pause()
	i.waitDuringFault(ctx)
	m.process.resume()
	return true
}

func (i *injector) slowOnePoint(ctx context.Context, m *machine) bool {
	m.process.slowPoint.Store(new(pick(i.random, testhook.ReadAfterBarrier, testhook.PageAfterView, testhook.SnapshotAfterView,
		testhook.BeforeReplace, testhook.AfterReplace, testhook.RewriteBeforeInstall)))
	i.waitDuringFault(ctx)
	m.process.slowPoint.Store(nil)
	return true
}

// interruptSnapshot waits until the machine has received a segment of a snapshot, and then resets its connections or restarts it.
func (i *injector) interruptSnapshot(ctx context.Context, m *machine) bool {
	deadline := time.Now().Add(5 * time.Second)
	for count := m.process.stagedSegmentCount.Load(); count == m.process.stagedSegmentCount.Load(); {
		if !sleep(ctx, 2*time.Millisecond) || time.Now().After(deadline) {
			return false
		}
	}
	i.network.ResetConnections(m.name)
	if i.random.IntN(2) == 0 {
		sleep(ctx, drawDuration(i.random, 500*time.Millisecond))
		m.crash(i.drawCrashKind())
		m.start()
	}
	return true
}

// stepClock is permanent: the node keeps its wrong clock.
func (i *injector) stepClock(_ context.Context, m *machine) bool {
	step := drawDuration(i.random, pick(i.random, 10*time.Second, time.Hour, 10_000*time.Hour))
	m.clockOffset.Store(int64(step) * pick[int64](i.random, -1, 1))
	return true
}

// stepAllClocks gives each machine a lasting offset: one that they share, and one of its own.
func (i *injector) stepAllClocks(context.Context, *machine) bool {
	drawOffset := func(limit time.Duration) int64 {
		return int64(drawDuration(i.random, limit)) * pick[int64](i.random, -1, 1)
	}
	sharedOffset, spread := drawOffset(pick(i.random, time.Millisecond, 10*time.Second, time.Hour)), pick(i.random, time.Millisecond, 2*time.Second, time.Minute)
	for _, m := range i.machines {
		m.clockOffset.Store(sharedOffset + drawOffset(spread))
	}
	return true
}

// changeLatencyTarget switches leaders between batching with a standby and syncing each write at once.
func (i *injector) changeLatencyTarget(ctx context.Context, _ *machine) bool {
	return i.admin.SetSetting(ctx, "write-latency-target", pickLatencyTarget(i.random)) == nil
}
