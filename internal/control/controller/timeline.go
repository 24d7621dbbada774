package controller

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// adoptTimelineLocked records a recovery that the stored directory lacks. The host has learned the
// membership and the abandoned intervals from the plan. The rebuilt partitions report themselves.
func (c *Controller) adoptTimelineLocked() {
	timeline, host := c.config.Timeline, c.config.Router.Table
	c.lastNodeID = max(c.lastNodeID, timeline.GetLastNodeId())
	if c.table.GetLeaseMembership().GetTimelineNumber() < timeline.GetNumber() {
		for nodeID, node := range c.nodes {
			if !timeline.IsPresent(nodeID) && !node.record.IsRemoved() {
				c.markLostLocked(node)
			}
		}
		for _, route := range host.ListRecoveredRoutes() {
			c.mergeRouteLocked(route)
		}
	}
	if membership := host.GetLeaseMembership(); membership.Compare(c.table.GetLeaseMembership()) > 0 {
		c.setLeaseMembershipLocked(membership)
	}
}

// dropSupersededPartitionsLocked forgets those of routes whose intervals a recovery has rebuilt under other partition IDs.
func (c *Controller) dropSupersededPartitionsLocked(routes []*pb.Route) {
	for _, route := range routes {
		partitionID := route.Partition.PartitionId
		if !c.table.IsSuperseded(c.table.GetRoute(partitionID).Partition) {
			continue
		}
		if index := slices.Index(c.partitions, c.partitionsByID[partitionID]); index >= 0 {
			c.partitions = slices.Delete(c.partitions, index, index+1)
		}
		delete(c.partitionsByID, partitionID)
		delete(c.uncommitted.routes, partitionID)
		c.uncommitted.droppedPartitionIDs = append(c.uncommitted.droppedPartitionIDs, partitionID)
		c.scheduleCommitLocked()
	}
}
