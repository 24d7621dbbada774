package controller

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/telwick/telwick/internal/control/planner"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// massFailureFactor multiplies dead-after for nodes that fail together. Those usually return, which moves their bytes a second time.
const massFailureFactor = 6

// findDelayedNodesLocked returns the dead nodes whose repair waits, because a widespread failure began within dead-after of their own.
func (l *planLoop) findDelayedNodesLocked(now time.Time, maintenance setting.Maintenance) map[uint64]bool {
	failed := l.collectFailedNodesLocked()
	failureTimes := make([]time.Time, 0, len(failed))
	for _, node := range failed {
		failureTimes = append(failureTimes, node.lastReportTime)
	}
	slices.SortFunc(failureTimes, time.Time.Compare)
	countFailuresUntil := func(limit time.Time) int {
		return sort.Search(len(failureTimes), func(i int) bool { return failureTimes[i].After(limit) })
	}
	deadAfter, nodeCount, isDelayed := setting.DeadAfter.Get(l.table), l.countRetainedNodesLocked(), map[uint64]bool{}
	for nodeID, node := range failed {
		groupSize := countFailuresUntil(node.lastReportTime.Add(deadAfter)) - countFailuresUntil(node.lastReportTime.Add(-deadAfter))
		repairTime := node.lastReportTime.Add(massFailureFactor * deadAfter)
		if node.isDead && now.Before(repairTime) && !maintenance.Includes(node.record.Zone) && planner.IsWidespread(groupSize, nodeCount) {
			isDelayed[nodeID] = true
			l.schedulePlan(repairTime)
		}
	}
	return isDelayed
}

// findDeadMaintenanceNodesLocked returns the dead nodes whose repair waits for the end of maintenance.
func (c *Controller) findDeadMaintenanceNodesLocked(maintenance setting.Maintenance) map[uint64]bool {
	if maintenance.Zone == "" {
		return nil
	}
	isWithheld := map[uint64]bool{}
	for nodeID, node := range c.collectFailedNodesLocked() {
		if node.isDead && maintenance.Includes(node.record.Zone) {
			isWithheld[nodeID] = true
		}
	}
	return isWithheld
}

// collectFailedNodesLocked returns the active nodes that are down or about to be, and have a voter. To a new controller, the nodes that
// were repaired long ago would otherwise seem to have failed together.
func (c *Controller) collectFailedNodesLocked() map[uint64]*nodeState {
	down, failed := map[uint64]*nodeState{}, map[uint64]*nodeState{}
	// Nodes that fail together go down over one report interval. With a short dead-after, the first would be repaired alone.
	maxSilence := c.getDownTimeoutLocked() / 2
	for nodeID, node := range c.nodes {
		if (node.record.IsDown || time.Since(node.lastReportTime) > maxSilence) && node.record.IsActive() {
			down[nodeID] = node
		}
	}
	for _, partition := range c.partitions {
		if len(failed) == len(down) {
			break
		}
		for _, nodeID := range partition.nodeIDs {
			if node := down[nodeID]; node != nil {
				failed[nodeID] = node
			}
		}
	}
	return failed
}

// publishWithheldRepairs takes the last plan and its input.
func (l *planLoop) publishWithheldRepairs(state planner.State, plan planner.Result) {
	withheld := &pb.WithheldRepairs{NoRoomPartitionCount: uint32(plan.WithheldRepairCount)}
	if len(l.isDelayed) > 0 {
		withheld.DelayedNodeIds = slices.Sorted(maps.Keys(l.isDelayed))
		withheld.DelaySeconds = uint64((massFailureFactor * setting.DeadAfter.Get(l.table)).Seconds())
		withheld.DelayedPartitionCount = countPartitionsOn(state, l.isDelayed)
	}
	if len(l.isInMaintenance) > 0 {
		withheld.MaintenancePartitionCount = countPartitionsOn(state, l.isInMaintenance)
	}
	l.withheldRepairs.Store(withheld)
}

func countPartitionsOn(state planner.State, isIncluded map[uint64]bool) (count uint32) {
	for _, partition := range state.Partitions {
		if slices.ContainsFunc(partition.NodeIDs, func(nodeID uint64) bool { return isIncluded[nodeID] }) {
			count++
		}
	}
	return count
}

// GetWithheldRepairs returns nil unless the controller runs on this node. The caller must not modify the result.
func (h *Host) GetWithheldRepairs() *pb.WithheldRepairs {
	if current := h.current.Load(); current != nil {
		return current.withheldRepairs.Load()
	}
	return nil
}
