package consistency

import (
	"context"
	"fmt"
	"time"

	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const recordTimeout = 10 * time.Second

var methodRecordFailedCheck = wire.NewMethod[*pb.PartitionRequest, *pb.Route](106, "RecordFailedCheck", wire.RoleNode)

// RecordDifference records a failed check of checked, and of each partition that has since split off.
func (c *Checker) RecordDifference(ctx context.Context, checked *pb.Descriptor) error {
	if checked.IsSystem() || c.GetFeatureLevel() < feature.Level2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	for rest, budget := checked.Interval(), retry.NewBudget(); !rest.IsEmpty(); {
		err := retry.Do(ctx, budget, func() error {
			partitionID := c.Router.Table.Locate(rest.Start).GetPartition().GetPartitionId()
			route, err := rpc.CallLeader(ctx, c.Router, partitionID, methodRecordFailedCheck, &pb.PartitionRequest{PartitionId: partitionID})
			if err != nil {
				return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
			}
			if c.Router.Table.MergeRoutes([]*pb.Route{route}); !route.Partition.Interval().Contains(rest.Start) {
				return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the owner of position %v is unknown", rest.Start)
			}
			rest.Start = route.Partition.Interval().End
			return nil
		})
		if err != nil {
			return fmt.Errorf("record that the replicas of partition %d differ: %w", checked.PartitionId, err)
		}
	}
	return nil
}
