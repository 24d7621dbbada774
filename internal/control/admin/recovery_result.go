package admin

import (
	"time"

	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// RecoveryResult describes a recovery, or its preview.
type RecoveryResult struct {
	AbsentNodeIDs []uint64 `json:"absent_node_ids"`
	// Intervals holds the data intervals that are rebuilt or abandoned, in position order.
	Intervals []RecoveredInterval `json:"intervals"`
	// SystemQuorum is as RecoveredInterval.Quorum, and empty if the system partition is not rebuilt.
	SystemQuorum string `json:"system_partition_quorum,omitempty"`
	// NeedsNewClusterID is set in a preview whose absent nodes could still renew a lease.
	NeedsNewClusterID bool `json:"needs_new_cluster_id,omitempty"`
	// ClusterID is that of the present nodes after the recovery. A preview has none.
	ClusterID string `json:"cluster_id,omitempty"`
}

// RecoveredInterval is an interval that a recovery rebuilds or abandons.
type RecoveredInterval struct {
	Start position.Position `json:"start"`
	End   position.Position `json:"end"`
	// Quorum is the name of a pb.Quorum.
	Quorum string `json:"quorum"`
	// The other fields are those of pb.RebuiltInterval. They are unknown if the coordinator has failed before it answered.
	LastWriteTime          time.Time `json:"last_write_time,omitzero"`
	UncommittedKeys        [][]byte  `json:"uncommitted_keys_base64,omitempty"`
	UncommittedRecordCount uint64    `json:"uncommitted_record_count,omitempty"`
	// SourceNodeID is the node whose records continue. It stores all uncommitted keys.
	SourceNodeID uint64 `json:"source_node_id,omitempty"`
}

func describePlan(plan *pb.RecoveryPlan, absentNodeIDs []uint64) *RecoveryResult {
	result := &RecoveryResult{AbsentNodeIDs: append([]uint64{}, absentNodeIDs...), Intervals: []RecoveredInterval{}}
	for _, rebuilt := range plan.GetIntervals() {
		if rebuilt.Partition.IsSystem() {
			result.SystemQuorum = rebuilt.Quorum.Name()
			continue
		}
		bounds := rebuilt.Partition.Interval()
		interval := RecoveredInterval{
			Start: bounds.Start, End: bounds.End, Quorum: rebuilt.Quorum.Name(),
			UncommittedKeys: rebuilt.UncommittedKeys, UncommittedRecordCount: rebuilt.UncommittedRecordCount,
		}
		if members := rebuilt.Partition.Members; len(members) > 0 {
			interval.SourceNodeID = members[0].NodeId
		}
		if rebuilt.LastWriteTime != 0 {
			interval.LastWriteTime = time.UnixMilli(rebuilt.LastWriteTime).UTC()
		}
		result.Intervals = append(result.Intervals, interval)
	}
	return result
}

func (result *RecoveryResult) addRecorded(recoveries []loss.Recovery, planTime time.Time) {
	for _, recorded := range recoveries {
		switch {
		case !recorded.Time.Equal(planTime):
		case recorded.Kind == loss.KindSystemPartition:
			result.SystemQuorum = recorded.Quorum
		default:
			result.Intervals = append(result.Intervals, RecoveredInterval{Start: recorded.Start, End: recorded.End, Quorum: recorded.Quorum})
		}
	}
}
