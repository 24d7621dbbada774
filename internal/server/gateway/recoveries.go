package gateway

import (
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// listRecoveries returns the recovered intervals among routes and the partition of page. It joins
// neighbours with one epoch, so that a split does not lengthen the list.
func listRecoveries(page *kvclient.Page, routes []*pb.Route) (recoveries []*telwickv1.Recovery) {
	intervalsByEpoch := map[uint64][]position.Interval{}
	if w := page.Watermark; w.RecoveryEpoch != 0 {
		intervalsByEpoch[w.RecoveryEpoch] = []position.Interval{w.Interval}
	}
	for _, route := range routes {
		if epoch := route.Partition.RecoveryEpoch; epoch != 0 {
			intervalsByEpoch[epoch] = append(intervalsByEpoch[epoch], route.Partition.Interval())
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(intervalsByEpoch)) {
		for _, interval := range position.NewSet(intervalsByEpoch[epoch]...).Intervals() {
			recoveries = append(recoveries, &telwickv1.Recovery{Start: interval.Start.Token(), End: interval.End.Token(), Epoch: epoch})
		}
	}
	return recoveries
}
