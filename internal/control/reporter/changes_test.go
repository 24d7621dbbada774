package reporter

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestReportsHoldOnlyChanges(t *testing.T) {
	var s session
	countChanges := func(epoch, term, leaderNodeID, size uint64) int {
		route := &pb.Route{Partition: &pb.Descriptor{PartitionId: 2, Epoch: epoch}, Term: term, LeaderNodeId: leaderNodeID}
		var changed []*pb.PartitionReport
		changed, s.acknowledged = s.findChanges([]*pb.ReplicaReport{{Route: route, IsLeader: leaderNodeID == 1, Size: size, HasSize: size > 0}})
		return len(changed)
	}
	assert.Equal(t, 1, countChanges(1, 1, 1, 0), "first report")
	assert.Nil(t, s.acknowledged[2].Load, "a new replica must not report the size 0")
	assert.Equal(t, 1, countChanges(1, 1, 1, 1000), "first estimate")
	assert.Equal(t, 0, countChanges(1, 1, 1, 1008), "small growth")
	assert.Equal(t, 1, countChanges(1, 1, 1, 1016), "small growth that has added up")
	assert.Equal(t, 1, countChanges(2, 1, 1, 1016), "new epoch")
	assert.Equal(t, 1, countChanges(2, 2, 1, 1016), "new term")
	assert.Equal(t, 0, countChanges(3, 3, 2, 1016), "follower")
	assert.Equal(t, 1, countChanges(4, 3, 0, 1016), "no leader")
}

func TestOnlyRoutingChangesAreUrgent(t *testing.T) {
	buildReport := func(partitionID, epoch, leaderNodeID uint64, move *pb.Move) *pb.PartitionReport {
		return &pb.PartitionReport{Route: &pb.Route{Partition: &pb.Descriptor{PartitionId: partitionID, Epoch: epoch, Move: move}, LeaderNodeId: leaderNodeID}}
	}
	s := session{acknowledged: map[uint64]*pb.PartitionReport{2: buildReport(2, 1, 1, nil)}}
	assert.False(t, s.isUrgent(buildReport(2, 1, 1, nil)), "new load")
	assert.False(t, s.isUrgent(buildReport(2, 2, 1, &pb.Move{})), "step of a move")
	assert.True(t, s.isUrgent(buildReport(2, 3, 1, nil)), "split, or end of a move")
	assert.True(t, s.isUrgent(buildReport(2, 1, 0, nil)), "no leader")
	assert.True(t, s.isUrgent(buildReport(3, 1, 1, nil)), "new partition")
}
