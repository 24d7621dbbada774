package gateway

import (
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// listRecoveries returns the recovered intervals among routes and watermarks. It joins
// neighbours with one epoch, so that a split does not lengthen the list.
func listRecoveries(routes []*pb.Route, watermarks ...watermark.Watermark) (recoveries []*telwickv1.Recovery) {
	intervalsByEpoch := map[uint64][]position.Interval{}
	for _, w := range watermarks {
		if w.RecoveryEpoch != 0 {
			intervalsByEpoch[w.RecoveryEpoch] = append(intervalsByEpoch[w.RecoveryEpoch], w.Interval)
		}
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
