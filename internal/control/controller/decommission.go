package controller

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Drain starts to move every replica off a node, unless it has started before, and returns its record.
func (c *Controller) Drain(ctx context.Context, request *pb.NodeRequest) (record *pb.NodeRecord, err error) {
	err = c.commit(ctx, func() error {
		node := c.nodes[request.NodeId]
		if node == nil {
			return pb.Errorf(pb.Code_CODE_NOT_FOUND, "node %d does not exist", request.NodeId)
		}
		if node.record.IsActive() {
			if err := c.checkDrainLocked(node); err != nil {
				return err
			}
			c.setMembershipLocked(node, pb.Membership_MEMBERSHIP_DRAINING)
		}
		if node.record.IsReplaced {
			c.clearReplacementLocked(node, node.record.Membership) // It then stays removed if it returns.
		}
		record = node.record
		return nil
	})
	return record, err
}

// Recommission makes a draining node active again, or a decommissioned one that still runs.
func (c *Controller) Recommission(ctx context.Context, request *pb.NodeRequest) (record *pb.NodeRecord, err error) {
	err = c.commit(ctx, func() error {
		node := c.nodes[request.NodeId]
		switch {
		case node == nil:
			return pb.Errorf(pb.Code_CODE_NOT_FOUND, "node %d does not exist", request.NodeId)
		case node.record.IsActive():
		case node.record.IsLost():
			return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "node %d was declared lost, which cannot be undone; start it to join as a new node", request.NodeId)
		case node.record.IsReplaced:
			return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "an empty node has replaced node %d; start its former data directory to bring it back", request.NodeId)
		case node.record.IsRemoved() && (node.record.IsDown || !node.hasReported):
			return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "node %d is decommissioned and does not report to the controller; start it first", request.NodeId)
		default:
			if err := c.table.GetFeatureLevels().CheckSupport(node.record.Address, node.record.SupportedFeatureLevel); err != nil {
				return err
			}
			c.setMembershipLocked(node, pb.Membership_MEMBERSHIP_ACTIVE)
		}
		record = node.record
		return nil
	})
	return record, err
}

// hasErasedValues reports whether the node has said so since its drain began. Its own count of
// replicas covers a split that the directory has yet to record.
func (n *nodeState) hasErasedValues() bool {
	return n.hasReported && n.replicaCount == 0 && !n.mayHoldValues
}

// finishDrainsLocked decommissions the draining nodes that hold nothing. One that is down confirms its erasure when it returns.
func (c *Controller) finishDrainsLocked() {
	drained := map[uint64]*nodeState{}
	for nodeID, node := range c.nodes {
		if node.record.IsErasurePending && node.hasErasedValues() {
			record := proto.CloneOf(node.record)
			record.IsErasurePending = false
			c.setNodeLocked(record)
		}
		if node.record.Membership == pb.Membership_MEMBERSHIP_DRAINING && (node.record.IsDown || node.hasErasedValues()) {
			drained[nodeID] = node
		}
	}
	if len(drained) == 0 {
		return
	}
	for _, route := range c.table.Export().Routes {
		for _, member := range route.Partition.Members {
			delete(drained, member.NodeId)
		}
	}
	for _, node := range drained {
		c.setMembershipLocked(node, pb.Membership_MEMBERSHIP_DECOMMISSIONED)
	}
}
