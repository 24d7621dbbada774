package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// minOutageDuration is how long a node must have been down for its peers to restart without it.
	minOutageDuration = 5 * time.Second
	// stampExchangeTimeout is how long a node may take to learn of the reboot of a witness with which it shares no partition.
	stampExchangeTimeout = time.Second
	// resumeTimeout is the promised time from the return of a second replica until its partition serves.
	resumeTimeout = 5 * time.Second
)

// checkRollingRestart stops each node as soon as `node ok-to-stop` permits it.
func (i *injector) checkRollingRestart() error {
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	for _, m := range i.shuffleMachines() {
		for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
			risks, err := i.admin.CheckStop(i.t.Context(), []uint64{m.findNode(status).ID})
			if err == nil && len(risks) == 0 {
				break
			}
			if time.Now().After(deadline) {
				return errors.Join(fmt.Errorf("%s may not stop after %v: %+v", m.name, recoveryTimeout, risks), err)
			}
		}
		m.terminate()
		if err := i.checkService(resumeTimeout); err != nil {
			return fmt.Errorf("while %s is stopped: %w", m.name, err)
		}
		m.start()
	}
	return nil
}

// checkRestartsBesideDeadNode stops a node or a zone, and then restarts other nodes in turn.
func (i *injector) checkRestartsBesideDeadNode() error {
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	dead := i.pickFailureDomain(status)
	for _, m := range dead {
		m.stopRandomly()
	}
	time.Sleep(minOutageDuration)
	survivors := i.listOtherMachines(dead...)
	for index, m := range survivors {
		if i.hasEnoughWitnesses(m, survivors) {
			m.stopRandomly()
		} else {
			pick(i.random, m.terminate, m.kill)()
		}
		time.Sleep(drawDuration(i.random, pick(i.random, time.Second, 5*time.Second)))
		m.start()
		err := i.checkService(resumeTimeout)
		if err == nil {
			err = i.waitForReturn(m, survivors[(index+1)%len(survivors)], status)
		}
		if err != nil {
			return fmt.Errorf("after the restart of %s: %w", m.name, err)
		}
	}
	if len(i.machines)-len(dead) >= i.replicaCount {
		if err := i.setDeadAfter("2s"); err != nil {
			return err
		}
		if err := i.waitForReplacement(dead[0].findNode(status).ID); err != nil {
			return err
		}
	}
	for _, m := range dead {
		m.start()
	}
	return nil
}

// waitForReturn returns when the replicas of m have passed their fences. A service check can end before
// m has even started, and the reboot of next would then overlap with that of m.
func (i *injector) waitForReturn(m, next *machine, status *admin.Status) error {
	ctx, cancel := context.WithTimeout(i.t.Context(), resumeTimeout)
	defer cancel()
	pool := wire.NewPool(&wire.Dialer{Network: i.network.StartHost("operator-of-restarts")})
	defer pool.Close()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		report, err := wire.MethodGetStatus.Call(ctx, pool, wire.Target{Address: m.address}, &pb.Empty{})
		if err != nil || slices.ContainsFunc(report.Replicas, (*pb.ReplicaReport).GetIsFenced) {
			continue
		}
		isShared := func(partition admin.Partition) bool {
			return slices.Contains(report.ServingPartitionIds, partition.ID) && slices.Contains(partition.Replicas, next.findNode(status).ID)
		}
		if !slices.ContainsFunc(listAllPartitions(status), isShared) {
			time.Sleep(stampExchangeTimeout)
		}
		return nil
	}
	return fmt.Errorf("a replica is still fenced after %v", resumeTimeout)
}

// hasEnoughWitnesses reports whether m may reboot beside a dead node, by docs/recovery.md: it needs none, or the other
// survivors are more than a minority of at most two nodes, and are not all in one other zone.
func (i *injector) hasEnoughWitnesses(m *machine, survivors []*machine) bool {
	witnesses := slices.DeleteFunc(slices.Clone(survivors), func(other *machine) bool { return other == m })
	isSpread := slices.ContainsFunc(witnesses, func(witness *machine) bool { return witness.zone == m.zone || witness.zone != witnesses[0].zone })
	return isSpread && len(witnesses) > min(2, (len(i.machines)-1)/2)
}

// pickFailureDomain returns the machines of a zone, or as many as a partition can lose if it needs more of that zone.
func (i *injector) pickFailureDomain(status *admin.Status) []*machine {
	zone := pick(i.random, i.machines...).zone
	machines := slices.DeleteFunc(i.shuffleMachines(), func(m *machine) bool { return m.zone != zone })
	if !hasQuorumsWithout(machines, listAllPartitions(status), status) {
		return machines[:min(len(machines), i.countToleratedFailures())]
	}
	return machines
}

// hasQuorumsWithout reports whether each of partitions has a majority of its voters outside absent.
func hasQuorumsWithout(absent []*machine, partitions []admin.Partition, status *admin.Status) bool {
	return !slices.ContainsFunc(partitions, func(partition admin.Partition) bool {
		absentVoterCount := 0
		for _, m := range absent {
			if slices.Contains(partition.Replicas, m.findNode(status).ID) {
				absentVoterCount++
			}
		}
		return 2*absentVoterCount >= len(partition.Replicas)
	})
}

// runForEach calls action for all of machines concurrently.
func runForEach(machines []*machine, action func(*machine)) {
	var actions sync.WaitGroup
	for _, m := range machines {
		actions.Go(func() { action(m) })
	}
	actions.Wait()
}

// restartAllBut calls stop for all machines at once, and starts all but absent.
func (i *injector) restartAllBut(absent []*machine, stop func(*machine)) {
	runForEach(i.machines, stop)
	for _, m := range i.listOtherMachines(absent...) {
		time.Sleep(drawDuration(i.random, time.Second))
		m.start()
	}
}

// checkRestartOfAllButMinority requires service after every process has ended, with no loss of power.
func (i *injector) checkRestartOfAllButMinority() error {
	if _, err := i.freezePlacement(); err != nil {
		return err
	}
	absent := i.shuffleMachines()[:i.countToleratedFailures()]
	i.restartAllBut(absent, pick(i.random, (*machine).terminate, (*machine).kill))
	defer startMachines(absent)
	return i.checkService(resumeTimeout)
}

// checkPowerLossWithAbsentVoter requires a wait.
func (i *injector) checkPowerLossWithAbsentVoter() error {
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	absent := i.pickVoters(status)[0]
	i.restartAllBut([]*machine{absent}, pick(i.random, (*machine).cutPower, (*machine).terminateAndReboot))
	defer absent.start()
	return i.checkWaitForNode(absent.findNode(status).ID)
}

// checkWaitForNode requires that some partition refuses requests, and that the status names one of nodeIDs.
func (i *injector) checkWaitForNode(nodeIDs ...uint64) error {
	if i.checkService(resumeTimeout) == nil {
		return fmt.Errorf("every partition serves without nodes %v", nodeIDs)
	}
	_, err := i.waitForStatus(resumeTimeout, fmt.Sprintf("one of nodes %v is awaited", nodeIDs), func(status *admin.Status) bool {
		return slices.ContainsFunc(nodeIDs, func(nodeID uint64) bool { return slices.Contains(status.AwaitedNodeIDs, nodeID) })
	})
	return err
}

// checkCrashAfterIsolation requires that a node that was only cut off counts for a quorum again.
func (i *injector) checkCrashAfterIsolation() error {
	if _, err := i.freezePlacement(); err != nil {
		return err
	}
	machines, count := i.shuffleMachines(), i.countToleratedFailures()
	isolated, crashed := machines[:count], machines[count:2*count]
	i.blockBetween(isolated)
	if err := i.checkService(failoverTimeout); err != nil {
		return err
	}
	time.Sleep(drawDuration(i.random, 2*minOutageDuration))
	i.logger.Info("FAULT block ended")
	i.network.Heal()
	time.Sleep(drawDuration(i.random, 3*time.Second))
	for _, m := range crashed {
		m.crash(i.drawCrashKind())
	}
	defer startMachines(crashed)
	return i.checkService(failoverTimeout)
}
