package fence

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// The processes of the nodes 1 to 4. The first three hold the partition.
const restarted, survivor, absent, witness = 0, 1, 2, 3

func TestAvailabilityWhileOneVoterIsAbsent(t *testing.T) {
	restart := func(process, flags int) step { return step{kind: stepRestart, process: process, argument: flags} }
	exclude := func(process int) step { return step{kind: stepPlan, process: process, argument: 1 << absent} }
	copyDisk := step{kind: stepCopyDisk, process: restarted}
	for name, test := range map[string]struct {
		steps       []step
		reachable   []int
		isAvailable bool
	}{
		"crash": {[]step{restart(restarted, 0)}, []int{restarted, survivor}, true},
		"power loss after an exclusion": {
			[]step{exclude(restarted), restart(restarted, reboots)}, []int{restarted, survivor, witness}, true},
		"repeated power loss after an exclusion": {
			[]step{exclude(restarted), restart(restarted, reboots), restart(restarted, 0), restart(restarted, reboots)},
			[]int{restarted, survivor, witness}, true},
		"old disk from after an exclusion": {
			[]step{exclude(restarted), copyDisk, restart(restarted, swapsDisk)}, []int{restarted, survivor, witness}, true},
		"all crash":                   {[]step{restart(restarted, 0), restart(survivor, 0)}, []int{restarted, survivor}, true},
		"reboot without an exclusion": {[]step{restart(restarted, reboots)}, []int{restarted, survivor, witness}, false},
		"excluded node returns after the other has died": {
			[]step{exclude(restarted), {kind: stepPlan, process: restarted}}, []int{restarted, absent, witness}, true},
		"power fails everywhere": {
			[]step{restart(restarted, reboots), restart(survivor, reboots)}, []int{restarted, survivor, witness}, false},
		"power loss without a majority of the witnesses": {
			[]step{exclude(restarted), restart(restarted, reboots)}, []int{restarted, survivor}, false},
		"old disk from before an exclusion": {
			[]step{copyDisk, exclude(restarted), restart(restarted, swapsDisk)}, []int{restarted, survivor, witness}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel("----", 3, nil, noDefect)
			w := m.newWorld(absent, budget{restarts: 3, peerRestarts: 1, copies: 1, restores: 1, exclusions: 2})
			for _, s := range test.steps {
				require.True(t, m.applyStep(&w, s), s)
			}
			require.Equal(t, test.isAvailable, m.electAmong(&w, test.reachable...))
			if test.isAvailable {
				return
			}
			awaitedIDs := m.getFence(&w.processes[restarted].replicas[left]).ListAwaitedNodes(m.getUsedLineage(&w, restarted))
			require.Equal(t, []uint64{getNodeID(absent)}, awaitedIDs)

			forced := w
			forced.remaining.losses = 1
			require.True(t, m.applyStep(&forced, step{kind: stepForceLoss, process: absent}))
			require.False(t, m.electAmong(&forced, test.reachable...), "a loss is no answer")

			m.applyStep(&w, step{kind: stepPlan, process: restarted})
			require.True(t, m.electAmong(&w, restarted, survivor, absent))
			require.False(t, m.getFence(&w.processes[restarted].replicas[left]).IsActive())
		})
	}
}

// isTolerated reports whether the processes in downMask are in one zone, or are a minority of at most two.
func (m *model) isTolerated(downMask int) bool {
	downIDs := listNodeIDs(downMask)
	zone := m.nodes[downIDs[0]-1].Zone
	isOneZone := zone != ""
	for _, nodeID := range downIDs {
		isOneZone = isOneZone && m.nodes[nodeID-1].Zone == zone
	}
	return isOneZone || len(downIDs) <= min(2, (len(m.nodes)-1)/2)
}

// findBlockingOutage describes a tolerated outage of a minority of the voters and any other nodes, in which the
// remaining voters would not serve. It returns "" if there is none.
func (m *model) findBlockingOutage(w *world) string {
	voterCount := m.descriptors[left][0].CountVoters()
	for downMask := 1; downMask < 1<<len(m.nodes); downMask++ {
		downVoterCount := bits.OnesCount(uint(downMask & (1<<voterCount - 1)))
		if downVoterCount == 0 || 2*downVoterCount >= voterCount || !m.isTolerated(downMask) {
			continue
		}
		var reachable []int
		for _, nodeID := range listNodeIDs((1<<len(m.nodes) - 1) &^ downMask) {
			reachable = append(reachable, int(nodeID-1))
		}
		during := *w
		during.remaining.exclusions++
		if downMask&(1<<restarted) == 0 {
			m.applyStep(&during, step{kind: stepPlan, process: restarted, argument: downMask})
		}
		if !m.electAmong(&during, reachable...) {
			return fmt.Sprintf("an intact quorum does not serve while the nodes %v are down", listNodeIDs(downMask))
		}
	}
	return ""
}

// A demoted replica may not know of its demotion, so it counts like a voter.
func TestFenceWithoutEvidenceWaitsForBothDemotedReplicas(t *testing.T) {
	m := newModel("-----", 5, []move{{fromNodeID: 4, hasSecond: true}}, noDefect)
	w, demoted := m.newWorld(restarted, budget{}), m.descriptors[left][2]
	require.Equal(t, []uint64{1, 2, 3}, demoted.ListVoterNodeIDs())
	for _, replicaIDs := range [][]uint64{{2, 3, 4, 5}, {2, 3, 5, 4}} {
		f := New(1, demoted, 0)
		for _, replicaID := range replicaIDs {
			require.True(t, f.IsProbing(), "expected a wait for replica %d", replicaID)
			f.RecordAnswer(Answer{ReplicaID: replicaID, Descriptor: demoted})
			f.Advance(m.getLineage(&w, restarted), EntryID{}, EntryID{})
		}
		require.False(t, f.IsProbing())
	}
}
