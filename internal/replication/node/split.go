package node

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// A new partition's ID is random, so that a split needs no other node. It is below 2^53, which
// every JSON parser reads exactly, and above the IDs of a cluster's first partitions.
const (
	minSplitPartitionID = 1 << 32
	maxSplitPartitionID = 1 << 53
)

// maxMedianSearches is small because each search pins the memtables of its start.
const maxMedianSearches = 2

func drawPartitionID() uint64 {
	return minSplitPartitionID + rand.Uint64N(maxSplitPartitionID-minSplitPartitionID)
}

func (n *Node) split(ctx context.Context, request *pb.SplitRequest) (*pb.SplitResponse, error) {
	return n.splitWithFallback(ctx, request, position.Interval.FindMidpoint)
}

// splitWithFallback uses findFallback for a request without a position, if the partition has too
// few records for a median.
func (n *Node) splitWithFallback(ctx context.Context, request *pb.SplitRequest, findFallback func(position.Interval) (position.Position, bool)) (*pb.SplitResponse, error) {
	split := &pb.Split{Epoch: request.Epoch, Position: request.Position, RightPartitionId: drawPartitionID()}
	if len(split.Position) == 0 {
		median, err := n.findMedian(ctx, request, findFallback)
		if err != nil {
			return nil, err
		}
		split.Position = median.Encode()
	}
	return callGroup(ctx, n, request.PartitionId, func(g *group, done func(*pb.SplitResponse, error)) {
		if err := g.proposeSplit(split); err != nil {
			done(nil, err)
			return
		}
		g.waitForChange(func(left *pb.Descriptor) bool { return bytes.Equal(left.End, split.Position) }, func(err error) {
			done(&pb.SplitResponse{Left: g.getRoute(), Right: n.routes.Locate(g.state.Span().Interval.End)}, err)
		})
	})
}

func (g *group) proposeSplit(split *pb.Split) error {
	if err := g.checkChangeRequest(split.Epoch); err != nil {
		return err
	}
	if err := statemachine.ValidateSplit(g.state.Descriptor(), split.Position); err != nil {
		return err
	}
	return g.proposeUntracked(&pb.Command{Split: split})
}

// proposeUntracked proposes a command whose effect the caller waits for by other means.
func (g *group) proposeUntracked(command *pb.Command) error {
	if g.raft.Propose(pb.Marshal(command)) != nil {
		return g.newNotLeaderError()
	}
	g.markDirty()
	return nil
}

// findMedian returns the median of the partition's records.
func (n *Node) findMedian(ctx context.Context, request *pb.SplitRequest, findFallback func(position.Interval) (position.Position, bool)) (position.Position, error) {
	if err := n.medianSlots.Acquire(ctx, 1); err != nil {
		return position.Position{}, n.newOverloadError("the split was abandoned while it waited for other splits")
	}
	defer n.medianSlots.Release(1)
	var interval position.Interval
	reader, err := callGroup(ctx, n, request.PartitionId, func(g *group, done func(*Reader, error)) {
		g.commitPendingBatch()
		interval = g.state.Span().Interval
		done(&Reader{node: n, group: g}, g.checkChangeRequest(request.Epoch))
	})
	if err != nil {
		return position.Position{}, err
	}
	view, _, err := reader.openView(interval)
	if err != nil {
		return position.Position{}, err
	}
	median, isFound, err := view.FindMedian()
	if err = errors.Join(err, view.Close()); err != nil {
		return position.Position{}, reader.reportReadError(err)
	}
	if !isFound {
		if median, isFound = findFallback(interval); !isFound {
			return position.Position{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d, %v, has too few records to split", request.PartitionId, interval)
		}
	}
	return median, nil
}

// startSplit splits the partition in the background, at encodedPosition or, if empty, the median.
func (g *group) startSplit(encodedPosition []byte) {
	n, descriptor := g.node, g.state.Descriptor()
	if g.size.isSplitting || descriptor.IsSystem() || descriptor.Move != nil {
		return
	}
	g.size.isSplitting = true
	n.goroutines.Go(func() {
		// Halving the hashes around one record above split-size would create 64 empty partitions.
		findNothing := func(position.Interval) (position.Position, bool) { return position.Position{}, false }
		request := &pb.SplitRequest{PartitionId: g.partitionID, Epoch: descriptor.Epoch, Position: encodedPosition}
		if _, err := n.splitWithFallback(n.ctx, request, findNothing); err != nil {
			g.logger.Debug("automatic split failed", "error", err)
		}
		n.post(func() { g.size.isSplitting = false })
	})
}
