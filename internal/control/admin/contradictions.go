package admin

import (
	"cmp"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// reportedReplica is the applied state of the replica on nodeID.
type reportedReplica struct {
	nodeID, appliedIndex uint64
	descriptor           *pb.Descriptor
}

// mapContradictedSurvivors returns, by partition ID, the newest contradicted replica of each partition
// that has no quorum without its contradicted replicas, and no running replica whose snapshot that one would accept.
func (s *statusCollection) mapContradictedSurvivors() map[uint64]reportedReplica {
	contradicted := map[uint64][]reportedReplica{}
	for nodeID, replica := range s.listReplicas() {
		if descriptor := replica.Route.GetPartition(); replica.IsContradicted && !s.isNodeLost(nodeID) && s.isCurrentMember(descriptor, nodeID) {
			contradicted[descriptor.PartitionId] = append(contradicted[descriptor.PartitionId], reportedReplica{nodeID, replica.AppliedIndex, descriptor})
		}
	}
	survivors := map[uint64]reportedReplica{}
	for partitionID, replicas := range contradicted {
		canVote := func(member *pb.Member) bool {
			return !s.isNodeLost(member.NodeId) && !slices.ContainsFunc(replicas, func(replica reportedReplica) bool { return replica.nodeID == member.NodeId })
		}
		if !s.table.GetRoute(partitionID).GetPartition().HasQuorum(canVote) {
			// Ties go to the lowest node ID, so that concurrent commands choose the same survivor.
			survivors[partitionID] = slices.MaxFunc(replicas, func(a, b reportedReplica) int {
				return cmp.Or(cmp.Compare(a.descriptor.Epoch, b.descriptor.Epoch), cmp.Compare(a.appliedIndex, b.appliedIndex), cmp.Compare(b.nodeID, a.nodeID))
			})
		}
	}
	for _, replica := range s.listReplicas() {
		source := replica.Route.GetPartition()
		if survivor, isFound := survivors[source.GetPartitionId()]; isFound && !replica.IsContradicted && canSnapshotReplace(source, survivor.descriptor) {
			delete(survivors, source.PartitionId)
		}
	}
	return survivors
}

// canSnapshotReplace reports whether a snapshot with the descriptor source is neither older than replaced, nor covers a right side of it.
func canSnapshotReplace(source, replaced *pb.Descriptor) bool {
	return source.Epoch >= replaced.Epoch && source.Interval().Intersect(replaced.Interval()) == source.Interval()
}
