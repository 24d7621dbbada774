package loss

import (
	"cmp"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Recovery is an operator's action at Time that may have lost acknowledged writes in [Start, End).
type Recovery struct {
	Start position.Position `json:"start"`
	End   position.Position `json:"end"`
	Time  time.Time         `json:"time"`
	Kind  RecoveryKind      `json:"kind"`
	// NodeID is the node of a forced loss.
	NodeID uint64 `json:"node_id,omitempty"`
}

// RecoveryKind names the command behind a Recovery.
type RecoveryKind string

// The kinds. A forced loss spans every position, since any partition may have had a replica on the
// node. A recovery of the system partition can lose only changes of nodes and settings.
const (
	KindForcedLoss      RecoveryKind = "forced_loss"
	KindPartition       RecoveryKind = "partition"
	KindSystemPartition RecoveryKind = "system_partition"
)

// ListRecoveries returns the recoveries in table and the forced losses that it may lack, oldest
// first. The result is never nil.
func ListRecoveries(table *directory.Table, unrecorded Set) []Recovery {
	recoveries := []Recovery{}
	add := func(kind RecoveryKind, interval position.Interval, milliseconds int64, nodeID uint64) {
		recoveries = append(recoveries, Recovery{interval.Start, interval.End, time.UnixMilli(milliseconds).UTC(), kind, nodeID})
	}
	for _, record := range table.ListNodes() {
		if milliseconds := cmp.Or(record.ForcedLossTime, unrecorded.Find(record.Id).GetTime()); milliseconds != 0 {
			add(KindForcedLoss, position.All(), milliseconds, record.Id)
		}
	}
	for _, milliseconds := range table.GetRoute(pb.SystemPartitionID).GetPartition().GetRecoveryTimes() {
		add(KindSystemPartition, position.All(), milliseconds, 0)
	}
	// Both sides of a split inherit a recovery, which is listed once.
	indexByTime := map[int64]int{}
	for _, route := range table.FindRoutes(position.All()) {
		for _, milliseconds := range route.Partition.RecoveryTimes {
			interval := route.Partition.Interval()
			if index, isListed := indexByTime[milliseconds]; isListed && recoveries[index].End == interval.Start {
				recoveries[index].End = interval.End
			} else {
				indexByTime[milliseconds] = len(recoveries)
				add(KindPartition, interval, milliseconds, 0)
			}
		}
	}
	slices.SortStableFunc(recoveries, func(a, b Recovery) int { return a.Time.Compare(b.Time) })
	return recoveries
}
