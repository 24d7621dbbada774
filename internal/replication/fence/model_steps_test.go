package fence

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

type stepKind string

// The argument of a step is another process, unless its comment says otherwise.
const (
	stepAnnounce       stepKind = "announce"
	stepProbe          stepKind = "probe"
	stepProbeEarly     stepKind = "probe without stamps"
	stepForgetAnswer   stepKind = "forget the answer of"
	stepReplicate      stepKind = "replicate"
	stepSnapshot       stepKind = "snapshot"
	stepRebuild        stepKind = "rebuild from"
	stepPlan           stepKind = "plan exclusions" // A mask of the processes that seem to be down.
	stepSeal           stepKind = "seal exclusions"
	stepElect          stepKind = "elect"   // A mask of voting processes.
	stepPropose        stepKind = "propose" // An entryKind.
	stepRestart        stepKind = "restart" // A mask of restart flags.
	stepCopyDisk       stepKind = "copy disk"
	stepClone          stepKind = "clone"
	stepRebootWitness  stepKind = "reboot witness"
	stepRestoreWitness stepKind = "restore witness"
	stepSwapWitness    stepKind = "swap witness"
	stepForceLoss      stepKind = "force loss"
)

type step struct {
	kind                         stepKind
	process, partition, argument int
}

func (s step) String() string {
	return fmt.Sprintf("process %d, partition %d: %s %d", s.process, s.partition, s.kind, s.argument)
}

func spend(remaining *uint8) bool {
	if *remaining == 0 {
		return false
	}
	*remaining--
	return true
}

// listSteps returns the steps that may be possible in w.
func (m *model) listSteps(w *world) (steps []step) {
	var processes []int
	for p := range w.processes {
		if w.processes[p].id != 0 {
			processes = append(processes, p)
		}
	}
	remaining := w.remaining
	add := func(isPossible bool, kind stepKind, p, partition int, arguments ...int) {
		for index := 0; isPossible && index < len(arguments); index++ {
			steps = append(steps, step{kind, p, partition, arguments[index]})
		}
	}
	for _, p := range processes {
		isSubject, state := getNodeID(p) == 1, m.getLineage(w, p)
		hasExclusion, mayExclude := len(state.GetRecord().Exclusions) > 0, isSubject && remaining.exclusions > 0
		// A probe includes an announcement, so only a witness needs one by itself.
		add(hasExclusion || mayExclude, stepAnnounce, p, left, processes...)
		add(hasExclusion || mayExclude, stepPlan, p, left, m.downMasks...)
		add(state.HasUnsealedExclusion(), stepSeal, p, left, 0)
		add(isSubject && remaining.restarts+remaining.restores+remaining.logRestores > 0, stepRestart, p, left, restartFlagMasks...)
		add(getNodeID(p) == 2 && remaining.peerRestarts > 0, stepRestart, p, left, 0, reboots)
		add(isSubject && remaining.copies > 0, stepCopyDisk, p, left, 0)
		add(isSubject && remaining.clones > 0, stepClone, p, left, 0)
		add(p == witnessIndex && remaining.witnessReboots > 0, stepRebootWitness, p, left, 0)
		add(p == witnessIndex && remaining.witnessRestores > 0, stepRestoreWitness, p, left, 0)
		add(p == witnessIndex && remaining.witnessSwaps > 0, stepSwapWitness, p, left, 0)
		add(!isSubject && remaining.losses > 0, stepForceLoss, p, left, 0)
		for partition := range w.processes[p].replicas {
			r := &w.processes[p].replicas[partition]
			if !r.exists {
				continue
			}
			isFenced := m.getFence(r).IsActive()
			add(isFenced, stepProbe, p, partition, processes...)
			add(isFenced && remaining.earlyProbes > 0, stepProbeEarly, p, partition, processes...)
			add(isFenced && remaining.forgottenAnswers > 0, stepForgetAnswer, p, partition, processes...)
			if !isFenced && remaining.elections > 0 {
				add(true, stepElect, p, partition, m.listVoterMasks(w, p, partition)...)
			}
			add(r.isLeader, stepPropose, p, partition, int(kindWrite), int(kindMoveStep))
			add(r.isLeader && partition == left, stepPropose, p, partition, int(kindSplit))
			add(r.isLeader, stepReplicate, p, partition, processes...)
			add(partition == right || r.log.countEntries(kindMoveStep) > 0, stepSnapshot, p, partition, processes...)
			add(isSubject && remaining.rebuilds > 0, stepRebuild, p, partition, processes...)
		}
	}
	return steps
}

// listVoterMasks returns each set of the other processes that have a replica of partition. With over three voters, it
// returns only those that make a bare quorum with p: a further voter would learn of the term, which the leader's first append does too.
func (m *model) listVoterMasks(w *world, p, partition int) []int {
	masks := []int{0}
	for q := range w.processes {
		if q != p && w.processes[q].replicas[partition].exists {
			for _, mask := range masks {
				masks = append(masks, mask|1<<q)
			}
		}
	}
	if m.voterCount <= pb.ReplicationFactor || !w.processes[p].replicas[partition].exists {
		return masks
	}
	descriptor := m.getDescriptor(&w.processes[p].replicas[partition], partition)
	isQuorum := func(mask int) bool {
		mask |= 1 << p
		return hasQuorum(descriptor, (mask|mask>>cloneIndex)<<1)
	}
	return slices.DeleteFunc(masks, func(mask int) bool {
		for rest := mask; rest != 0; rest &= rest - 1 {
			if isQuorum(mask &^ (rest & -rest)) {
				return true
			}
		}
		return !isQuorum(mask)
	})
}

// applyStep changes w and reports true if the step is possible and has an effect.
func (m *model) applyStep(w *world, s step) bool {
	next := *w
	if !m.tryStep(&next, s) || next == *w {
		return false
	}
	m.advanceFences(&next, w)
	m.advanceLogPositions(&next, w)
	m.checkLeaders(&next)
	*w = next
	return true
}

func (m *model) tryStep(w *world, s step) bool {
	p := &w.processes[s.process]
	switch s.kind {
	case stepAnnounce:
		return m.announce(w, s.process, s.argument, true)
	case stepProbe:
		return m.probe(w, s.process, s.partition, s.argument, true)
	case stepProbeEarly:
		return spend(&w.remaining.earlyProbes) && m.probe(w, s.process, s.partition, s.argument, false)
	case stepForgetAnswer:
		return spend(&w.remaining.forgottenAnswers) && m.forgetAnswer(&p.replicas[s.partition], getNodeID(s.argument))
	case stepReplicate:
		return m.replicate(w, s.process, s.partition, s.argument)
	case stepSnapshot:
		return m.sendSnapshot(w, s.process, s.partition, s.argument)
	case stepRebuild:
		return spend(&w.remaining.rebuilds) && m.rebuild(w, s.process, s.partition, s.argument)
	case stepElect:
		return p.replicas[s.partition].exists && spend(&w.remaining.elections) && m.elect(w, s.process, s.partition, s.argument)
	case stepPropose:
		kind := entryKind(s.argument)
		return (kind != kindWrite || spend(&w.remaining.writes)) && m.propose(w, s.process, s.partition, kind)
	case stepPlan:
		return m.planExclusions(w, s.process, s.argument)
	case stepSeal:
		m.sealExclusions(p)
		return true
	case stepRestart:
		return m.restart(w, s.process, s.argument)
	case stepCopyDisk:
		w.image = getDisk(*p)
		return spend(&w.remaining.copies)
	case stepClone:
		return w.image.lineage != 0 && spend(&w.remaining.clones) && m.startClone(w)
	case stepRebootWitness:
		m.start(w, s.process, startConditions{})
		return spend(&w.remaining.witnessReboots)
	case stepRestoreWitness:
		*p = getDisk(m.firstWitness)
		m.start(w, s.process, startConditions{matchesMarker: m.defect == restoredWitnessCounts})
		return spend(&w.remaining.witnessRestores)
	case stepSwapWitness:
		m.swapWitness(w)
		return spend(&w.remaining.witnessSwaps)
	default:
		m.forceLoss(w, getNodeID(s.process))
		return spend(&w.remaining.losses)
	}
}

// probe gives the fence of p the answer of q.
func (m *model) probe(w *world, p, partition, q int, exchangesStamps bool) bool {
	prober, member := &w.processes[p].replicas[partition], &w.processes[q].replicas[partition]
	if !prober.exists || member.isRemoved || m.getFence(prober).GetDescriptor().FindMemberOnNode(getNodeID(q)) == nil || !connect(w, p, q) {
		return false
	}
	if exchangesStamps && (!m.announce(w, p, q, false) || !m.announce(w, q, p, false)) {
		return false
	}
	input := answerInput{prober.fence, w.processes[q].lineage, uint8(getNodeID(q)), member.term, nil, member.log.getLastEntryID()}
	if member.exists {
		input.descriptor = m.getDescriptor(member, partition)
	}
	prober.fence = memoize(m.answers, input, func() uint32 {
		f := *m.getFence(prober)
		f.RecordAnswer(Answer{
			ReplicaID: f.descriptor.FindMemberOnNode(getNodeID(q)).ReplicaId, Term: uint64(input.term), Last: input.last, Descriptor: input.descriptor,
			Stamp: m.getLineage(w, q).GetAnswerStamp(getNodeID(p)),
		})
		return m.internFence(f)
	})
	return true
}

func (m *model) forgetAnswer(r *modelReplica, nodeID uint64) bool {
	f := *m.getFence(r)
	member, answerCount := f.descriptor.FindMemberOnNode(nodeID), len(f.answers)
	if member == nil {
		return false
	}
	f.ForgetAnswer(member, r.log.getLastEntryID())
	if len(f.answers) == answerCount {
		return false
	}
	r.fence = m.internFence(f)
	return true
}
