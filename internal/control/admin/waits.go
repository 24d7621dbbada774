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

// mapOutdatedLogs returns ReplicaReport.OutdatedLogNodeIds by partition ID. It omits a leader that has yet to learn of its removal.
func (s *statusCollection) mapOutdatedLogs() map[uint64][]uint64 {
	nodeIDs := map[uint64][]uint64{}
	for nodeID, replica := range s.listReplicas() {
		if descriptor := replica.Route.GetPartition(); len(replica.OutdatedLogNodeIds) > 0 && s.isCurrentMember(descriptor, nodeID) {
			nodeIDs[descriptor.PartitionId] = replica.OutdatedLogNodeIds
		}
	}
	return nodeIDs
}

// isCurrentMember reports whether the partition's newest descriptor has the replica that descriptor places on nodeID.
func (s *statusCollection) isCurrentMember(descriptor *pb.Descriptor, nodeID uint64) bool {
	return s.table.GetRoute(descriptor.GetPartitionId()).GetPartition().FindMember(descriptor.FindMemberOnNode(nodeID).GetReplicaId()) != nil
}

// listOutdatedLogPartitionIDs includes each right side of a lost split whose voters only retain its records.
func (s *statusCollection) listOutdatedLogPartitionIDs() []uint64 {
	partitionIDs := slices.Collect(maps.Keys(s.mapOutdatedLogs()))
	for _, part := range s.listRetainedParts() {
		if s.isOnlyRetained(part.descriptor, part.interval.Start) {
			partitionIDs = append(partitionIDs, part.descriptor.PartitionId)
		}
	}
	return sortDistinctIDs(partitionIDs)
}

// listTrustDiskNodeIDs omits a replica that waits only for nodes that are up, since they are about to answer.
func (s *statusCollection) listTrustDiskNodeIDs() []uint64 {
	nodeIDs := []uint64{}
	for nodeID, replica := range s.listReplicas() {
		awaitsDownNode := slices.ContainsFunc(replica.AwaitedNodeIds, func(awaitedID uint64) bool { return s.answers[awaitedID] == nil })
		if replica.WouldResumeIfTrusted && (awaitsDownNode || s.isNewestSoleVoter(nodeID, replica)) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return sortDistinctIDs(nodeIDs)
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
