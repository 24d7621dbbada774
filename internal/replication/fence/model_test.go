package fence

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// The model runs the real Fence, lineage.State, choice of witnesses and membership changes over a small
// Raft, in which a request and its response are one step. A node that is down or cut off takes no steps.
const (
	maxNodeCount = 6
	// Process i runs node i+1. The last one is a clone of node 1 on another machine.
	cloneIndex   = maxNodeCount
	processCount = maxNodeCount + 1
	// witnessIndex runs node 4, which has no replica unless a move adds one.
	witnessIndex = 3
	// The right partition exists after the split.
	left, right  = 0, 1
	maxLogLength = 10
)

type entryKind uint8

const (
	kindWrite entryKind = iota
	kindMoveStep
	kindSplit
)

type entry struct {
	term uint8
	kind entryKind
	// proposer distinguishes the entries of two leaders of one term.
	proposer uint8
}

type modelLog struct {
	entries [maxLogLength]entry
	length  uint8
}

func (l modelLog) getEntryID(index uint8) EntryID {
	if index == 0 {
		return EntryID{}
	}
	return EntryID{uint64(l.entries[index-1].term), uint64(index)}
}

func (l modelLog) getLastEntryID() EntryID { return l.getEntryID(l.length) }

func (l modelLog) getPrefix(length uint8) modelLog {
	prefix := modelLog{length: min(length, l.length)}
	copy(prefix.entries[:], l.entries[:prefix.length])
	return prefix
}

func (l modelLog) hasPrefix(prefix modelLog) bool { return l.getPrefix(prefix.length) == prefix }

func (l modelLog) countEntries(kind entryKind) (count int) {
	for _, e := range l.entries[:l.length] {
		if e.kind == kind {
			count++
		}
	}
	return count
}

type modelReplica struct {
	exists, isRemoved                    bool
	term, vote, commit, completeSequence uint8
	log                                  modelLog
	// The remaining fields do not survive a restart.
	isLeader bool
	// confirmableMask has the bit of each node ID whose learner may start without a fence.
	confirmableMask uint8
	match           [maxNodeCount]uint8
	fence           uint32
}

type modelProcess struct {
	// id is 0 for a process that has not started. Later processes have greater IDs.
	id uint8
	// acceptedID is the latest process of node 1 from which this one has accepted a Raft stream.
	acceptedID uint8
	// lineage is saved. The replicas use earlierLineage, unless it is 0, until the exclusions are sealed.
	lineage, earlierLineage uint32
	// logPosition counts the writes to the log of node 1 if the scenario has logRestores, and is otherwise 0.
	logPosition uint8
	replicas    [2]modelReplica
}

// budget is how often each kind of step may still happen.
type budget struct {
	elections, writes, moves, splits uint8
	// lateElections become elections once the restores and clones have happened.
	lateElections uint8
	// These happen to node 1. Without copies, its image is from the start. A log restore leaves the
	// lineage file alone, or replaces only that.
	restarts, copies, restores, logRestores, clones, rebuilds uint8
	// exclusions start or renew one on node 1. forgottenAnswers are calls of ForgetAnswer, and
	// earlyProbes are answered before the two nodes have exchanged stamps.
	exclusions, forgottenAnswers, earlyProbes uint8
	// peerRestarts happen to node 2, and losses, which may be false, to any other node than 1.
	peerRestarts, losses uint8
	// These happen to node 4. A restore gives it its first disk. A swap pauses it and starts a clone,
	// and the next one resumes it.
	witnessReboots, witnessRestores, witnessSwaps uint8
}

// world is one state of the cluster.
type world struct {
	processes [processCount]modelProcess
	// image is a copy of node 1's disk, and pausedWitness the lineage of the process that a swap has replaced.
	image                  modelProcess
	pausedWitness          uint32
	committed              [2]modelLog
	remaining              budget
	lastID, exclusionCount uint8
	lostID                 uint8
	violation              string
}

// defect is a protection that a scenario removes, to show that the search can fail.
type defect string

const (
	noDefect                 defect = "no defect"
	lossCountsAsAnswer       defect = "a loss counts as an answer"
	rebuildKeepsFence        defect = "a rebuild keeps the fence"
	markerIsRestored         defect = "the marker is restored with the disk"
	exclusionIsIgnored       defect = "replicas ignore an exclusion"
	markerDropsExclusion     defect = "a start with the marker drops its exclusions"
	learnerIsConfirmedAgain  defect = "a learner is confirmed again"
	restoredWitnessCounts    defect = "a restored witness counts"
	clonedWitnessCounts      defect = "a clone of a witness counts"
	soleVoterNeedsNoEvidence defect = "a sole voter needs no evidence"
	logPositionIsIgnored     defect = "the log position is ignored"
	exclusionIsSealedAtOnce  defect = "an exclusion is sealed before the replicas use it"
	witnessesIgnoreOutages   defect = "witnesses are chosen as if a cluster had four nodes and no zones"
)

// interner gives equal values one index, so that a world is small and comparable.
type interner[Value any] struct {
	indexes map[string]uint32
	values  []Value
}

func (i *interner[Value]) intern(key string, value Value) uint32 {
	if i.indexes == nil {
		i.indexes, i.values = map[string]uint32{}, make([]Value, 1)
	}
	index, isKnown := i.indexes[key]
	if !isKnown {
		index = uint32(len(i.values))
		i.indexes[key], i.values = index, append(i.values, value)
	}
	return index
}

// memoize returns the cached result of compute for key.
func memoize[Key comparable, Result any](cache map[Key]Result, key Key, compute func() Result) Result {
	result, isCached := cache[key]
	if !isCached {
		result = compute()
		cache[key] = result
	}
	return result
}

type advanceInput struct {
	fence, lineage uint32
	lostID         uint8
	descriptor     *pb.Descriptor
	last, applied  EntryID
}

type advanceOutput struct {
	fence uint32
	step  Step
}

type answerInput struct {
	fence, lineage  uint32
	replicaID, term uint8
	descriptor      *pb.Descriptor
	last            EntryID
}

type lineageInput struct {
	operation string
	lineage   uint32
	argument  uint64
}

type model struct {
	nodes      []*pb.NodeRecord
	defect     defect
	voterCount int
	// hasLogPositions makes the log position vary, and sealing a step of its own.
	hasLogPositions bool
	// downMasks holds each set of up to two processes other than that of node 1.
	downMasks []int
	// descriptors holds, for each partition, the descriptor after each step of the moves.
	descriptors [2][]*pb.Descriptor

	// firstWitness is node 4 when the cluster has formed.
	firstWitness modelProcess

	lineages      interner[*lineage.State]
	fences        interner[Fence]
	advances      map[advanceInput]advanceOutput
	answers       map[answerInput]uint32
	changes       map[lineageInput]uint32
	announcements map[announcement][2]uint32
}

// move replaces the replica on one node, if it is not 0, with one on another, if that is not 0, which has none at first.
type move struct {
	fromNodeID, toNodeID uint64
	// hasSecond also adds, or also removes, the node with the next ID.
	hasSecond bool
}

func (m move) buildRequest() *pb.MoveRequest {
	request := &pb.MoveRequest{AddNodeId: m.toNodeID, RemoveNodeId: m.fromNodeID}
	if m.hasSecond && m.toNodeID != 0 {
		request.SecondAddNodeId = m.toNodeID + 1
	} else if m.hasSecond {
		request.SecondRemoveNodeId = m.fromNodeID + 1
	}
	return request
}

// repairAfterRecovery starts with node 1 as the only voter.
var repairAfterRecovery = []move{{toNodeID: 2}, {toNodeID: 3}}

// newModel has a node for each letter of zones, in which a hyphen stands for no zone. The first voterCount nodes are
// voters, except those that moves add.
func newModel(zones string, voterCount int, moves []move, defect defect) *model {
	m := &model{
		defect: defect, voterCount: voterCount, advances: map[advanceInput]advanceOutput{}, answers: map[answerInput]uint32{},
		changes: map[lineageInput]uint32{}, announcements: map[announcement][2]uint32{},
	}
	for index, zone := range zones {
		m.nodes = append(m.nodes, &pb.NodeRecord{Id: getNodeID(index), Zone: strings.Trim(string(zone), "-")})
	}
	for mask := 0; mask < 1<<len(zones); mask += 2 {
		if bits.OnesCount(uint(mask)) <= 2 {
			m.downMasks = append(m.downMasks, mask)
		}
	}
	voterIDs := listNodeIDs(1<<voterCount - 1)
	for _, planned := range moves {
		voterIDs = slices.DeleteFunc(voterIDs, func(nodeID uint64) bool {
			return nodeID == planned.toNodeID || nodeID == planned.buildRequest().SecondAddNodeId
		})
		if planned.fromNodeID != 0 && !slices.Contains(voterIDs, planned.fromNodeID) {
			voterIDs = append(voterIDs, planned.fromNodeID)
		}
	}
	for partition := range m.descriptors {
		m.descriptors[partition] = listDescriptors(pb.NewDescriptor(uint64(partition+2), position.All(), voterIDs), moves)
	}
	return m
}

func listDescriptors(first *pb.Descriptor, moves []move) []*pb.Descriptor {
	descriptors := []*pb.Descriptor{first}
	for _, planned := range moves {
		started, err := statemachine.StartMove(descriptors[len(descriptors)-1], planned.buildRequest())
		if err != nil {
			panic(err)
		}
		descriptors = append(descriptors, started)
		if planned.toNodeID != 0 {
			descriptors = append(descriptors, statemachine.EnterJoint(started))
		}
		final := statemachine.LeaveJoint(descriptors[len(descriptors)-1])
		descriptors = append(descriptors, final)
		if final.Move != nil {
			descriptors = append(descriptors, statemachine.EndMove(final))
		}
	}
	return descriptors
}

func getNodeID(process int) uint64 { return uint64(process%maxNodeCount) + 1 }

func (m *model) getDescriptor(r *modelReplica, partition int) *pb.Descriptor {
	return m.descriptors[partition][r.log.getPrefix(r.commit).countEntries(kindMoveStep)]
}

func (m *model) getLineage(w *world, process int) *lineage.State {
	return m.lineages.values[w.processes[process].lineage]
}

func (m *model) getFence(r *modelReplica) *Fence { return &m.fences.values[r.fence] }

func (m *model) internLineage(state *lineage.State) uint32 {
	return m.lineages.intern(state.String(), state)
}

func (m *model) internFence(f Fence) uint32 {
	key := fmt.Appendln(nil, f.nodeID, f.stage, f.descriptor.PartitionId, f.descriptor.Epoch)
	key = fmt.Appendln(key, f.completeSequence, f.passedSequence, f.minLastEntryID, f.maxReplayedEntryID)
	for _, a := range f.answers {
		key = fmt.Appendln(key, a.ReplicaID, a.Term, a.Last, a.Descriptor.GetEpoch(), a.Stamp.GetProcessId(), a.Stamp.GetSequence())
	}
	return m.fences.intern(string(key), f)
}

func (m *model) changeLineage(p *modelProcess, operation string, argument uint64, change func(*lineage.State) *lineage.State) {
	p.lineage = memoize(m.changes, lineageInput{operation, p.lineage, argument}, func() uint32 {
		return m.internLineage(change(m.lineages.values[p.lineage]))
	})
}

// getUsedLineage returns the state that the replicas of process use.
func (m *model) getUsedLineage(w *world, process int) *lineage.State {
	return m.lineages.values[w.processes[process].getUsedLineageIndex()]
}

func (p *modelProcess) getUsedLineageIndex() uint32 { return cmp.Or(p.earlierLineage, p.lineage) }

// newWorld returns a cluster whose nodes have all met, and in which leaderIndex leads.
func (m *model) newWorld(leaderIndex int, remaining budget) world {
	w, first, processes := world{lastID: 1}, m.descriptors[left][0], []int{leaderIndex}
	for p, node := range m.nodes {
		w.processes[p] = modelProcess{id: 1, lineage: m.internLineage(lineage.Start(node.Id, 1, lineage.Disk{Record: &pb.LineageRecord{}}))}
		f := New(node.Id, first, 0)
		if f.IsSoleVoter() {
			f = NewInactive(node.Id, first, m.getLineage(&w, p).GetBaseSequence())
		}
		if first.FindMemberOnNode(node.Id) != nil {
			w.processes[p].replicas[left] = modelReplica{exists: true, fence: m.internFence(f)}
		}
		processes = append(processes, p)
	}
	m.electAmong(&w, processes...)
	w.remaining, m.firstWitness = remaining, w.processes[witnessIndex]
	m.hasLogPositions = remaining.logRestores > 0
	return w
}

// runUntilStable lets the reachable processes exchange stamps, probes and entries.
func (m *model) runUntilStable(w *world, reachable ...int) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, p := range reachable {
			r := &w.processes[p].replicas[left]
			for _, q := range reachable {
				hasChanged = (r.exists && m.applyStep(w, step{kind: stepAnnounce, process: p, argument: q})) || hasChanged
				hasChanged = (r.exists && m.getFence(r).IsActive() && m.applyStep(w, step{kind: stepProbe, process: p, argument: q})) || hasChanged
				hasChanged = (r.isLeader && m.applyStep(w, step{kind: stepReplicate, process: p, argument: q})) || hasChanged
			}
		}
	}
}

// electAmong reports whether one of the reachable processes can serve, and prefers the first.
func (m *model) electAmong(w *world, reachable ...int) bool {
	m.runUntilStable(w, reachable...)
	w.remaining.elections++
	reachableMask := 0
	for _, p := range reachable {
		reachableMask |= 1 << p
	}
	for _, p := range reachable {
		for _, voterMask := range m.listVoterMasks(w, p, left) {
			if voterMask&^reachableMask == 0 && m.applyStep(w, step{kind: stepElect, process: p, argument: voterMask}) {
				m.runUntilStable(w, reachable...)
				return m.canServe(w, p, left)
			}
		}
	}
	return false
}

// advanceFences advances every fence whose inputs differ from those in previous.
func (m *model) advanceFences(w, previous *world) {
	for p := range w.processes {
		if w.lostID == previous.lostID && w.processes[p] == previous.processes[p] {
			continue
		}
		for partition := range w.processes[p].replicas {
			if w.processes[p].replicas[partition].exists {
				m.advanceFence(w, p, partition)
			}
		}
	}
}

func (m *model) advanceFence(w *world, p, partition int) {
	r := &w.processes[p].replicas[partition]
	last, applied := r.log.getLastEntryID(), r.log.getEntryID(r.commit)
	input := advanceInput{r.fence, w.processes[p].getUsedLineageIndex(), w.lostID, m.getDescriptor(r, partition), last, applied}
	output := memoize(m.advances, input, func() advanceOutput {
		f := *m.getFence(r)
		f.ObserveDescriptor(input.descriptor)
		if m.defect == soleVoterNeedsNoEvidence && f.IsProbing() && f.IsSoleVoter() {
			f = NewInactive(getNodeID(p), input.descriptor, m.getLineage(w, p).GetBaseSequence())
		}
		if lost := f.descriptor.FindMemberOnNode(uint64(w.lostID)); m.defect == lossCountsAsAnswer && lost != nil {
			f.RecordAnswer(Answer{ReplicaID: lost.ReplicaId, Descriptor: f.descriptor})
		}
		step := f.Advance(m.getUsedLineage(w, p), input.last, input.applied)
		return advanceOutput{m.internFence(f), step}
	})
	r.fence = output.fence
	r.completeSequence = uint8(m.getFence(r).GetCompleteSequence())
	if output.step.MustStepDown {
		r.stepDown()
	}
	if term := uint8(output.step.SpentTerm); term != 0 && (term > r.term || (term == r.term && r.vote == 0)) {
		r.term, r.vote = term, uint8(getNodeID(p))
	}
	if m.getFence(r).GetDescriptor().FindMemberOnNode(getNodeID(p)) == nil {
		*r = modelReplica{isRemoved: true}
	}
}
