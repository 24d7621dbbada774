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
		Nodes:  []*pb.NodeRecord{{Id: 1, ForcedLossTime: 10}, {Id: 2}, {Id: 3}},
		Routes: []*pb.Route{buildRoute(2, left, 20), buildRoute(3, right, 20, 40)},
	})
	assert.Equal(t, []Recovery{
		{position.Start(), position.End(), time.UnixMilli(10).UTC(), KindForcedLoss, 1},
		{position.Start(), position.End(), time.UnixMilli(20).UTC(), KindPartition, 0},
		{position.Start(), position.End(), time.UnixMilli(30).UTC(), KindForcedLoss, 2},
		{right.Start, right.End, time.UnixMilli(40).UTC(), KindPartition, 0},
	}, ListRecoveries(table, Set{{NodeId: 2, Time: 30}}))
}
