package admin

import (
	"context"
	"slices"
	"strconv"

	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// ChangeReplicaCount stores the setting replicas once the feature level permits it, and waits until every partition has exactly that
// many working voters. The timeout bounds the time without progress.
func (c *Client) ChangeReplicaCount(ctx context.Context, replicaCount int) error {
	request := &pb.SettingRequest{Name: setting.Replicas.Name, Value: strconv.Itoa(replicaCount)}
	if err := setting.Validate(request.Name, request.Value); err != nil {
		return err
	}
	return c.run(ctx, func(o *operation) error {
		isStored, previousCount := false, -1
		return o.retry(func() error {
			status := o.collectStatus().summarize()
			if level := feature.Level(status.FeatureLevel); replicaCount > pb.ReplicationFactor && level < feature.Level2 {
				return newPendingError("%v", level.Require(feature.Level2, "replicas "+request.Value))
			}
			if !isStored {
				if err := callController(o, wire.MethodSetSetting, request); err != nil {
					return err
				}
				isStored = true
			}
			unfinished := slices.DeleteFunc(status.Partitions, func(partition Partition) bool {
				return len(partition.Replicas) == replicaCount && !partition.IsUnderReplicated
			})
			if len(unfinished) != previousCount {
				previousCount = len(unfinished)
				o.recordProgress()
			}
			if len(unfinished) > 0 || status.ReplicaCount != replicaCount || status.SystemPartition.IsUnderReplicated {
				return newPendingError("%d of %d partitions do not have exactly %d working voters", len(unfinished), status.PartitionCount, replicaCount)
			}
			return nil
		})
	})
}
