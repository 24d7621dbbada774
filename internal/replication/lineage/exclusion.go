package lineage

import (
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const maxExclusionCount = 256

// exclusionState is the stage of an exclusion. In each of them, replicas exchange no Raft messages
// with the excluded node.
//
//	unsealed -> active     SealExclusions
//	active   -> unproven   a start without the marker
//	unproven -> active     a proof quorum stores the new process's stamp
//	any      -> ending     planExclusions omits the exclusion, or renews it
//	ending   -> deleted    an end quorum, or every peer, stores endSequence
type exclusionState int

const (
	// stateUnsealed has no logPosition yet: replicas may still acknowledge messages of the node.
	stateUnsealed exclusionState = iota
	// stateActive is the only state in which the exclusion is evidence.
	stateActive
	// stateUnproven may have been ended by a process that the disk has forgotten.
	stateUnproven
	stateEnding
)

// witnessSet holds the witnesses of an exclusion. Any proofCount of them are a proof quorum, and
// any set that leaves fewer than proofCount is an end quorum.
type witnessSet struct {
	// continuityIDs holds, by node ID, the continuity ID of each witness when it was chosen.
	continuityIDs map[uint64]uint64
	proofCount    int
}

func (w witnessSet) count(isCounted func(witnessID uint64) bool) (count int) {
	for witnessID := range w.continuityIDs {
		if isCounted(witnessID) {
			count++
		}
	}
	return count
}

func (w witnessSet) getEndCount() int { return len(w.continuityIDs) - w.proofCount + 1 }

func (w witnessSet) isEqual(other witnessSet) bool {
	return w.proofCount == other.proofCount && maps.Equal(w.continuityIDs, other.continuityIDs)
}

type exclusion struct {
	nodeID    uint64
	state     exclusionState
	witnesses witnessSet
	// minSequence is the lowest complete sequence of a replica for which the exclusion is evidence.
	minSequence uint64
	// logPosition is an end of the log that follows every acknowledgement to nodeID.
	logPosition uint64
	// endSequence is set in stateEnding.
	endSequence uint64
}

// restart returns the exclusion for a process that starts on disk with sequence.
func (e exclusion) restart(disk Disk, sequence uint64) exclusion {
	switch {
	case e.state == stateEnding:
	case e.nodeID == allNodes:
		e.state, e.endSequence = stateEnding, sequence
	case disk.MatchesMarker:
	// Counterexample without stateUnsealed: the node saves the exclusion and is copied, and a replica
	// that has not yet seen it acknowledges an entry. Without logPosition: the log is restored from
	// before the exclusion, and the record is not. Both disks lack an entry that nodeID relies on.
	case e.state == stateUnsealed || disk.LogPosition < e.logPosition:
		e.state, e.minSequence, e.logPosition = stateUnsealed, sequence, 0
	default:
		e.state = stateUnproven
	}
	return e
}

// setExclusions modifies s, which must be a result of cloneRecord.
func (s *State) setExclusions(exclusions []exclusion) {
	s.exclusions, s.record.Exclusions = exclusions, encodeExclusions(exclusions)
}

// updateExclusions applies update to a copy of each exclusion, and deletes those for which it returns false.
func (s *State) updateExclusions(update func(*exclusion) (isKept bool)) *State {
	var exclusions []exclusion
	hasChanged := false
	for _, e := range s.exclusions {
		previousState := e.state
		isKept := update(&e)
		if isKept {
			exclusions = append(exclusions, e)
		}
		hasChanged = hasChanged || !isKept || e.state != previousState
	}
	if !hasChanged {
		return s
	}
	next := s.cloneRecord()
	next.setExclusions(exclusions)
	return next
}

// findExclusion returns the exclusion of nodeID that is not in stateEnding, or nil.
func (s *State) findExclusion(nodeID uint64) *exclusion {
	index := slices.IndexFunc(s.exclusions, func(e exclusion) bool { return e.nodeID == nodeID && e.state != stateEnding })
	if index < 0 {
		return nil
	}
	return &s.exclusions[index]
}

// applyPlan ends each exclusion whose witnesses differ from those that plan has for its node, and
// starts the missing ones. One that replaces another takes over its state and its evidence.
func (s *State) applyPlan(plan map[uint64]witnessSet) *State {
	var added []exclusion
	for _, nodeID := range slices.Sorted(maps.Keys(plan)) {
		e := exclusion{nodeID: nodeID, state: stateUnsealed, minSequence: s.record.MinSequence}
		if current := s.findExclusion(nodeID); current != nil {
			e = *current
		}
		if !e.witnesses.isEqual(plan[nodeID]) && len(s.exclusions)+len(added) < maxExclusionCount {
			e.witnesses = plan[nodeID]
			added = append(added, e)
		}
	}
	endSequence := s.getStamp().Sequence + 1
	next := s.updateExclusions(func(e *exclusion) bool {
		_, isPlanned := plan[e.nodeID]
		isReplaced := slices.ContainsFunc(added, func(other exclusion) bool { return other.nodeID == e.nodeID })
		if e.state != stateEnding && (!isPlanned || isReplaced) {
			*e = exclusion{nodeID: e.nodeID, state: stateEnding, witnesses: e.witnesses, endSequence: endSequence}
		}
		return true
	})
	if next != s {
		next.getStamp().Sequence = endSequence
	}
	if len(added) > 0 {
		next = next.cloneRecord()
		next.setExclusions(slices.Concat(next.exclusions, added))
	}
	return next
}

// HasUnsealedExclusion reports whether SealExclusions is due.
func (s *State) HasUnsealedExclusion() bool {
	return slices.ContainsFunc(s.exclusions, func(e exclusion) bool { return e.state == stateUnsealed })
}

// SealExclusions takes the end of the Raft log at a time when every replica already used s.
func (s *State) SealExclusions(logPosition uint64) *State {
	return s.updateExclusions(func(e *exclusion) bool {
		if e.state == stateUnsealed {
			e.state, e.logPosition = stateActive, logPosition
		}
		return true
	})
}

// SettleExclusions applies the responses: it activates each exclusion that has a proof quorum, and
// deletes each one that has ended for every partition. peerIDs share a partition with this node.
func (s *State) SettleExclusions(peerIDs []uint64) *State {
	return s.updateExclusions(func(e *exclusion) bool {
		isProving := func(witnessID uint64) bool { return s.isWitnessing(e.witnesses, witnessID, 0) }
		if e.state == stateUnproven && e.witnesses.count(isProving) >= e.witnesses.proofCount {
			e.state = stateActive
		}
		return !s.hasEnded(e, peerIDs)
	})
}

// AssumeLost lets exclusions end without nodeID, which a recovery has evicted.
func (s *State) AssumeLost(nodeID uint64) *State {
	if slices.Contains(s.lostNodeIDs, nodeID) {
		return s
	}
	next := *s
	next.lostNodeIDs = append(slices.Clone(s.lostNodeIDs), nodeID)
	return &next
}

// ListExcludedNodes returns, in order, the nodes whose exclusions are evidence.
func (s *State) ListExcludedNodes() []uint64 { return s.listNodesInStates(stateActive) }

// ListNodesWithOpenExclusions returns, in order, the nodes whose exclusions have not begun to end.
func (s *State) ListNodesWithOpenExclusions() []uint64 {
	return s.listNodesInStates(stateUnsealed, stateActive, stateUnproven)
}

func (s *State) listNodesInStates(states ...exclusionState) (nodeIDs []uint64) {
	for _, e := range s.exclusions {
		if slices.Contains(states, e.state) {
			nodeIDs = append(nodeIDs, e.nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// IsExcluded reports whether a replica with descriptor must exchange no Raft messages with nodeID.
func (s *State) IsExcluded(nodeID uint64, descriptor *pb.Descriptor) bool {
	for index := range s.exclusions {
		e := &s.exclusions[index]
		if (e.nodeID == nodeID || e.nodeID == allNodes) && !s.hasEndedForVoters(e, descriptor.ListVoterNodeIDs()) {
			return true
		}
	}
	return false
}

// IsCoveredSince reports whether the disk holds everything that the node has acknowledged to nodeID
// after sequence, because an exclusion has lasted through every gap that the marker does not close.
func (s *State) IsCoveredSince(sequence, nodeID uint64) bool {
	e := s.findExclusion(nodeID)
	return e != nil && e.state == stateActive && sequence >= e.minSequence
}

// hasEndedForVoters is hasEnded for one partition. A copy of the disk asks every voter that it does not
// exclude, so one such voter suffices. A repair can then add e.nodeID while another voter is down.
//
// Counterexample if an excluded voter sufficed: of five voters, A excludes X and Y. Each stores the
// end of the other's exclusion, and A, X and Y commit. A copy of A then asks neither.
func (s *State) hasEndedForVoters(e *exclusion, voterIDs []uint64) bool {
	wouldRevealFork := func(voterID uint64) bool {
		mayBeSkipped := slices.ContainsFunc(s.exclusions, func(other exclusion) bool { return other.nodeID == voterID || other.nodeID == allNodes })
		return e.state == stateEnding && !mayBeSkipped && s.isConfirmedBy(voterID, e.endSequence)
	}
	return s.hasEnded(e, voterIDs) || slices.ContainsFunc(voterIDs, wouldRevealFork)
}

// hasEnded reports whether a copy of the disk that relied on e, for a partition whose voters are
// among voterIDs, would find a fork. That copy needs a proof quorum, and the answer of another voter.
func (s *State) hasEnded(e *exclusion, voterIDs []uint64) bool {
	if e.state != stateEnding {
		return false
	}
	isEndingWitness := func(witnessID uint64) bool {
		return s.isWitnessing(e.witnesses, witnessID, e.endSequence) || slices.Contains(s.lostNodeIDs, witnessID)
	}
	lacksEnd := func(nodeID uint64) bool {
		return nodeID != s.nodeID && nodeID != e.nodeID && !s.isConfirmedBy(nodeID, e.endSequence) && !slices.Contains(s.lostNodeIDs, nodeID)
	}
	return e.witnesses.count(isEndingWitness) >= e.witnesses.getEndCount() || !slices.ContainsFunc(voterIDs, lacksEnd)
}

// isWitnessing reports whether witnessID stores a current stamp of at least sequence, and has had no gap.
func (s *State) isWitnessing(witnesses witnessSet, witnessID, sequence uint64) bool {
	return s.isConfirmedBy(witnessID, sequence) && !s.hasHadGap(witnesses, witnessID)
}

// hasHadGap reports whether witnessID has responded with another continuity ID than witnesses holds.
//
// Counterexample for a proof: the witness stores the end, and is restored together with this node.
// For an end: a clone of the witness stores it, and the original then proves the exclusion to a copy
// of this node.
func (s *State) hasHadGap(witnesses witnessSet, witnessID uint64) bool {
	response := s.responses[witnessID]
	return response != nil && response.ContinuityId != witnesses.continuityIDs[witnessID]
}
