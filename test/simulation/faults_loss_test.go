package simulation

import (
	"context"
	"time"

	"github.com/telwick/telwick/test/simulation/simdisk"
)

// loseDisk restarts m on disk, which lacks data that m has acknowledged.
func (i *injector) loseDisk(ctx context.Context, m *machine, disk *simdisk.Disk) {
	m.stopRandomly()
	m.replaceDisk(disk)
	i.waitDuringFault(ctx)
	m.start()
}

// watchRepair permits the next disk loss once m and all partitions have been healthy twice in a row.
// Other nodes may be down or outdated.
func (i *injector) watchRepair(ctx context.Context, m *machine) {
	i.goroutines.Go(func() {
		for healthyCount := 0; sleep(ctx, time.Second); {
			healthyCount++
			if i.checkHealth(ctx, m) != nil {
				healthyCount = 0
			} else if healthyCount == 2 {
				i.logger.Info("disk loss is repaired")
				i.hasUnrepairedLoss.Store(false)
				return
			}
		}
	})
}

func (i *injector) restoreOldDisk(ctx context.Context, m *machine) bool {
	if i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	backup := pick(i.random, *i.backups[m]...)
	sleep(ctx, drawDuration(i.random, time.Second))
	i.loseDisk(ctx, m, backup)
	i.watchRepair(ctx, m)
	return true
}

// restoreOldDiskInPartition builds the case that the fence exists for. Only m and one witness
// receive some writes. Then m forgets them, and can reach every node but the witness.
func (i *injector) restoreOldDiskInPartition(ctx context.Context, m *machine) bool {
	witness := pick(i.random, i.machines...)
	if witness == m || !i.networkMu.TryLock() {
		return false
	}
	defer i.networkMu.Unlock()
	if i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	backup := pick(i.random, *i.backups[m]...)
	i.blockBetween([]*machine{m, witness})
	sleep(ctx, 2*time.Second+drawDuration(i.random, 4*time.Second))
	m.crash(i.drawCrashKind())
	i.regroupNetwork([]*machine{witness})
	m.replaceDisk(backup)
	m.start()
	sleep(ctx, 6*time.Second)
	i.network.Heal()
	i.watchRepair(ctx, m)
	return true
}

func (i *injector) wipeDisk(ctx context.Context, m *machine) bool {
	if i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	i.loseDisk(ctx, m, m.newEmptyDisk())
	m.hasRebooted.Store(false)
	m.unconfirmedPartitionIDs.Clear()
	i.watchRepair(ctx, m)
	return true
}

// corruptDisk counts as a loss that is never repaired, because the damage can stay unnoticed.
func (i *injector) corruptDisk(ctx context.Context, m *machine) bool {
	if i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	i.hasCorruption.Store(true)
	m.distrustDisk()
	if i.random.IntN(2) == 0 {
		m.crash(i.drawCrashKind())
		defer m.start()
	}
	for range pick(i.random, 1, 3, 10) {
		path, offset := m.disk.FlipRandomBit(dataDirectory + "/v1")
		i.logger.Info("FAULT bit flip", "host", m.name, "path", path, "offset", offset)
	}
	i.waitDuringFault(ctx)
	return true
}
