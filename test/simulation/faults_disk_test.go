package simulation

import (
	"context"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
)

// nearlyFullSize is the free space of a disk that is within its node's reserve, but fails no write.
const nearlyFullSize = 100 << 20

func (i *injector) applyDiskFault(ctx context.Context, m *machine, fault diskFault) bool {
	m.process.diskFault.Store(&fault)
	i.waitDuringFault(ctx)
	m.process.diskFault.Store(nil)
	m.restartIfExited()
	return true
}

func (i *injector) failReads(ctx context.Context, m *machine) bool {
	return i.applyDiskFault(ctx, m, diskFault{readErrorShare: pick(i.random, 0.01, 0.1, 1)})
}

// failReadsBesideLaggingNode damages replicas of m when only a node that lags can rebuild them.
func (i *injector) failReadsBesideLaggingNode(ctx context.Context, m *machine) bool {
	if !i.networkMu.TryLock() {
		return false
	}
	defer i.networkMu.Unlock()
	defer i.network.Heal()
	others := i.listOtherMachines(m)
	i.blockBetween(others[:1])
	sleep(ctx, drawDuration(i.random, pick(i.random, time.Second, 4*time.Second)))
	m.process.diskFault.Store(&diskFault{readErrorShare: pick(i.random, 0.1, 1)})
	sleep(ctx, drawDuration(i.random, 500*time.Millisecond))
	m.process.diskFault.Store(nil)
	i.regroupNetwork(others[1:2])
	m.process.slowPoint.Store(new(testhook.BeforeReplace))
	sleep(ctx, drawDuration(i.random, 2*maxSlowPointDelay))
	m.process.slowPoint.Store(nil)
	m.restartIfExited()
	return true
}

func (i *injector) failWrites(ctx context.Context, m *machine) bool {
	return i.applyDiskFault(ctx, m, diskFault{writeErrorShare: pick(i.random, 0.01, 0.1, 1)})
}

func (i *injector) slowDisk(ctx context.Context, m *machine) bool {
	return i.applyDiskFault(ctx, m, diskFault{syncDelay: pick[time.Duration](i.random, 80, 500) * time.Millisecond})
}

// failSyncs lets the node continue on pages that only the cache holds, and may then take them away.
func (i *injector) failSyncs(ctx context.Context, m *machine) bool {
	directory := dataDirectory + pick(i.random, "", "/v1/log", "/v1/log", "/v1/store", "/v1/member")
	// The next append stores a single failed page again, so a larger sync is the harder case.
	minPageCount, remainingCount := pick(i.random, 1, 2, 2), pick(i.random, 1, 1, 3)
	faultCtx, endFault := context.WithTimeout(ctx, i.config.MaxFaultDuration)
	defer endFault()
	m.disk.SetSyncFault(func(path string, dirtyPageCount int) bool {
		if remainingCount == 0 || dirtyPageCount < minPageCount || !strings.HasPrefix(path, directory) || i.random.IntN(2) == 0 {
			return false
		}
		i.logger.Info("FAULT sync fails", "host", m.name, "path", path)
		i.count("failed syncs")
		remainingCount--
		if remainingCount == 0 {
			endFault()
		}
		return true
	})
	<-faultCtx.Done()
	m.disk.SetSyncFault(nil)
	i.waitDuringFault(ctx)
	m.restartIfExited()
	switch i.random.IntN(3) {
	case 0:
		m.crash(crashPowerLoss)
		m.start()
	case 1:
		i.logger.Info("FAULT cache eviction", "host", m.name)
		m.disk.EvictCleanPages()
	}
	return true
}

func (i *injector) fillDisk(ctx context.Context, m *machine) bool {
	freeSize := pick[int64](i.random, nearlyFullSize, nearlyFullSize, 20<<10, 0)
	i.logger.Info("FAULT disk filled", "host", m.name, "free_size", freeSize)
	m.disk.Fill(freeSize)
	i.waitDuringFault(ctx)
	m.disk.ReleaseSpace()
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

func (i *injector) limitWriteRate(ctx context.Context, m *machine) bool {
	m.process.writeRateLimit.Store(new(pick[float64](i.random, 0, 300, 3000)))
	i.waitDuringFault(ctx)
	m.process.writeRateLimit.Store(nil)
	return true
}
