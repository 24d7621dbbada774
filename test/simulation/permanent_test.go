package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/checker"
	"github.com/telwick/telwick/internal/pb"
)

const (
	// maxChangeDuration bounds the splits and moves that precede a permanent failure.
	maxChangeDuration = 2 * time.Second
	// failoverTimeout is the promised 3 s, and the injected delays of a snapshot that a quorum needs.
	failoverTimeout = 8 * time.Second
)

// checkPermanentFailure checks a healthy cluster whose nodes fail and, unlike those of the other
// faults, never return.
func (i *injector) checkPermanentFailure() error {
	if i.random.IntN(2) == 0 {
		return i.checkLossOfOneNode()
	}
	return i.checkLossOfTwoNodes()
}

// destroyDuringChanges crashes count machines in the middle of splits and moves, and wipes their
// disks. It returns them with their node IDs.
func (i *injector) destroyDuringChanges(count int) (destroyed []*machine, nodeIDs []uint64) {
	ctx, cancel := context.WithCancel(i.t.Context())
	var administrators sync.WaitGroup
	defer administrators.Wait()
	defer cancel()
	for _, index := range i.random.Perm(len(i.machines))[:count] {
		destroyed, nodeIDs = append(destroyed, i.machines[index]), append(nodeIDs, i.findNodeID(ctx, i.machines[index]))
	}
	for range 3 {
		administrators.Go(func() { i.runAdministrator(ctx, 50*time.Millisecond) })
	}
	time.Sleep(drawDuration(i.random, maxChangeDuration))
	i.logger.Info("FAULT permanent loss", "nodes", nodeIDs)
	i.count(fmt.Sprint("fault: permanent loss of ", count))
	for _, m := range destroyed {
		m.crash(i.drawCrashKind())
		m.disk = vfs.NewCrashableMem()
	}
	return destroyed, nodeIDs
}

// checkLossOfOneNode requires that every key stays available, and that the cluster repairs itself
// if it has enough nodes.
func (i *injector) checkLossOfOneNode() error {
	ctx := i.t.Context()
	destroyed, _ := i.destroyDuringChanges(1)
	if err := i.checkFailover(); err != nil {
		return fmt.Errorf("write every key within %v: %w", failoverTimeout, err)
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

// checkFailover writes every key with a new client.
func (i *injector) checkFailover() error {
	w := i.workload
	ctx, cancel := context.WithTimeout(i.t.Context(), failoverTimeout)
	defer cancel()
	c := w.newClient("verifier", client.DefaultTimeout)
	defer c.Close()
	for {
		err := w.writeBatch(ctx, c, slices.Concat(w.stableKeys, w.churnKeys), checker.Put)
		// A leader with a wrong clock may refuse to deduplicate a retry: see docs/guarantees.md.
		if ctx.Err() != nil || !errors.Is(err, client.ErrOutcomeUnknown) || !slices.ContainsFunc(i.machines, (*machine).hasWrongClock) {
			return err
		}
	}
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
	for index, m := range destroyed {
		if err := i.admin.DeclareLost(i.t.Context(), nodeIDs[index]); err != nil {
			return fmt.Errorf("declare node %d lost: %w", nodeIDs[index], err)
		}
		m.start()
	}
	return i.checkRecovery(i.getRepairTimeout(), i.recoverPartitions)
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
