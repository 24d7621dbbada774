package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/control/admin"
)

func init() {
	scenarios["reboot of a witness without replicas"] = (*injector).checkRebootOfSpareWitness
	scenarios["witness that returns late"] = (*injector).checkLateWitness
}

// prepareSpareMachine moves every replica off a machine that is no system voter, and returns it with the
// voters of a data partition. With zones, repair could move the replicas back.
func (i *injector) prepareSpareMachine() (spare *machine, voters []*machine, err error) {
	if _, err := i.freezeReplicas(); err != nil {
		return nil, nil, err
	}
	// Between two attempts, no move shows that the controller is about to add a voter.
	const maxSystemVoterCount = 5
	status, err := i.waitForStatus(recoveryTimeout, "the system partition has all its voters", func(status *admin.Status) bool {
		return len(i.machines) < maxSystemVoterCount || len(status.SystemPartition.Replicas) == maxSystemVoterCount
	})
	if err != nil {
		return nil, nil, err
	}
	index := slices.IndexFunc(i.machines, func(m *machine) bool { return !slices.Contains(status.SystemPartition.Replicas, m.findNode(status).ID) })
	if index < 0 || i.machines[index].zone != "" {
		return nil, nil, errNotApplicable
	}
	spare = i.machines[index]
	spareID := spare.findNode(status).ID
	status, err = i.waitForStatus(i.getRepairTimeout(), fmt.Sprintf("node %d has no replica", spareID), func(status *admin.Status) bool {
		for _, partition := range status.Partitions {
			hasReplica := func(nodeID uint64) bool { return slices.Contains(partition.Replicas, nodeID) }
			targetIDs := slices.DeleteFunc(slices.Clone(status.SystemPartition.Replicas), hasReplica)
			if hasReplica(spareID) && len(targetIDs) > 0 {
				_, _ = i.admin.MovePartition(i.t.Context(), partition.ID, spareID, targetIDs[0]) // The next status shows a failure.
			}
		}
		return status.MovingPartitionCount == 0 && !isVoter(status, spareID)
	})
	if err != nil {
		return nil, nil, err
	}
	return spare, i.pickVoters(status), nil
}

// checkRebootOfSpareWitness requires that an exclusion is renewed with a witness that has no peers.
func (i *injector) checkRebootOfSpareWitness() error {
	spare, voters, err := i.prepareSpareMachine()
	if err != nil {
		return err
	}
	dead, restarted := voters[0], voters[1]
	dead.stopRandomly()
	defer dead.start()
	time.Sleep(minOutageDuration)
	spare.cutPower()
	spare.start()
	time.Sleep(minOutageDuration)
	restarted.cutPower()
	restarted.start()
	return i.checkService(resumeTimeout)
}

// checkLateWitness requires that a node that was down when an exclusion began becomes its witness. The
// proof needs that node, because another witness fails together with the excluding one.
func (i *injector) checkLateWitness() error {
	const minNodeCount = 6
	if len(i.machines) < max(minNodeCount, i.replicaCount+2) {
		return errNotApplicable
	}
	spare, voters, err := i.prepareSpareMachine()
	if err != nil {
		return err
	}
	dead, restarted, late := voters[0], voters[1], i.listOtherMachines(append(voters, spare)...)[0]
	runForEach([]*machine{dead, late}, (*machine).kill)
	time.Sleep(minOutageDuration)
	late.start()
	time.Sleep(minOutageDuration)
	runForEach([]*machine{restarted, spare}, (*machine).cutPower)
	defer startMachines([]*machine{dead, spare})
	restarted.start()
	return i.checkService(resumeTimeout)
}
