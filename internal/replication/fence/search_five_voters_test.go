//go:build !race

package fence

import "slices"

const nodes4And5 = 1<<3 | 1<<4

var (
	// proposeOnNode5 leaves a write that only the leader holds, and commitOnNode5 one that only nodes 1, 4 and 5 hold.
	proposeOnNode5    = step{kind: stepPropose, process: 4}
	commitOnNode5     = listRounds(4, kindWrite, 1, 0, 3)
	excludeNode5      = step{kind: stepPlan, argument: 1 << 4}
	excludeNodes4And5 = step{kind: stepPlan, argument: nodes4And5}
	copyNode1         = step{kind: stepCopyDisk}
	restoreNode1      = step{kind: stepRestart, argument: swapsDisk | reboots}
	addFourthVoter    = []move{{toNodeID: 4}}
	addFifthVoter     = []move{{toNodeID: 5}}
	addTwoVoters      = []move{{toNodeID: 4}, {toNodeID: 5}}
	addVoterPair      = []move{{toNodeID: 4, hasSecond: true}}
	removeVoterPair   = []move{{fromNodeID: 4, hasSecond: true}}
	removeFourthVoter = []move{{fromNodeID: 4}}
	removeFifthVoter  = []move{{fromNodeID: 5}}
	removeTwoVoters   = []move{{fromNodeID: 5}, {fromNodeID: 4}}
)

// listRounds returns count proposals of kind, each of which only followers get.
func listRounds(leader int, kind entryKind, count int, followers ...int) []step {
	round := []step{{kind: stepPropose, process: leader, argument: int(kind)}}
	for _, follower := range followers {
		round = append(round, step{kind: stepReplicate, process: leader, argument: follower})
	}
	return slices.Repeat(round, count)
}

// listAdditionSteps returns the first step of a move in which node 2 adds learner, and stepCount further ones that only followers get.
func listAdditionSteps(learner, stepCount int, followers ...int) []step {
	const leader = 1
	return slices.Concat(listRounds(leader, kindMoveStep, 1, followers...), []step{{kind: stepSnapshot, process: leader, argument: learner}},
		listRounds(leader, kindMoveStep, stepCount, append(slices.Clip(followers), learner)...))
}

// listPairAdditionSteps is listAdditionSteps for the learners on nodes 4 and 5, beside the follower on node 1.
func listPairAdditionSteps(stepCount int) []step {
	return slices.Concat(listAdditionSteps(3, 0, 0), []step{{kind: stepSnapshot, process: 1, argument: 4}}, listRounds(1, kindMoveStep, stepCount, 0, 3))
}

func withRestore(prefix ...[]step) []step { return append(slices.Concat(prefix...), restoreNode1) }

// fiveVoterScenarios cover five voters, and the four voters and joint configurations on the way between three and five.
var fiveVoterScenarios = []scenario{
	{name: "old disk of five voters", zones: "-----", voterCount: 5, defects: []defect{markerIsRestored},
		prefix: append(slices.Clip(commitOnNode5), step{kind: stepRestart, argument: swapsDisk}), budget: budget{writes: 1, restores: 1, lateElections: 1}},
	{name: "rebuild of one of five voters", zones: "-----", voterCount: 5, defects: []defect{rebuildKeepsFence},
		prefix: append(slices.Clip(commitOnNode5), step{kind: stepRebuild, argument: 1}), budget: budget{writes: 1, rebuilds: 1, elections: 1}},
	{name: "old disk from an exclusion of one of five voters", zones: "-----", voterCount: 5, newerMask: nodes4And5,
		prefix: []step{proposeOnNode5, excludeNode5, copyNode1}, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "old disk from an exclusion of one of five voters, whose leader then fails", zones: "------", voterCount: 5, newerMask: nodes4And5,
		prefix: []step{{kind: stepPropose, process: 3}, excludeNode5, copyNode1}, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "old disk from the exclusions of two of five voters", zones: "------", voterCount: 5, newerMask: nodes4And5, defects: []defect{exclusionIsIgnored},
		prefix: []step{proposeOnNode5, excludeNodes4And5, copyNode1}, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, lateElections: 1}},
	{name: "false loss among five voters", zones: "-----", voterCount: 5, newerMask: nodes4And5,
		prefix: []step{proposeOnNode5, excludeNode5, copyNode1}, budget: budget{writes: 1, copies: 1, restores: 1, exclusions: 1, losses: 1, lateElections: 1}},
	{name: "outages of five voters", zones: "-----", voterCount: 5, checksOutages: true, defects: []defect{witnessesIgnoreOutages},
		budget: budget{restarts: 1, exclusions: 1}},
	{name: "outages of five voters in three zones", zones: "abcabc", voterCount: 5, checksOutages: true, budget: budget{exclusions: 1}},
	{name: "old disk during the addition of a fourth voter", zones: "----", voterCount: 4, moves: addFourthVoter,
		prefix: withRestore(listAdditionSteps(3, 1, 0)), budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "old disk during the addition of a fifth voter", zones: "-----", voterCount: 5, moves: addFifthVoter, isDeep: true,
		prefix: withRestore(listAdditionSteps(4, 1, 0, 2)), budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "old disk from before the addition of two voters", zones: "-----", voterCount: 5, moves: addTwoVoters,
		prefix: withRestore(listAdditionSteps(3, 2, 0), listAdditionSteps(4, 2, 0, 3)), budget: budget{moves: 2, restores: 1, lateElections: 1}},
	{name: "old disk during the removal of a fourth voter", zones: "----", voterCount: 4, moves: removeFourthVoter,
		prefix: withRestore(listRounds(1, kindMoveStep, 1, 0, 3)), budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "old disk during the removal of a fifth voter", zones: "-----", voterCount: 5, moves: removeFifthVoter, isDeep: true,
		prefix: withRestore(listRounds(1, kindMoveStep, 2, 0, 2)), budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "old disk from before the removal of two voters", zones: "-----", voterCount: 5, moves: removeTwoVoters, defects: []defect{markerIsRestored},
		prefix: append(listRounds(1, kindMoveStep, 6, 0, 2), step{kind: stepRestart, argument: swapsDisk}), budget: budget{moves: 2, restores: 1, lateElections: 1}},
	{name: "old disk from before the joint addition of two voters", zones: "-----", voterCount: 5, moves: addVoterPair,
		prefix: withRestore(listPairAdditionSteps(2)), budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "old disk during the joint addition of two voters", zones: "-----", voterCount: 5, moves: addVoterPair, isDeep: true,
		prefix: withRestore(listPairAdditionSteps(1)), budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "old disk from before the joint removal of two voters", zones: "-----", voterCount: 5, moves: removeVoterPair, defects: []defect{markerIsRestored},
		prefix: append(listRounds(1, kindMoveStep, 3, 0, 2), step{kind: stepRestart, argument: swapsDisk}), budget: budget{moves: 1, restores: 1, lateElections: 1}},
	{name: "old disk during the joint removal of two voters", zones: "-----", voterCount: 5, moves: removeVoterPair,
		prefix: withRestore(listRounds(1, kindMoveStep, 2, 0, 4)), budget: budget{moves: 1, restores: 1, lateElections: 1}},

	{name: "old disk of five voters at any time", zones: "-----", voterCount: 5, isDeep: true,
		prefix: []step{proposeOnNode5}, budget: budget{writes: 1, restores: 1, elections: 1}},
	{name: "old disk of a leader of five voters", zones: "-----", voterCount: 5, isDeep: true,
		prefix: []step{{kind: stepPropose}}, budget: budget{writes: 1, restores: 1, lateElections: 1}},
	{name: "old disk of five voters with two elections", zones: "-----", voterCount: 5, isDeep: true,
		prefix: listRounds(4, kindWrite, 1, 0), budget: budget{writes: 1, restores: 1, elections: 1, lateElections: 1}},
	{name: "clone of one of five voters", zones: "-----", voterCount: 5, isDeep: true,
		prefix: append(slices.Clip(commitOnNode5), step{kind: stepClone}), budget: budget{writes: 1, clones: 1, lateElections: 1}},
	{name: "outages of five voters in three zones with two exclusions", zones: "abcabc", voterCount: 5, checksOutages: true, isDeep: true,
		budget: budget{exclusions: 2}},
}
