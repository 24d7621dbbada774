package admin

import (
	"context"
	"fmt"
	"strings"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

func formatMembership(membership pb.Membership) string {
	return strings.ToLower(strings.TrimPrefix(membership.String(), "MEMBERSHIP_"))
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
