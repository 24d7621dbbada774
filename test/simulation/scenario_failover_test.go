package simulation

import (
	"context"
	"sync"
	"time"
)

const (
	// maxChangeDuration bounds the splits and moves that precede the failure of a healthy cluster's node.
	maxChangeDuration = 2 * time.Second
	// failoverTimeout is the promised 3 s, and the injected delays of a snapshot that a quorum needs.
	failoverTimeout = 8 * time.Second
)

// nodeFailure fails one machine until the returned function is called.
type nodeFailure func(*injector, *machine) (end func())

func (i *injector) beginCrash(m *machine) func() {
	m.crash(i.drawCrashKind())
	return m.start
}

func (*injector) beginStop(m *machine) func() {
	m.terminate()
	return m.start
}

func (*injector) beginPause(m *machine) func() {
	m.process.pause()
	return m.process.resume
}

// beginIsolation cuts m off from the other nodes in one direction or both.
func (i *injector) beginIsolation(m *machine) func() {
	direction := pick(i.random, "in", "out", "both")
	for _, other := range i.machines {
		if direction != "out" {
			i.blockLink(other.name, m.name)
		}
		if direction != "in" {
			i.blockLink(m.name, other.name)
		}
	}
	return i.network.Heal
}

func (i *injector) beginBlockedPort(m *machine) func() {
	i.network.BlockPort(m.address)
	return i.network.Heal
}

func (i *injector) beginBlockedClient(m *machine) func() {
	i.blockLink(verifierHost, m.name)
	return i.network.Heal
}

func (i *injector) beginBlockedPeer(m *machine) func() {
	peer := pick(i.random, i.listOtherMachines(m)...)
	i.blockLink(m.name, peer.name)
	i.blockLink(peer.name, m.name)
	return i.network.Heal
}

func (*injector) beginDiskStall(m *machine) func() {
	stallEnd := time.Now().Add(maxChangeDuration + failoverTimeout)
	m.process.diskFault.Store(&diskFault{stallEnd: stallEnd})
	return func() { time.Sleep(time.Until(stallEnd)) }
}

func (*injector) beginWriteErrors(m *machine) func() {
	m.process.diskFault.Store(&diskFault{writeErrorShare: 1})
	return func() { m.process.diskFault.Store(nil) }
}

func (*injector) beginFullDisk(m *machine) func() {
	m.disk.Fill(nearlyFullSize)
	return m.disk.ReleaseSpace
}

// failDuringChanges calls fail in the middle of splits and moves.
func (i *injector) failDuringChanges(fail func()) {
	ctx, cancel := context.WithCancel(i.t.Context())
	var administrators sync.WaitGroup
	defer administrators.Wait()
	defer cancel()
	for range 3 {
		administrators.Go(func() { i.runAdministrator(ctx, 50*time.Millisecond) })
	}
	time.Sleep(drawDuration(i.random, maxChangeDuration))
	fail()
}

// newFailoverScenario requires that the failure of one node costs no availability.
func newFailoverScenario(begin nodeFailure) scenario {
	return func(i *injector) error {
		m := pick(i.random, i.machines...)
		var end func()
		i.failDuringChanges(func() {
			i.logger.Info("FAULT failure of one node", "host", m.name)
			end = begin(i, m)
		})
		defer end()
		return i.checkService(failoverTimeout)
	}
}
