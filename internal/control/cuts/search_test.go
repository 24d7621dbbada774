package cuts

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// These tests search every interleaving of a model of the protocol.
//
// Partitions 0 and 1 own the keys 0 and 1, until a split gives key 1 to partition 2. Three nodes lead them. A client sends write A,
// observes it, and then sends write B to the other key. A cut is wrong if both keys have a committed cut entry, B precedes that of
// its key, and A does not. A cut that lacks an entry is incomplete, and the controller does not return it.
//
// Raft is reduced to log matching: each leader has a log, a new leader takes any leader's log prefix that includes the committed
// entries, and only the newest leader commits. A deposed leader goes on proposing and pausing. The controller may decide at any
// moment, so safety depends on none of its checks. Moves and storage are left to the simulation.

var electionCountFlag = flag.Int("elections", 1, "elections in a history of the search: 0 to 2, of which 2 takes minutes")

const modelNodeCount = 3

// The entries of a log.
const entryA, entryB, entryCut, entrySplit = "A", "B", "C", "S"

// bug is a deviation from the protocol, or "".
type bug string

const (
	bugEarlyResume       bug = "a node resumes before the last has paused"
	bugEntryAfterTimeout bug = "a leader logs the cut after its pause has timed out"
	bugEntryInLaterTerm  bug = "a leader that was elected during the pause logs the cut"
	bugResumeOfLateNode  bug = "a node that paused after the decision is resumed"
	bugRepeatedPause     bug = "a second copy of the pause reaches a node after the decision"
	bugEntryInRightSide  bug = "the right side of a split logs the cut in place of its parent"
)

type modelLeader struct {
	isUsed bool
	// isEligible is true if the leader has been paused, and has not logged the cut.
	isEligible      bool
	partition, node int8
	log             string
}

type nodePhase int8

const (
	phaseRunning nodePhase = iota
	phasePaused
	phaseTimedOut
	phaseResumed
)

type clientPhase int8

const (
	beforeSendingA clientPhase = iota
	beforeObservingA
	beforeSendingB
	afterSendingB
)

type modelState struct {
	leaders [5]modelLeader
	// newest holds the index in leaders of each partition's newest leader, or -1 before the split.
	newest    [3]int8
	committed [3]string
	// inherited is the committed log of partition 1 before its split.
	inherited      string
	phases         [modelNodeCount]nodePhase
	isReplyCounted [modelNodeCount]bool
	isDecided      bool
	client         clientPhase
	keyOfA         int8
	// One retry of A may enter another log.
	hasRetried, hasProposedSplit bool
	remainingElectionCount       int8
}

func (s *modelState) getPartition(key int8) int8 {
	if key == 1 && s.newest[2] >= 0 {
		return 2
	}
	return key
}

// getHistory returns the committed entries of the partitions that have owned key.
func (s *modelState) getHistory(key int8) string {
	if s.getPartition(key) == key {
		return s.committed[key]
	}
	return s.inherited + s.committed[2]
}

func (s *modelState) evaluateCut() (isComplete, isWrong bool) {
	beforeA, _, hasCutA := strings.Cut(s.getHistory(s.keyOfA), entryCut)
	beforeB, _, hasCutB := strings.Cut(s.getHistory(1-s.keyOfA), entryCut)
	isComplete = hasCutA && hasCutB
	return isComplete, isComplete && strings.Contains(beforeB, entryB) && !strings.Contains(beforeA, entryA)
}

func (s *modelState) addLeader(added modelLeader) {
	index := slices.IndexFunc(s.leaders[:], func(l modelLeader) bool { return !l.isUsed })
	added.isUsed = true
	s.leaders[index], s.newest[added.partition] = added, int8(index)
}

func (s *modelState) pauseLeaders(node int8) {
	for i := range s.leaders {
		l := &s.leaders[i]
		l.isEligible = l.isEligible || (l.isUsed && l.node == node)
	}
}

// action describes a step lazily, since only the trace of a wrong cut is printed.
type action struct {
	format        string
	first, second int8
}

type search struct {
	bug  bug
	seed maphash.Seed
	// seen identifies states by a 64-bit hash.
	seen          map[uint64]struct{}
	trace         []action
	completeCount int
	wrongTrace    []string
}

func searchStates(planted bug) *search {
	x := &search{bug: planted, seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}}
	for keyOfA := range int8(2) {
		initial := modelState{keyOfA: keyOfA, newest: [3]int8{-1, -1, -1}, remainingElectionCount: int8(*electionCountFlag)}
		initial.addLeader(modelLeader{})
		initial.addLeader(modelLeader{partition: 1, node: 1})
		x.visit(action{"A writes key %d, and B key %d", keyOfA, 1 - keyOfA}, initial)
	}
	return x
}

func (x *search) visit(last action, s modelState) {
	fingerprint := maphash.Comparable(x.seed, s)
	if _, isSeen := x.seen[fingerprint]; isSeen || x.wrongTrace != nil {
		return
	}
	x.seen[fingerprint], x.trace = struct{}{}, append(x.trace, last)
	switch isComplete, isWrong := s.evaluateCut(); {
	case isWrong:
		for _, step := range x.trace {
			x.wrongTrace = append(x.wrongTrace, fmt.Sprintf(step.format, []any{step.first, step.second}[:strings.Count(step.format, "%d")]...))
		}
	case isComplete:
		x.completeCount++ // Later entries follow both cut entries.
	default:
		x.visitCutSteps(s)
		x.visitClientSteps(s)
		for partition := range int8(len(s.newest)) {
			if s.newest[partition] >= 0 && (partition != 1 || s.newest[2] < 0) {
				x.visitCommit(s, partition)
				x.visitElections(s, partition)
			}
		}
	}
	x.trace = x.trace[:len(x.trace)-1]
}

func (x *search) visitCutSteps(s modelState) {
	if next := s; !s.isDecided {
		next.isDecided = true
		x.visit(action{format: "the controller decides"}, next)
	}
	for node := range int8(modelNodeCount) {
		next, phase := s, s.phases[node]
		if repeated := s; x.bug == bugRepeatedPause && phase == phasePaused && s.isDecided {
			repeated.pauseLeaders(node)
			x.visit(action{format: "node %d pauses again", first: node}, repeated)
		}
		switch phase {
		case phaseRunning:
			next.pauseLeaders(node)
			// Without loss of generality, the controller counts the reply of every node that pauses before its decision.
			next.phases[node], next.isReplyCounted[node] = phasePaused, !s.isDecided
			x.visit(action{format: "node %d pauses", first: node}, next)
		case phasePaused:
			next.phases[node] = phaseTimedOut // An abort and a restart have the same effect.
			x.visit(action{format: "the pause of node %d times out", first: node}, next)
		default:
		}
		getsResume := (s.isDecided || x.bug == bugEarlyResume) && (s.isReplyCounted[node] || x.bug == bugResumeOfLateNode)
		if getsResume && (phase == phasePaused || (phase == phaseTimedOut && x.bug == bugEntryAfterTimeout)) {
			x.visitResume(s, node)
		}
	}
}

func (x *search) visitResume(next modelState, node int8) {
	for i := range next.leaders {
		l := &next.leaders[i]
		if l.isUsed && l.node == node && (l.isEligible || x.bug == bugEntryInLaterTerm) && !strings.Contains(l.log, entryCut) {
			l.log, l.isEligible = l.log+entryCut, false
		}
	}
	next.phases[node] = phaseResumed
	x.visit(action{format: "node %d resumes", first: node}, next)
}

func (x *search) visitClientSteps(s modelState) {
	// A get sees a committed write, acknowledged or not.
	if next := s; s.client == beforeObservingA && strings.Contains(s.getHistory(s.keyOfA), entryA) {
		next.client = beforeSendingB
		x.visit(action{format: "the client observes A"}, next)
	}
	if s.client == afterSendingB || (s.client == beforeObservingA && s.hasRetried) {
		return
	}
	key, entry := s.keyOfA, entryA
	if s.client == beforeSendingB {
		key, entry = 1-s.keyOfA, entryB
	}
	for i, l := range s.leaders {
		// A write to key 1 after the split entry is refused when it applies.
		ownsKey := l.partition == s.getPartition(key) && !strings.Contains(l.log, entrySplit)
		if !l.isUsed || !ownsKey || (l.isEligible && s.phases[l.node] == phasePaused) || strings.Contains(l.log, entry) {
			continue
		}
		next := s
		next.leaders[i].log += entry
		if s.client == beforeObservingA {
			next.hasRetried = true
		} else {
			next.client++
		}
		x.visit(action{"node %d proposes the write of key %d", l.node, key}, next)
	}
}

func (x *search) visitCommit(s modelState, partition int8) {
	l, committed := s.leaders[s.newest[partition]], s.committed[partition]
	if next := s; partition == 1 && !s.hasProposedSplit {
		next.leaders[s.newest[partition]].log, next.hasProposedSplit = l.log+entrySplit, true
		x.visit(action{format: "node %d proposes the split", first: l.node}, next)
	}
	if len(committed) == len(l.log) {
		return
	}
	s.committed[partition] = l.log[:len(committed)+1]
	if !strings.HasSuffix(s.committed[partition], entrySplit) {
		x.visit(action{format: "partition %d commits an entry", first: partition}, s)
		return
	}
	for node := range int8(modelNodeCount) {
		next := s
		next.inherited = committed
		next.addLeader(modelLeader{partition: 2, node: node, isEligible: x.bug == bugEntryInRightSide && l.isEligible && s.phases[node] == phasePaused})
		x.visit(action{format: "the split commits, and node %d leads partition 2", first: node}, next)
	}
}

func (x *search) visitElections(s modelState, partition int8) {
	for _, source := range s.leaders {
		if s.remainingElectionCount == 0 || !source.isUsed || source.partition != partition || !strings.HasPrefix(source.log, s.committed[partition]) {
			continue
		}
		for length := len(s.committed[partition]); length <= len(source.log); length++ {
			for node := range int8(modelNodeCount) {
				next := s
				next.remainingElectionCount--
				next.addLeader(modelLeader{partition: partition, node: node, log: source.log[:length]})
				x.visit(action{"node %d wins partition %d", node, partition}, next)
			}
		}
	}
}

func TestSearchFindsNoWrongCut(t *testing.T) {
	x := searchStates("")
	t.Logf("%d states, %d with a complete cut", len(x.seen), x.completeCount)
	require.Empty(t, x.wrongTrace)
	require.Positive(t, x.completeCount)
}

func TestSearchFindsEachPlantedBug(t *testing.T) {
	for _, planted := range []bug{bugEarlyResume, bugEntryAfterTimeout, bugEntryInLaterTerm, bugResumeOfLateNode, bugRepeatedPause, bugEntryInRightSide} {
		x := searchStates(planted)
		t.Logf("%s: %s", planted, strings.Join(x.wrongTrace, "; "))
		require.NotEmpty(t, x.wrongTrace, planted)
	}
}
