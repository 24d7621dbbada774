package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// queryLeader returns the report of a partition's leader, or a retryable error if it has none. The
// routes of every replica that answers are merged into the directory.
func (o *operation) queryLeader(partitionID uint64) (*pb.ReplicaReport, error) {
	var askedNodeIDs []uint64
	var reason string
	for {
		nodeID := o.router.ChooseMember(partitionID, askedNodeIDs)
		if nodeID == 0 {
			_ = o.refreshDirectory() // A stale directory is only one possible cause.
			return nil, newPendingError("partition %d has no leader that answers%s", partitionID, reason)
		}
		askedNodeIDs = append(askedNodeIDs, nodeID)
		report, err := o.queryReplica(partitionID, nodeID)
		if err != nil && !pb.ToError(err).IsRetryable() && !pb.HasCode(err, pb.Code_CODE_NOT_FOUND) && !wire.IsNotSent(err) {
			return nil, err
		}
		if wire.IsNotSent(err) && !pb.ToError(err).IsRetryable() {
			reason = fmt.Sprintf("; node %d: %v", nodeID, err) // A process with another CA may have its address.
		}
		// A deposed leader's descriptor can be older than the directory's.
		if report.GetIsLeader() && report.Route.Partition.GetEpoch() >= o.router.Table.GetRoute(partitionID).Partition.Epoch {
			return report, nil
		}
	}
}

func (o *operation) queryReplica(partitionID, nodeID uint64) (*pb.ReplicaReport, error) {
	report, err := rpc.CallNode(o.ctx, o.router, nodeID, wire.MethodGetReplica, &pb.PartitionRequest{PartitionId: partitionID})
	if err == nil {
		o.router.Table.MergeRoutes([]*pb.Route{report.Route})
	}
	return report, err
}

// waitForLeader is queryLeader with retries.
func (o *operation) waitForLeader(partitionID uint64) (report *pb.ReplicaReport, err error) {
	err = o.retry(func() error {
		report, err = o.queryLeader(partitionID)
		return err
	})
	return report, err
}

// checkPartitionExists asks the nodes before it fails, since a new partition reaches the directory late.
func (o *operation) checkPartitionExists(partitionID uint64) error {
	if o.router.Table.GetRoute(partitionID) == nil {
		o.collectStatus()
	}
	if o.router.Table.GetRoute(partitionID) == nil {
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "partition %d does not exist; `telwick partition list` lists the partitions", partitionID)
	}
	return nil
}

// LocatePartition returns the partition that owns key. It needs no quorum.
func (c *Client) LocatePartition(ctx context.Context, key []byte) (Partition, error) {
	if err := pb.ValidateKey(key); err != nil {
		return Partition{}, err
	}
	keyPosition := position.OfKey(key)
	return runOperation(ctx, c, func(o *operation) (partition Partition, err error) {
		err = o.retry(func() error {
			partitionID := o.router.Table.Locate(keyPosition).GetPartition().GetPartitionId()
			leader, _ := o.queryLeader(partitionID) // A partition without a leader still has a location.
			descriptor := o.router.Table.GetRoute(partitionID).GetPartition()
			if !descriptor.Interval().Contains(keyPosition) {
				o.collectStatus()
				return newPendingError("the partition that owns position %v is unknown", keyPosition)
			}
			partition = describePartition(descriptor, leader)
			return o.ctx.Err()
		})
		return partition, err
	})
}

// SplitPartition splits a data partition near its median, and returns the halves once both have leaders.
func (c *Client) SplitPartition(ctx context.Context, partitionID uint64) ([]Partition, error) {
	if partitionID == pb.SystemPartitionID {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d is the system partition, which never splits", partitionID)
	}
	return runOperation(ctx, c, func(o *operation) ([]Partition, error) {
		if err := o.checkPartitionExists(partitionID); err != nil {
			return nil, err
		}
		var original *pb.Descriptor
		var rightID uint64
		err := o.retry(func() (err error) {
			rightID, err = o.attemptSplit(partitionID, &original)
			return err
		})
		if err != nil {
			return nil, err
		}
		o.recordProgress()
		var halves []Partition
		for _, id := range []uint64{partitionID, rightID} {
			leader, err := o.waitForLeader(id)
			if err != nil {
				return nil, err
			}
			halves = append(halves, describePartition(leader.Route.Partition, leader))
		}
		return halves, nil
	})
}

// attemptSplit returns the ID of the right half. It sets original at the first request, so that a
// later attempt recognizes a split whose response was lost.
func (o *operation) attemptSplit(partitionID uint64, original **pb.Descriptor) (rightID uint64, err error) {
	leader, err := o.queryLeader(partitionID)
	if err != nil {
		return 0, err
	}
	descriptor := leader.Route.Partition
	if end := descriptor.Interval().End; *original != nil && end != (*original).Interval().End {
		o.collectStatus()
		if right := o.router.Table.Locate(end).GetPartition(); right.Interval().Start == end {
			return right.PartitionId, nil
		}
		return 0, newPendingError("the right half of partition %d is unknown", partitionID)
	}
	if descriptor.Move != nil {
		return 0, o.awaitMove(descriptor)
	}
	*original = descriptor
	response, err := callLeader(o, partitionID, wire.MethodSplit, &pb.SplitRequest{PartitionId: partitionID, Epoch: descriptor.Epoch})
	if err != nil {
		return 0, o.classifyRefusal(descriptor, err)
	}
	o.router.Table.MergeRoutes([]*pb.Route{response.Left, response.Right})
	return response.Right.GetPartition().GetPartitionId(), nil
}

// awaitMove returns the retryable error for a partition whose leader has a move in progress.
func (o *operation) awaitMove(descriptor *pb.Descriptor) error {
	o.recordMoveProgress(descriptor)
	addedNodeID, removedNodeID := descriptor.GetMoveNodeIDs()
	return newPendingError("partition %d is moving a replica from node %d to node %d", descriptor.PartitionId, removedNodeID, addedNodeID)
}

// recordMoveProgress counts a leader's move as progress while its target answers. A large snapshot
// outlasts any timeout, and the leader rolls back a move that stalls.
func (o *operation) recordMoveProgress(descriptor *pb.Descriptor) {
	if addedNodeID, _ := descriptor.GetMoveNodeIDs(); addedNodeID != 0 && o.isAnswering(o.ctx, addedNodeID) {
		o.recordProgress()
	}
}

// classifyRefusal makes err retryable if the leader refused a request because descriptor was stale.
func (o *operation) classifyRefusal(descriptor *pb.Descriptor, err error) error {
	if !pb.HasCode(err, pb.Code_CODE_FAILED_PRECONDITION) {
		return err
	}
	if leader, _ := o.queryLeader(descriptor.PartitionId); leader.GetRoute().GetPartition().GetEpoch() != descriptor.Epoch {
		return newPendingError("%v", err)
	}
	return err
}

// MovePartition moves the replica of a partition on one node to another. It waits for any move
// that is in progress, and returns when its own has ended.
func (c *Client) MovePartition(ctx context.Context, partitionID, fromNodeID, toNodeID uint64) (Partition, error) {
	if fromNodeID == toNodeID {
		return Partition{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the source and the target are both node %d", toNodeID)
	}
	return runOperation(ctx, c, func(o *operation) (partition Partition, err error) {
		if err := o.checkMove(partitionID, fromNodeID, toNodeID); err != nil {
			return partition, err
		}
		m := &move{operation: o, request: &pb.MoveRequest{PartitionId: partitionID, AddNodeId: toNodeID, RemoveNodeId: fromNodeID}}
		err = o.retry(func() error {
			leader, err := o.queryLeader(partitionID)
			if err != nil {
				return err
			}
			partition = describePartition(leader.Route.Partition, leader)
			return m.advance(leader.Route.Partition)
		})
		return partition, err
	})
}

func (o *operation) checkMove(partitionID, fromNodeID, toNodeID uint64) error {
	if err := o.checkPartitionExists(partitionID); err != nil {
		return err
	}
	if _, err := o.findNode(fromNodeID); err != nil {
		return err
	}
	target, err := o.findNode(toNodeID)
	if err != nil {
		return err
	}
	if !target.IsActive() {
		return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "node %d is %s, and accepts no replicas", toNodeID, formatMembership(target.Membership))
	}
	return nil
}

// maxMoveStarts bounds how often a move starts again after a rollback. One that has outlasted the timeout does not.
const maxMoveStarts = 3

// move is the state of one MovePartition.
type move struct {
	*operation
	request *pb.MoveRequest
	// wasPossible means that a descriptor had the source as a voter, and the target not.
	wasPossible bool
	startCount  int
	startTime   time.Time
}

// advance takes the next step for the leader's descriptor, and returns nil when the move is done.
func (m *move) advance(descriptor *pb.Descriptor) error {
	partitionID, fromNodeID, toNodeID := m.request.PartitionId, m.request.RemoveNodeId, m.request.AddNodeId
	voterNodeIDs := descriptor.ListVoterNodeIDs()
	hasSource, hasTarget := slices.Contains(voterNodeIDs, fromNodeID), slices.Contains(voterNodeIDs, toNodeID)
	m.wasPossible = m.wasPossible || (hasSource && !hasTarget)
	addedNodeID, _ := descriptor.GetMoveNodeIDs()
	switch {
	case m.wasPossible && hasTarget && !hasSource && descriptor.FindMemberOnNode(fromNodeID) == nil && addedNodeID != toNodeID:
		return nil
	case descriptor.Move != nil:
		return m.awaitMove(descriptor)
	case !hasSource:
		return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "partition %d has no replica on node %d; its replicas are on nodes %v",
			partitionID, fromNodeID, voterNodeIDs)
	case hasTarget:
		return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "partition %d already has a replica on node %d", partitionID, toNodeID)
	case m.startCount == maxMoveStarts || (m.startCount > 0 && time.Since(m.startTime) >= m.config.Timeout):
		return pb.Errorf(pb.Code_CODE_INTERNAL, "the move of partition %d to node %d was rolled back in attempt %d; see the logs of that node and of the leader",
			partitionID, toNodeID, m.startCount)
	case !m.isAnswering(m.ctx, toNodeID):
		return newPendingError("node %d does not answer", toNodeID)
	}
	m.request.Epoch, m.startTime = descriptor.Epoch, time.Now()
	route, err := callLeader(m.operation, partitionID, wire.MethodMove, m.request)
	if err != nil {
		return m.classifyRefusal(descriptor, err)
	}
	m.startCount++
	m.router.Table.MergeRoutes([]*pb.Route{route})
	return m.awaitMove(route.Partition)
}

// TransferLeader makes the replica of a partition on a node its leader.
func (c *Client) TransferLeader(ctx context.Context, partitionID, nodeID uint64) error {
	return c.run(ctx, func(o *operation) error {
		if err := o.checkPartitionExists(partitionID); err != nil {
			return err
		}
		return o.retry(func() error {
			leader, err := o.queryLeader(partitionID)
			if err != nil || leader.Route.LeaderNodeId == nodeID {
				return err
			}
			if voterNodeIDs := leader.Route.Partition.ListVoterNodeIDs(); !slices.Contains(voterNodeIDs, nodeID) {
				return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "partition %d has no replica on node %d; its replicas are on nodes %v",
					partitionID, nodeID, voterNodeIDs)
			}
			if _, err := callLeader(o, partitionID, wire.MethodTransferLeader, &pb.TransferLeaderRequest{PartitionId: partitionID, NodeId: nodeID}); err != nil {
				return err
			}
			return newPendingError("node %d does not lead partition %d yet", nodeID, partitionID)
		})
	})
}
