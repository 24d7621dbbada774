package simulation

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/test/simulation/simdisk"
)

// duplicateTimeout is the promised time in which one of two processes with one identity ends.
const duplicateTimeout = 30 * time.Second

// checkOldDiskWithoutNewerReplica leaves some writes only on a stopped node. The cluster must wait for
// that node, and must not accept its loss.
func (i *injector) checkOldDiskWithoutNewerReplica() error {
	if err := i.setDeadAfter("5m"); err != nil {
		return err
	}
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	newer, restored, lagging := i.divideVoters(i.pickVoters(status))
	image, newerIDs := i.copyDiskWithEvidence(restored, newer), listNodeIDs(newer, status)
	if err := i.checkRecovery(recoveryTimeout, func() {}); err != nil {
		return err
	}
	runForEach(lagging, (*machine).stopRandomly)
	time.Sleep(drawDuration(i.random, pick(i.random, 0, 2*minOutageDuration)))
	if i.random.IntN(4) == 0 {
		image = restored.copyDisk()
	}
	if err := i.checkService(failoverTimeout); err != nil {
		return err
	}
	runForEach(newer, (*machine).stopRandomly)
	defer startMachines(newer)
	restored.stopRandomly()
	restored.replaceDisk(image)
	restored.start()
	startMachines(lagging)
	if err := i.checkWaitForNode(newerIDs...); err != nil {
		return err
	}
	if newerID := newerIDs[0]; i.admin.DeclareLost(i.t.Context(), newerID) == nil {
		return fmt.Errorf("node %d was declared lost, although it has the only copy of some writes", newerID)
	}
	return nil
}

// copyDiskWithEvidence returns an image of m, which may record a clean stop or an outage of peers. Both
// let a restart proceed without peers, and neither holds any longer once the machines run again.
func (i *injector) copyDiskWithEvidence(m *machine, peers []*machine) *simdisk.Disk {
	if i.random.IntN(2) == 0 {
		runForEach(peers, (*machine).stopRandomly)
		defer startMachines(peers)
		time.Sleep(minOutageDuration)
	}
	if i.random.IntN(2) == 0 {
		m.stopRandomly()
		defer m.start()
	}
	return m.copyDisk()
}

// checkOldDiskBesideOutdatedNode replaces voters of a partition in turn: a minority that is cut off, and
// one that is destroyed. Another then starts on a disk from before that, and reaches only those.
// The invariants and the history show whether they revive the old voters.
func (i *injector) checkOldDiskBesideOutdatedNode() error {
	if len(i.machines) < i.replicaCount+i.countToleratedFailures()+1 {
		return errNotApplicable
	}
	if err := i.setDeadAfter("2s"); err != nil {
		return err
	}
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	outdated, destroyed, others := i.divideVoters(i.pickVoters(status))
	restored := others[0]
	voters := append([]*machine{destroyed, restored}, outdated...)
	image, destroyedID := restored.copyDisk(), destroyed.findNode(status).ID
	i.blockBetween(outdated)
	for _, nodeID := range listNodeIDs(outdated, status) {
		if err := i.waitForReplacement(nodeID); err != nil {
			return err
		}
	}
	destroyed.crash(i.drawCrashKind())
	destroyed.replaceDisk(destroyed.newEmptyDisk())
	if err := errors.Join(i.waitForReplacement(destroyedID), i.checkService(failoverTimeout)); err != nil {
		return err
	}
	restored.stopRandomly()
	restored.replaceDisk(image)
	i.regroupNetwork(voters)
	for _, other := range i.listOtherMachines(voters...) {
		i.blockLink(verifierHost, other.name)
	}
	if i.random.IntN(2) == 0 {
		_ = i.declareLostThrough(i.t.Context(), outdated[0], destroyed, destroyedID) // Either outcome must be safe.
	}
	destroyed.start()
	restored.start()
	_ = i.checkServiceThrough(voters, failoverTimeout) // A refusal is correct.
	i.network.Heal()
	return nil
}

// checkLossDeclaredThroughCutOffNode requires that a minority evicts no serving node.
func (i *injector) checkLossDeclaredThroughCutOffNode() error {
	status, err := i.freezePlacement()
	if err != nil {
		return err
	}
	machines := i.shuffleMachines()
	i.blockBetween(machines[:1])
	defer i.network.Heal()
	time.Sleep(drawDuration(i.random, 2*minOutageDuration))
	var declarations errgroup.Group
	for _, target := range machines[1:] {
		declarations.Go(func() error {
			if i.declareLostThrough(i.t.Context(), machines[0], target, target.findNode(status).ID) == nil {
				return fmt.Errorf("%s was declared lost while it served", target.name)
			}
			return nil
		})
	}
	return declarations.Wait()
}

// checkRolloutWithWrongDirectory restarts several nodes on empty directories, with no regard for
// readiness. Every record must be served again once the right directories are back.
func (i *injector) checkRolloutWithWrongDirectory() error {
	if _, err := i.freezePlacement(); err != nil {
		return err
	}
	// The nodes stop together. Otherwise repair could leave a majority in the wrong directories.
	machines := i.shuffleMachines()[:1+i.random.IntN(len(i.machines))]
	restore := startOnWrongDirectories(machines...)
	time.Sleep(drawDuration(i.random, 10*time.Second))
	restore()
	return nil
}

// checkCloneBesideOriginal requires that one of two processes with one identity exits.
func (i *injector) checkCloneBesideOriginal() error {
	m := pick(i.random, i.machines...)
	clone := i.startClone(m, func() { time.Sleep(drawDuration(i.random, 8*time.Second)) })
	defer clone.stopRandomly()
	for deadline := time.Now().Add(duplicateTimeout); !m.process.hasExited() && !clone.process.hasExited(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s and its clone both run after %v", m.name, duplicateTimeout)
		}
	}
	return i.checkService(failoverTimeout)
}
