package node

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/splitpolicy"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// recoveryPollInterval is short, because every recovery first waits for the disk to store its loss time.
const recoveryPollInterval = 10 * time.Millisecond

// recoverer makes the local replica the only voter of a partition whose majority is lost. It runs on the loop.
type recoverer struct{ loop *loop }

func (s *service) recoverPartition(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	for {
		response, err := s.tryRecovery(ctx, request)
		if response != nil {
			s.config.Cluster.SaveRecoveredRoutes()
		}
		if response != nil || err != nil {
			return response, err
		}
		if err := wakeup.Sleep(ctx, recoveryPollInterval); err != nil {
			return nil, err
		}
	}
}

// tryRecovery returns no response and no error if the call must be repeated: while the log is being
// applied, or a snapshot of the partition is being received.
func (s *service) tryRecovery(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	if len(request.RetainedStart) > 0 {
		return callLoop(ctx, s.executor, func(l *loop, done func(*pb.RecoverResponse, error)) { recoverer{l}.recoverRetainedSpan(request, done) })
	}
	if request.IsContradicted {
		return callLoop(ctx, s.executor, func(l *loop, done func(*pb.RecoverResponse, error)) {
			recoverer{l}.recoverContradictedReplica(request, done)
		})
	}
	return callReplica(ctx, s.executor, request.PartitionId, func(l *loop, r *replica, done func(*pb.RecoverResponse, error)) {
		r.apply.afterCommit(func(committed statemachine.Committed) {
			recoverer{l}.advanceRecovery(r, committed.State(), request, done)
		})
	})
}

func (c recoverer) advanceRecovery(r *replica, state *statemachine.State, request *pb.RecoverRequest, done func(*pb.RecoverResponse, error)) {
	l, partitionID := c.loop, r.group.PartitionID()
	if _, isReceiving := l.replicas.incoming[partitionID]; isReceiving || !r.isRunning() {
		done(nil, nil)
		return
	}
	parts, err := c.listLostParts(r.group, request)
	if err != nil || !c.storeLossTime(r, state) || !r.group.CommitRecoverableEntries() {
		done(nil, err)
		return
	}
	c.replaceSurvivor(r, state, parts, r.lossTime.unixMilliseconds, len(request.OutdatedLogNodeIds) > 0, done)
}

// recoverContradictedReplica continues from the applied state of a quarantined replica, which applies no further entry.
func (c recoverer) recoverContradictedReplica(request *pb.RecoverRequest, done func(*pb.RecoverResponse, error)) {
	l := c.loop
	r := l.replicas.find(request.PartitionId)
	if r == nil {
		done(nil, l.routes.newMissingError(request.PartitionId))
		return
	}
	r.apply.afterCommit(func(committed statemachine.Committed) {
		if !r.isContradicted() {
			done(nil, r.group.NewError(pb.Code_CODE_FAILED_PRECONDITION, "the replica is no longer quarantined; see `telwick cluster status`"))
			return
		}
		parts, err := c.listLostParts(r.group, request)
		if _, isReceiving := l.replicas.incoming[request.PartitionId]; isReceiving || err != nil {
			done(nil, err)
			return
		}
		c.replaceSurvivor(r, committed.State(), parts, committed.State().WriteTime(), false, done)
	})
	l.runEffects(r)
}

// replaceSurvivor replaces r, whose committed state is state, by one partition for each of parts. writeTime is RecoverResponse.LastWriteTime.
// isLogOutdated means that r may have written to a right side whose split it has lost.
func (c recoverer) replaceSurvivor(r *replica, state *statemachine.State, parts []spanPart, writeTime int64, isLogOutdated bool,
	done func(*pb.RecoverResponse, error)) {
	replacement := c.loop.lifecycle.beginReplacement(r, r.group.NewError(pb.Code_CODE_UNAVAILABLE, "the partition is being recovered"))
	if !state.Descriptor().IsSystem() {
		replacement.retainedChange.added = state.ExportRetainedSpan()
		replacement.retainedChange.added.State.Applied.WriteTime = writeTime
		isCovered := parts[len(parts)-1].interval.End == state.Span().Interval.End
		for index := 1; index < len(parts); index++ {
			isCovered = isCovered && parts[index-1].interval.End == parts[index].interval.Start
		}
		if isLogOutdated && !isCovered {
			replacement.supersededSpan = state.Span()
		}
	}
	c.startRecovered(replacement, c.buildRecoveredStates(state, r.group.PartitionID(), parts), writeTime, done)
}

// recoverRetainedSpan recovers the partition at request.RetainedStart, of which the node has never had a replica.
func (c recoverer) recoverRetainedSpan(request *pb.RecoverRequest, done func(*pb.RecoverResponse, error)) {
	l, spans := c.loop, c.loop.retained.listSpans()
	start, err := position.Decode(request.RetainedStart)
	index := slices.IndexFunc(spans, func(span *pb.RetainedSpan) bool { return span.Interval().Contains(start) })
	if err != nil || index < 0 {
		done(nil, errNotRetained)
		return
	}
	former := statemachine.Import(proto.CloneOf(spans[index].State))
	part := l.routes.listParts(former.Descriptor(), position.Interval{Start: start, End: spans[index].Interval().End}, request.Routes)[0]
	if err := c.checkQuorumLoss(part.descriptor); err != nil && !isQuorumUnusable(part.descriptor, request) {
		done(nil, err)
		return
	}
	partitionID := c.choosePartitionID(part)
	states := c.buildRecoveredStates(former, partitionID, []spanPart{part})
	if !l.replicas.isVacant(states[0].Span()) {
		done(nil, nil)
		return
	}
	l.replicas.incoming[partitionID] = states[0].Span()
	creation := &replacement{shared: l.shared, retainedChange: retainedSpanChange{mustBeRetained: true}}
	c.startRecovered(creation, states, former.WriteTime(), func(response *pb.RecoverResponse, err error) {
		delete(l.replicas.incoming, partitionID)
		done(response, err)
	})
}

// startRecovered stores states by replacement, and starts their replicas. The response describes the first.
func (c recoverer) startRecovered(replacement *replacement, states []*statemachine.State, writeTime int64, done func(*pb.RecoverResponse, error)) {
	l, partitionID := c.loop, states[0].Descriptor().PartitionId
	change := storage.Replacement{PartitionID: partitionID, Metadata: states[0].EncodeMetadata(), AddedMetadata: map[uint64]map[string][]byte{}}
	for _, added := range states[1:] {
		change.AddedMetadata[added.Descriptor().PartitionId] = added.EncodeMetadata()
	}
	for _, state := range states {
		if !state.Descriptor().IsSystem() {
			replacement.retainedChange.released = append(replacement.retainedChange.released, state.Span().Interval)
		}
	}
	replacement.start(change, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		for _, state := range states {
			recovered := l.lifecycle.startSuccessor(state, l.lifecycle.newInactiveFence(state))
			recovered.group.Campaign()
			l.runEffects(recovered)
			// A replaced node may check in before the next report, and would then serve again.
			l.config.Cluster.MergeRoutes([]*pb.Route{l.routes.local.GetRoute(state.Descriptor().PartitionId)})
			recovered.group.Logger().Warn("partition recovered from one replica", "last_write_time", time.UnixMilli(writeTime))
		}
		done(&pb.RecoverResponse{Route: l.routes.local.GetRoute(partitionID), LastWriteTime: writeTime}, nil)
	})
}

func (c recoverer) isSurvivor(member *pb.Member) bool {
	return !c.loop.config.Cluster.IsLost(member.NodeId)
}

// checkQuorumLoss returns an error if descriptor may still have a majority that can serve.
func (c recoverer) checkQuorumLoss(descriptor *pb.Descriptor) error {
	if !descriptor.HasQuorum(c.isSurvivor) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "a majority of the replicas of partition %d at epoch %d has not been declared lost",
		descriptor.PartitionId, descriptor.Epoch)
}

// isQuorumUnusable reports whether request shows that the voters of descriptor cannot serve, although they are not lost.
// That holds only for the epochs that its sender has seen, so a repeated request does not recover the partition again.
func isQuorumUnusable(descriptor *pb.Descriptor, request *pb.RecoverRequest) bool {
	return (request.IsOnlyRetained || request.IsContradicted || len(request.OutdatedLogNodeIds) > 0) && slices.ContainsFunc(request.Routes, func(route *pb.Route) bool {
		return route.GetPartition().GetPartitionId() == descriptor.PartitionId && route.GetPartition().GetEpoch() == descriptor.Epoch
	})
}

// listLostParts returns the first part of the group's span, or an error if that may still have a
// majority that can serve. It also returns the later parts that have no majority and no other survivor, or that request supersedes.
func (c recoverer) listLostParts(g *group.Group, request *pb.RecoverRequest) ([]spanPart, error) {
	nodeID, parts := c.loop.config.NodeID, c.loop.routes.listParts(g.Descriptor(), g.Span().Interval, request.Routes)
	first := parts[0].descriptor
	isFencedSoleVoter := g.IsFencedSoleVoter() && slices.Equal(first.ListVoterNodeIDs(), []uint64{nodeID})
	if err := c.checkQuorumLoss(first); err != nil && !isFencedSoleVoter && !isQuorumUnusable(first, request) {
		return nil, err
	}
	isOtherSurvivor := func(member *pb.Member) bool {
		return member.NodeId != nodeID && c.isSurvivor(member) && !slices.Contains(request.OutdatedLogNodeIds, member.NodeId)
	}
	return append(parts[:1], slices.DeleteFunc(parts[1:], func(part spanPart) bool {
		isSuperseded := slices.Contains(request.SupersededPartitionIds, part.descriptor.PartitionId) && isQuorumUnusable(part.descriptor, request)
		return !isSuperseded && slices.ContainsFunc(part.descriptor.Members, isOtherSurvivor)
	})...), nil
}

// choosePartitionID returns the ID of part, unless that belongs to another interval or an earlier replica on this node.
func (c recoverer) choosePartitionID(part spanPart) uint64 {
	partitionID := part.descriptor.PartitionId
	if part.interval.Start != part.descriptor.Interval().Start || c.loop.replicas.find(partitionID) != nil || c.loop.lifecycle.tombstones[partitionID] != 0 {
		// While the right side of a split is unknown, the descriptor from before the split stands for it.
		return splitpolicy.GeneratePartitionID()
	}
	return partitionID
}

// buildRecoveredStates returns one partition for each part of the span of state. The first has firstPartitionID.
func (c recoverer) buildRecoveredStates(state *statemachine.State, firstPartitionID uint64, parts []spanPart) (states []*statemachine.State) {
	survivor, now := state.Descriptor().FindMemberOnNode(c.loop.config.NodeID), time.Now()
	for index, part := range parts {
		partitionID := firstPartitionID
		if index > 0 {
			partitionID = c.choosePartitionID(part)
		}
		states = append(states, state.Recover(partitionID, part.interval, survivor, part.descriptor, now))
	}
	return states
}
