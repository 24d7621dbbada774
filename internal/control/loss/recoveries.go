package loss

import (
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Recovery is an operator's action at Time that has rebuilt [Start, End), or may have lost acknowledged writes there.
// A failed check is listed too, because jobs treat it as a recovery.
type Recovery struct {
	Start position.Position `json:"start"`
	End   position.Position `json:"end"`
	Time  time.Time         `json:"time"`
	Kind  RecoveryKind      `json:"kind"`
	// Quorum is the name of a pb.Quorum. It is "lost" for the actions of earlier releases.
	Quorum string `json:"quorum"`
	// NodeID is the node of a forced loss.
	NodeID uint64 `json:"node_id,omitempty"`
	// Since is when the replicas of a failed check were last known to be equal.
	Since time.Time `json:"since,omitzero"`
}

// RecoveryKind says what a Recovery concerns.
type RecoveryKind string

// The kinds. A forced loss, which only earlier releases record, spans every position, since any partition may have
// had a replica on the node. A recovery of the system partition can lose only changes of nodes and settings.
const (
	KindForcedLoss      RecoveryKind = "forced_loss"
	KindPartition       RecoveryKind = "partition"
	KindSystemPartition RecoveryKind = "system_partition"
	KindFailedCheck     RecoveryKind = "failed_check"
)

// ListRecoveries returns the recoveries in table, oldest first. The result is never nil.
func ListRecoveries(table *directory.Table) []Recovery {
	recoveries := []Recovery{}
	add := func(kind RecoveryKind, interval position.Interval, record *pb.RecoveryRecord, nodeID uint64) {
		recoveries = append(recoveries, Recovery{
			Start: interval.Start, End: interval.End, Time: time.UnixMilli(record.Time).UTC(), Kind: kind, Quorum: record.Quorum.Name(), NodeID: nodeID,
		})
	}
	for _, node := range table.ListNodes() {
		if node.ForcedLossTime != 0 {
			add(KindForcedLoss, position.All(), &pb.RecoveryRecord{Time: node.ForcedLossTime}, node.Id)
		}
	}
	for _, record := range listRecords(table.GetRoute(pb.SystemPartitionID).GetPartition()) {
		add(KindSystemPartition, position.All(), record, 0)
	}
	// Adjacent intervals with an equal record, such as both sides of a later split, are listed once.
	indexByTime := map[int64]int{}
	for _, route := range table.FindRoutes(position.All()) {
		interval := route.Partition.Interval()
		for _, record := range listRecords(route.Partition) {
			if index, isListed := indexByTime[record.Time]; isListed && recoveries[index].End == interval.Start && recoveries[index].Quorum == record.Quorum.Name() {
				recoveries[index].End = interval.End
			} else {
				indexByTime[record.Time] = len(recoveries)
				add(KindPartition, interval, record, 0)
			}
		}
		for _, check := range route.Partition.FailedChecks {
			add(KindFailedCheck, interval, &pb.RecoveryRecord{Time: check.Time, Quorum: pb.Quorum_QUORUM_PRESENT}, 0)
			recoveries[len(recoveries)-1].Since = time.UnixMilli(check.CleanTime).UTC()
		}
	}
	slices.SortStableFunc(recoveries, func(a, b Recovery) int { return a.Time.Compare(b.Time) })
	return recoveries
}

func listRecords(descriptor *pb.Descriptor) (records []*pb.RecoveryRecord) {
	for _, milliseconds := range descriptor.GetRecoveryTimes() {
		records = append(records, &pb.RecoveryRecord{Time: milliseconds, Quorum: pb.Quorum_QUORUM_LOST})
	}
	return append(records, descriptor.GetRecoveries()...)
}
