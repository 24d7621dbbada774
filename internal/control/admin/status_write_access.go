package admin

import (
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// summarizeWriteAccess reads the partitions, which enforce read-only mode, locks and holds, and not the
// setting, which an interrupted `cluster set read-only` leaves behind them.
func (s *statusCollection) summarizeWriteAccess(status *Status) {
	// Without a leader, any replica that has answered stands for its partition.
	reports := map[uint64]*pb.ReplicaReport{}
	for _, answer := range s.answers {
		for _, replica := range answer.Replicas {
			if replica.LockedBy != "" || replica.HoldCount > 0 {
				reports[replica.Route.GetPartition().GetPartitionId()] = replica
			}
		}
	}
	maps.Copy(reports, s.leaders)
	status.LockedPartitionCounts = map[string]int{}
	for _, route := range s.table.FindRoutes(position.All()) {
		if route.Partition.IsReadOnly {
			status.ReadOnlyPartitionCount++
		}
		report := reports[route.Partition.PartitionId]
		status.HoldCount += report.GetHoldCount()
		if jobName := report.GetLockedBy(); jobName != "" {
			status.LockedPartitionCounts[jobName]++
		}
	}
	status.IsReadOnly = status.ReadOnlyPartitionCount > 0
	if jobNames := slices.Sorted(maps.Keys(status.LockedPartitionCounts)); len(jobNames) > 0 {
		status.LockedBy = &jobNames[0]
	}
}
