package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/splitpolicy"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	// maxMedianSearches is small because each search pins the memtables of its start.
	maxMedianSearches = 2
	// maxProposedSplits is 1, so that each split is checked against the replicas of the one before.
	maxProposedSplits = 1
	// replicaLimitTimeout bounds the wait for a member's answer. A split needs only a majority.
	replicaLimitTimeout = 500 * time.Millisecond
	// replicaLimitRetryTicks is the period of an automatic split that the replica limit refuses.
	replicaLimitRetryTicks = 60 * group.TicksPerSecond
)

// splitter performs the splits that an operator or package splitpolicy asks for. Its methods that take the loop run on it.
type splitter struct {
	*shared
	router                     *rpc.Router
	medianSlots, proposalSlots *semaphore.Weighted
	limitWarnings              rate.Sometimes
}

func newSplitter(shared *shared, router *rpc.Router) *splitter {
	return &splitter{
		shared: shared, router: router, limitWarnings: rate.Sometimes{Interval: time.Minute},
		medianSlots: semaphore.NewWeighted(maxMedianSearches), proposalSlots: semaphore.NewWeighted(maxProposedSplits),
	}
}

func (s *splitter) split(ctx context.Context, request *pb.SplitRequest) (*pb.SplitResponse, error) {
	return s.splitWithFallback(ctx, request, position.Interval.FindMidpoint)
}

func (s *splitter) splitWithFallback(ctx context.Context, request *pb.SplitRequest, fallback findFallback) (*pb.SplitResponse, error) {
	split := &pb.Split{Epoch: request.Epoch, Position: request.Position, RightPartitionId: splitpolicy.GeneratePartitionID()}
	if len(split.Position) == 0 {
		// The search reads the whole partition, so the limit is checked before it too.
		if err := s.checkReplicaLimits(ctx, request); err != nil {
			return nil, err
		}
		median, err := s.findMedian(ctx, request, fallback)
		if err != nil {
			return nil, err
		}
		split.Position = median.Encode()
	} else if err := s.checkBound(ctx, request); err != nil {
		return nil, err
	}
	if err := s.proposalSlots.Acquire(ctx, 1); err != nil {
		return nil, s.newAbandonedError()
	}
	defer s.proposalSlots.Release(1)
	if err := s.checkReplicaLimits(ctx, request); err != nil {
		return nil, err
	}
	s.cutHold.wait(ctx)
	return callReplica(ctx, s.executor, request.PartitionId, func(_ *loop, r *replica, done func(*pb.SplitResponse, error)) {
		err := r.group.ProposeSplit(split, func(err error) {
			done(&pb.SplitResponse{Left: r.group.GetRoute(), Right: s.routes.local.Locate(r.group.Span().Interval.End)}, err)
		})
		if err != nil {
			done(nil, err)
		}
	})
}

func (s *splitter) newAbandonedError() error {
	return group.NewOverloadError(s.config.NodeID, "the split was abandoned while it waited for other splits")
}

// checkReplicaLimits returns an error if this node, or another member's that answers, has reached its
// Config.MaxReplicaCount. It then delays the partition's next automatic split.
func (s *splitter) checkReplicaLimits(ctx context.Context, request *pb.SplitRequest) error {
	var fullNodeID uint64
	var otherNodeIDs []uint64
	r, err := callReplica(ctx, s.executor, request.PartitionId, func(l *loop, r *replica, done func(*replica, error)) {
		if l.replicas.hasReached(s.config.MaxReplicaCount) {
			fullNodeID = s.config.NodeID
		}
		for _, member := range r.group.Descriptor().Members {
			if l.peers.HasRecentContact(member.NodeId) {
				otherNodeIDs = append(otherNodeIDs, member.NodeId)
			}
		}
		done(r, r.group.CheckChangeRequest(request.Epoch))
	})
	if err != nil {
		return err
	}
	if fullNodeID == 0 {
		fullNodeID = s.findNodeAtLimit(ctx, request.PartitionId, otherNodeIDs)
	}
	if fullNodeID == 0 {
		return nil
	}
	s.executor.post(func(l *loop) { r.splitRetryTick = l.environment.Tick + replicaLimitRetryTicks })
	refusal := pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d cannot split: node %d holds as many replicas as its --memory permits; add nodes or memory",
		request.PartitionId, fullNodeID)
	s.limitWarnings.Do(func() { s.config.Logger.Warn(refusal.Message) })
	return refusal
}

// findNodeAtLimit returns one of nodeIDs that reports having reached its replica limit, or 0.
func (s *splitter) findNodeAtLimit(ctx context.Context, partitionID uint64, nodeIDs []uint64) uint64 {
	for _, nodeID := range nodeIDs {
		callContext, cancel := context.WithTimeout(ctx, replicaLimitTimeout)
		report, err := rpc.CallNode(callContext, s.router, nodeID, wire.MethodGetReplica, &pb.PartitionRequest{PartitionId: partitionID})
		cancel()
		if err == nil && report.IsNodeAtReplicaLimit {
			return nodeID
		}
	}
	return 0
}

// startSplit splits the partition in the background, at encodedPosition or, if empty, the median.
func (s *splitter) startSplit(l *loop, r *replica, encodedPosition []byte) {
	executor, descriptor := s.executor, r.group.Descriptor()
	if r.isSplitting || l.environment.Tick < r.splitRetryTick || descriptor.IsSystem() || descriptor.Move != nil {
		return
	}
	r.isSplitting = true
	executor.spawn(func() {
		// Halving the hashes around one record above split-size would create 64 empty partitions.
		findNothing := func(position.Interval) (position.Position, bool) { return position.Position{}, false }
		request := &pb.SplitRequest{PartitionId: descriptor.PartitionId, Epoch: descriptor.Epoch, Position: encodedPosition}
		if _, err := s.splitWithFallback(executor.ctx, request, findNothing); err != nil {
			r.group.Logger().Debug("automatic split failed", "error", err)
		}
		executor.post(func(*loop) { r.isSplitting = false })
	})
}

// runSizeEstimates estimates the sizes that may have changed, and splits partitions that are too large. It
// has its own goroutine, because a round can take minutes on an overloaded node.
func (s *splitter) runSizeEstimates() {
	for wakeup.Sleep(s.executor.ctx, time.Second) == nil {
		nodeCount := len(slices.DeleteFunc(slices.Clone(s.config.Cluster.ListNodes()), func(node *pb.NodeRecord) bool { return !node.IsActive() }))
		limits := splitpolicy.ComputeLimits(s.config.Cluster.GetSplitSize(), nodeCount, s.listDataSizes)
		selectReplica := func(l *loop, r *replica) (*replica, bool) { return r, s.selectForEstimate(l, r, limits) }
		for _, r := range queryReplicas(s.executor, selectReplica) {
			s.estimateSize(r, limits)
		}
	}
}

func (s *splitter) listDataSizes(yield func(*splitpolicy.SizeTracker) bool) {
	sizes := queryReplicas(s.executor, func(_ *loop, r *replica) (splitpolicy.SizeTracker, bool) {
		return r.size, r.group.PartitionID() != pb.SystemPartitionID
	})
	for i := range sizes {
		if !yield(&sizes[i]) {
			return
		}
	}
}

// selectForEstimate also splits the partition if its last estimate is valid and too large.
func (s *splitter) selectForEstimate(l *loop, r *replica, limits splitpolicy.Limits) (isSelected bool) {
	second := l.environment.Tick / group.TicksPerSecond
	if !r.size.NeedsEstimate(second, limits.SplitSize) {
		s.splitIfTooLarge(l, r, limits)
		return false
	}
	r.size.StartEstimate(second)
	return true
}

func (s *splitter) estimateSize(r *replica, limits splitpolicy.Limits) {
	span, err := callLoop(s.executor.ctx, s.executor, func(l *loop, done func(storage.Span, error)) {
		r.apply.afterCommit(func(statemachine.Committed) { done(r.group.Span(), nil) })
		l.runEffects(r)
	})
	if err != nil {
		return
	}
	s.config.Hooks.Reach(testhook.BeforeSizeEstimate)
	size, err := s.config.Engine.EstimateSize(span)
	if err != nil {
		_ = s.reportReadError(r, err)
		s.executor.post(func(*loop) { r.size.AbortEstimate() })
		return
	}
	s.executor.post(func(l *loop) {
		if r.isRunning() && r.group.Span() == span {
			r.size.FinishEstimate(size)
			l.markReportChanged(r)
			s.splitIfTooLarge(l, r, limits)
		}
	})
}

func (s *splitter) splitIfTooLarge(l *loop, r *replica, limits splitpolicy.Limits) {
	if !r.group.IsLeader() {
		return
	}
	size, _ := r.size.GetSize()
	if bound, isTooWide := limits.FindHashSplit(r.group.Span().Interval, size); isTooWide {
		s.startSplit(l, r, bound.Encode())
	} else if r.size.IsTooLarge(limits.SplitSize) {
		s.startSplit(l, r, nil)
	}
}

func (s *splitter) runLoadWindows() {
	for wakeup.Sleep(s.executor.ctx, splitpolicy.WindowSeconds*time.Second) == nil {
		s.scanMeter.endWindow()
		s.executor.post(s.scanMeter.creditCutPages)
		s.executor.post(s.endLoadWindow)
	}
}

// endLoadWindow updates each replica's rates, and splits the partition that dominates the node.
func (s *splitter) endLoadWindow(l *loop) {
	window := splitpolicy.Window{
		HotOperationRate: int(s.config.Hooks.GetSize(testhook.HotOperationRate, splitpolicy.HotOperationRate)),
		SplitSize:        s.config.Hooks.GetSize(testhook.LoadSplitSize, splitpolicy.GetLoadSplitSize(s.config.Cluster.GetSplitSize())),
	}
	l.sweeps.addRunning(func(r *replica) { window.OperationCount += r.load.CountOperations() }, nil)
	l.sweeps.addRunning(func(r *replica) {
		size, _ := r.size.GetSize()
		previousScanRate := r.load.GetAverageScanRate()
		bound, shouldSplit := r.load.EndWindow(window, size, r.scannedRecordCount.Swap(0))
		if r.load.GetAverageScanRate() != previousScanRate {
			l.markReportChanged(r)
		}
		if shouldSplit && r.group.IsLeader() && s.config.Cluster.IsBalancerOn() {
			s.metrics.loadSplits.Inc()
			s.startSplit(l, r, bound.Encode())
		}
	}, nil)
}
