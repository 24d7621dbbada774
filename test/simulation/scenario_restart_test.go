package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// minOutageDuration is how long a node must have been down for its peers to restart without it.
	minOutageDuration = 5 * time.Second
	// soleWitnessOutageDuration replaces it for a reboot while only one other node runs.
	soleWitnessOutageDuration = time.Minute + minOutageDuration
	// witnessRenewalTimeout separates two reboots. Closer ones count as simultaneous: see docs/restarts.md.
	witnessRenewalTimeout = time.Second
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
	outageDuration, stop := minOutageDuration, (*machine).stopRandomly
	if hasSoleWitness := len(i.machines)-len(dead) == 2; hasSoleWitness && i.random.IntN(2) == 0 {
		outageDuration = soleWitnessOutageDuration
	} else if hasSoleWitness {
		stop = pick(i.random, (*machine).terminate, (*machine).kill)
	}
	time.Sleep(outageDuration)
	for _, m := range i.listOtherMachines(dead...)[:2] {
		stop(m)
		time.Sleep(drawDuration(i.random, pick(i.random, time.Second, 5*time.Second)))
		m.start()
		if err := i.checkService(resumeTimeout); err != nil {
			return fmt.Errorf("after the restart of %s: %w", m.name, err)
		}
		time.Sleep(witnessRenewalTimeout)
	}
	if len(i.machines)-len(dead) >= pb.ReplicationFactor {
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

// pickFailureDomain returns the machines of a zone, or one machine if a partition needs more of that zone.
func (i *injector) pickFailureDomain(status *admin.Status) []*machine {
	zone := pick(i.random, i.machines...).zone
	machines := slices.DeleteFunc(i.shuffleMachines(), func(m *machine) bool { return m.zone != zone })
	for _, partition := range listAllPartitions(status) {
		voterCount := 0
		for _, m := range machines {
			if slices.Contains(partition.Replicas, m.findNode(status).ID) {
				voterCount++
			}
		}
		if 2*voterCount >= len(partition.Replicas) {
			return machines[:1]
		}
	}
	return machines
}

// restartAllButOne calls stop for all machines at once, and starts all but absent.
func (i *injector) restartAllButOne(absent *machine, stop func(*machine)) {
	var stops sync.WaitGroup
	for _, m := range i.machines {
		stops.Go(func() { stop(m) })
	}
	stops.Wait()
	for _, m := range i.listOtherMachines(absent) {
		time.Sleep(drawDuration(i.random, time.Second))
		m.start()
	}
}

// checkRestartOfAllButOne requires service after every process has ended, with no loss of power.
func (i *injector) checkRestartOfAllButOne() error {
	if _, err := i.freezePlacement(); err != nil {
		return err
	}
	absent := pick(i.random, i.machines...)
	i.restartAllButOne(absent, pick(i.random, (*machine).terminate, (*machine).kill))
	defer absent.start()
	return i.checkService(resumeTimeout)
}

// checkPowerLossWithAbsentVoter requires a wait, since nothing shows that the disks are current.
func (i *injector) checkPowerLossWithAbsentVoter() error {
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	absent := i.pickVoters(status)[0]
	i.restartAllButOne(absent, pick(i.random, (*machine).cutPower, (*machine).terminateAndReboot))
	defer absent.start()
	return i.checkWaitForNode(absent.findNode(status).ID)
}

// checkWaitForNode requires that some partition refuses requests, and that the status names the node.
func (i *injector) checkWaitForNode(nodeID uint64) error {
	if i.checkService(resumeTimeout) == nil {
		return fmt.Errorf("every partition serves without node %d", nodeID)
	}
	_, err := i.waitForStatus(resumeTimeout, fmt.Sprintf("node %d is awaited", nodeID), func(status *admin.Status) bool {
		return slices.Contains(status.AwaitedNodeIDs, nodeID)
	})
	return err
}

// checkCrashAfterIsolation requires that a node that was only cut off counts for a quorum again.
func (i *injector) checkCrashAfterIsolation() error {
	if _, err := i.freezePlacement(); err != nil {
		return err
	}
	machines := i.shuffleMachines()
	i.blockBetween(machines[:1])
	if err := i.checkService(failoverTimeout); err != nil {
		return err
	}
	time.Sleep(drawDuration(i.random, 2*minOutageDuration))
	i.logger.Info("FAULT block ended")
	i.network.Heal()
	time.Sleep(drawDuration(i.random, 3*time.Second))
	machines[1].crash(i.drawCrashKind())
	defer machines[1].start()
	return i.checkService(failoverTimeout)
}
