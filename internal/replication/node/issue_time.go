package node

import (
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// checkIssueTime refuses an issue time that only this leader's fast clock would admit. The eviction of its record
// would raise the partition's floor into the future, and nothing lowers that. The client adopts the time in the error.
func (l *loop) checkIssueTime(r *replica, request *pb.WriteRequest) error {
	if l.clockSkewMs <= 0 || request.PartitionId == pb.SystemPartitionID || !r.group.IsLeader() {
		return nil
	}
	partitionTime := r.apply.applier.GetPartitionTime(l.environment.Time - l.clockSkewMs)
	if request.IssuedAt <= partitionTime+statemachine.MaxClockLeadMilliseconds {
		return nil
	}
	rejection := pb.Errorf(pb.Code_CODE_REQUEST_EXPIRED, "partition %d refuses a request issued at %d: its time is %d", request.PartitionId, request.IssuedAt, partitionTime)
	rejection.PartitionTime = partitionTime
	return rejection
}
