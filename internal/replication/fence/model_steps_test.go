package fence

import (
	"fmt"

	"github.com/telwick/telwick/internal/replication/lineage"
)

type stepKind string

// The argument of a step is another process, unless its comment says otherwise.
const (
	stepAnnounce       stepKind = "announce"
	stepProbe          stepKind = "probe"
	stepReplicate      stepKind = "replicate"
	stepSnapshot       stepKind = "snapshot"
	stepRebuild        stepKind = "rebuild from"
	stepExclude        stepKind = "exclude"
	stepEndExclusion   stepKind = "end exclusion"
	stepElect          stepKind = "elect"   // A mask of voting processes.
	stepPropose        stepKind = "propose" // An entryKind.
	stepRestart        stepKind = "restart" // A mask of restart flags.
	stepCopyDisk       stepKind = "copy disk"
	stepClone          stepKind = "clone"
	stepRestoreWitness stepKind = "restore witness"
	stepForceLoss      stepKind = "force loss"
)

// The restart flags.
const (
	stopsCleanly = 1 << iota
	reboots
	copiesDisk
	// swapsDisk starts from the image, and keeps the former disk as the image.
	swapsDisk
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

// listSteps appends the steps that may be possible in w.
func (m *model) listSteps(w *world, steps []step) []step {
	add := func(isPossible bool, kind stepKind, p, partition, argumentCount int) {
		for argument := 0; isPossible && argument < argumentCount; argument++ {
			steps = append(steps, step{kind, p, partition, argument})
		}
	}
	peerCount := m.nodeCount
	if w.processes[cloneIndex].id != 0 {
		peerCount = processCount
	}
	for p := range w.processes {
		if w.processes[p].id == 0 {
			continue
		}
		isSubject, remaining := getNodeID(p) == 1, w.remaining
		hasExclusion := len(m.getLineage(w, p).GetRecord().Exclusions) > 0
		// A probe includes an announcement, so only a witness needs one by itself.
		add(hasExclusion, stepAnnounce, p, left, peerCount)
		add(isSubject && remaining.exclusions > 0, stepExclude, p, left, m.nodeCount)
		add(hasExclusion, stepEndExclusion, p, left, m.nodeCount)
		add(isSubject && remaining.restarts+remaining.restores > 0, stepRestart, p, left, swapsDisk+copiesDisk)
		add(getNodeID(p) == 2 && remaining.peerRestarts > 0, stepRestart, p, left, copiesDisk)
		add(isSubject && remaining.copies > 0, stepCopyDisk, p, left, 1)
		add(isSubject && remaining.clones > 0, stepClone, p, left, 1)
		add(p == maxNodeCount-1 && remaining.witnessRestores > 0, stepRestoreWitness, p, left, 1)
		add(!isSubject && remaining.losses > 0, stepForceLoss, p, left, 1)
		for partition := range w.processes[p].replicas {
			r := &w.processes[p].replicas[partition]
			add(r.exists && m.getFence(r).IsActive(), stepProbe, p, partition, peerCount)
			add(r.exists && !m.getFence(r).IsActive() && remaining.elections > 0, stepElect, p, partition, 1<<peerCount)
			add(r.isLeader, stepPropose, p, partition, int(kindSplit)+1-partition)
			add(r.isLeader, stepReplicate, p, partition, peerCount)
			add(r.exists && (partition == right || r.log.countEntries(kindMoveStep) > 0), stepSnapshot, p, partition, peerCount)
			add(r.exists && isSubject && remaining.rebuilds > 0, stepRebuild, p, partition, peerCount)
		}
	}
	return steps
}

// applyStep changes w and reports true if the step is possible and has an effect.
func (m *model) applyStep(w *world, s step) bool {
	next := *w
	if !m.tryStep(&next, s) || next == *w {
		return false
	}
	m.advanceFences(&next, w)
	m.checkLeaders(&next)
	*w = next
	return true
}

func (m *model) tryStep(w *world, s step) bool {
	p := &w.processes[s.process]
	switch s.kind {
	case stepAnnounce:
		return m.announce(w, s.process, s.argument)
	case stepProbe:
		return m.probe(w, s.process, s.partition, s.argument)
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
	case stepExclude:
		m.exclude(w, s.process, getNodeID(s.argument))
		w.exclusionCount++
		return getNodeID(s.argument) != getNodeID(s.process) && spend(&w.remaining.exclusions)
	case stepEndExclusion:
		nodeID := getNodeID(s.argument)
		m.changeLineage(p, "end", nodeID, func(state *lineage.State) *lineage.State { return state.EndExclusion(nodeID) })
		return true
	case stepRestart:
		return m.restart(w, s.process, s.argument)
	case stepCopyDisk:
		w.image = getDisk(*p)
		return spend(&w.remaining.copies)
	case stepRestoreWitness:
		*p = getDisk(m.firstWitness)
		m.start(w, s.process, m.defect == restoredWitnessCounts)
		return spend(&w.remaining.witnessRestores)
	case stepClone:
		if w.image.lineage == 0 || !spend(&w.remaining.clones) {
			return false
		}
		w.processes[cloneIndex], w.image = w.image, modelProcess{}
		m.start(w, cloneIndex, false)
		return true
	default:
		m.forceLoss(w, getNodeID(s.process))
		return spend(&w.remaining.losses)
	}
}

func (m *model) forceLoss(w *world, nodeID uint64) {
	w.lostID = uint8(nodeID)
	for p := range w.processes {
		if w.processes[p].id != 0 {
			m.changeLineage(&w.processes[p], "lose", nodeID, func(state *lineage.State) *lineage.State { return state.AssumeLost(nodeID) })
		}
	}
}

// announce makes q store the stamp of p.
func (m *model) announce(w *world, p, q int) bool {
	sender, recipient := &w.processes[p], &w.processes[q]
	if getNodeID(p) == getNodeID(q) || recipient.id == 0 {
		return false
	}
	var peerIDs []uint64
	peerMask := uint32(0)
	for partition := range sender.replicas {
		for _, member := range m.getDescriptor(&sender.replicas[partition], partition).Members {
			if sender.replicas[partition].exists && member.NodeId != getNodeID(p) {
				peerIDs, peerMask = append(peerIDs, member.NodeId), peerMask|1<<member.NodeId
			}
		}
	}
	result := memoize(m.announcements, [3]uint32{sender.lineage, recipient.lineage, peerMask}, func() [2]uint32 {
		local, remote := m.getLineage(w, p), m.getLineage(w, q)
		for request := local.BuildRequest(getNodeID(q)); request != nil; request = local.BuildRequest(getNodeID(q)) {
			remote = remote.HandleRequest(request)
			local = local.HandleResponse(getNodeID(q), remote.BuildResponse(getNodeID(p)))
		}
		return [2]uint32{m.internLineage(local.SettleExclusions(peerIDs)), m.internLineage(remote)}
	})
	sender.lineage, recipient.lineage = result[0], result[1]
	// Two clones could reveal each other for ever, so each start may raise the sequence twice at most.
	return m.getLineage(w, p).GetBaseSequence() < 2*uint64(w.lastID)+uint64(w.exclusionCount)
}

func (m *model) probe(w *world, p, partition, q int) bool {
	prober, member := &w.processes[p].replicas[partition], &w.processes[q].replicas[partition]
	if !prober.exists || member.isRemoved || m.getFence(prober).GetDescriptor().FindMemberOnNode(getNodeID(q)) == nil {
		return false
	}
	if !connect(w, p, q) || !m.announce(w, p, q) || !m.announce(w, q, p) {
		return false
	}
	input := answerInput{prober.fence, w.processes[q].lineage, uint8(getNodeID(q)), member.term, w.lostID, nil, member.log.getLastEntryID()}
	if member.exists {
		input.descriptor = m.getDescriptor(member, partition)
	}
	prober.fence = memoize(m.answers, input, func() uint32 {
		f := *m.getFence(prober)
		f.RecordAnswer(Answer{
			ReplicaID: f.descriptor.FindMemberOnNode(getNodeID(q)).ReplicaId, Term: uint64(input.term), Last: input.last, Descriptor: input.descriptor,
			Stamp: m.getLineage(w, q).GetAnswerStamp(getNodeID(p)), ForcedLostNodeIDs: []uint64{uint64(w.lostID)},
		})
		return m.internFence(f)
	})
	return true
}

// exclude takes every other node as a witness.
func (m *model) exclude(w *world, p int, nodeID uint64) {
	m.changeLineage(&w.processes[p], "exclude", nodeID, func(state *lineage.State) *lineage.State {
		var witnessIDs []uint64
		for q := range m.nodeCount {
			if getNodeID(q) != nodeID && getNodeID(q) != getNodeID(p) {
				witnessIDs = append(witnessIDs, getNodeID(q))
			}
		}
		return state.Exclude(nodeID, witnessIDs).SealExclusions(1)
	})
}

// getDisk returns the durable part of p.
func getDisk(p modelProcess) modelProcess {
	p.id = 0
	for partition := range p.replicas {
		p.replicas[partition].stepDown()
		p.replicas[partition].fence = 0
	}
	return p
}

func (m *model) restart(w *world, p, flags int) bool {
	process, remaining := &w.processes[p], &w.remaining.restarts
	switch {
	case getNodeID(p) != 1:
		remaining = &w.remaining.peerRestarts
	case flags&swapsDisk != 0:
		remaining = &w.remaining.restores
	}
	if !spend(remaining) || (flags&copiesDisk != 0 && !spend(&w.remaining.copies)) || (flags&swapsDisk != 0 && w.image.lineage == 0) {
		return false
	}
	if flags&stopsCleanly != 0 {
		if !spend(&w.remaining.cleanStops) {
			return false
		}
		m.exclude(w, p, lineage.AllNodes)
	}
	*process = getDisk(*process)
	if flags&copiesDisk != 0 {
		w.image = *process
	}
	if flags&swapsDisk != 0 {
		*process, w.image = w.image, *process
	}
	m.start(w, p, flags&reboots == 0 && (flags&swapsDisk == 0 || m.defect == markerIsRestored))
	return true
}

func (m *model) start(w *world, p int, matchesMarker bool) {
	process := &w.processes[p]
	if remaining := &w.remaining; remaining.restores+remaining.clones == 0 {
		w.image = modelProcess{}
		remaining.elections, remaining.lateElections = remaining.elections+remaining.lateElections, 0
	}
	w.lastID++
	process.id = w.lastID
	m.changeLineage(process, fmt.Sprint("start ", matchesMarker), uint64(process.id), func(state *lineage.State) *lineage.State {
		return lineage.Start(getNodeID(p), uint64(process.id), lineage.Disk{Record: state.GetRecord(), LogPosition: 1, MatchesMarker: matchesMarker})
	})
	for partition := range process.replicas {
		if r := &process.replicas[partition]; r.exists {
			r.fence = m.internFence(New(getNodeID(p), m.getDescriptor(r, partition), uint64(r.completeSequence)))
		}
	}
}
