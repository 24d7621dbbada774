package node

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// recoverPartition makes the local replica the only voter of a partition whose majority is lost.
// It first applies its log, since any entry in it may have been acknowledged.
func (n *Node) recoverPartition(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		response, err := callGroup(ctx, n, request.PartitionId, func(g *group, done func(*pb.RecoverResponse, error)) {
			g.advanceRecovery(request.Routes, done)
		})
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
func (g *group) advanceRecovery(routes []*pb.Route, done func(*pb.RecoverResponse, error)) {
	n := g.node
	parts, err := g.listLostParts(routes)
	if err != nil {
		done(nil, err)
		return
	}
	if hardState, lastIndex := g.log.HardState(), g.findLastRecoverableIndex(); g.state.AppliedIndex() < lastIndex {
		g.log.Append(newHardState(hardState.GetTerm(), hardState.GetVote(), lastIndex), nil)
		g.restartRaft()
		done(nil, nil)
		return
	}
	g.commitPendingBatch()
	states := g.buildRecoveredStates(parts)
	replacement := storage.Replacement{PartitionID: g.partitionID, Metadata: states[0].EncodeMetadata(), AddedMetadata: map[uint64]map[string][]byte{}}
	for _, state := range states[1:] {
		replacement.AddedMetadata[state.Descriptor().PartitionId] = state.EncodeMetadata()
	}
	g.stop(g.newError(pb.Code_CODE_UNAVAILABLE, "the partition is being recovered"))
	n.rewriteStorage(g, replacement, func(err error) {
		for _, state := range states {
			recovered := n.newGroup(state, n.newRaisedFence())
			recovered.start()
			recovered.logger.Warn("partition recovered from one replica", "last_write_time", time.UnixMilli(state.WriteTime()))
		}
		done(&pb.RecoverResponse{Route: n.routes.GetRoute(g.partitionID), LastWriteTime: states[0].WriteTime()}, err)
	})
}

// findLastRecoverableIndex returns the end of the log, or the index before a split that is not known
// to be committed. The lost majority may have replaced that entry, and then no route names its right side.
func (g *group) findLastRecoverableIndex() uint64 {
	index := g.log.HardState().GetCommit()
	for ; index < g.getLastIndex(); index++ {
		if entries, err := (raftStorage{g}).Entries(index+1, index+2, 0); err != nil || isSplitEntry(entries[0]) {
			break
		}
	}
	return index
}

func isSplitEntry(entry *raftpb.Entry) bool {
	if entry.GetType() != raftpb.EntryNormal || isWriteEntry(entry) {
		return false
	}
	command, err := pb.DecodeCommand(entry.Data)
	return err == nil && command.Split != nil
}

// spanPart is an interval of a group's span, and the newest descriptor that contains it.
type spanPart struct {
	interval   position.Interval
	descriptor *pb.Descriptor
}

// listParts divides the group's span by the newest of its own route, the directory and routes. The
// replica may have missed splits and moves.
func (g *group) listParts(routes []*pb.Route) (parts []spanPart) {
	table, cluster, unread := directory.New(), g.node.config.Cluster, g.state.Span().Interval
	table.MergeRoutes(slices.Concat([]*pb.Route{g.getRoute(), cluster.GetRoute(g.partitionID)}, cluster.FindRoutes(unread), routes))
	if g.partitionID == pb.SystemPartitionID {
		return []spanPart{{unread, table.GetRoute(g.partitionID).Partition}}
	}
	for !unread.IsEmpty() {
		route, interval := table.LocateInterval(unread.Start)
		parts, unread.Start = append(parts, spanPart{interval.Intersect(unread), route.Partition}), interval.End
	}
	return parts
}

// listLostParts returns the first part of the group's span, or an error if that may still have a
// majority. It also returns the later parts that have no majority and no other survivor.
func (g *group) listLostParts(routes []*pb.Route) ([]spanPart, error) {
	n, parts := g.node, g.listParts(routes)
	isSurvivor := func(member *pb.Member) bool { return !n.config.Cluster.IsLost(member.NodeId) }
	if first := parts[0].descriptor; statemachine.HasQuorum(first, isSurvivor) {
		return nil, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "a majority of the replicas of partition %d at epoch %d has not been declared lost", first.PartitionId, first.Epoch)
	}
	isOtherSurvivor := func(member *pb.Member) bool { return member.NodeId != n.config.NodeID && isSurvivor(member) }
	return append(parts[:1], slices.DeleteFunc(parts[1:], func(part spanPart) bool {
		return slices.ContainsFunc(part.descriptor.ListVoters(), isOtherSurvivor)
	})...), nil
}

// buildRecoveredStates returns one partition for each part. The rest of the span then belongs to no
// replica, and keeps its records until a snapshot replaces them.
func (g *group) buildRecoveredStates(parts []spanPart) (states []*statemachine.State) {
	survivor, isUsed := g.state.Descriptor().FindMember(g.replicaID), map[uint64]bool{}
	for index, part := range parts {
		partitionID := part.descriptor.PartitionId
		if index == 0 {
			partitionID = g.partitionID
		} else if isUsed[partitionID] || g.node.groups.findGroup(partitionID) != nil || g.node.tombstones[partitionID] != 0 {
			// While the right side of a split is unknown, the descriptor from before the split stands for it.
			partitionID = drawPartitionID()
		}
		isUsed[partitionID] = true
		states = append(states, g.state.Recover(partitionID, part.interval, survivor, part.descriptor.Epoch))
	}
	return states
}
