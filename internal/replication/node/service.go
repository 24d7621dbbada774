package node

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/lineage"
)

// service answers the requests of clients and peers. Its handlers run outside the loop.
type service struct {
	*shared
	uptime        lineage.Uptime
	writeMemory   *writeMemory
	blockDecoders sync.Pool
	// getSlots admits Config.MaxConcurrentGets.
	getSlots *semaphore.Weighted
}

func newService(shared *shared) *service {
	return &service{
		shared:        shared,
		uptime:        shared.config.Marker.GetUptime(),
		writeMemory:   newWriteMemory(shared.config.WriteMemory),
		blockDecoders: sync.Pool{New: func() any { return new(block.Decoder) }},
		getSlots:      semaphore.NewWeighted(shared.config.MaxConcurrentGets),
	}
}

func (s *service) register(server *wire.Server) {
	const adminOperation = "the release of a legal hold or a lock"
	needsAdmin := func(request *pb.WriteRequest) bool { return needsAdminRole(request, s.config.Cluster) }
	wire.MethodWrite.RequireAdminIf(adminOperation, needsAdmin).HandleAsync(server, s.write)
	wire.MethodWriteLevel2.RequireAdminIf(adminOperation, needsAdmin).HandleAsync(server, s.write)
	wire.MethodUnlock.HandleAsync(server, s.write)
	wire.MethodRemoveHolds.HandleAsync(server, s.write)
	wire.MethodListHolds.Handle(server, s.listHolds)
	wire.MethodGet.Handle(server, s.get)
	wire.MethodGetUptime.Handle(server, s.getUptime)
	wire.MethodMove.Handle(server, s.move)
	wire.MethodSetReadOnly.Handle(server, s.setReadOnly)
	wire.MethodTransferLeader.Handle(server, s.transferLeader)
	wire.MethodGetReplica.Handle(server, s.getReplica)
	MethodGetHistory.Handle(server, s.getHistory)
}

func (s *service) newOverloadError(reason string) *pb.Error {
	return group.NewOverloadError(s.config.NodeID, reason)
}

// move returns once the descriptor records the move.
func (s *service) move(ctx context.Context, request *pb.MoveRequest) (*pb.Route, error) {
	s.cutHold.wait(ctx)
	return callReplica(ctx, s.executor, request.PartitionId, func(_ *loop, r *replica, done func(*pb.Route, error)) {
		err := r.group.ProposeMove(request, func(err error) { done(r.group.GetRoute(), err) })
		if err != nil {
			done(nil, err)
		}
	})
}

// setReadOnly returns once the descriptor has the mode.
func (s *service) setReadOnly(ctx context.Context, request *pb.ReadOnlyRequest) (*pb.Route, error) {
	return callReplica(ctx, s.executor, request.PartitionId, func(_ *loop, r *replica, done func(*pb.Route, error)) {
		err := r.group.ProposeReadOnly(request, func(err error) { done(r.group.GetRoute(), err) })
		if err != nil {
			done(nil, err)
		}
	})
}

// transferLeader starts a transfer of a partition's leadership. The directory shows the result.
func (s *service) transferLeader(ctx context.Context, request *pb.TransferLeaderRequest) (*pb.Empty, error) {
	s.cutHold.wait(ctx)
	return callReplica(ctx, s.executor, request.PartitionId, func(l *loop, r *replica, done func(*pb.Empty, error)) {
		if request.IsOptional && l.isReturning(request.NodeId) {
			done(nil, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "node %d has just returned, or is catching up", request.NodeId))
			return
		}
		isLessHealthy := l.health.IsBetterLeader(r.group.Descriptor(), l.config.NodeID, request.NodeId)
		done(&pb.Empty{}, r.group.TransferLeadershipTo(request.NodeId, isLessHealthy))
	})
}

func (s *service) getReplica(ctx context.Context, request *pb.PartitionRequest) (*pb.ReplicaReport, error) {
	return callReplica(ctx, s.executor, request.PartitionId, func(l *loop, r *replica, done func(*pb.ReplicaReport, error)) {
		report := r.buildReport()
		report.IsNodeAtReplicaLimit = l.replicas.hasReached(s.config.MaxReplicaCount)
		done(report, nil)
	})
}
