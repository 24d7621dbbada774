package simulation

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// This file decides where the liveness check may help the cluster with `cluster recover`.

// evidenceSyncTimeout is the time in which a node without a fault stores that its replicas have passed their fences.
const evidenceSyncTimeout = time.Second

// fenceTracker follows the fences of one process.
type fenceTracker struct {
	mu sync.Mutex
	// isReplaying holds each partition whose replica is fenced or replays its log.
	isReplaying map[uint64]bool
	// passTime is since when isReplaying has been empty, or zero.
	passTime time.Time
	// excludedNodeIDs is indexed by partition ID.
	excludedNodeIDs map[uint64][]uint64
}

func (t *fenceTracker) recordStep(step testhook.ReplicaStep) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isReplaying == nil {
		t.isReplaying, t.excludedNodeIDs = map[uint64]bool{}, map[uint64][]uint64{}
	}
	t.excludedNodeIDs[step.PartitionID] = step.ExcludedNodeIDs
	if step.IsReplaying {
		t.isReplaying[step.PartitionID], t.passTime = true, time.Time{}
		return
	}
	delete(t.isReplaying, step.PartitionID)
	if len(t.isReplaying) == 0 && t.passTime.IsZero() {
		t.passTime = time.Now()
	}
}

func (t *fenceTracker) listExcludedNodes(partitionID uint64) []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.excludedNodeIDs[partitionID]
}

func (t *fenceTracker) listPartitionIDs() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.excludedNodeIDs))
}

func (t *fenceTracker) hasPassedDurably() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.passTime.IsZero() && time.Since(t.passTime) >= evidenceSyncTimeout
}

// confirmReboots forgets each reboot after which all replicas have passed their fences, before any disk
// is lost. Such a reboot permits no later wait, except of a partition whose replica has yet to arrive.
func (i *injector) confirmReboots() {
	for _, m := range i.machines {
		if i.hasUnrepairedLoss.Load() || !m.reservation.TryLock() {
			continue
		}
		if time.Since(m.faultEndTime) >= evidenceSyncTimeout && m.fences.Load().hasPassedDurably() {
			i.confirmReboot(m)
		}
		m.reservation.Unlock()
	}
}

func (i *injector) confirmReboot(m *machine) {
	if m.hasRebooted.Swap(false) {
		for _, other := range i.machines {
			for _, partitionID := range other.fences.Load().listPartitionIDs() {
				m.unconfirmedPartitionIDs.Store(partitionID, true)
			}
		}
	}
	for _, partitionID := range m.fences.Load().listPartitionIDs() {
		m.unconfirmedPartitionIDs.Delete(partitionID)
	}
}

// endPermittedWaits follows the advice of `cluster status`. Every machine runs, so an awaited node that
// is down has lost its disk. Only one disk is bad at a time, so this may lose no write.
func (s *simulation) endPermittedWaits() {
	status, err := s.admin.GetStatus(s.t.Context())
	if err == nil && len(status.AwaitedNodeIDs) > 0 {
		status, err = s.getStatusWithNewClient()
	}
	if err != nil {
		return
	}
	s.declareStoppedClonesLost(status)
	// A node that the directory lacks never learned its ID, and cannot while the system partition waits for it.
	isDestroyed := func(nodeID uint64) bool {
		index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.ID == nodeID })
		return index < 0 || (status.Nodes[index].State != admin.StateUp && s.isNodeReplaced(status.Nodes[index]))
	}
	if !slices.ContainsFunc(status.AwaitedNodeIDs, func(nodeID uint64) bool { return s.mayWaitForNode(status, nodeID) && isDestroyed(nodeID) }) {
		return
	}
	_ = s.recoverCluster(s.t.Context(), s.machines, admin.RecoverOptions{Confirm: func(preview *admin.RecoveryResult) error {
		if slices.ContainsFunc(preview.AbsentNodeIDs, func(nodeID uint64) bool { return !isDestroyed(nodeID) }) {
			return errors.New("a node with an intact disk does not answer")
		}
		return nil
	}}) // The next status shows the outcome.
}

// declareStoppedClonesLost needs no recovery. A clone of an empty disk joins as a new node and never returns,
// and the cluster replaces its replicas only after dead-after. Below recoveryTimeout, it gets no help.
func (s *simulation) declareStoppedClonesLost(status *admin.Status) {
	if deadAfter, err := time.ParseDuration(s.config.Settings["dead-after"]); err != nil || deadAfter < recoveryTimeout {
		return
	}
	for _, node := range status.Nodes {
		isStoppedClone := node.State == admin.StateDown && strings.Contains(node.Address, cloneNameSuffix)
		if isStoppedClone && status.SystemPartition.IsAvailable && s.isNodeReplaced(node) {
			err := s.admin.DeclareLost(s.t.Context(), node.ID)
			s.count("admin declare-lost of a clone")
			s.logger.Info("admin declare-lost ended", "node", node.ID, "error", err)
		}
	}
}

// getStatusWithNewClient returns what the command line would show. A client from before a power loss can
// know a step of a move that every replica has yet to apply again.
func (s *simulation) getStatusWithNewClient() (*admin.Status, error) {
	client := s.newAdmin("operator-of-waits", s.machines...)
	defer client.Close()
	return client.GetStatus(s.t.Context())
}

// mayWaitForNode reports whether each partition that waits for the node has a voter with an unconfirmed reboot,
// as docs/recovery.md requires. Any other wait fails the liveness check.
func (s *simulation) mayWaitForNode(status *admin.Status, nodeID uint64) bool {
	waiting := slices.DeleteFunc(listUnavailablePartitions(status), func(partition admin.Partition) bool {
		// A fence also asks the replicas that a move adds and demotes, since it may not know the move's stage.
		isMoving := partition.Move != nil && (partition.Move.From == nodeID || partition.Move.To == nodeID)
		return !slices.Contains(partition.Replicas, nodeID) && !isMoving
	})
	mustServe := func(partition admin.Partition) bool {
		voters := s.listRunningMachines(status, partition.Replicas)
		excludesRunningNode := func(m *machine) bool {
			return len(s.listRunningMachines(status, m.fences.Load().listExcludedNodes(partition.ID))) > 0
		}
		hasLostWitness := slices.ContainsFunc(s.machines, (*machine).hasUnconfirmedReboot) && slices.ContainsFunc(voters, excludesRunningNode)
		isUnconfirmed := func(m *machine) bool {
			_, lacksEvidence := m.unconfirmedPartitionIDs.Load(partition.ID)
			return lacksEvidence || m.hasUnconfirmedReboot()
		}
		return !slices.ContainsFunc(voters, isUnconfirmed) && !hasLostWitness
	}
	return len(waiting) > 0 && !slices.ContainsFunc(waiting, mustServe)
}

func (m *machine) hasUnconfirmedReboot() bool { return m.hasRebooted.Load() }

func listUnavailablePartitions(status *admin.Status) []admin.Partition {
	return slices.DeleteFunc(listAllPartitions(status), func(partition admin.Partition) bool {
		if partition.ID == pb.SystemPartitionID {
			return status.SystemPartition.IsAvailable
		}
		return !slices.Contains(status.UnavailablePartitionIDs, partition.ID)
	})
}

// listRunningMachines returns the machines on which one of nodeIDs answers.
func (s *simulation) listRunningMachines(status *admin.Status, nodeIDs []uint64) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
		return !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
			isRunning := node.State == admin.StateUp || node.State == admin.StateDraining
			return isRunning && node.Address == m.address && slices.Contains(nodeIDs, node.ID)
		})
	})
}

// isNodeReplaced reports whether a process with another identity answers on the machine of node. A clone has no
// machine once it has stopped, and may share its identity with the original, so all machines must then answer so.
func (s *simulation) isNodeReplaced(node admin.NodeStatus) bool {
	machines := s.machines
	if index := slices.IndexFunc(machines, func(m *machine) bool { return m.address == node.Address }); index >= 0 {
		machines = machines[index : index+1]
	}
	pool := wire.NewPool(&wire.Dialer{Network: s.network.StartHost("operator-of-replacements")})
	defer pool.Close()
	for _, m := range machines {
		description, err := wire.MethodDescribe.Call(s.t.Context(), pool, wire.Target{Address: m.address}, &pb.Empty{})
		if err != nil || description.Node.GetId() == node.ID {
			return false
		}
	}
	return true
}
