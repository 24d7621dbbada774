package admin

import (
	"iter"
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func (s *statusCollection) listAwaitedNodeIDs() []uint64 {
	awaitedIDs := []uint64{}
	for nodeID, replica := range s.listReplicas() {
		if !isFencedSoleVoter(nodeID, replica) {
			awaitedIDs = append(awaitedIDs, replica.AwaitedNodeIds...)
			continue
		}
		// The replica may have yet to learn of later voters.
		awaitedIDs = append(awaitedIDs, slices.DeleteFunc(s.listNewestVoters(replica), func(voterID uint64) bool { return voterID == nodeID })...)
	}
	return sortDistinctIDs(awaitedIDs)
}

// listFencedSoleVoters returns partition IDs. It omits a replica that has yet to learn of a newer descriptor.
func (s *statusCollection) listFencedSoleVoters() []uint64 {
	partitionIDs := []uint64{}
	for nodeID, replica := range s.listReplicas() {
		if s.isNewestSoleVoter(nodeID, replica) {
			partitionIDs = append(partitionIDs, replica.Route.GetPartition().GetPartitionId())
		}
	}
	return sortDistinctIDs(partitionIDs)
}

// isCurrentMember reports whether the partition's newest descriptor has the replica that descriptor places on nodeID.
func (s *statusCollection) isCurrentMember(descriptor *pb.Descriptor, nodeID uint64) bool {
	return s.table.GetRoute(descriptor.GetPartitionId()).GetPartition().FindMember(descriptor.FindMemberOnNode(nodeID).GetReplicaId()) != nil
}

// listOutdatedLogPartitionIDs omits a leader that has yet to learn of its removal.
func (s *statusCollection) listOutdatedLogPartitionIDs() (partitionIDs []uint64) {
	for nodeID, replica := range s.listReplicas() {
		if descriptor := replica.Route.GetPartition(); replica.HasOutdatedLog && s.isCurrentMember(descriptor, nodeID) {
			partitionIDs = append(partitionIDs, descriptor.PartitionId)
		}
	}
	return sortDistinctIDs(partitionIDs)
}

func (s *statusCollection) listContradictedPartitionIDs() (partitionIDs []uint64) {
	for _, replica := range s.listReplicas() {
		if replica.IsContradicted {
			partitionIDs = append(partitionIDs, replica.Route.GetPartition().GetPartitionId())
		}
	}
	return sortDistinctIDs(partitionIDs)
}

// listAtRiskPartitionIDs returns the unavailable partitions of status that have no quorum of intact replicas on the nodes that answer.
func (s *statusCollection) listAtRiskPartitionIDs(status *Status) []uint64 {
	isIntact := maps.Clone(s.isServing)
	for nodeID, replica := range s.listReplicas() {
		isIntact[replicaKey{replica.Route.GetPartition().GetPartitionId(), nodeID}] = !replica.HasOldDisk && !replica.IsContradicted
	}
	unavailableIDs := slices.Clone(status.UnavailablePartitionIDs)
	if !status.SystemPartition.IsAvailable {
		unavailableIDs = append(unavailableIDs, pb.SystemPartitionID)
	}
	atRiskIDs := slices.DeleteFunc(unavailableIDs, func(partitionID uint64) bool {
		descriptor := s.table.GetRoute(partitionID).GetPartition()
		return descriptor == nil || descriptor.IsAbandoned() ||
			descriptor.HasQuorum(func(member *pb.Member) bool { return isIntact[replicaKey{partitionID, member.NodeId}] })
	})
	return sortDistinctIDs(append(append(atRiskIDs, status.OutdatedLogPartitionIDs...), status.ContradictedPartitionIDs...))
}

// listAbandonedPartitionIDs returns the unavailable partitions of status that a recovery has given up.
func (s *statusCollection) listAbandonedPartitionIDs(status *Status) []uint64 {
	return slices.DeleteFunc(slices.Clone(status.UnavailablePartitionIDs), func(partitionID uint64) bool {
		return !s.table.GetRoute(partitionID).GetPartition().IsAbandoned()
	})
}

func (s *statusCollection) isNewestSoleVoter(nodeID uint64, replica *pb.ReplicaReport) bool {
	return isFencedSoleVoter(nodeID, replica) && slices.Equal(s.listNewestVoters(replica), []uint64{nodeID})
}

func (s *statusCollection) listNewestVoters(replica *pb.ReplicaReport) (nodeIDs []uint64) {
	return s.table.GetRoute(replica.Route.GetPartition().GetPartitionId()).GetPartition().ListVoterNodeIDs()
}

func isFencedSoleVoter(nodeID uint64, replica *pb.ReplicaReport) bool {
	return slices.Contains(replica.AwaitedNodeIds, nodeID)
}

// listReplicas yields each reported replica with its node's ID.
func (s *statusCollection) listReplicas() iter.Seq2[uint64, *pb.ReplicaReport] {
	return func(yield func(uint64, *pb.ReplicaReport) bool) {
		for nodeID, answer := range s.answers {
			for _, replica := range answer.Replicas {
				if !yield(nodeID, replica) {
					return
				}
			}
		}
	}
}

func sortDistinctIDs(ids []uint64) []uint64 {
	slices.Sort(ids)
	return slices.Compact(ids)
}
