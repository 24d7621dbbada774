package fence

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// The model runs the real Fence, lineage.State and membership changes over a small Raft, in which
// a request and its response are one step. A node that is down or cut off takes no steps.
const (
	maxNodeCount = 4
	// Process i runs node i+1. The last one is a clone of node 1 on another machine.
	cloneIndex   = maxNodeCount
	processCount = maxNodeCount + 1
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
	isLeader, canConfirmLearner bool
	match                       [maxNodeCount]uint8
	fence                       uint32
}

type modelProcess struct {
	// id is 0 for a process that has not started. Later processes have greater IDs.
	id uint8
	// acceptedID is the latest process of node 1 from which this one has accepted a Raft stream.
	acceptedID uint8
	lineage    uint32
	replicas   [2]modelReplica
}

// budget is how often each kind of step may still happen.
type budget struct {
	elections, writes, moves, splits uint8
	// lateElections become elections once the restores and clones have happened.
	lateElections uint8
	// These happen to node 1. Without copies, its image is from the start.
	restarts, cleanStops, copies, restores, clones, rebuilds, exclusions uint8
	// peerRestarts happen to node 2, and losses, which may be false, to any other node than 1.
	peerRestarts, losses uint8
	// witnessRestores give node 4, which has no replica, its first disk.
	witnessRestores uint8
}

// world is one state of the cluster.
type world struct {
	processes [processCount]modelProcess
	// image is a copy of node 1's disk.
	image                  modelProcess
	committed              [2]modelLog
	remaining              budget
	lastID, exclusionCount uint8
	lostID                 uint8
	// hasRecovery is true once a fence has reported that it relied on a forced loss.
	hasRecovery bool
	violation   string
}

// defect is a protection that a scenario removes, to show that the search can fail.
type defect int

const (
	noDefect defect = iota
	lossCountsAsAnswer
	rebuildKeepsFence
	markerIsRestored
	exclusionIsIgnored
	learnerIsConfirmedAgain
	restoredWitnessCounts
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
	fence, lineage          uint32
	replicaID, term, lostID uint8
	descriptor              *pb.Descriptor
	last                    EntryID
}

type lineageInput struct {
	operation string
	lineage   uint32
	argument  uint64
}

type model struct {
	nodeCount int
	defect    defect
	// descriptors holds, for each partition, the descriptor after each step of the one move.
	descriptors [2][5]*pb.Descriptor

	// firstWitness is node 4 when the cluster has formed.
	firstWitness modelProcess

	lineages      interner[*lineage.State]
	fences        interner[Fence]
	advances      map[advanceInput]advanceOutput
	answers       map[answerInput]uint32
	changes       map[lineageInput]uint32
	announcements map[[3]uint32][2]uint32
}

// move replaces the replica on one node with one on another, which has none at first.
type move struct{ fromNodeID, toNodeID uint64 }

func newModel(nodeCount int, planned move, defect defect) *model {
	planned = cmp.Or(planned, move{3, 4})
	voterIDs := slices.DeleteFunc([]uint64{1, 2, 3, 4}, func(nodeID uint64) bool { return nodeID == planned.toNodeID })
	m := &model{
		nodeCount: nodeCount, defect: defect, advances: map[advanceInput]advanceOutput{}, answers: map[answerInput]uint32{},
		changes: map[lineageInput]uint32{}, announcements: map[[3]uint32][2]uint32{},
	}
	for partition := range m.descriptors {
		first := pb.NewDescriptor(uint64(partition+2), position.All(), voterIDs)
		started, err := statemachine.StartMove(first, planned.toNodeID, planned.fromNodeID)
		if err != nil {
			panic(err)
		}
		joint := statemachine.EnterJoint(started)
		demoted := statemachine.LeaveJoint(joint)
		m.descriptors[partition] = [...]*pb.Descriptor{first, started, joint, demoted, statemachine.EndMove(demoted)}
	}
	return m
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
	key, err := proto.MarshalOptions{Deterministic: true}.Marshal(state.GetRecord())
	if err != nil {
		panic(err)
	}
	// After an exclusion has ended, every node needs a request, which shows the stamp that it stores.
	// The exclusion shows its continuity ID.
	revealing := state.Exclude(maxNodeCount+1, []uint64{1, 2, 3, 4}).EndExclusion(maxNodeCount + 1)
	for nodeID := range uint64(maxNodeCount) {
		request := revealing.BuildRequest(nodeID + 1)
		isLost := state.AssumeLost(nodeID+1) == state
		key = fmt.Appendln(key, isLost, state.GetBaseSequence(), request.NodeId, request.Expected.GetProcessId(), request.Expected.GetSequence(), getWitnesses(revealing)[nodeID+1])
	}
	return m.lineages.intern(string(key), state)
}

func getWitnesses(state *lineage.State) map[uint64]uint64 {
	exclusions := state.GetRecord().Exclusions
	return exclusions[len(exclusions)-1].Witnesses
}

func (m *model) internFence(f Fence) uint32 {
	key := fmt.Appendln(nil, f.nodeID, f.stage, f.descriptor.PartitionId, f.descriptor.Epoch, f.completeSequence, f.passedSequence, f.minLastEntryID, f.maxReplayedEntryID)
	for _, a := range f.answers {
		key = fmt.Appendln(key, a.ReplicaID, a.Term, a.Last, a.Descriptor.GetEpoch(), a.Stamp.GetProcessId(), a.Stamp.GetSequence(), a.ForcedLostNodeIDs)
	}
	return m.fences.intern(string(key), f)
}

func (m *model) changeLineage(p *modelProcess, operation string, argument uint64, change func(*lineage.State) *lineage.State) {
	p.lineage = memoize(m.changes, lineageInput{operation, p.lineage, argument}, func() uint32 {
		return m.internLineage(change(m.lineages.values[p.lineage]))
	})
}

// newWorld returns a cluster whose nodes have all met, and in which leaderIndex leads.
func (m *model) newWorld(leaderIndex int, remaining budget) world {
	w := world{lastID: 1}
	for p := range m.nodeCount {
		w.processes[p] = modelProcess{id: 1, lineage: m.internLineage(lineage.Start(getNodeID(p), 1, lineage.Disk{Record: &pb.LineageRecord{}}))}
		if m.descriptors[left][0].FindMemberOnNode(getNodeID(p)) != nil {
			w.processes[p].replicas[left] = modelReplica{exists: true, fence: m.internFence(New(getNodeID(p), m.descriptors[left][0], 0))}
		}
	}
	m.electAmong(&w, slices.Concat([]int{leaderIndex}, []int{0, 1, 2, 3}[:m.nodeCount])...)
	w.remaining, m.firstWitness = remaining, w.processes[maxNodeCount-1]
	return w
}

// runUntilStable lets the reachable processes exchange stamps, probes and entries.
func (m *model) runUntilStable(w *world, reachable ...int) {
	for previous := (world{}); previous != *w; {
		previous = *w
		for _, p := range reachable {
			for _, q := range reachable {
				for _, kind := range []stepKind{stepAnnounce, stepProbe, stepReplicate} {
					m.applyStep(w, step{kind: kind, process: p, argument: q})
				}
			}
		}
	}
}

// electAmong reports whether one of the reachable processes can serve, and prefers the first.
func (m *model) electAmong(w *world, reachable ...int) bool {
	m.runUntilStable(w, reachable...)
	w.remaining.elections++
	for _, p := range reachable {
		for _, q := range reachable {
			if m.applyStep(w, step{kind: stepElect, process: p, argument: 1 << q}) {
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
	input := advanceInput{r.fence, w.processes[p].lineage, w.lostID, m.getDescriptor(r, partition), r.log.getLastEntryID(), r.log.getEntryID(r.commit)}
	output := memoize(m.advances, input, func() advanceOutput {
		f := *m.getFence(r)
		f.ObserveDescriptor(input.descriptor)
		step := f.Advance(m.getEvidence(w, p), input.last, input.applied)
		return advanceOutput{m.internFence(f), step}
	})
	r.fence = output.fence
	r.completeSequence = uint8(m.getFence(r).GetCompleteSequence())
	w.hasRecovery = w.hasRecovery || (output.step.IsForced && m.defect != lossCountsAsAnswer)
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

func (m *model) getEvidence(w *world, p int) Evidence {
	lostID := uint64(w.lostID)
	return Evidence{m.getLineage(w, p), func(nodeID uint64) bool { return nodeID == lostID }}
}
