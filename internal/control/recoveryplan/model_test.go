//go:build !race

package recoveryplan

import (
	"cmp"
	"math/bits"
	"slices"
)

// This file is an abstract Raft that runs through writes, elections, one split and one move. An election and an append
// are one step each. The move adds, removes or replaces a voter through a joint configuration, and a configuration takes effect
// when a replica applies it. There are two keys: the left partition owns both until its split gives key 1 to the right one.

const (
	maxNodeCount = 6
	maxLogLength = 12
	// The indexes of the partitions, and of their keys.
	left, right = 0, 1
)

// layout holds the voters before and after the move. They differ by at most one added and one removed node.
type layout struct{ oldVoters, newVoters nodeSet }

var threeVoters, fiveVoters = layout{0b0111, 0b1011}, layout{0b11111, 0b11111}

func (l layout) countNodes() int { return bits.Len8(uint8(l.oldVoters | l.newVoters)) }

// getAddedNode and getRemovedNode return -1 if the move has no such node.
func (l layout) getAddedNode() int   { return bits.Len8(uint8(l.newVoters&^l.oldVoters)) - 1 }
func (l layout) getRemovedNode() int { return bits.Len8(uint8(l.oldVoters&^l.newVoters)) - 1 }

// getFirstStep and getLastStep bound the entries of the move, which has a learner only for an added or a removed node.
func (l layout) getFirstStep() entryKind {
	if l.getAddedNode() < 0 {
		return kindEnterJoint
	}
	return kindAddLearner
}

func (l layout) getLastStep() entryKind {
	if l.getRemovedNode() < 0 {
		return kindLeaveJoint
	}
	return kindRemoveLearner
}

// nodeSet has bit i set if node i is a member.
type nodeSet uint8

func (s nodeSet) countNodes() int              { return bits.OnesCount8(uint8(s)) }
func (s nodeSet) hasNode(node int) bool        { return s>>node&1 == 1 }
func (s nodeSet) isMajorityOf(of nodeSet) bool { return 2*(s&of).countNodes() > of.countNodes() }

type entryKind uint8

// The kinds from kindSplit on are control entries, and those after it the steps of the move.
const (
	kindEmpty entryKind = iota
	kindPutKey0
	kindPutKey1
	kindSplit
	kindAddLearner
	kindEnterJoint
	kindLeaveJoint
	kindRemoveLearner
)

// logEntry is the term (3 bits), the kind (3 bits) and the number of a put (2 bits).
type logEntry uint8

func (e logEntry) getTerm() uint8     { return uint8(e) >> 5 }
func (e logEntry) getKind() entryKind { return entryKind(e >> 2 & 7) }

// replica of the right partition starts its log with the parent's entries up to the split, with term 0.
type replica struct {
	log [maxLogLength]logEntry
	// applied is the length of the log up to the last applied control entry.
	length, applied, term       uint8
	exists, isRemoved, isLeader bool
}

func (r replica) getLastTerm() uint8 { return r.log[max(r.length, 1)-1].getTerm() }

func (r replica) hasEntry(kind entryKind, length uint8) bool {
	return slices.ContainsFunc(r.log[:length], func(e logEntry) bool { return e.getKind() == kind })
}

func (r replica) hasApplied(kind entryKind) bool { return r.hasEntry(kind, r.applied) }

// listUnappliedControls returns the indexes of the control entries after the applied one.
func (r replica) listUnappliedControls() (indexes []uint8) {
	for index := r.applied; index < r.length; index++ {
		if r.log[index].getKind() >= kindSplit {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// isQuorum uses the applied configuration.
func (l layout) isQuorum(r replica, nodes nodeSet) bool {
	return (r.hasApplied(kindLeaveJoint) || nodes.isMajorityOf(l.oldVoters)) && (!r.hasApplied(kindEnterJoint) || nodes.isMajorityOf(l.newVoters))
}

func (l layout) hasMember(r replica, node int) bool {
	return (l.oldVoters.hasNode(node) || r.hasApplied(kindAddLearner)) && (l.newVoters.hasNode(node) || !r.hasApplied(kindRemoveLearner))
}

func (l layout) hasVoter(r replica, node int) bool {
	return (l.oldVoters.hasNode(node) || r.hasApplied(kindEnterJoint)) && (l.newVoters.hasNode(node) || !r.hasApplied(kindLeaveJoint))
}

// listPuts returns a bit for each put of key.
func (r replica) listPuts(key int) (puts uint8) {
	for _, e := range r.log[:r.length] {
		if e.getKind() == kindPutKey0+entryKind(key) {
			puts |= 1 << (e & 3)
		}
	}
	return puts
}

func (r replica) truncate(length uint8) replica {
	clear(r.log[length:])
	return replica{log: r.log, length: length, applied: min(r.applied, length), exists: true}
}

func compareModelLogs(a, b replica) int {
	return cmp.Or(cmp.Compare(a.getLastTerm(), b.getLastTerm()), cmp.Compare(a.length, b.length))
}

type disk struct {
	replicas [2]replica
	// retained holds the applied entries of a left replica that has given up key 1 without applying the split.
	retained replica
}

func (d disk) hasUnsplitReplica() bool {
	return d.replicas[left].exists && !d.replicas[left].hasApplied(kindSplit)
}

type world struct {
	layout
	disks [maxNodeCount]disk
	// image is an earlier disk of node 1, which a recovery may find in place of the current one.
	image disk
	// committed holds the committed log of each partition.
	committed               [2]replica
	putCount, electionCount uint8
	// inheritedPuts has a bit for each put that was committed in a later term than its own, in a layout of five nodes or more.
	inheritedPuts               uint8
	hasImage, hasSplit, hasMove bool
}

// budget bounds the steps of a search.
type budget struct {
	putCount, electionCount   uint8
	splits, moves, copiesDisk bool
}

func newWorld(l layout) world {
	w := world{layout: l}
	first := replica{log: [maxLogLength]logEntry{1 << 5}, length: 1, term: 1, exists: true}
	for node := range l.oldVoters.countNodes() {
		w.disks[node].replicas[left] = first
	}
	w.disks[0].replicas[left].isLeader, w.committed[left] = true, first.truncate(1)
	return w
}

func (w world) appendEntry(node, partition int, kind entryKind) world {
	r := &w.disks[node].replicas[partition]
	r.log[r.length] = logEntry(r.term<<5 | uint8(kind)<<2)
	if kind == kindPutKey0 || kind == kindPutKey1 {
		r.log[r.length] |= logEntry(w.putCount)
		w.putCount++
	}
	r.length++
	return w
}

// countCommittedEntries returns the length of the committed prefix of r, a replica of partition.
func (w *world) countCommittedEntries(r replica, partition int) (count uint8) {
	for committed := &w.committed[partition]; count < min(r.length, committed.length) && r.log[count] == committed.log[count]; {
		count++
	}
	return count
}

// applyControl applies the committed control entry at index.
func (w *world) applyControl(node, partition int, index uint8) {
	r := &w.disks[node].replicas[partition]
	r.applied = index + 1
	r.isLeader = r.isLeader && w.hasVoter(*r, node)
	if !w.hasMember(*r, node) {
		*r = replica{isRemoved: true}
	} else if r.log[index].getKind() == kindSplit {
		rightSide := r.truncate(r.applied)
		for index := range rightSide.length {
			rightSide.log[index] &= 31
		}
		if !w.committed[right].exists {
			w.committed[right] = rightSide
		}
		w.disks[node].replicas[right] = rightSide
	}
}

// visitRetained visits next with what node retains of former, its left replica: at least the applied control entries, and at most the committed entries.
func visitRetained(next world, node int, former replica, action string, visit func(world, step)) {
	for _, length := range [...]uint8{max(former.applied, 1), next.countCommittedEntries(former, left)} {
		next.disks[node].retained = former.truncate(length)
		visit(next, step{action, node, left, int(length)})
	}
}

func (b budget) visitProposals(w world, node, partition int, visit func(world, step)) {
	leader := w.disks[node].replicas[partition]
	for key := range 2 {
		if w.putCount < b.putCount && (key == partition || !leader.hasEntry(kindSplit, leader.length)) {
			visit(w.appendEntry(node, partition, kindPutKey0+entryKind(key)), step{"put", node, partition, key})
		}
	}
	if len(leader.listUnappliedControls()) > 0 || w.committed[partition].getLastTerm() != leader.term {
		return
	}
	if leader.hasApplied(w.getFirstStep()) && !leader.hasApplied(w.getLastStep()) {
		visit(w.appendEntry(node, partition, leader.log[leader.applied-1].getKind()+1), step{"continue the move", node, partition, 0})
		return
	}
	if next := w.appendEntry(node, partition, kindSplit); b.splits && !w.hasSplit {
		next.hasSplit = true
		visit(next, step{"split", node, partition, 0})
	}
	if next := w.appendEntry(node, partition, w.getFirstStep()); b.moves && !w.hasMove {
		next.hasMove = true
		visit(next, step{"start the move", node, partition, 0})
	}
}

// visitTransfers visits the append and the snapshot that give recipient the log of the leader on node.
func (w world) visitTransfers(node, recipient, partition int, visit func(world, step)) {
	leader, follower := w.disks[node].replicas[partition], w.disks[recipient].replicas[partition]
	if !w.hasMember(leader, recipient) || follower.term > leader.term || follower.isRemoved {
		return
	}
	appended, installed := w, w
	installed.disks[recipient].replicas[partition] = replica{log: leader.log, length: leader.length, applied: leader.applied, term: leader.term, exists: true}
	if !follower.exists {
		// A node refuses a snapshot that overlaps another replica. One of the right side replaces the retained span.
		if partition == right {
			installed.disks[recipient].retained = replica{}
		}
		if partition == left || !w.disks[recipient].hasUnsplitReplica() {
			visit(installed, step{"snapshot", node, partition, recipient})
		}
		return
	}
	if partition == left && leader.hasApplied(kindSplit) && !follower.hasEntry(kindSplit, follower.length) {
		visitRetained(installed, recipient, follower, "snapshot across the split", visit)
	}
	r := &appended.disks[recipient].replicas[partition]
	*r = replica{log: leader.log, length: leader.length, applied: follower.applied, term: leader.term, exists: true}
	// A control entry is proposed after the previous one has been applied, so its append carries that commit index.
	for indexes := r.listUnappliedControls(); len(indexes) > 1 && r.exists; indexes = indexes[1:] {
		appended.applyControl(recipient, partition, indexes[0])
	}
	visit(appended, step{"append", node, partition, recipient})
}

func (w world) visitReplication(node, partition int, visit func(world, step)) {
	leader := w.disks[node].replicas[partition]
	var matching nodeSet
	for other := range w.countNodes() {
		if follower := w.disks[other].replicas[partition]; follower.exists && follower.term == leader.term && follower.log == leader.log {
			matching |= 1 << other
		} else {
			w.visitTransfers(node, other, partition, visit)
		}
	}
	if w.isQuorum(leader, matching) && leader.length > w.committed[partition].length {
		for _, e := range leader.log[w.committed[partition].length:leader.length] {
			if isPut := e.getKind() == kindPutKey0 || e.getKind() == kindPutKey1; isPut && e.getTerm() < leader.term && w.countNodes() >= 5 {
				w.inheritedPuts |= 1 << (e & 3)
			}
		}
		w.committed[partition] = leader.truncate(leader.length)
		w.committed[partition].applied = 0
		visit(w, step{"commit", node, partition, 0})
	}
}

// visitElections does not charge the first election of the right side.
func (b budget) visitElections(w world, node, partition int, visit func(world, step)) {
	candidate, term := w.disks[node].replicas[partition], uint8(0)
	for _, d := range w.disks {
		term = max(term, d.replicas[partition].term+1)
	}
	if term > 1 {
		w.electionCount++
	}
	for quorum := nodeSet(1); quorum < 1<<w.countNodes() && w.electionCount <= b.electionCount && w.hasVoter(candidate, node); quorum++ {
		next, isElected := w, quorum.hasNode(node) && w.isQuorum(candidate, quorum)
		for voter := range w.countNodes() {
			if r := &next.disks[voter].replicas[partition]; quorum.hasNode(voter) {
				isNeeded := voter == node || !w.isQuorum(candidate, quorum&^(1<<voter))
				isElected = isElected && isNeeded && r.exists && compareModelLogs(candidate, *r) >= 0
				r.term, r.isLeader = term, voter == node
			}
		}
		if isElected {
			visit(next.appendEntry(node, partition, kindEmpty), step{"elect", node, partition, int(quorum)})
		}
	}
}

// visitRemoval deletes a replica whose removal is committed. One whose log holds a committed split applies that first.
func (w world) visitRemoval(partition int, visit func(world, step)) {
	removedNode := w.getRemovedNode()
	if removedNode < 0 {
		return
	}
	former, committed := w.disks[removedNode].replicas[partition], w.committed[partition]
	isUnsplit := partition == left && !former.hasApplied(kindSplit)
	if !former.exists || !committed.hasEntry(kindRemoveLearner, committed.length) || (isUnsplit && former.hasEntry(kindSplit, former.length)) {
		return
	}
	w.disks[removedNode].replicas[partition] = replica{isRemoved: true}
	if isUnsplit && committed.hasEntry(kindSplit, committed.length) {
		visitRetained(w, removedNode, former, "remove across the split", visit)
	} else {
		visit(w, step{"remove", removedNode, partition, 0})
	}
}

func (b budget) visitSuccessors(w world, visit func(world, step)) {
	if next := w; b.copiesDisk && !w.hasImage {
		next.image, next.hasImage = w.disks[1], true
		visit(next, step{"copy the disk", 1, 0, 0})
	}
	for partition := range w.committed {
		w.visitRemoval(partition, visit)
		for node := range w.countNodes() {
			r := w.disks[node].replicas[partition]
			if r.isLeader {
				b.visitProposals(w, node, partition, visit)
				w.visitReplication(node, partition, visit)
			} else if r.exists {
				b.visitElections(w, node, partition, visit)
			}
			if next, indexes := w, r.listUnappliedControls(); len(indexes) > 0 && indexes[0] < w.countCommittedEntries(r, partition) {
				next.applyControl(node, partition, indexes[0])
				visit(next, step{"apply", node, partition, 0})
			}
		}
	}
}
