package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/pb"
)

func TestLeavingVoterDoesNotStandInForLostOne(t *testing.T) {
	s := &survey{answers: map[uint64]*pb.NodeSurvey{2: {}, 3: {}, 4: {}}, isLost: map[uint64]bool{1: true}}
	for leavingNodeID, expected := range map[uint64]bool{1: false, 2: true} {
		isAvailable, isUnderReplicated := s.assess(Partition{ID: 2, Leader: 4, Replicas: []uint64{1, 2, 3, 4}, Move: &Move{From: leavingNodeID, To: 3}})
		require.True(t, isAvailable)
		require.Equal(t, expected, isUnderReplicated, "node %d leaves", leavingNodeID)
	}
}
