package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The processes of the nodes 1 to 4. The first three hold the partition.
const restarted, survivor, absent, witness = 0, 1, 2, 3

func TestAvailabilityWhileOneVoterIsAbsent(t *testing.T) {
	restart := func(process, flags int) step { return step{kind: stepRestart, process: process, argument: flags} }
	exclude := func(process int) step { return step{kind: stepExclude, process: process, argument: absent} }
	copyDisk := step{kind: stepCopyDisk, process: restarted}
	for name, test := range map[string]struct {
		steps       []step
		reachable   []int
		isAvailable bool
	}{
		"crash":      {[]step{restart(restarted, 0)}, []int{restarted, survivor}, true},
		"clean stop": {[]step{restart(restarted, stopsCleanly)}, []int{restarted, survivor, witness}, true},
		"power loss after an exclusion": {
			[]step{exclude(restarted), restart(restarted, reboots)}, []int{restarted, survivor, witness}, true},
		"repeated power loss after an exclusion": {
			[]step{exclude(restarted), restart(restarted, reboots), restart(restarted, 0), restart(restarted, reboots)}, []int{restarted, survivor, witness}, true},
		"old disk from after an exclusion": {
			[]step{exclude(restarted), copyDisk, restart(restarted, swapsDisk)}, []int{restarted, survivor, witness}, true},
		"all crash":             {[]step{restart(restarted, 0), restart(survivor, 0)}, []int{restarted, survivor}, true},
		"clean stop and reboot": {[]step{restart(restarted, stopsCleanly|reboots)}, []int{restarted, survivor, witness}, true},
		"clean stop and reboot of a witness too": {
			[]step{restart(restarted, stopsCleanly|reboots), restart(survivor, stopsCleanly|reboots)}, []int{restarted, survivor, witness}, false},
		"excluded node returns after the other has died": {
			[]step{exclude(restarted), {kind: stepEndExclusion, process: restarted, argument: absent}}, []int{restarted, absent, witness}, true},
		"power fails everywhere": {
			[]step{restart(restarted, reboots), restart(survivor, reboots)}, []int{restarted, survivor, witness}, false},
		"power loss without a majority of the witnesses": {
			[]step{exclude(restarted), restart(restarted, reboots)}, []int{restarted, survivor}, false},
		"old disk from before an exclusion": {
			[]step{copyDisk, exclude(restarted), restart(restarted, swapsDisk)}, []int{restarted, survivor, witness}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(maxNodeCount, move{}, noDefect)
			w := m.newWorld(absent, budget{restarts: 3, peerRestarts: 1, cleanStops: 2, copies: 1, restores: 1, exclusions: 2})
			for _, s := range test.steps {
				require.True(t, m.applyStep(&w, s), s)
			}
			require.Equal(t, test.isAvailable, m.electAmong(&w, test.reachable...))
			require.False(t, w.hasRecovery)
			if test.isAvailable {
				return
			}
			awaitedIDs := m.getFence(&w.processes[restarted].replicas[left]).ListAwaitedNodes(m.getEvidence(&w, restarted))
			require.Equal(t, []uint64{getNodeID(absent)}, awaitedIDs)

			forced := w
			forced.remaining.losses = 1
			require.True(t, m.applyStep(&forced, step{kind: stepForceLoss, process: absent}))
			require.True(t, m.electAmong(&forced, test.reachable...))
			require.True(t, forced.hasRecovery)

			m.applyStep(&w, step{kind: stepEndExclusion, process: restarted, argument: absent})
			require.True(t, m.electAmong(&w, restarted, survivor, absent))
			require.False(t, m.getFence(&w.processes[restarted].replicas[left]).IsActive())
		})
	}
}
