package controller

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// RecordLoss marks a node lost. The caller has established that this cannot lose a write.
func (c *Controller) RecordLoss(ctx context.Context, request *pb.NodeRequest) (*pb.Empty, error) {
	return &pb.Empty{}, c.commit(ctx, func() error {
		node := c.nodes[request.NodeId]
		if node == nil {
			return pb.Errorf(pb.Code_CODE_NOT_FOUND, "node %d does not exist", request.NodeId)
		}
		if !node.record.IsLost() {
			c.markLostLocked(node)
		}
		return nil
	})
}

func (c *Controller) markLostLocked(node *nodeState) {
	node.record = proto.CloneOf(node.record)
	node.record.IsReplaced = false
	c.setMembershipLocked(node, pb.Membership_MEMBERSHIP_LOST)
}

// markReplacedLocked starts to rebuild the replicas of a node whose address another node has taken.
// An address proves nothing about a disk, so the node keeps its identity and its vote.
func (c *Controller) markReplacedLocked(node *nodeState) {
	node.record = proto.CloneOf(node.record)
	node.record.IsReplaced, node.record.IsDown = true, true
	c.setMembershipLocked(node, pb.Membership_MEMBERSHIP_DRAINING)
}

func (c *Controller) clearReplacementLocked(node *nodeState, membership pb.Membership) {
	node.record = proto.CloneOf(node.record)
	node.record.IsReplaced = false
	c.setMembershipLocked(node, membership)
}

// detectReplacementsLocked finds the down nodes from whose address another member has since reported,
// as when a former data directory returns.
func (c *Controller) detectReplacementsLocked() {
	downNodes := map[string]*nodeState{}
	for _, node := range c.nodes {
		if node.record.IsDown && node.record.IsActive() {
			downNodes[node.record.Address] = node
		}
	}
	for _, node := range c.nodes {
		down := downNodes[node.record.Address]
		if down != nil && down.record.IsActive() && !node.record.IsDown && node.hasReported && node.lastReportTime.After(down.lastReportTime) {
			c.markReplacedLocked(down)
		}
	}
}
