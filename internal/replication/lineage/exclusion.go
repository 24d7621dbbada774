package lineage

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Exclude starts an exclusion of nodeID, whose witnesses have all confirmed a stamp. It is evidence
// only after SealExclusions. It replaces a proven exclusion of the node, and takes over its evidence.
func (s *State) Exclude(nodeID uint64, witnessIDs []uint64) *State {
	replaced := s.findExclusion(nodeID)
	if len(witnessIDs) == 0 || len(s.record.Exclusions) >= maxExclusionCount || (replaced != nil && !replaced.IsProven) {
		return s
	}
	next := s.EndExclusion(nodeID).cloneRecord()
	added := &pb.Exclusion{
		NodeId: nodeID, Witnesses: map[uint64]uint64{}, MinSequence: s.record.MinSequence, IsProven: true, ConcurrentNodeIds: next.ListExcludedNodes(),
	}
	if replaced != nil {
		added.MinSequence, added.LogPosition = min(added.MinSequence, replaced.MinSequence), replaced.LogPosition
	}
	for _, witnessID := range witnessIDs {
		added.Witnesses[witnessID] = s.responses[witnessID].GetContinuityId()
	}
	for _, other := range next.record.Exclusions {
		if other.EndSequence == 0 && !slices.Contains(other.ConcurrentNodeIds, nodeID) {
			other.ConcurrentNodeIds = append(other.ConcurrentNodeIds, nodeID)
		}
	}
	next.record.Exclusions = append(next.record.Exclusions, added)
	return next
}

// findExclusion returns the exclusion of nodeID that has not begun to end, or nil.
func (s *State) findExclusion(nodeID uint64) *pb.Exclusion {
	for _, exclusion := range s.record.Exclusions {
		if exclusion.NodeId == nodeID && exclusion.EndSequence == 0 {
			return exclusion
		}
	}
	return nil
}

// ListExcludedNodes returns, in order, the nodes whose exclusions have not begun to end.
func (s *State) ListExcludedNodes() []uint64 {
	var nodeIDs []uint64
	for _, exclusion := range s.record.Exclusions {
		if exclusion.EndSequence == 0 {
			nodeIDs = append(nodeIDs, exclusion.NodeId)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

func isUnsealed(exclusion *pb.Exclusion) bool { return exclusion.LogPosition == 0 }

// HasUnsealedExclusion reports whether SealExclusions is due.
func (s *State) HasUnsealedExclusion() bool {
	return slices.ContainsFunc(s.record.Exclusions, isUnsealed)
}

// SealExclusions records logPosition, the end of the Raft log after every replica has obeyed s.
func (s *State) SealExclusions(logPosition uint64) *State {
	if !s.HasUnsealedExclusion() {
		return s
	}
	next := s.cloneRecord()
	for _, exclusion := range next.record.Exclusions {
		if isUnsealed(exclusion) {
			exclusion.LogPosition = logPosition
		}
	}
	return next
}

// EndExclusion takes the stamp that ends the exclusion of nodeID once other nodes have stored it.
func (s *State) EndExclusion(nodeID uint64) *State {
	if s.findExclusion(nodeID) == nil {
		return s
	}
	next := s.cloneRecord()
	next.getStamp().Sequence++
	next.findExclusion(nodeID).EndSequence = next.getStamp().Sequence
	return next
}

// AssumeLost lets exclusions end without nodeID, whose loss an operator has forced.
func (s *State) AssumeLost(nodeID uint64) *State {
	if slices.Contains(s.lostNodeIDs, nodeID) {
		return s
	}
	next := *s
	next.lostNodeIDs = append(slices.Clone(s.lostNodeIDs), nodeID)
	return &next
}

// IsExcluded reports whether a replica with descriptor must exchange no Raft messages with nodeID.
func (s *State) IsExcluded(nodeID uint64, descriptor *pb.Descriptor) bool {
	for _, exclusion := range s.record.Exclusions {
		if (exclusion.NodeId == nodeID || exclusion.NodeId == AllNodes) && !s.hasEnded(exclusion, descriptor) {
			return true
		}
	}
	return false
}

// IsCoveredSince reports whether the disk holds everything that the node has promised to nodeID
// after sequence, because an exclusion has lasted through every gap that the marker does not close.
func (s *State) IsCoveredSince(sequence, nodeID uint64) bool {
	return slices.ContainsFunc(s.record.Exclusions, func(exclusion *pb.Exclusion) bool {
		return exclusion.NodeId == nodeID && exclusion.IsProven && sequence >= exclusion.MinSequence
	})
}

// hasEnded reports whether a replica with descriptor that relied on exclusion would learn of its end.
// It would ask most of the witnesses, and also another voter or, if the exclusion is of one node,
// every voter that was not excluded together with that node.
func (s *State) hasEnded(exclusion *pb.Exclusion, descriptor *pb.Descriptor) bool {
	if exclusion.EndSequence == 0 {
		return false
	}
	var voterIDs []uint64
	for _, voter := range descriptor.ListVoters() {
		if voter.NodeId != s.nodeID {
			voterIDs = append(voterIDs, voter.NodeId)
		}
	}
	wouldReveal := func(nodeID uint64) bool {
		mayBeSkipped := exclusion.NodeId == AllNodes || exclusion.NodeId == nodeID || slices.Contains(exclusion.ConcurrentNodeIds, nodeID)
		return !mayBeSkipped && s.isConfirmedBy(nodeID, exclusion.EndSequence)
	}
	return s.isEndWitnessed(exclusion) || s.isEndKnownToAll(exclusion, voterIDs) || slices.ContainsFunc(voterIDs, wouldReveal)
}

func (s *State) isEndKnownToAll(exclusion *pb.Exclusion, nodeIDs []uint64) bool {
	return !slices.ContainsFunc(nodeIDs, func(nodeID uint64) bool {
		return nodeID != exclusion.NodeId && !s.isConfirmedBy(nodeID, exclusion.EndSequence) && !slices.Contains(s.lostNodeIDs, nodeID)
	})
}

// isWitnessing reports whether a witness stores a current stamp of at least sequence, and has had
// no gap of its own since the exclusion began. After one, it may have forgotten a later stamp.
func (s *State) isWitnessing(exclusion *pb.Exclusion, witnessID, sequence uint64) bool {
	return s.isConfirmedBy(witnessID, sequence) && s.responses[witnessID].ContinuityId == exclusion.Witnesses[witnessID]
}

// isEndWitnessed reports whether no majority of the witnesses could still prove exclusion.
func (s *State) isEndWitnessed(exclusion *pb.Exclusion) bool {
	return 2*countWitnesses(exclusion, func(witnessID uint64) bool {
		return s.isWitnessing(exclusion, witnessID, exclusion.EndSequence) || slices.Contains(s.lostNodeIDs, witnessID)
	}) >= len(exclusion.Witnesses)
}

func countWitnesses(exclusion *pb.Exclusion, isCounted func(witnessID uint64) bool) (count int) {
	for witnessID := range exclusion.Witnesses {
		if isCounted(witnessID) {
			count++
		}
	}
	return count
}

// SettleExclusions proves each exclusion that most of its witnesses confirm. That of a clean stop
// then closes the gap after it. It forgets an exclusion whose end is witnessed, or is known to all
// of peerIDs, the nodes that share a partition with this one.
func (s *State) SettleExclusions(peerIDs []uint64) *State {
	for index, exclusion := range s.record.Exclusions {
		confirmedCount := countWitnesses(exclusion, func(witnessID uint64) bool { return s.isWitnessing(exclusion, witnessID, 0) })
		if !exclusion.IsProven && 2*confirmedCount > len(exclusion.Witnesses) {
			next := s.cloneRecord()
			next.record.Exclusions[index].IsProven = true
			if exclusion.NodeId == AllNodes {
				// The base sequence must not fall, because stamps before a fork are not current.
				next.startSequence = s.GetBaseSequence()
				next.record.MinSequence = min(next.record.MinSequence, exclusion.MinSequence)
			}
			return next.SettleExclusions(peerIDs)
		}
		if exclusion.EndSequence != 0 && ((exclusion.IsProven && s.isEndWitnessed(exclusion)) || s.isEndKnownToAll(exclusion, peerIDs)) {
			next := s.cloneRecord()
			next.record.Exclusions = slices.Delete(next.record.Exclusions, index, index+1)
			return next.SettleExclusions(peerIDs)
		}
	}
	return s
}
