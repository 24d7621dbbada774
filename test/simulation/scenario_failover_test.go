package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
)

const (
	// maxChangeDuration bounds the splits and moves that precede the failure of a healthy cluster's node.
	maxChangeDuration = 2 * time.Second
	// failoverTimeout is the promised 3 s, and the injected delays of a snapshot that a quorum needs.
	failoverTimeout  = 8 * time.Second
	detectionTimeout = 30 * time.Second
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

func (*injector) beginSlowDisk(m *machine) func() {
	m.process.diskFault.Store(&diskFault{syncDelay: 400 * time.Millisecond})
	return func() { m.process.diskFault.Store(nil) }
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

// newFailoverScenario is checkFailover for as many nodes as a partition can lose.
func newFailoverScenario(begin nodeFailure, problemKinds ...health.Kind) scenario {
	return func(i *injector) error { return i.checkFailover(i.countToleratedFailures(), begin, problemKinds...) }
}

// checkFailover requires that the failure of nodeCount nodes costs no availability, and that the
// status shows one of problemKinds for each, if any is given.
func (i *injector) checkFailover(nodeCount int, begin nodeFailure, problemKinds ...health.Kind) error {
	machines := i.shuffleMachines()[:nodeCount]
	var nodeIDs []uint64
	for _, m := range machines {
		nodeIDs = append(nodeIDs, i.findNodeID(i.t.Context(), m))
	}
	var ends []func()
	i.failDuringChanges(func() {
		for _, m := range machines {
			i.logger.Info("FAULT failure of one node", "host", m.name)
			ends = append(ends, begin(i, m))
		}
	})
	for _, end := range ends {
		defer end()
	}
	if err := i.checkService(failoverTimeout); err != nil || len(problemKinds) == 0 {
		return err
	}
	_, err := i.waitForStatus(detectionTimeout, fmt.Sprintf("each of nodes %v has one of the problems %v", nodeIDs, problemKinds), func(status *admin.Status) bool {
		return !slices.ContainsFunc(nodeIDs, func(nodeID uint64) bool {
			// No peer relays the report of a node without replicas, so a blocked one shows as unreachable.
			hasPeers := isVoter(status, nodeID)
			return !slices.ContainsFunc(status.Problems, func(p health.Problem) bool {
				return p.NodeID == nodeID && (slices.Contains(problemKinds, p.Kind) || (!hasPeers && p.Kind == health.KindDown))
			})
		})
	})
	return err
}

// checkFullDisk requires a failover if another node can take the replicas, and otherwise that deletes work.
func (i *injector) checkFullDisk() error {
	if spareCount := len(i.machines) - i.replicaCount; spareCount > 0 {
		return i.checkFailover(min(spareCount, i.countToleratedFailures()), (*injector).beginFullDisk, health.KindDiskFull)
	}
	defer i.beginFullDisk(pick(i.random, i.machines...))()
	time.Sleep(drawDuration(i.random, failoverTimeout))
	i.timedCallCount.Add(1)
	defer i.timedCallCount.Add(-1)
	c := i.workload.newClient(verifierHost, failoverTimeout, i.machines...)
	defer c.Close()
	return i.workload.writeBatch(i.t.Context(), c, i.workload.churnKeys, checker.Delete)
}
