package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func newCollectionOfPartition(partitionID uint64, servingNodeIDs ...uint64) *statusCollection {
	s := &statusCollection{answers: map[uint64]*pb.StatusReport{}, isLost: map[uint64]bool{}, isServing: map[replicaKey]bool{}}
	for _, nodeID := range servingNodeIDs {
		s.addAnswer(nodeID, &pb.StatusReport{ServingPartitionIds: []uint64{partitionID}})
	}
	return s
}

func TestVoterWithoutReplicaLeavesPartitionUnderReplicated(t *testing.T) {
	s := newCollectionOfPartition(2, 1, 2)
	s.addAnswer(3, &pb.StatusReport{})
	isAvailable, isUnderReplicated := s.assess(Partition{ID: 2, Leader: 1, Replicas: []uint64{1, 2, 3}})
	require.True(t, isAvailable)
	require.True(t, isUnderReplicated)
}

func TestLeavingVoterDoesNotStandInForLostOne(t *testing.T) {
	s := newCollectionOfPartition(2, 2, 3, 4)
	s.isLost[1] = true
	for leavingNodeID, expected := range map[uint64]bool{1: false, 2: true} {
		isAvailable, isUnderReplicated := s.assess(Partition{ID: 2, Leader: 4, Replicas: []uint64{1, 2, 3, 4}, Move: &Move{From: leavingNodeID, To: 3}})
		require.True(t, isAvailable)
		require.Equal(t, expected, isUnderReplicated, "node %d leaves", leavingNodeID)
	}
}
