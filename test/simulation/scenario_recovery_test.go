package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func init() {
	scenarios["recovery under faults after a power loss of all"] = (*injector).checkRecoveryUnderFaults
	scenarios["recovery from an old disk, and the return of lost splits and moves"] = (*injector).checkRecoveryFromOldDisk
	scenarios["recovery beside a running quorum"] = (*injector).checkRecoveryBesideRunningQuorum
	requireScenario("recovery under faults after a power loss of all")
}

const (
	// recoveryLoadDuration covers the command's surveys, the wait for leases and the last step.
	recoveryLoadDuration = 45 * time.Second
	// rebuildTimeout covers the repair of the second replica, without which a rebuilt partition takes no write.
	rebuildTimeout = client.DefaultTimeout
)

// checkRecoveryUnderFaults requires that a recovery after a power loss loses nothing and evicts no present
// node, whatever happens to those nodes and to the command at any step. Clients, splits and moves run meanwhile.
func (i *injector) checkRecoveryUnderFaults() error {
	before, err := i.freezeReplicas()
	if err != nil {
		return err
	}
	time.Sleep(8 * time.Second) // A node that has just joined then counts for the guard.
	absent := i.pickVoters(before)[0]
	present := i.listOtherMachines(absent)
	i.restartAllBut([]*machine{absent}, pick(i.random, (*machine).cutPower, (*machine).terminateAndReboot))
	absent.distrustDisk()
	if err := i.checkWaitForNode(absent.findNode(before).ID); err != nil {
		return err
	}
	options := admin.RecoverOptions{Confirm: i.acceptOnlyAbsent(before, absent)}

	ctx, cancel := context.WithTimeout(i.t.Context(), recoveryLoadDuration)
	defer cancel()
	faultContext, endFaults := context.WithCancel(i.t.Context())
	defer endFaults()
	var actors sync.WaitGroup
	i.workload.startOperations(ctx, &actors, i.workload.clients[0], 10*i.config.MaxThinkTime)
	actors.Go(func() { i.runAdministrator(ctx, 5*time.Second) })
	for _, m := range present[:1+i.random.IntN(len(present))] {
		actors.Go(func() { i.failAtRecoveryStep(faultContext, m) })
	}
	commandContext, kill := context.WithTimeout(ctx, pick(i.random, recoveryLoadDuration, drawDuration(i.random, recoveryLoadDuration)))
	defer kill()
	_ = i.recoverCluster(commandContext, present, options) // Any outcome must be safe.
	err = i.repeatRecovery(present, options)
	endFaults()
	actors.Wait()
	if err == nil {
		err = i.repeatRecovery(present, options) // A reboot after the recovery can need another.
	}
	absent.start()
	return err
}

// repeatRecovery runs the command until every partition serves. Each machine's fault can cost one attempt.
func (i *injector) repeatRecovery(present []*machine, options admin.RecoverOptions) (err error) {
	for deadline := time.Now().Add(time.Duration(len(present)) * recoveryTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		if err = i.recoverCluster(i.t.Context(), present, options); errors.Is(err, pb.ErrNothingToRecover) && i.checkService(failoverTimeout) == nil {
			return nil
		}
	}
	return errors.Join(errors.New("repeated recoveries have not ended the wait"), err)
}

// failAtRecoveryStep crashes m or cuts it off when it reaches a random step of a recovery.
func (i *injector) failAtRecoveryStep(ctx context.Context, m *machine) {
	stop := &breakpoint{reachedSignal: make(chan struct{}), resumeSignal: make(chan struct{}), point: pick(i.random,
		testhook.RecoveryAfterExclusion, testhook.RecoveryAfterSeal, testhook.RecoveryBeforeStore, testhook.RecoveryAfterStore,
		testhook.RecoveryAfterVote, testhook.RecoveryAfterVote, testhook.RecoveryAfterDecision, testhook.RecoveryAfterApply)}
	m.process.breakpoint.Store(stop)
	select {
	case <-stop.reachedSignal:
	case <-ctx.Done():
		m.process.breakpoint.Store(nil)
		close(stop.resumeSignal)
		return
	}
	i.count("faults at a step of a recovery")
	duration := drawDuration(i.random, pick(i.random, time.Second, 12*time.Second))
	if i.random.IntN(3) == 0 {
		i.blockBetween([]*machine{m})
		close(stop.resumeSignal)
		time.Sleep(duration)
		i.network.Heal()
		return
	}
	m.crash(i.drawCrashKind())
	close(stop.resumeSignal)
	time.Sleep(duration)
	m.start()
}

// breakpoint stops the first goroutine of a process that reaches point, until resumeSignal is closed.
type breakpoint struct {
	point                       testhook.Point
	reachedSignal, resumeSignal chan struct{}
}

// checkRecoveryFromOldDisk loses splits, moves and elections that only a stopped node still has. The others continue with
// splits and moves of their own, and then that node returns. No client writes in the lost history, so none may be lost.
func (i *injector) checkRecoveryFromOldDisk() error {
	status, err := i.freezeReplicas()
	if err != nil {
		return err
	}
	newer, restored, lagging := i.divideVoters(i.pickVoters(status))
	time.Sleep(2 * time.Second) // Every replica then has every write.
	image := restored.copyDisk()
	runForEach(lagging, (*machine).stopRandomly)
	i.invariants.Stop()
	i.failDuringChanges(func() {
		time.Sleep(drawDuration(i.random, 3*time.Second))
		runForEach(newer, (*machine).stopRandomly)
		restored.stopRandomly()
	})
	for _, m := range newer {
		m.distrustDisk()
	}
	restored.replaceDisk(image)
	restored.start()
	startMachines(lagging)
	time.Sleep(resumeTimeout)
	if err := i.recoverWithEitherClusterID(i.acceptOnlyAbsent(status, newer...)); err != nil && !errors.Is(err, pb.ErrNothingToRecover) {
		return fmt.Errorf("recover: %w", err)
	}
	if err := i.checkService(rebuildTimeout); err != nil {
		return err
	}
	i.failDuringChanges(func() { runForEach(newer, i.startReturning) })
	// The invariants cannot start in the middle of a move.
	if _, err := i.freezePlacement(); err != nil {
		return err
	}
	i.invariants.Restart()
	return nil
}

// startReturning starts a machine that was absent from a recovery. One of a former cluster can only be wiped.
func (i *injector) startReturning(m *machine) {
	m.start()
	i.count("returns after a recovery")
	_ = i.checkServiceThrough([]*machine{m}, resumeTimeout) // A refusal is correct.
	if i.clusterID != "" && m.readClusterID() != i.clusterID {
		m.wipe()
	}
}

// checkRecoveryBesideRunningQuorum cuts a quorum of voters off. A recovery of the others must be refused, or must
// have stopped the quorum: the history shows whether a client that reaches only those then gets an answer.
func (i *injector) checkRecoveryBesideRunningQuorum() error {
	status, err := i.freezeReplicas()
	if err != nil {
		return err
	}
	quorum := i.pickVoters(status)[:i.countToleratedFailures()+1]
	others := i.listOtherMachines(quorum...)
	time.Sleep(2 * time.Second) // Every replica then has every write.
	defer i.network.Heal()
	i.blockBetween(quorum)
	for _, m := range quorum {
		i.blockLink("operator-of-recoveries", m.name)
	}
	time.Sleep(3 * time.Second)
	if err := i.recoverCluster(i.t.Context(), others, admin.RecoverOptions{}); pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		i.count("recoveries refused beside a running quorum")
		return nil
	} else if err != nil {
		return fmt.Errorf("recover: %w", err)
	}
	for _, m := range quorum {
		m.maySetDataAside.Store(true)
	}
	if err := i.checkServiceThrough(others, rebuildTimeout); err != nil {
		return err
	}
	for _, m := range others {
		i.blockLink(verifierHost, m.name)
	}
	_ = i.checkServiceThrough(quorum, resumeTimeout) // A refusal is correct.
	return nil
}
