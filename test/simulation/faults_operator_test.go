package simulation

import (
	"context"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/simulation/simdisk"
)

// findNodeID returns the ID under which m is up, or 0.
func (i *injector) findNodeID(ctx context.Context, m *machine) uint64 {
	status, err := i.admin.GetStatus(ctx)
	if err != nil {
		return 0
	}
	return m.findNode(status).ID
}

// declareLost lets a node return with its data after an operator has declared it lost.
func (i *injector) declareLost(ctx context.Context, m *machine) bool {
	nodeID := i.findNodeID(ctx, m)
	if nodeID == 0 || i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	m.crash(i.drawCrashKind())
	m.distrustDisk()
	err := i.admin.DeclareLost(ctx, nodeID)
	i.waitDuringFault(ctx)
	m.start()
	// A request that failed may take effect at any later time, so a healthy cluster proves no repair.
	if err == nil {
		i.watchRepair(ctx, m)
	}
	return err == nil
}

// decommission drains m, and then wipes it, so that it joins as a new node. The operator may also
// cancel the drain. It outlasts the other faults if it must.
func (i *injector) decommission(ctx context.Context, m *machine) bool {
	nodeID := i.findNodeID(ctx, m)
	if nodeID == 0 || len(i.machines) <= i.config.getMaxReplicaCount() || i.isDecommissioning.Swap(true) {
		return false
	}
	defer i.isDecommissioning.Store(false)
	shouldCancel := i.random.IntN(2) == 0
	for deadline := time.Now().Add(faultDuration + recoveryTimeout); ; time.Sleep(time.Second) {
		isCancelled, err := i.drainNode(nodeID, shouldCancel)
		if isCancelled {
			i.count("admin recommission")
			return true
		} else if err == nil {
			break
		}
		// The failed request may still arrive, and would undo a cancellation.
		shouldCancel = false
		i.logger.Info("decommission failed", "node", nodeID, "error", err)
		m.restartIfExited()
		// A node that finds earlier damage during the drain quarantines its directory, and can never confirm
		// its erasure. The error then advises declare-lost. The disk now belongs to a new node, and is not wiped.
		isLossAdvised := strings.Contains(err.Error(), "telwick node declare-lost")
		if isLossAdvised && i.isNodeReplaced(admin.NodeStatus{ID: nodeID, Address: m.address}) && i.admin.DeclareLost(i.t.Context(), nodeID) == nil {
			if err = i.admin.Decommission(i.t.Context(), nodeID, nil); err == nil {
				return true
			}
		}
		if ctx.Err() != nil {
			i.endPermittedWaits()
		}
		if time.Now().After(deadline) {
			i.reportFailure("decommission node %d: %v", nodeID, err)
			return false
		}
	}
	m.wipe()
	// An earlier image holds the decommissioned identity, which rightly never serves again.
	*i.backups[m] = nil
	return true
}

func (i *injector) drainNode(nodeID uint64, shouldCancel bool) (isCancelled bool, err error) {
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	err = i.admin.Decommission(ctx, nodeID, func(int) {
		if shouldCancel && i.random.IntN(2) == 0 {
			cancel()
		}
	})
	if err == nil || ctx.Err() == nil {
		return false, err
	}
	err = i.admin.Recommission(i.t.Context(), nodeID)
	return err == nil, err
}

// declareLiveNodeLost is an operator who cannot reach m, and takes it for dead. The cluster may agree
// only if other faults have cut m off too.
func (i *injector) declareLiveNodeLost(ctx context.Context, m *machine) bool {
	nodeID, informed := i.findNodeID(ctx, m), pick(i.random, i.machines...)
	if nodeID == 0 || informed == m || i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	m.maySetDataAside.Store(true)
	if !isOutcomeUnknown(i.declareLostThrough(ctx, informed, m, nodeID)) {
		i.watchRepair(ctx, m)
	}
	return true
}

func isOutcomeUnknown(err error) bool {
	return err != nil && pb.ToError(err).Code != pb.Code_CODE_FAILED_PRECONDITION
}

// declareLostThrough declares the node of target lost, from a host that knows only informed and
// cannot reach target.
func (i *injector) declareLostThrough(ctx context.Context, informed, target *machine, nodeID uint64) error {
	host := "operator-of-" + target.name
	operator := i.newAdmin(host, informed)
	defer operator.Close()
	i.network.Block(host, target.name)
	err := operator.DeclareLost(ctx, nodeID)
	i.logger.Info("admin declare-lost ended", "node", nodeID, "through", informed.name, "error", err)
	return err
}

// swapDataDirectory runs m on an empty directory for a while, and then on the right one again.
func (i *injector) swapDataDirectory(ctx context.Context, m *machine) bool {
	if i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	restore := startOnWrongDirectories(m)
	i.waitDuringFault(ctx)
	restore()
	i.watchRepair(ctx, m)
	return true
}

func startOnWrongDirectories(machines ...*machine) (restore func()) {
	disks, diskIDs := make([]*simdisk.Disk, len(machines)), make([]int64, len(machines))
	for index, m := range machines {
		disks[index], diskIDs[index] = m.newEmptyDisk(), m.simulation.lastDiskID.Add(1)
	}
	swapDisks := func() {
		for _, m := range machines {
			m.stopRandomly()
		}
		for index, m := range machines {
			m.disk, disks[index], m.diskID, diskIDs[index] = disks[index], m.disk, diskIDs[index], m.diskID
			m.start()
		}
	}
	swapDisks()
	return swapDisks
}

// openIdentity opens a copy of the identity on disk. It returns nil if that is missing or unreadable.
func openIdentity(disk *simdisk.Disk) *identity.Store {
	config := identity.Config{FS: disk.CloneWithCache(), Directory: dataDirectory + "/v1/member"}
	if hasIdentity, _ := identity.Exists(config.FS, config.Directory); hasIdentity {
		if store, err := identity.Open(config); err == nil {
			return store
		}
	}
	return nil
}

const cloneNameSuffix = "-clone"

// cloneMachine runs a copy of m's disk at another address, before or beside m.
func (i *injector) cloneMachine(ctx context.Context, m *machine) bool {
	if i.hasUnrepairedLoss.Swap(true) {
		return false
	}
	clone := i.startClone(m, func() { i.waitDuringFault(ctx) })
	i.waitDuringFault(ctx)
	clone.stopRandomly()
	m.restartIfExited()
	i.watchRepair(ctx, m)
	return true
}

// startClone returns when both m and its clone run. If m is stopped for the copy, it restarts after wait.
func (i *injector) startClone(m *machine, wait func()) *machine {
	clone := newMachine(i.simulation, m.name+cloneNameSuffix, m.zone)
	if i.random.IntN(3) > 0 {
		m.stopRandomly()
		defer m.start()
		defer wait()
	}
	clone.replaceDisk(m.copyDisk())
	clone.start()
	return clone
}
