package lineage

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Exclude starts an exclusion of nodeID. It is evidence only after SealExclusions.
func (s *State) Exclude(nodeID uint64, witnessIDs []uint64) *State {
	if len(witnessIDs) == 0 || len(s.record.Exclusions) >= maxExclusionCount || slices.Contains(s.ListExcludedNodes(), nodeID) {
		return s
	}
	next := s.cloneRecord()
	for _, other := range next.record.Exclusions {
		if other.EndSequence == 0 && !slices.Contains(other.ConcurrentNodeIds, nodeID) {
			other.ConcurrentNodeIds = append(other.ConcurrentNodeIds, nodeID)
		}
	}
	next.record.Exclusions = append(next.record.Exclusions, &pb.Exclusion{
		NodeId: nodeID, WitnessIds: witnessIDs, MinSequence: s.record.MinSequence, ConcurrentNodeIds: s.ListExcludedNodes(),
	})
	return next
}

// ListExcludedNodes returns the nodes whose exclusions have not begun to end.
func (s *State) ListExcludedNodes() []uint64 {
	var nodeIDs []uint64
	for _, exclusion := range s.record.Exclusions {
		if exclusion.EndSequence == 0 {
			nodeIDs = append(nodeIDs, exclusion.NodeId)
		}
	}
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
	index := slices.IndexFunc(s.record.Exclusions, func(exclusion *pb.Exclusion) bool {
		return exclusion.NodeId == nodeID && exclusion.EndSequence == 0
	})
	if index < 0 {
		return s
	}
	next := s.cloneRecord()
	next.getStamp().Sequence++
	next.record.Exclusions[index].EndSequence = next.getStamp().Sequence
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
	return 2*s.countUnaware(exclusion.WitnessIds, exclusion) <= len(exclusion.WitnessIds) ||
		s.countUnaware(voterIDs, exclusion) == 0 || slices.ContainsFunc(voterIDs, wouldReveal)
}

// countUnaware counts those of nodeIDs that may still answer without knowing the end of exclusion.
func (s *State) countUnaware(nodeIDs []uint64, exclusion *pb.Exclusion) (count int) {
	for _, nodeID := range nodeIDs {
		if !s.isConfirmedBy(nodeID, exclusion.EndSequence) && !slices.Contains(s.lostNodeIDs, nodeID) {
			count++
		}
	}
	return count
}

// IsCoveredSince reports whether the disk holds everything that the node has promised to nodeID
// after sequence, because an exclusion has lasted through every gap that the marker does not close.
func (s *State) IsCoveredSince(sequence, nodeID uint64) bool {
	return slices.ContainsFunc(s.record.Exclusions, func(exclusion *pb.Exclusion) bool {
		return exclusion.NodeId == nodeID && sequence >= exclusion.MinSequence && s.isWitnessed(exclusion, 0)
	})
}

// isWitnessed reports whether most witnesses of exclusion store a current stamp of at least sequence.
func (s *State) isWitnessed(exclusion *pb.Exclusion, sequence uint64) bool {
	count := 0
	for _, nodeID := range exclusion.WitnessIds {
		if s.isConfirmedBy(nodeID, sequence) {
			count++
		}
	}
	return 2*count > len(exclusion.WitnessIds)
}

// DropEndedExclusions forgets each exclusion whose end is stored by most of its witnesses or by all
// of peerIDs, the nodes that share a partition with this one. In the first case, the exclusion of a
// clean stop closes the gap after it.
func (s *State) DropEndedExclusions(peerIDs []uint64) *State {
	for index, exclusion := range s.record.Exclusions {
		isWitnessed := s.isWitnessed(exclusion, exclusion.EndSequence)
		isKnownToPeers := s.countUnaware(peerIDs, exclusion) == 0
		if exclusion.EndSequence == 0 || (!isWitnessed && !isKnownToPeers) {
			continue
		}
		next := s.cloneRecord()
		next.record.Exclusions = slices.Delete(next.record.Exclusions, index, index+1)
		if isWitnessed && exclusion.NodeId == AllNodes {
			// The base sequence must not fall, because stamps before a fork are not current.
			next.startSequence = s.GetBaseSequence()
			next.record.MinSequence = min(next.record.MinSequence, exclusion.MinSequence)
		}
		return next.DropEndedExclusions(peerIDs)
	}
	return s
}
