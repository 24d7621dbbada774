package fence

import (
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
	name      string
	nodeCount int
	move      move
	budget    budget
	// prefix, if any, is taken before the search, and its first step names the first leader.
	prefix []step
	// defects are the protections whose removal the scenario must reveal.
	defects []defect
	isDeep  bool
}

var scenarios = []scenario{
	{name: "old disk", nodeCount: 3, defects: []defect{markerIsRestored},
		budget: budget{elections: 1, writes: 1, copies: 1, restores: 1}},
	{name: "old disk with an exclusion", nodeCount: 3, defects: []defect{exclusionIsIgnored},
		budget: budget{elections: 1, copies: 1, restores: 1, exclusions: 1}},
	{name: "clone", nodeCount: 3,
		budget: budget{elections: 1, restarts: 1, copies: 1, clones: 1}},
	{name: "rebuild", nodeCount: 3, defects: []defect{rebuildKeepsFence},
		budget: budget{elections: 1, writes: 1, restarts: 1, rebuilds: 1}},
	{name: "false loss", nodeCount: 3, defects: []defect{lossCountsAsAnswer},
		budget: budget{elections: 1, writes: 1, copies: 1, restores: 1, losses: 1}},
	{name: "split", nodeCount: 3,
		budget: budget{elections: 1, splits: 1, copies: 1, restores: 1}},
	{name: "old disk beside an outdated node", nodeCount: 4, move: move{3, 4}, defects: []defect{lossCountsAsAnswer},
		prefix: listMoveSteps(1, 0, 3), budget: budget{moves: 1, restores: 1, losses: 1, lateElections: 1}},
	{name: "old disk and a restored witness", nodeCount: 4, defects: []defect{restoredWitnessCounts},
		prefix: []step{{kind: stepPropose, process: 1}, {kind: stepRestart, argument: stopsCleanly | copiesDisk}},
		budget: budget{writes: 1, restarts: 1, cleanStops: 1, copies: 1, restores: 1, witnessRestores: 1, lateElections: 1}},

	{name: "cloned learner", nodeCount: 4, move: move{4, 1}, isDeep: true, defects: []defect{learnerIsConfirmedAgain},
		prefix: append(listMoveSteps(1, 3, 0)[:3], step{kind: stepClone}, step{kind: stepSnapshot, process: 1, argument: cloneIndex}), budget: budget{moves: 1, clones: 1, lateElections: 1}},
	{name: "old disk with an exclusion and a write", nodeCount: 3, isDeep: true,
		budget: budget{elections: 1, writes: 1, copies: 1, restores: 1, exclusions: 1}},
	{name: "old disk with a witness", nodeCount: 4, isDeep: true,
		budget: budget{elections: 1, writes: 1, copies: 1, restores: 1, exclusions: 1}},
	{name: "old disk with two exclusions", nodeCount: 3, isDeep: true,
		budget: budget{elections: 1, copies: 1, restores: 1, exclusions: 2}},
	{name: "old disk from a clean stop", nodeCount: 4, isDeep: true,
		budget: budget{elections: 1, writes: 1, restarts: 1, cleanStops: 1, copies: 1, restores: 1}},
	{name: "old disk and back", nodeCount: 3, isDeep: true,
		budget: budget{elections: 1, copies: 1, restores: 2, exclusions: 1}},
	{name: "old disk and a peer's restart", nodeCount: 3, isDeep: true,
		budget: budget{elections: 1, copies: 1, restores: 1, exclusions: 1, peerRestarts: 1}},
	{name: "clone with an exclusion", nodeCount: 3, isDeep: true,
		budget: budget{elections: 1, copies: 1, clones: 1, exclusions: 1}},
	{name: "split with two elections", nodeCount: 3, isDeep: true,
		budget: budget{elections: 2, splits: 1, copies: 1, restores: 1}},
	{name: "old disk during a move", nodeCount: 4, move: move{2, 4}, isDeep: true,
		prefix: listMoveSteps(2, 0, 3)[:3], budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "move beside an excluded node", nodeCount: 4, move: move{2, 4}, isDeep: true,
		prefix: append(listMoveSteps(0, 1, 3)[:3], step{kind: stepExclude, argument: 2}, step{kind: stepCopyDisk}),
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
	model *model
	seed  maphash.Seed
	// visited holds 64-bit hashes, so a search of 100 million states skips one with probability 0.0003.
	visited map[uint64]struct{}
	path    []step
}

// findViolation returns the first violation that no reported recovery explains, with its steps.
func (s *search) findViolation(w *world) string {
	hash := maphash.Comparable(s.seed, *w)
	if _, isVisited := s.visited[hash]; isVisited || w.hasRecovery {
		return ""
	}
	s.visited[hash] = struct{}{}
	if w.violation != "" {
		lines := []string{w.violation}
		for _, step := range s.path {
			lines = append(lines, step.String())
		}
		return strings.Join(lines, "\n")
	}
	var next world
	for _, step := range s.model.listSteps(w, nil) {
		next = *w
		if !s.model.applyStep(&next, step) {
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

// searchScenario starts from each possible first leader.
func searchScenario(t *testing.T, tested scenario, removed defect) (violation string) {
	s := search{model: newModel(tested.nodeCount, tested.move, removed), seed: maphash.MakeSeed(), visited: map[uint64]struct{}{}}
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
		if violation = s.findViolation(&w); violation != "" {
			violation = fmt.Sprintf("first leader on node %d: %s", leader.NodeId, violation)
			break
		}
	}
	t.Logf("defect %d: %d states", removed, len(s.visited))
	return violation
}

func TestExhaustiveSearch(t *testing.T) {
	for _, tested := range scenarios {
		t.Run(tested.name, func(t *testing.T) {
			if tested.isDeep && !*isDeep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			for _, removed := range tested.defects {
				require.NotEmpty(t, searchScenario(t, tested, removed), "defect %d", removed)
			}
			if violation := searchScenario(t, tested, noDefect); violation != "" {
				t.Fatal(violation)
			}
		})
	}
}
