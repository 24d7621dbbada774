package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// checkPermanentFailure checks a healthy cluster whose nodes fail and, unlike those of the other
// faults, never return.
func (i *injector) checkPermanentFailure() error {
	return pick(i.random, i.checkLossOfOneNode, i.checkLossOfTwoNodes)()
}

// destroyDuringChanges crashes count machines in the middle of splits and moves. It returns them
// with their node IDs.
func (i *injector) destroyDuringChanges(count int) (destroyed []*machine, nodeIDs []uint64) {
	for _, index := range i.random.Perm(len(i.machines))[:count] {
		destroyed, nodeIDs = append(destroyed, i.machines[index]), append(nodeIDs, i.findNodeID(i.t.Context(), i.machines[index]))
	}
	i.failDuringChanges(func() {
		i.logger.Info("FAULT permanent loss", "nodes", nodeIDs)
		for _, m := range destroyed {
			m.crash(i.drawCrashKind())
			m.distrustDisk()
		}
	})
	i.count(fmt.Sprint("fault: permanent loss of ", count))
	return destroyed, nodeIDs
}

// checkLossOfOneNode requires that every key stays available, and that the cluster repairs itself
// if it has enough nodes.
func (i *injector) checkLossOfOneNode() error {
	ctx := i.t.Context()
	destroyed, _ := i.destroyDuringChanges(1)
	if err := i.checkService(failoverTimeout); err != nil {
		return err
	}
	if len(i.machines) == pb.ReplicationFactor {
		return i.workload.checkEveryKey(ctx)
	}
	if err := i.admin.SetSetting(ctx, "dead-after", "2s"); err != nil {
		return fmt.Errorf("set dead-after: %w", err)
	}
	i.machines = slices.DeleteFunc(slices.Clone(i.machines), func(m *machine) bool { return m == destroyed[0] })
	return i.checkRecovery(i.getRepairTimeout(), func() {})
}

// getRepairTimeout allows for two snapshots of each partition, which are delayed at testhook points.
func (i *injector) getRepairTimeout() time.Duration {
	partitions, _ := i.admin.ListPartitions(i.t.Context()) // Without them, the timeout is only shorter.
	return recoveryTimeout + time.Duration(2*len(partitions))*i.config.MaxPointDelay
}

// checkLossOfTwoNodes follows docs/operations.md. Every replica has every write before the loss, so
// the recovery may lose none.
func (i *injector) checkLossOfTwoNodes() error {
	destroyed, nodeIDs := i.destroyDuringChanges(2)
	i.invariants.Stop()
	for _, nodeID := range nodeIDs {
		if _, err := i.admin.ForceLoss(i.t.Context(), nodeID); err != nil {
			return fmt.Errorf("declare node %d lost: %w", nodeID, err)
		}
	}
	if i.random.IntN(2) == 0 {
		return i.checkReturnAfterRecovery(destroyed)
	}
	for _, m := range destroyed {
		m.replaceDisk(m.newEmptyDisk())
		m.start()
	}
	return i.checkRecovery(i.getRepairTimeout(), i.recoverPartitions)
}

// checkReturnAfterRecovery replaces the lost machines, and then starts them with their disks intact.
// The history shows whether they serve what they hold.
func (i *injector) checkReturnAfterRecovery(lost []*machine) error {
	i.machines = i.listOtherMachines(lost...)
	for _, m := range lost {
		replacement := newMachine(i.simulation, m.name+"-replacement", m.zone)
		i.machines = append(i.machines, replacement)
		replacement.start()
	}
	if err := i.checkRecovery(i.getRepairTimeout(), i.recoverPartitions); err != nil {
		return err
	}
	for _, m := range lost {
		m.start()
		defer m.crash(crashKill)
	}
	_ = i.checkServiceThrough(lost, resumeTimeout) // A refusal is correct.
	i.count("returns after a recovery")
	return i.checkService(failoverTimeout)
}

// recoverPartitions asks for the recovery of each unavailable partition. One that is only electing a
// leader refuses.
func (i *injector) recoverPartitions() {
	status, err := i.admin.GetStatus(i.t.Context())
	if err != nil {
		return
	}
	partitionIDs := status.UnavailablePartitionIDs
	if !status.SystemPartition.IsAvailable {
		partitionIDs = append([]uint64{pb.SystemPartitionID}, partitionIDs...)
	}
	for _, partitionID := range partitionIDs {
		recovery, err := i.admin.RecoverPartition(i.t.Context(), partitionID)
		i.logger.Info("admin recover ended", "partition", partitionID, "recovery", fmt.Sprintf("%+v", recovery), "error", err)
		if err == nil {
			i.count("admin recover")
		}
	}
}

// forceAwaitedLosses follows the advice of `cluster status`. Every machine runs, so an awaited node that
// is down has lost its disk. Only one disk is bad at a time, so this may lose no write. Only the reboot
// of another node may cause such a wait; any other fails the liveness check.
func (s *simulation) forceAwaitedLosses() {
	status, err := s.admin.GetStatus(s.t.Context())
	if err != nil || !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.hasRebooted.Load() }) {
		return
	}
	for _, node := range status.Nodes {
		if node.State != admin.StateUp && slices.Contains(status.AwaitedNodeIDs, node.ID) && s.isReplacedAtAddress(node) {
			_, err := s.admin.ForceLoss(s.t.Context(), node.ID)
			s.count("admin declare-lost --force")
			s.logger.Info("admin declare-lost --force ended", "node", node.ID, "error", err)
		}
	}
}

// isReplacedAtAddress reports whether a process with another identity answers at the address of node.
func (s *simulation) isReplacedAtAddress(node admin.NodeStatus) bool {
	pool := wire.NewPool(&wire.Dialer{Network: s.network.StartHost("operator-of-replacements")})
	defer pool.Close()
	description, err := wire.MethodDescribe.Call(s.t.Context(), pool, wire.Target{Address: node.Address}, &pb.Empty{})
	return err == nil && description.Node.GetId() != node.ID
}
