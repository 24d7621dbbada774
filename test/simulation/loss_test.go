package simulation

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// loseDisk restarts m on disk, which lacks data that m has acknowledged.
func (i *injector) loseDisk(ctx context.Context, m *machine, disk *vfs.MemFS) {
	m.crash(i.drawCrashKind())
	m.disk = disk
	i.waitDuringFault(ctx)
	m.start()
}

// watchRepair permits the next disk loss once the cluster has been healthy twice in a row.
func (i *injector) watchRepair(ctx context.Context) {
	i.goroutines.Go(func() {
		for healthyCount := 0; sleep(ctx, time.Second); {
			if healthyCount++; i.checkHealth(ctx) != nil {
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
	i.loseDisk(ctx, m, backup.CrashClone(vfs.CrashCloneCfg{}))
	i.watchRepair(ctx)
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
	sleep(ctx, 4*time.Second)
	m.crash(crashPowerLoss)
	i.network.Heal()
	i.blockBetween([]*machine{witness})
	// Otherwise the writes in transit would reach the other nodes.
	i.network.ResetConnections(m.name)
	i.network.ResetConnections(witness.name)
	m.disk = backup.CrashClone(vfs.CrashCloneCfg{})
	m.start()
	sleep(ctx, 6*time.Second)
	i.network.Heal()
	i.watchRepair(ctx)
	return true
}

func (i *injector) replaceDisk(ctx context.Context, m *machine) bool {
	if i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	i.loseDisk(ctx, m, vfs.NewCrashableMem())
	i.watchRepair(ctx)
	return true
}

// findNodeID returns the ID under which m is up, or 0.
func (i *injector) findNodeID(ctx context.Context, m *machine) uint64 {
	if status, err := i.admin.GetStatus(ctx); err == nil {
		for _, node := range status.Nodes {
			if node.Address == m.address && node.State == admin.StateUp {
				return node.ID
			}
		}
	}
	return 0
}

// declareLost lets a node return with its data after an operator has declared it lost.
func (i *injector) declareLost(ctx context.Context, m *machine) bool {
	nodeID := i.findNodeID(ctx, m)
	if nodeID == 0 || i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	m.crash(i.drawCrashKind())
	err := i.admin.DeclareLost(ctx, nodeID)
	i.waitDuringFault(ctx)
	m.start()
	// A request that failed may take effect at any later time, so a healthy cluster proves no repair.
	if err == nil {
		i.watchRepair(ctx)
	}
	return err == nil
}

// decommission drains m, and then wipes it, so that it joins as a new node. It outlasts the other
// faults if it must, because a drain cannot be cancelled.
func (i *injector) decommission(ctx context.Context, m *machine) bool {
	nodeID := i.findNodeID(ctx, m)
	if nodeID == 0 || len(i.machines) <= pb.ReplicationFactor || i.isDecommissioning.Swap(true) {
		return false
	}
	defer i.isDecommissioning.Store(false)
	for deadline := time.Now().Add(faultDuration + recoveryTimeout); ; time.Sleep(time.Second) {
		err := i.admin.Decommission(i.t.Context(), nodeID, nil)
		if err == nil {
			break
		}
		i.logger.Info("decommission failed", "node", nodeID, "error", err)
		if m.restartIfExited(); time.Now().After(deadline) {
			i.reportFailure("decommission node %d: %v", nodeID, err)
			return false
		}
	}
	m.crash(crashKill)
	m.disk = vfs.NewCrashableMem()
	// An earlier image holds the decommissioned identity, which rightly never serves again.
	*i.backups[m] = nil
	m.start()
	return true
}

// corruptDisk counts as a loss that is never repaired, because the damage can stay unnoticed.
func (i *injector) corruptDisk(ctx context.Context, m *machine) bool {
	if i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	i.hasCorruption.Store(true)
	if i.random.IntN(2) == 0 {
		m.crash(i.drawCrashKind())
		defer m.start()
	}
	for range pick(i.random, 1, 3, 10) {
		if err := m.corruptFile(); err != nil {
			i.reportFailure("corrupt a file: %v", err)
		}
	}
	i.waitDuringFault(ctx)
	return true
}
