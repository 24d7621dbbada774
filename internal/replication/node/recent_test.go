package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestRecentChangesKeepTheLastDataPartitions(t *testing.T) {
	var changes recentChanges
	for _, id := range []uint64{2, 3, 4, 5, 6, 7, 8, 9, 10, pb.SystemPartitionID, 4, 11} {
		changes.add([]*pb.Descriptor{{PartitionId: id}})
	}
	const unknownID = 7
	var actual []uint64
	for _, route := range changes.appendRoutes(nil, func(id uint64) *pb.Route {
		if id == unknownID {
			return nil
		}
		return &pb.Route{Partition: &pb.Descriptor{PartitionId: id}}
	}) {
		actual = append(actual, route.Partition.PartitionId)
	}
	require.Equal(t, []uint64{5, 6, 8, 9, 10, 4, 11}, actual)
}
