// The search has no concurrency, and the race detector would make it ten times as slow.
//go:build !race

package fence

import (
	"cmp"
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var isDeep = flag.Bool("deep", false, "also search the scenarios that take minutes and gigabytes")

type scenario struct {
	name string
	// zones, voterCount and moves are the arguments of newModel. A voterCount of 0 means 3.
	zones      string
	voterCount int
	moves      []move
	budget     budget
	// prefix, if any, is taken before the search, and its first step names the first leader.
	prefix []step
	// newerMask, unless 0, holds the only processes that get entries before the restore of node 1. They are down afterwards.
	newerMask int
	// checksOutages requires service in every tolerated outage, from every state. Such a scenario has no reboots.
	checksOutages bool
	// defects are the protections whose removal the scenario must reveal.
	defects []defect
	isDeep  bool
}

var (
	// proposeOnNode3 leaves a write that only the leader holds.
	proposeOnNode3 = step{kind: stepPropose, process: 2}
	excludeNode3   = step{kind: stepPlan, argument: 1 << 2}
	excludeAndCopy = []step{proposeOnNode3, excludeNode3, {kind: stepCopyDisk}}
	// renewAfterWitnessReboot follows excludeNode3.
	renewAfterWitnessReboot = []step{{kind: stepRebootWitness, process: witnessIndex}, {kind: stepAnnounce, argument: witnessIndex}, excludeNode3}
)

var scenarios = []scenario{
	{name: "old disk", zones: "---", defects: []defect{markerIsRestored},
		budget: budget{elections: 1, writes: 1, copies: 1, restores: 1}},
	{name: "clone", zones: "---",
		budget: budget{elections: 1, restarts: 1, copies: 1, clones: 1}},
	{name: "rebuild", zones: "---", defects: []defect{rebuildKeepsFence},
		budget: budget{elections: 1, writes: 1, restarts: 1, rebuilds: 1}},
	{name: "false loss", zones: "---", defects: []defect{lossCountsAsAnswer},
		budget: budget{elections: 1, writes: 1, copies: 1, restores: 1, losses: 1}},
	{name: "split", zones: "---",
		budget: budget{elections: 1, splits: 1, copies: 1, restores: 1}},
	{name: "old disk beside an outdated node", zones: "----", moves: []move{{fromNodeID: 3, toNodeID: 4}}, defects: []defect{lossCountsAsAnswer},
		prefix: listMoveSteps(1, 0, 3), budget: budget{moves: 1, restores: 1, losses: 1, lateElections: 1}},
	{name: "old disk from a recovery", zones: "---", moves: repairAfterRecovery, defects: []defect{soleVoterNeedsNoEvidence},
		budget: budget{moves: 2, copies: 1, restores: 1, lateElections: 1}},
	{name: "early and forgotten answers", zones: "---",
		budget: budget{writes: 1, copies: 1, restores: 1, earlyProbes: 1, forgottenAnswers: 1, lateElections: 1}},
	{name: "forgotten answer of a lost node", zones: "---", prefix: []step{proposeOnNode3},
		budget: budget{writes: 1, restores: 1, losses: 1, forgottenAnswers: 1, lateElections: 1}},
	{name: "old disk from an exclusion", zones: "----", defects: []defect{exclusionIsIgnored},
		prefix: excludeAndCopy, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "old disk from a stop during an exclusion", zones: "----", defects: []defect{markerDropsExclusion},
		prefix: []step{proposeOnNode3, excludeNode3, {kind: stepRestart, argument: copiesDisk}},
		budget: budget{writes: 1, restarts: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "old disk and a restored witness", zones: "----", defects: []defect{restoredWitnessCounts},
		prefix: excludeAndCopy, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, witnessRestores: 1, lateElections: 1}},
	{name: "old disk and a cloned witness", zones: "----", defects: []defect{clonedWitnessCounts},
		prefix: append(slices.Clip(excludeAndCopy), step{kind: stepSwapWitness, process: witnessIndex}),
		budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, witnessSwaps: 2, lateElections: 1}},
	{name: "old log", zones: "----", defects: []defect{logPositionIsIgnored, exclusionIsSealedAtOnce},
		prefix: []step{proposeOnNode3}, budget: budget{writes: 1, copies: 1, logRestores: 1, exclusions: 1, lateElections: 1}},
	{name: "old disk from a renewal", zones: "----",
		prefix: slices.Concat([]step{proposeOnNode3, excludeNode3}, renewAfterWitnessReboot, []step{{kind: stepCopyDisk}}),
		budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 2, witnessReboots: 1, lateElections: 1}},
	{name: "old disk from before a renewal", zones: "----", prefix: append(slices.Clip(excludeAndCopy), renewAfterWitnessReboot[0]),
		budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 2, witnessReboots: 1, lateElections: 1}},
	{name: "old disk with three witnesses", zones: "-----",
		prefix: excludeAndCopy, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "outages of four nodes in zones", zones: "abca", checksOutages: true,
		budget: budget{restarts: 1, exclusions: 2}},
	{name: "outages of five nodes", zones: "-----", checksOutages: true, defects: []defect{witnessesIgnoreOutages},
		budget: budget{restarts: 1, exclusions: 2}},
	{name: "outages of three zones", zones: "abcabc", checksOutages: true, defects: []defect{witnessesIgnoreOutages},
		budget: budget{exclusions: 2}},

	{name: "cloned learner", zones: "----", moves: []move{{fromNodeID: 4, toNodeID: 1}}, isDeep: true, defects: []defect{learnerIsConfirmedAgain},
		prefix: append(listMoveSteps(1, 3, 0)[:3], step{kind: stepClone}, step{kind: stepSnapshot, process: 1, argument: cloneIndex}),
		budget: budget{moves: 1, clones: 1, lateElections: 1}},
	{name: "old disk with a witness", zones: "----", isDeep: true,
		budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "old disk from an exclusion, with an early election", zones: "----", isDeep: true,
		prefix: excludeAndCopy, budget: budget{elections: 1, writes: 1, copies: 1, restores: 1, exclusions: 1}},
	{name: "old disk and back", zones: "----", isDeep: true,
		prefix: excludeAndCopy, budget: budget{writes: 1, copies: 1, restores: 2, exclusions: 1, lateElections: 1}},
	{name: "old disk and a peer's restart", zones: "----", isDeep: true,
		prefix: excludeAndCopy, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, peerRestarts: 1, lateElections: 1}},
	{name: "clone with an exclusion", zones: "----", isDeep: true,
		prefix: excludeAndCopy, budget: budget{elections: 1, writes: 1, copies: 1, clones: 1, exclusions: 1}},
	{name: "renewal at any time", zones: "----", isDeep: true, prefix: []step{proposeOnNode3, excludeNode3},
		budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 2, witnessReboots: 1, lateElections: 1}},
	{name: "old disk in three zones", zones: "abcabc", isDeep: true,
		prefix: excludeAndCopy, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "old disk from a renewal with other witnesses", zones: "abcabc", isDeep: true,
		prefix: []step{proposeOnNode3, excludeNode3, {kind: stepPlan, argument: 1<<2 | 1<<5}, {kind: stepCopyDisk}},
		budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 2, lateElections: 1}},
	{name: "clone from a recovery", zones: "---", moves: repairAfterRecovery, isDeep: true,
		budget: budget{moves: 1, restarts: 1, copies: 1, clones: 1, lateElections: 1}},
	{name: "outages of three zones with restarts", zones: "abcabc", checksOutages: true, isDeep: true,
		budget: budget{restarts: 1, exclusions: 2}},
	{name: "old disk from two exclusions", zones: "------", isDeep: true,
		prefix: []step{proposeOnNode3, {kind: stepPlan, argument: 1<<1 | 1<<2}, {kind: stepCopyDisk}},
		budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "old disk from an exclusion after a recovery", zones: "----", moves: repairAfterRecovery, isDeep: true,
		budget: budget{moves: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "split with two elections", zones: "---", isDeep: true,
		budget: budget{elections: 2, splits: 1, copies: 1, restores: 1}},
	{name: "old disk during a move", zones: "----", moves: []move{{fromNodeID: 2, toNodeID: 4}}, isDeep: true,
		prefix: listMoveSteps(2, 0, 3)[:3], budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "move beside an excluded node", zones: "----", moves: []move{{fromNodeID: 2, toNodeID: 4}}, isDeep: true,
		prefix: append(listMoveSteps(0, 1, 3)[:3], excludeNode3, step{kind: stepCopyDisk}),
		budget: budget{moves: 1, exclusions: 1, copies: 1, restores: 1, lateElections: 1}},
}

// listMoveSteps returns a whole move in which only the three given processes take part.
func listMoveSteps(leader, follower, learner int) []step {
	propose := step{kind: stepPropose, process: leader, argument: int(kindMoveStep)}
	replicate := func(recipient int) step { return step{kind: stepReplicate, process: leader, argument: recipient} }
	steps := []step{propose, replicate(follower), {kind: stepSnapshot, process: leader, argument: learner}}
	return append(steps, slices.Repeat([]step{propose, replicate(follower), replicate(learner)}, 3)...)
}

// search visits every state that the steps can reach, depth first.
type search struct {
	model         *model
	checksOutages bool
	newerMask     int
	seed          maphash.Seed
	// visited holds 64-bit hashes, so a search of 100 million states skips one with probability 0.0003.
	visited map[uint64]struct{}
	path    []step
}

// findViolation returns the first violation, with its steps.
func (s *search) findViolation(w *world) string {
	hash := maphash.Comparable(s.seed, *w)
	if _, isVisited := s.visited[hash]; isVisited {
		return ""
	}
	s.visited[hash] = struct{}{}
	if w.violation == "" && s.checksOutages {
		w.violation = s.model.findBlockingOutage(w)
	}
	if w.violation != "" {
		lines := []string{w.violation}
		for _, step := range s.path {
			lines = append(lines, step.String())
		}
		return strings.Join(lines, "\n")
	}
	var next world
	for _, step := range s.model.listSteps(w) {
		next = *w
		isReboot := step.kind == stepRestart && step.argument&reboots != 0
		if (isReboot && s.checksOutages) || s.isOmitted(w, step) || !s.model.applyStep(&next, step) {
			continue
		}
		s.path = append(s.path, step)
		if violation := s.findViolation(&next); violation != "" {
			return violation
		}
		s.path = s.path[:len(s.path)-1]
	}
	return ""
}

// isOmitted applies scenario.newerMask.
func (s *search) isOmitted(w *world, next step) bool {
	if s.newerMask == 0 {
		return false
	}
	involvedMask := 1 << next.process
	switch next.kind {
	case stepAnnounce, stepProbe, stepReplicate:
		involvedMask |= 1 << next.argument
	case stepElect:
		involvedMask |= next.argument
	default:
	}
	if w.remaining.restores > 0 {
		return next.kind == stepReplicate && involvedMask&^(s.newerMask|1) != 0
	}
	return involvedMask&s.newerMask != 0
}

// searchScenario starts from each possible first leader.
func searchScenario(t *testing.T, tested scenario, removed defect) (violation string) {
	m := newModel(tested.zones, cmp.Or(tested.voterCount, 3), tested.moves, removed)
	s := search{model: m, checksOutages: tested.checksOutages, newerMask: tested.newerMask, seed: maphash.MakeSeed(), visited: map[uint64]struct{}{}}
	for _, leader := range s.model.descriptors[left][0].Members {
		if tested.prefix != nil && getNodeID(tested.prefix[0].process) != leader.NodeId {
			continue
		}
		w := s.model.newWorld(int(leader.NodeId-1), tested.budget)
		require.True(t, s.model.canServe(&w, int(leader.NodeId-1), left))
		if tested.budget.copies == 0 {
			w.image = getDisk(w.processes[0])
		}
		for _, step := range tested.prefix {
			require.True(t, s.model.applyStep(&w, step), step)
		}
		violation = s.findViolation(&w)
		if violation != "" {
			violation = fmt.Sprintf("first leader on node %d: %s", leader.NodeId, violation)
			break
		}
	}
	t.Logf("%s, %s: %d states", tested.name, removed, len(s.visited))
	return violation
}

func TestExhaustiveSearch(t *testing.T) {
	for _, tested := range slices.Concat(scenarios, fiveVoterScenarios) {
		t.Run(tested.name, func(t *testing.T) {
			if tested.isDeep && !*isDeep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			for _, removed := range tested.defects {
				require.NotEmpty(t, searchScenario(t, tested, removed), removed)
			}
			if violation := searchScenario(t, tested, noDefect); violation != "" {
				t.Fatal(violation)
			}
		})
	}
}
