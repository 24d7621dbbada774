package admin

import (
	"context"
	"fmt"
	"strings"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

func formatMembership(membership pb.Membership) string {
	return strings.ToLower(strings.TrimPrefix(membership.String(), "MEMBERSHIP_"))
}

// Decommission moves every replica off a node. It calls onProgress, which may be nil, whenever the
// number of replicas left changes. The cluster continues the drain if ctx ends.
func (c *Client) Decommission(ctx context.Context, nodeID uint64, onProgress func(replicaCount int)) error {
	return c.run(ctx, func(o *operation) error {
		if err := callController(o, wire.MethodDrain, &pb.NodeRequest{NodeId: nodeID}); err != nil {
			return err
		}
		previousCount := -1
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
			if count == 0 && o.router.Table.GetNode(nodeID).IsRemoved() {
				return nil
			}
			return newPendingError("node %d still holds %d replicas, and the cluster continues to drain it", nodeID, count)
		})
	})
}

// countReplicas counts the partitions with a member on a node, the system partition included. A
// move off the node that is under way counts as progress.
func (o *operation) countReplicas(nodeID uint64) (count int) {
	var moving *pb.Descriptor
	for _, route := range append(o.router.Table.FindRoutes(position.All()), o.router.Table.GetRoute(pb.SystemPartitionID)) {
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

// DeclareLost states that a node's disk never returns. It refuses a node that answers, and needs
// no quorum.
func (c *Client) DeclareLost(ctx context.Context, nodeID uint64) error {
	return c.run(ctx, func(o *operation) error {
		record, err := o.findNode(nodeID)
		if err != nil {
			return err
		}
		if !record.IsLost() && o.isAnswering(nodeID) {
			return pb.NewAnsweringError(nodeID, record.Address)
		}
		return o.retry(func() error {
			target := wire.Target{Address: o.config.Endpoints[o.endpointIndex.Load()]}
			if _, err := wire.MethodDeclareLost.Call(o.ctx, o.router.Pool, target, &pb.NodeRequest{NodeId: nodeID}); err != nil {
				_ = o.refreshDirectory() // It selects an endpoint that answers.
				return fmt.Errorf("declare node %d lost: %w", nodeID, err)
			}
			return nil
		})
	})
}

func (o *operation) isAnswering(nodeID uint64) bool {
	_, err := rpc.CallNode(o.ctx, o.router, nodeID, wire.MethodDescribe, &pb.Empty{})
	return err == nil
}
