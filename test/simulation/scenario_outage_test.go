package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/diskmonitor"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func init() {
	scenarios["two outages in a row"] = (*injector).checkTwoOutagesInARow
	scenarios["restart of a bare quorum"] = (*injector).checkRestartOfBareQuorum
	scenarios["power loss just after a start"] = (*injector).checkPowerLossAfterStart
	scenarios["reboot of a zone beside a dead node"] = (*injector).checkZoneRebootBesideDeadNode
}

// freezeReplicas is freezePlacement, and also prevents repair.
func (i *injector) freezeReplicas() (*admin.Status, error) {
	if err := i.setDeadAfter("5m"); err != nil {
		return nil, err
	}
	return i.freezePlacement()
}

func startMachines(machines []*machine) {
	for _, m := range machines {
		m.start()
	}
}

// pickOutage returns a zone, or a minority of up to two of candidates, without which every data partition has a quorum.
func (i *injector) pickOutage(candidates []*machine, status *admin.Status) []*machine {
	zone := slices.DeleteFunc(slices.Clone(candidates), func(m *machine) bool { return m.zone == "" || m.zone != candidates[0].zone })
	for _, outage := range [][]*machine{zone, candidates[:min(2, (len(i.machines)-1)/2)]} {
		if len(outage) > 0 && hasQuorumsWithout(outage, status.Partitions, status) {
			return outage
		}
	}
	return candidates[:1]
}

// checkTwoOutagesInARow requires service when the first of two overlapping outages ends. No machine reboots.
func (i *injector) checkTwoOutagesInARow() error {
	status, err := i.freezeReplicas()
	if err != nil {
		return err
	}
	first := i.pickOutage(i.shuffleMachines(), status)
	second := i.pickOutage(i.listOtherMachines(first...), status)
	// The timers of a simulated process run during a pause, so a longer one would be a stalled disk.
	const maxPauseDuration = diskmonitor.StallTimeout - time.Second
	endFirst, maxDuration := func() { startMachines(first) }, 5*minOutageDuration
	stopSecond := pick(i.random, (*machine).terminate, (*machine).kill)
	switch i.random.IntN(3) {
	case 0:
		runForEach(first, pick(i.random, (*machine).terminate, (*machine).kill))
	case 1:
		i.blockBetween(first)
		endFirst = i.network.Heal
	default:
		runForEach(first, func(m *machine) { m.process.pause() })
		stopSecond = (*machine).kill // A clean stop could outlast maxPauseDuration.
		maxDuration, endFirst = maxPauseDuration, func() {
			for _, m := range first {
				m.process.resume()
			}
		}
	}
	endTime := time.Now().Add(minOutageDuration + drawDuration(i.random, maxDuration-minOutageDuration))
	time.Sleep(minOutageDuration/2 + drawDuration(i.random, time.Until(endTime)-minOutageDuration/2))
	runForEach(second, stopSecond)
	defer startMachines(second)
	time.Sleep(time.Until(endTime))
	endFirst()
	return i.checkService(resumeTimeout)
}

// checkRestartOfBareQuorum stops every process cleanly, and starts only those that the data partitions and the lease need.
func (i *injector) checkRestartOfBareQuorum() error {
	status, err := i.freezeReplicas()
	if err != nil {
		return err
	}
	var absent []*machine
	for _, m := range i.shuffleMachines() {
		if risks, err := i.admin.CheckStop(i.t.Context(), listNodeIDs(append(absent, m), status)); err == nil && !slices.ContainsFunc(risks, isDataRisk) {
			absent = append(absent, m)
		}
	}
	runForEach(i.machines, (*machine).terminate)
	startMachines(i.listOtherMachines(absent...))
	defer startMachines(absent)
	return i.checkService(resumeTimeout)
}

func isDataRisk(risk admin.StopRisk) bool { return risk.PartitionID != pb.SystemPartitionID }

func listNodeIDs(machines []*machine, status *admin.Status) (nodeIDs []uint64) {
	for _, m := range machines {
		nodeIDs = append(nodeIDs, m.findNode(status).ID)
	}
	return nodeIDs
}

// checkPowerLossAfterStart lets a node die while its peer is down, so only the peer's next process can exclude it.
func (i *injector) checkPowerLossAfterStart() error {
	status, err := i.freezeReplicas()
	if err != nil {
		return err
	}
	dead, restarted, _ := i.divideVoters(i.pickVoters(status))
	if !i.hasEnoughWitnesses(restarted, i.listOtherMachines(dead...)) {
		return errNotApplicable
	}
	restarted.kill()
	runForEach(dead, (*machine).stopRandomly)
	defer startMachines(dead)
	time.Sleep(minOutageDuration + drawDuration(i.random, 3*minOutageDuration))
	restarted.start()
	if err := i.checkService(resumeTimeout); err != nil {
		return fmt.Errorf("before the power loss: %w", err)
	}
	time.Sleep(time.Second)
	restarted.cutPower()
	restarted.start()
	return i.checkService(resumeTimeout)
}

// checkZoneRebootBesideDeadNode reboots two machines at once: a zone, if there are zones.
func (i *injector) checkZoneRebootBesideDeadNode() error {
	const minNodeCount = 6
	if len(i.machines) < minNodeCount {
		return errNotApplicable
	}
	if _, err := i.freezeReplicas(); err != nil {
		return err
	}
	dead := pick(i.random, i.machines...)
	others := i.listOtherMachines(dead)
	rebooted := slices.DeleteFunc(slices.Clone(others), func(m *machine) bool { return m.zone != others[0].zone })
	rebooted = rebooted[:min(len(rebooted), 2)]
	dead.stopRandomly()
	defer dead.start()
	time.Sleep(minOutageDuration)
	runForEach(rebooted, pick(i.random, (*machine).cutPower, (*machine).terminateAndReboot))
	time.Sleep(drawDuration(i.random, 2*minOutageDuration))
	startMachines(rebooted)
	return i.checkService(resumeTimeout)
}
