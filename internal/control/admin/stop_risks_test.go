package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestVotersAreNoQuorumIfOneSuspectsTheOther(t *testing.T) {
	s := &statusCollection{table: directory.New(), answers: map[uint64]*pb.StatusReport{1: {Health: &pb.HealthReport{}}, 3: {Health: &pb.HealthReport{}}}}
	isCaughtUp := map[replicaKey]bool{}
	for _, partitionID := range []uint64{pb.SystemPartitionID, pb.SystemPartitionID + 1} {
		s.table.MergeRoutes([]*pb.Route{{Partition: pb.NewDescriptor(partitionID, position.All(), []uint64{1, 2, 3})}})
		isCaughtUp[replicaKey{partitionID, 1}], isCaughtUp[replicaKey{partitionID, 3}] = true, true
	}
	require.Empty(t, s.findStopRisks(isCaughtUp, nil))
	s.answers[3].Health.SuspectedPeerIds = []uint64{1}
	require.Len(t, s.findStopRisks(isCaughtUp, nil), 2)
}
