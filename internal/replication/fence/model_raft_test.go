package fence

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

func (r *modelReplica) stepDown() {
	r.isLeader, r.confirmableMask, r.match = false, 0, [maxNodeCount]uint8{}
}

func (r *modelReplica) observeTerm(term uint8) {
	if term > r.term {
		r.term, r.vote = term, 0
	}
	r.stepDown()
}

// connect opens a Raft stream. A node refuses a process of node 1 once it has accepted a later one.
func connect(w *world, p, q int) bool {
	if getNodeID(p) == getNodeID(q) || w.processes[p].id == 0 || w.processes[q].id == 0 {
		return false
	}
	if getNodeID(q) == 1 {
		p, q = q, p
	}
	if getNodeID(p) != 1 {
		return true
	}
	acceptedID := &w.processes[q].acceptedID
	*acceptedID = max(*acceptedID, w.processes[p].id)
	return *acceptedID == w.processes[p].id
}

// canExchange reports whether both fences admit Raft messages between the replicas of p and q.
func (m *model) canExchange(w *world, p, q, partition int) bool {
	a, b := &w.processes[p].replicas[partition], &w.processes[q].replicas[partition]
	if !a.exists || !b.exists || m.getDescriptor(a, partition).FindMemberOnNode(getNodeID(q)) == nil || !connect(w, p, q) {
		return false
	}
	if m.defect == exclusionIsIgnored {
		return !m.getFence(a).IsProbing() && !m.getFence(b).IsProbing()
	}
	return m.getFence(a).CanExchange(getNodeID(q), m.getUsedLineage(w, p)) && m.getFence(b).CanExchange(getNodeID(p), m.getUsedLineage(w, q))
}

func hasQuorum(descriptor *pb.Descriptor, nodeMask int) bool {
	return statemachine.HasQuorum(descriptor, func(member *pb.Member) bool { return nodeMask&(1<<member.NodeId) != 0 })
}

// elect makes p the leader with the votes of the processes in voterMask.
func (m *model) elect(w *world, p, partition, voterMask int) bool {
	candidate := &w.processes[p].replicas[partition]
	descriptor, nodeMask := m.getDescriptor(candidate, partition), 1<<getNodeID(p)
	if m.getFence(candidate).IsActive() || descriptor.FindMemberOnNode(getNodeID(p)).Role == pb.Role_ROLE_LEARNER {
		return false
	}
	candidate.observeTerm(candidate.term + 1)
	for q := range w.processes {
		if voterMask&(1<<q) == 0 {
			continue
		}
		voter, last := &w.processes[q].replicas[partition], candidate.log.getLastEntryID()
		hasVote := voter.term < candidate.term || (voter.term == candidate.term && (voter.vote == 0 || uint64(voter.vote) == getNodeID(p)))
		if !hasVote || !m.canExchange(w, p, q, partition) || last.IsBefore(voter.log.getLastEntryID()) || !m.getFence(voter).CanVoteFor(last) {
			return false
		}
		voter.observeTerm(candidate.term)
		voter.vote, nodeMask = uint8(getNodeID(p)), nodeMask|1<<getNodeID(q)
	}
	candidate.vote, candidate.isLeader = uint8(getNodeID(p)), true
	return hasQuorum(descriptor, nodeMask) && m.propose(w, p, partition, kindWrite)
}

func (m *model) propose(w *world, p, partition int, kind entryKind) bool {
	leader := &w.processes[p].replicas[partition]
	if !leader.isLeader || leader.log.length == maxLogLength {
		return false
	}
	if kind != kindWrite && (leader.commit < leader.log.length || !m.admitChange(w, leader, partition, kind)) {
		return false
	}
	leader.log.entries[leader.log.length] = entry{leader.term, kind, w.processes[p].id<<3 | uint8(p)}
	leader.log.length++
	m.advanceCommit(w, p, partition)
	return true
}

// admitChange reports whether leader may propose a split or the next step of a move, and spends its budget.
func (m *model) admitChange(w *world, leader *modelReplica, partition int, kind entryKind) bool {
	descriptor, stepCount := m.getDescriptor(leader, partition), leader.log.countEntries(kindMoveStep)
	stage := statemachine.GetMoveStage(descriptor)
	leader.confirmableMask = 0
	if kind == kindMoveStep && stage == statemachine.StageNone && stepCount+1 < len(m.descriptors[partition]) {
		for _, added := range m.descriptors[partition][stepCount+1].ListAddedMembers() {
			leader.confirmableMask |= 1 << added.NodeId
		}
	}
	switch {
	case kind == kindSplit:
		return stepCount == 0 && spend(&w.remaining.splits)
	case stage == statemachine.StageNone:
		return stepCount+1 < len(m.descriptors[partition]) && spend(&w.remaining.moves)
	case stage == statemachine.StageCatchingUp:
		return !slices.ContainsFunc(descriptor.ListAddedMembers(), func(added *pb.Member) bool { return !w.processes[added.NodeId-1].replicas[partition].exists })
	}
	return true
}

// replicate sends the log of the leader p to q, and handles the acknowledgement.
func (m *model) replicate(w *world, p, partition, q int) bool {
	leader, follower := &w.processes[p].replicas[partition], &w.processes[q].replicas[partition]
	if !leader.isLeader || follower.term > leader.term || !m.canExchange(w, p, q, partition) {
		return false
	}
	if !leader.log.hasPrefix(follower.log.getPrefix(follower.commit)) {
		w.violation = "a leader overwrites a committed entry"
		return true
	}
	follower.observeTerm(leader.term)
	follower.log = leader.log
	m.commit(w, q, partition, leader.commit)
	leader.match[getNodeID(q)-1] = leader.log.length
	m.advanceCommit(w, p, partition)
	return true
}

// advanceCommit commits the entries of the leader p that a quorum holds.
func (m *model) advanceCommit(w *world, p, partition int) {
	leader := &w.processes[p].replicas[partition]
	leader.match[getNodeID(p)-1] = leader.log.length
	for index := leader.log.length; index > leader.commit && leader.log.entries[index-1].term == leader.term; index-- {
		if statemachine.HasQuorum(m.getDescriptor(leader, partition), func(member *pb.Member) bool { return leader.match[member.NodeId-1] >= index }) {
			m.commit(w, p, partition, index)
		}
	}
	// Forgetting the match indexes that no longer matter makes more states equal.
	for node, index := range leader.match {
		if index <= leader.commit || uint64(node+1) == getNodeID(p) {
			leader.match[node] = 0
		}
	}
}

// commit applies the entries up to index.
func (m *model) commit(w *world, p, partition int, index uint8) {
	r := &w.processes[p].replicas[partition]
	for ; r.commit < index; r.commit++ {
		if r.log.entries[r.commit].kind == kindSplit {
			f := m.getFence(r).Split(r.log.getEntryID(r.commit+1), m.descriptors[right][0])
			w.processes[p].replicas[right] = modelReplica{exists: true, fence: m.internFence(f)}
		}
	}
	if committed := r.log.getPrefix(r.commit); committed.hasPrefix(w.committed[partition]) {
		w.committed[partition] = committed
	} else if !w.committed[partition].hasPrefix(committed) {
		w.violation = "two replicas commit different entries at one index"
	}
}

// listFollowers returns the nodes that would acknowledge a heartbeat of the leader p, as a mask.
func (m *model) listFollowers(w world, p, partition int) int {
	nodeMask := 1 << getNodeID(p)
	for q := range w.processes {
		if w.processes[q].replicas[partition].term <= w.processes[p].replicas[partition].term && m.canExchange(&w, p, q, partition) {
			nodeMask |= 1 << getNodeID(q)
		}
	}
	return nodeMask
}

// canServe reports whether p leads the partition and would pass a read barrier.
func (m *model) canServe(w *world, p, partition int) bool {
	r := &w.processes[p].replicas[partition]
	return r.isLeader && hasQuorum(m.getDescriptor(r, partition), m.listFollowers(*w, p, partition))
}

func (m *model) checkLeaders(w *world) {
	for p := range w.processes {
		for partition := range w.processes[p].replicas {
			r := &w.processes[p].replicas[partition]
			if r.isLeader && !r.log.hasPrefix(w.committed[partition]) && m.canServe(w, p, partition) {
				w.violation = "a leader with a quorum lacks a committed entry"
			}
		}
	}
}

// sendSnapshot creates the replica that q lacks from the committed entries of p.
func (m *model) sendSnapshot(w *world, p, partition, q int) bool {
	sender, recipient := &w.processes[p].replicas[partition], &w.processes[q].replicas[partition]
	descriptor, overlapping := m.getDescriptor(sender, partition), w.processes[q].replicas[left]
	member := descriptor.FindMemberOnNode(getNodeID(q))
	hasOverlap := partition == right && overlapping.exists && overlapping.log.getPrefix(overlapping.commit).countEntries(kindSplit) == 0
	if recipient.exists || recipient.isRemoved || member == nil || hasOverlap || !connect(w, p, q) {
		return false
	}
	f := New(getNodeID(q), descriptor, 0)
	canConfirm := sender.confirmableMask&(1<<getNodeID(q)) != 0 || m.defect == learnerIsConfirmedAgain
	isAdded := statemachine.GetMoveStage(descriptor) == statemachine.StageCatchingUp && member.Role == pb.Role_ROLE_LEARNER
	if canConfirm && isAdded && m.canServe(w, p, partition) {
		f = NewInactive(getNodeID(q), descriptor, m.getLineage(w, q).GetBaseSequence())
		sender.confirmableMask &^= 1 << getNodeID(q)
	}
	log := sender.log.getPrefix(sender.commit)
	*recipient = modelReplica{exists: true, term: uint8(log.getLastEntryID().Term), commit: log.length, log: log, fence: m.internFence(f)}
	return true
}

// rebuild replaces the damaged replica of p, whose log has been reclaimed, with the state of q.
func (m *model) rebuild(w *world, p, partition, q int) bool {
	corrupt, source := &w.processes[p].replicas[partition], &w.processes[q].replicas[partition]
	log, applied := source.log.getPrefix(source.commit), corrupt.log.getPrefix(corrupt.commit)
	hasSameEpoch := log.countEntries(kindMoveStep) == applied.countEntries(kindMoveStep) && log.countEntries(kindSplit) == applied.countEntries(kindSplit)
	if !source.exists || !hasSameEpoch || !connect(w, p, q) {
		return false
	}
	corrupt.stepDown()
	corrupt.log, corrupt.commit = log, log.length
	if m.defect != rebuildKeepsFence {
		corrupt.fence = m.internFence(New(getNodeID(p), m.getDescriptor(corrupt, partition), 0))
	}
	return true
}
