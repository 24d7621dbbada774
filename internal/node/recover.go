package node

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/pb"
	"github.com/telwick/telwick/internal/replica"
	"github.com/telwick/telwick/internal/storage"
)

// recoverPartition makes the local replica the only voter of a partition whose majority is lost.
// It first applies its whole log, since any entry in it may have been acknowledged.
func (n *Node) recoverPartition(ctx context.Context, request *pb.PartitionRequest) (*pb.RecoverResponse, error) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		response, err := callGroup(ctx, n, request.PartitionId, (*group).advanceRecovery)
		if response != nil || err != nil {
			return response, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		}
	}
}

// advanceRecovery calls done with no response and no error while the log is being applied.
func (g *group) advanceRecovery(done func(*pb.RecoverResponse, error)) {
	n := g.node
	knownEpoch, err := g.checkRecoverable()
	if err != nil {
		done(nil, err)
		return
	}
	if hardState, lastIndex := g.log.HardState(), g.getLastIndex(); g.state.AppliedIndex() < lastIndex {
		g.log.Append(newHardState(hardState.GetTerm(), hardState.GetVote(), lastIndex), nil)
		g.restartRaft()
		done(nil, nil)
		return
	}
	g.commitPendingBatch()
	state, err := g.state.Recover(g.state.Descriptor().FindMember(g.replicaID), knownEpoch)
	if err != nil {
		done(nil, err)
		return
	}
	g.stop(g.newError(pb.Code_CODE_UNAVAILABLE, "the partition is being recovered"))
	n.rewriteStorage(g, storage.Replacement{PartitionID: g.partitionID, Metadata: state.EncodeMetadata()}, func(err error) {
		recovered := n.newGroup(state, n.newRaisedFence())
		recovered.start()
		recovered.logger.Warn("partition recovered from one replica", "last_write_time", time.UnixMilli(state.WriteTime()))
		done(&pb.RecoverResponse{Route: recovered.getRoute(), LastWriteTime: state.WriteTime()}, err)
	})
}

// checkRecoverable returns the largest known epoch in the group's span, or an error if some part of
// the span may still have a majority. This replica may not have seen its partition's last split.
func (g *group) checkRecoverable() (knownEpoch uint64, err error) {
	n := g.node
	routes := []*pb.Route{g.getRoute()}
	if g.partitionID != pb.SystemPartitionID {
		routes = append(routes, n.config.Cluster.FindRoutes(g.state.Span().Interval)...)
	}
	for _, route := range routes {
		descriptor := route.Partition
		if descriptor.Epoch >= g.state.Descriptor().Epoch && replica.HasQuorum(descriptor, func(member *pb.Member) bool { return !n.config.Cluster.IsLost(member.NodeId) }) {
			return 0, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "a majority of the replicas of partition %d at epoch %d has not been declared lost", descriptor.PartitionId, descriptor.Epoch)
		}
		knownEpoch = max(knownEpoch, descriptor.Epoch)
	}
	return knownEpoch, nil
}
