package simulation

import (
	"time"
)

// These scenarios restore a disk together with whatever could vouch for it. The invariants and the
// history show whether a replica then serves what it has forgotten.
func init() {
	scenarios["old disk of a sole voter"] = (*injector).checkOldDiskOfSoleVoter
	scenarios["old disk with its marker"] = (*injector).checkOldDiskWithMarker
}

// checkOldDiskOfSoleVoter copies the disk of the survivor of a recovery before the repair, and restores it afterwards.
func (i *injector) checkOldDiskOfSoleVoter() error {
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	voters := i.pickVoters(status)
	survivor, destroyed := voters[0], voters[1:]
	if err := i.destroyAndRecover(destroyed); err != nil {
		return err
	}
	image := survivor.copyDisk()
	if i.random.IntN(3) == 0 {
		// After a reboot, the sole voters need another recovery.
		survivor.stopRandomly()
		survivor.start()
	}
	for _, m := range destroyed {
		m.start()
	}
	if err := i.checkRecovery(i.getRepairTimeout(), i.recoverIfWaiting); err != nil {
		return err
	}
	i.invariants.Restart()
	if err := i.checkService(failoverTimeout); err != nil {
		return err
	}
	survivor.stopRandomly()
	survivor.replaceDisk(image)
	if i.random.IntN(2) == 0 {
		i.blockBetween([]*machine{survivor})
		for _, other := range i.listOtherMachines(survivor) {
			i.blockLink(verifierHost, other.name)
		}
	}
	survivor.start()
	_ = i.checkServiceThrough([]*machine{survivor}, resumeTimeout) // A refusal is correct.
	i.network.Heal()
	return nil
}

// destroyAndRecover gives machines empty disks, and recovers the partitions that have lost a majority.
func (i *injector) destroyAndRecover(machines []*machine) error {
	time.Sleep(2 * time.Second) // Every replica then has every write.
	i.invariants.Stop()
	for _, m := range machines {
		m.crash(i.drawCrashKind())
		m.replaceDisk(m.newEmptyDisk())
	}
	return i.recoverOrRepair()
}

// checkOldDiskWithMarker rolls back a volume that also holds the boot marker, while only a stopped node has the newer writes.
func (i *injector) checkOldDiskWithMarker() error {
	if err := i.setDeadAfter("5m"); err != nil {
		return err
	}
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	newer, restored, lagging := i.divideVoters(i.pickVoters(status))
	isBlockSnapshot := i.random.IntN(2) == 0 && !i.isMarkerOnDiskRefused(restored)
	if err := i.checkRecovery(recoveryTimeout, func() {}); err != nil {
		return err
	}
	markers, image := restored.markers.Clone(), restored.copyDisk()
	if !isBlockSnapshot {
		markers.FileID++
	}
	runForEach(lagging, (*machine).kill)
	if err := i.checkService(failoverTimeout); err != nil {
		return err
	}
	runForEach(newer, (*machine).kill)
	defer startMachines(newer)
	restored.kill()
	restored.replaceDisk(image)
	restored.markers = markers
	restored.start()
	startMachines(lagging)
	return i.checkWaitForNode(listNodeIDs(newer, status)...)
}

// isMarkerOnDiskRefused restarts m with its marker on a disk, and moves the marker back if the process exits.
func (i *injector) isMarkerOnDiskRefused(m *machine) bool {
	m.kill()
	m.markers.Location.IsOnDisk = true
	m.start()
	time.Sleep(time.Second)
	if !m.process.hasExited() {
		return false
	}
	m.markers.Location.IsOnDisk = false
	m.restartIfExited()
	return true
}
