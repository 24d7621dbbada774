package node

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/consistency"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// ProposeCheck implements consistency.Replicas.
func (s *service) ProposeCheck(ctx context.Context, partitionID, checkID uint64) ([]*pb.Member, error) {
	return callReplica(ctx, s.executor, partitionID, func(_ *loop, r *replica, done func([]*pb.Member, error)) {
		done(r.group.Descriptor().ListVoters(), r.group.ProposeCheck(checkID))
	})
}

// ProposeCheckTime implements consistency.Replicas.
func (s *service) ProposeCheckTime(partitionID uint64, startTime time.Time) {
	s.executor.post(func(l *loop) {
		if r := l.replicas.findRunning(partitionID); r != nil {
			_ = r.group.ProposeCheckTime(startTime.UnixMilli()) // The next leader then repeats the check.
			l.runEffects(r)
		}
	})
}

// RecordFailedCheck implements consistency.Replicas.
func (s *service) RecordFailedCheck(ctx context.Context, request *pb.PartitionRequest) (*pb.Route, error) {
	return callReplica(ctx, s.executor, request.PartitionId, func(l *loop, r *replica, done func(*pb.Route, error)) {
		check := &pb.FailedCheck{CleanTime: r.apply.applier.GetCheckTime(), Time: l.environment.Time - l.clockSkewMs}
		if err := r.group.ProposeFailedCheck(check, func(err error) { done(r.group.GetRoute(), err) }); err != nil {
			done(nil, err)
		}
	})
}

// Quarantine implements consistency.Replicas.
func (s *service) Quarantine(ctx context.Context, request *pb.QuarantineRequest) (*pb.Empty, error) {
	span := statemachine.GetSpan(&pb.Descriptor{PartitionId: request.PartitionId, Start: request.Start, End: request.End})
	response, err := callLoop(ctx, s.executor, func(l *loop, done func(*pb.Empty, error)) {
		// The right side of a split inherits the replica ID.
		replicas := slices.DeleteFunc(slices.Collect(l.replicas.running), func(r *replica) bool {
			return r.group.ReplicaID() != request.ReplicaId || (r.group.PartitionID() != request.PartitionId && !spansOverlap(r.group.Span(), span))
		})
		pendingCount := len(replicas)
		if pendingCount == 0 {
			done(nil, l.routes.newMissingError(request.PartitionId))
		}
		for _, r := range replicas {
			l.lifecycle.quarantineReplica(r, request.Reason, func() {
				if pendingCount--; pendingCount == 0 {
					done(&pb.Empty{}, nil)
				}
			})
		}
	})
	if err != nil {
		return nil, err
	}
	return response, s.config.Engine.Flush()
}

// ListCheckedPartitions implements consistency.Replicas.
func (s *service) ListCheckedPartitions() []consistency.CheckedPartition {
	return queryReplicas(s.executor, func(l *loop, r *replica) (partition consistency.CheckedPartition, isChecked bool) {
		descriptor, checkTime := r.group.Descriptor(), r.apply.applier.GetCheckTime()
		partition.ID, partition.IsLed = descriptor.PartitionId, r.group.IsLeader()
		partition.IsInDoubt = r.apply.applier.IsUnconfirmedCopy() && descriptor.Move == nil && descriptor.CountVoters() >= pb.ReplicationFactor
		if checkTime != 0 {
			partition.CheckTime = time.UnixMilli(checkTime)
		}
		if !partition.IsLed && checkTime != r.listedCheckTime { // Another leader has found all voters equal.
			l.alarms.setDifference(partition.ID, "")
		}
		r.listedCheckTime = checkTime
		if partition.IsLed {
			partition.HasLaggingMember = len(r.group.BuildReport().LaggingNodeIds) > 0
			partition.IsInDoubt = partition.IsInDoubt || slices.ContainsFunc(descriptor.FailedChecks, func(check *pb.FailedCheck) bool { return check.CleanTime == checkTime })
		}
		return partition, partition.IsLed || partition.IsInDoubt
	})
}
