package loss

import (
	"cmp"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Set is the forced losses that one node holds, ordered by node ID. It is never modified.
type Set []*pb.ForcedLoss

func (s Set) search(nodeID uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s, nodeID, func(held *pb.ForcedLoss, nodeID uint64) int { return cmp.Compare(held.NodeId, nodeID) })
}

// Find returns the loss of a node, provisional or final, or nil.
func (s Set) Find(nodeID uint64) *pb.ForcedLoss {
	if index, isFound := s.search(nodeID); isFound {
		return s[index]
	}
	return nil
}

// IsFinal reports whether the set has a loss of the node that is not provisional.
func (s Set) IsFinal(nodeID uint64) bool {
	held := s.Find(nodeID)
	return held != nil && !held.IsProvisional
}

// ListFinal returns the losses that may be passed to other nodes.
func (s Set) ListFinal() Set {
	return slices.DeleteFunc(slices.Clone(s), (*pb.ForcedLoss).GetIsProvisional)
}

// ListNodeIDs returns the nodes of the losses.
func (s Set) ListNodeIDs() (nodeIDs []uint64) {
	for _, held := range s {
		nodeIDs = append(nodeIDs, held.NodeId)
	}
	return nodeIDs
}

// Add returns the set with losses. A final loss replaces a provisional one, and nothing replaces it.
func (s Set) Add(losses ...*pb.ForcedLoss) Set {
	s = slices.Clone(s)
	for _, added := range losses {
		switch index, isFound := s.search(added.NodeId); {
		case !isFound:
			s = slices.Insert(s, index, added)
		case s[index].IsProvisional && !added.IsProvisional:
			s[index] = added
		}
	}
	return s
}

// Withdraw returns the set without a provisional loss of the node.
func (s Set) Withdraw(nodeID uint64) Set {
	return slices.DeleteFunc(slices.Clone(s), func(held *pb.ForcedLoss) bool { return held.NodeId == nodeID && held.IsProvisional })
}
