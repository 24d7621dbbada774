package loss

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestRecoveryIsListedOnceAfterASplit(t *testing.T) {
	left, right := position.Segment(0, 2), position.Segment(1, 2)
	buildRoute := func(partitionID uint64, interval position.Interval, recoveryTimes ...int64) *pb.Route {
		descriptor := pb.NewDescriptor(partitionID, interval, []uint64{3})
		descriptor.RecoveryTimes = recoveryTimes
		return &pb.Route{Partition: descriptor}
	}
	table := directory.New()
	table.Apply(&pb.DirectoryUpdate{
		Nodes:  []*pb.NodeRecord{{Id: 1, ForcedLossTime: 10}, {Id: 2, ForcedLossTime: 30}, {Id: 3}},
		Routes: []*pb.Route{buildRoute(2, left, 20), buildRoute(3, right, 20, 40)},
	})
	assert.Equal(t, []Recovery{
		{position.Start(), position.End(), time.UnixMilli(10).UTC(), KindForcedLoss, "lost", 1, time.Time{}},
		{position.Start(), position.End(), time.UnixMilli(20).UTC(), KindPartition, "lost", 0, time.Time{}},
		{position.Start(), position.End(), time.UnixMilli(30).UTC(), KindForcedLoss, "lost", 2, time.Time{}},
		{right.Start, right.End, time.UnixMilli(40).UTC(), KindPartition, "lost", 0, time.Time{}},
	}, ListRecoveries(table))
}

func TestAdjacentIntervalsAreListedOnceOnlyWithEqualQuorums(t *testing.T) {
	table := directory.New()
	for index, quorum := range []pb.Quorum{pb.Quorum_QUORUM_PRESENT, pb.Quorum_QUORUM_PRESENT, pb.Quorum_QUORUM_LOST, pb.Quorum_QUORUM_NONE} {
		descriptor := pb.NewDescriptor(uint64(index+2), position.Segment(uint64(index), 4), []uint64{3})
		descriptor.Recoveries = []*pb.RecoveryRecord{{Timeline: 1, Time: 20, Quorum: quorum}}
		table.MergeRoutes([]*pb.Route{{Partition: descriptor}})
	}
	second, third, planTime := position.Segment(2, 4), position.Segment(3, 4), time.UnixMilli(20).UTC()
	assert.Equal(t, []Recovery{
		{position.Start(), second.Start, planTime, KindPartition, "present", 0, time.Time{}},
		{second.Start, second.End, planTime, KindPartition, "lost", 0, time.Time{}},
		{third.Start, third.End, planTime, KindPartition, "none", 0, time.Time{}},
	}, ListRecoveries(table))
}
