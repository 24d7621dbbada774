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
		check := &pb.FailedCheck{CleanTime: r.apply.applier.GetCheckTime(), Time: l.environment.Time}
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

// ListLedPartitions implements consistency.Replicas.
func (s *service) ListLedPartitions() []consistency.LedPartition {
	return queryReplicas(s.executor, func(_ *loop, r *replica) (partition consistency.LedPartition, isLeader bool) {
		if !r.group.IsLeader() {
			return partition, false
		}
		partition.ID, partition.HasLaggingMember = r.group.PartitionID(), len(r.group.BuildReport().LaggingNodeIds) > 0
		if checkTime := r.apply.applier.GetCheckTime(); checkTime != 0 {
			partition.CheckTime = time.UnixMilli(checkTime)
		}
		return partition, true
	})
}
