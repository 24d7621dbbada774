package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// maxExplainedProblems bounds the problems that the error of a stalled decommission lists.
const maxExplainedProblems = 10

// Decommission moves every replica off a node, and waits until the node has erased its values, unless it is lost.
// It calls onProgress, which may be nil, whenever the number of replicas left changes. The cluster continues the drain if ctx ends.
func (c *Client) Decommission(ctx context.Context, nodeID uint64, onProgress func(replicaCount int)) error {
	return c.run(ctx, func(o *operation) error {
		if err := callController(o, wire.MethodDrain, &pb.NodeRequest{NodeId: nodeID}); err != nil {
			return err
		}
		o.refreshFromController()
		previousCount, wasDraining := -1, !o.router.Table.GetNode(nodeID).IsActive()
		return o.retry(func() error {
			if err := o.refreshDirectory(); err != nil {
				return err
			}
			count := o.countReplicas(nodeID)
			if count != previousCount {
				previousCount = count
				o.recordProgress()
				if onProgress != nil {
					onProgress(count)
				}
			}
			record := o.router.Table.GetNode(nodeID)
			if count == 0 && record.IsRemoved() && (!record.IsErasurePending || record.IsLost()) {
				return nil
			}
			if wasDraining && record.IsActive() {
				return fmt.Errorf("the decommission of node %d was cancelled by `telwick node recommission`", nodeID)
			}
			wasDraining = !record.IsActive()
			if count == 0 {
				return explainPendingErasure(record)
			}
			return o.explainPendingDecommission(nodeID, count)
		})
	})
}

// countReplicas counts the partitions with a member on a node, the system partition included. A
// move off the node that is under way counts as progress.
func (o *operation) countReplicas(nodeID uint64) (count int) {
	var moving *pb.Descriptor
	for _, route := range listAllRoutes(o.router.Table) {
		if route.GetPartition().FindMemberOnNode(nodeID) != nil {
			count++
			if route.Partition.Move != nil {
				moving = route.Partition
			}
		}
	}
	if moving != nil {
		if leader, _ := o.queryLeader(moving.PartitionId); leader.GetRoute().GetPartition().GetMove() != nil {
			o.recordMoveProgress(leader.Route.Partition)
		}
	}
	return count
}

// Recommission cancels the decommission of a node. The balancer then moves replicas back to it.
func (c *Client) Recommission(ctx context.Context, nodeID uint64) error {
	return c.run(ctx, func(o *operation) error {
		return callController(o, wire.MethodRecommission, &pb.NodeRequest{NodeId: nodeID})
	})
}

// countTargets counts the nodes that stay in the cluster, and those of them for which canReceive holds.
func countTargets(records []*pb.NodeRecord, canReceive func(*pb.NodeRecord) bool) (activeCount, targetCount int) {
	for _, record := range records {
		if record.IsActive() {
			activeCount++
			if canReceive(record) {
				targetCount++
			}
		}
	}
	return activeCount, targetCount
}

func newBlockedDecommissionProblem(nodeID uint64, replicaCount, targetCount int) health.Problem {
	return health.NewProblem(health.KindDecommissionBlocked, nodeID,
		"cannot finish its decommission: a partition needs %d nodes, and only %d others are up and have disk space; add or restart a node, or run `telwick node recommission %d`",
		replicaCount, targetCount, nodeID)
}

// explainPendingErasure returns the retryable error for a node without replicas.
func explainPendingErasure(record *pb.NodeRecord) error {
	if record.GetIsDown() {
		return newPendingError("the cluster no longer needs node %d, but the node is down and has not erased its values; "+
			"start it and run this command again, or delete its data directory and run `telwick node declare-lost %[1]d`", record.GetId())
	}
	return newPendingError("the cluster no longer needs node %d, but the node has not erased its values yet; its log names any error", record.GetId())
}

// explainPendingDecommission returns why a node still holds replicas. The error is retryable unless
// the decommission cannot finish without the operator.
func (o *operation) explainPendingDecommission(nodeID uint64, replicaCount int) error {
	activeCount, upCount := countTargets(o.router.Table.ListNodes(), func(record *pb.NodeRecord) bool { return !record.IsDown })
	switch neededCount := setting.Replicas.Get(o.router.Table); {
	case activeCount < neededCount:
		return errors.New(newBlockedDecommissionProblem(nodeID, neededCount, upCount).Message)
	case upCount < neededCount:
		return newPendingError("%s", newBlockedDecommissionProblem(nodeID, neededCount, upCount).Message)
	}
	message := fmt.Sprintf("node %d still holds %d replicas, and the cluster continues to drain it", nodeID, replicaCount)
	if isStalled := time.Until(o.deadline) < o.config.Timeout/2; isStalled {
		problems := o.collectStatus().summarize().Problems
		for _, problem := range problems[:min(len(problems), maxExplainedProblems)] {
			message += "\n" + problem.Message
		}
	}
	return newPendingError("%s", message)
}
