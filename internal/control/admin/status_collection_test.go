package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// newCollection returns a collection in which servingNodeIDs serve partition 2.
func newCollection(servingNodeIDs ...uint64) *statusCollection {
	s := &statusCollection{table: directory.New(), answers: map[uint64]*pb.StatusReport{}, isServing: map[replicaKey]bool{}}
	for _, nodeID := range servingNodeIDs {
		s.addAnswer(nodeID, &pb.StatusReport{ServingPartitionIds: []uint64{2}})
	}
	return s
}

func TestVoterWithoutReplicaLeavesPartitionUnderReplicated(t *testing.T) {
	s := newCollection(1, 2)
	s.addAnswer(3, &pb.StatusReport{})
	isAvailable, isUnderReplicated := s.assess(Partition{ID: 2, Leader: 1, Replicas: []uint64{1, 2, 3}}, 3)
	require.True(t, isAvailable)
	require.True(t, isUnderReplicated)
}

func TestJointConfigurationWithLostVoterIsUnderReplicated(t *testing.T) {
	s := newCollection(2, 3, 4)
	s.table.Apply(&pb.DirectoryUpdate{Nodes: []*pb.NodeRecord{{Id: 1, Membership: pb.Membership_MEMBERSHIP_LOST}}})
	for _, leavingNodeID := range []uint64{1, 2} {
		isAvailable, isUnderReplicated := s.assess(Partition{ID: 2, Leader: 4, Replicas: []uint64{1, 2, 3, 4}, Move: &Move{From: leavingNodeID, To: 3}}, 3)
		require.True(t, isAvailable)
		require.True(t, isUnderReplicated, "node %d leaves", leavingNodeID)
	}
	_, isUnderReplicated := newCollection(1, 2, 3, 4).assess(Partition{ID: 2, Leader: 4, Replicas: []uint64{1, 2, 3, 4}, Move: &Move{From: 1, To: 3}}, 3)
	require.False(t, isUnderReplicated)
}

func TestRightSideThatNoNodeReportsIsUnavailable(t *testing.T) {
	whole, left := pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3}), pb.NewDescriptor(2, position.Segment(0, 2), []uint64{1, 2, 3})
	left.Epoch++
	s, leader := newCollection(1, 2, 3), &pb.Route{Partition: left, LeaderNodeId: 1}
	s.table, s.leaders = directory.New(), map[uint64]*pb.ReplicaReport{2: {Route: leader}}
	s.table.MergeRoutes([]*pb.Route{{Partition: whole}})
	s.table.MergeRoutes([]*pb.Route{leader})
	status := s.summarize()
	require.Equal(t, 2, status.PartitionCount)
	require.Equal(t, 1, status.UnavailablePartitionCount)
}

func TestRecoveredLeaderPrecedesAReplacedLeaderWithAHigherTerm(t *testing.T) {
	reports := map[uint64]*pb.ReplicaReport{
		1: {IsLeader: true, Route: &pb.Route{Partition: &pb.Descriptor{PartitionId: 2, Epoch: 1}, LeaderNodeId: 1, Term: 1 << 40}},
		2: {IsLeader: true, Route: &pb.Route{Partition: &pb.Descriptor{PartitionId: 2, Epoch: 9, RecoveryEpoch: 9}, LeaderNodeId: 2, Term: 1 << 16}},
	}
	for _, nodeIDs := range [][]uint64{{1, 2}, {2, 1}} {
		s := newCollection()
		s.leaders = map[uint64]*pb.ReplicaReport{}
		for _, nodeID := range nodeIDs {
			s.addAnswer(nodeID, &pb.StatusReport{Replicas: []*pb.ReplicaReport{reports[nodeID]}})
		}
		require.EqualValues(t, 2, s.leaders[2].Route.LeaderNodeId, "answers in the order %v", nodeIDs)
	}
}

func TestSizeIsPendingUntilTheLeaderHasEstimatedIt(t *testing.T) {
	descriptor := pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3})
	require.True(t, describePartition(descriptor, &pb.ReplicaReport{IsLeader: true}).IsSizePending)
	require.False(t, describePartition(descriptor, &pb.ReplicaReport{IsLeader: true, HasSize: true}).IsSizePending)
}
