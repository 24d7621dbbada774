package controller

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/planner"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// planSpacingFactor limits planning to about 6% of a core at any cluster size.
	planSpacingFactor = 15
	minPlanSpacing    = 20 * time.Millisecond
	// maxPlanAge forces a plan when only time has passed, since pins expire.
	maxPlanAge = 10 * time.Second
	// A plan may group followers activeGroupingInterval after one that did so and had actions, and otherwise after idleGroupingInterval.
	activeGroupingInterval = 5 * time.Second
	idleGroupingInterval   = time.Minute
	// maxActionsPerSecond bounds the work of the controller, and the directory changes that every node
	// receives. Moves of full partitions reach it only at about 30 GB/s.
	maxActionsPerSecond = 150
	actionBatchInterval = 100 * time.Millisecond
	// actionTimeout bounds the request that starts an action, not the move itself.
	actionTimeout = 10 * time.Second
	// blockDuration is how long a partition is left alone after a failure or a leadership transfer.
	blockDuration = 2 * time.Second
	// Sizes are reported at different times, so they are not comparable while the total changes by
	// more than maxSizeChange within sizeStabilityDuration.
	maxSizeChange         = 0.1
	sizeStabilityDuration = 3 * time.Second
)

// planLoop is the state of the one goroutine that plans.
type planLoop struct {
	*Controller
	actions       sync.WaitGroup
	actionLimiter *rate.Limiter
	advisor       *health.Advisor
	// advice is what the last plan used.
	advice map[uint64]health.Advice
	// isDelayed holds the result of findDelayedNodesLocked for the last plan.
	isDelayed map[uint64]bool
	// isInMaintenance holds the result of findDeadMaintenanceNodesLocked for the last plan.
	isInMaintenance map[uint64]bool
	// partitionInputs is reused from plan to plan.
	partitionInputs []planner.Partition
	// dueTime is when to plan even if no input has changed.
	dueTime time.Time
	// groupingTime is when a plan may next group followers.
	groupingTime time.Time
	// membershipReviewTime is that of the last advanceLeaseMembershipLocked.
	membershipReviewTime time.Time
	// isMembershipChangeDeferred is the result of that call.
	isMembershipChangeDeferred bool
	// membershipWaitTime is when plans last had no change of the lease's membership to wait for.
	membershipWaitTime time.Time
	// The total size has been near referenceSize since referenceTime.
	referenceSize float64
	referenceTime time.Time
}

func (c *Controller) runPlans(ctx context.Context) error {
	loop := &planLoop{Controller: c, advisor: health.NewAdvisor(), referenceTime: time.Now(), membershipWaitTime: time.Now(),
		groupingTime:  time.Now().Add(idleGroupingInterval),
		actionLimiter: rate.NewLimiter(maxActionsPerSecond, maxActionsPerSecond)}
	defer loop.actions.Wait()
	for {
		waitStart := time.Now()
		if err := c.planSignal.Wait(ctx, MinReportInterval/2); err != nil {
			return err
		}
		start := time.Now()
		var actions []planner.Action
		if state, isDue := loop.captureState(max(start.Sub(waitStart)-MinReportInterval, 0)); isDue {
			plan := planner.Plan(state)
			loop.publishWithheldRepairs(state, plan)
			loop.scheduleGrouping(state, plan)
			actions = plan.Actions
		}
		if err := loop.startActionsDuring(ctx, actions, min(max(minPlanSpacing, time.Since(start)*planSpacingFactor), maxPlanAge)); err != nil {
			return err
		}
	}
}

// startActionsDuring starts actions at the limited rate, and returns after spacing. Those that remain are left to the next plan.
// With only one burst for each plan, the time of a plan would limit the repair of a large cluster.
func (l *planLoop) startActionsDuring(ctx context.Context, actions []planner.Action, spacing time.Duration) error {
	endTime := time.Now().Add(spacing)
	for actions = l.startActions(ctx, actions); len(actions) > 0 && time.Until(endTime) > actionBatchInterval; actions = l.startActions(ctx, actions) {
		if err := wakeup.Sleep(ctx, actionBatchInterval); err != nil {
			return err
		}
	}
	return wakeup.Sleep(ctx, time.Until(endTime))
}

// captureState detects failures and, if a plan is due, returns the planner's input.
func (l *planLoop) captureState(stallDuration time.Duration) (state planner.State, isDue bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.detectFailuresLocked(stallDuration)
	l.advanceFeatureLevelsLocked()
	now, maintenance := time.Now(), l.expireMaintenanceLocked()
	if l.reviewLeaseMembershipLocked(now) {
		return state, false
	}
	advice := l.advisor.Advise(now, l.collectHealthLocked(), setting.DeadAfter.Get(l.table))
	if !l.isPlanStale && now.Before(l.dueTime) && maps.EqualFunc(advice, l.advice, health.Advice.IsEquivalent) {
		return state, false
	}
	l.finishDrainsLocked()
	l.isPlanStale, l.dueTime, l.advice = false, now.Add(maxPlanAge), advice
	l.isDelayed = l.findDelayedNodesLocked(now, maintenance)
	l.isInMaintenance = l.findDeadMaintenanceNodesLocked(maintenance)

	hasAllReports, nodeCounts := true, l.countNodesByAddressLocked()
	for nodeID, node := range l.nodes {
		// Its join may never commit, and a learner on it would then make restarted replicas wait.
		if !node.hasReported && l.config.Router.Table.GetNode(nodeID) == nil {
			continue
		}
		isDown := node.record.IsDown || node.record.IsLost()
		hasAllReports = hasAllReports && (node.hasReported || isDown)
		nodeAdvice := advice[nodeID]
		state.Nodes = append(state.Nodes, planner.Node{
			ID: nodeID, Zone: node.record.Zone, Rack: node.record.Rack, IsDown: isDown, IsRemoved: node.record.IsRemoved(), IsUnreported: !node.hasReported,
			IsEvacuated:     (node.isDead && !l.isDelayed[nodeID] && !l.isInMaintenance[nodeID]) || !node.record.IsActive(),
			IsInMaintenance: maintenance.Includes(node.record.Zone) && !node.record.IsRemoved(),
			IsProvisional:   nodeCounts[node.record.Address] > 1,
			IsImpaired:      node.isFenced || !node.hasReported || now.Before(node.impairedUntil) || nodeAdvice.IsImpaired,
			IsDegraded:      nodeAdvice.NeedsRepair, IsFull: nodeAdvice.IsFull, IsBusy: nodeAdvice.IsBusy, CutPeerIDs: nodeAdvice.CutPeerIDs,
			CapacityBytes: nodeAdvice.CapacityBytes, AvailableBytes: nodeAdvice.AvailableBytes,
		})
	}
	slices.SortFunc(state.Nodes, func(a, b planner.Node) int { return cmp.Compare(a.ID, b.ID) })
	state.Partitions = l.describePartitionsLocked(now)
	state.ReplicaCount = setting.Replicas.Get(l.table)
	state.AllowsSecondMove = feature.Level(l.table.GetFeatureLevels().GetActive()) >= feature.Level2
	state.MaxMovesPerNode = setting.MaxMoves.Get(l.table)
	state.IsBalancing = hasAllReports && setting.Balancer.Get(l.table) && l.checkSizeStability(state.Partitions, now)
	state.IsGrouping = !now.Before(l.groupingTime)
	return state, true
}

// countNodesByAddressLocked omits removed nodes. While two nodes have one address, either data directory may be the right one.
func (c *Controller) countNodesByAddressLocked() map[string]int {
	counts := make(map[string]int, len(c.nodes))
	for _, node := range c.nodes {
		if !node.record.IsRemoved() {
			counts[node.record.Address]++
		}
	}
	return counts
}

func (c *Controller) collectHealthLocked() health.Reports {
	reports := make(health.Reports, len(c.nodes))
	for nodeID, node := range c.nodes {
		if node.hasReported && !node.record.IsDown && !node.record.IsRemoved() {
			reports[nodeID] = node.health
		}
	}
	return reports
}

// describePartitionsLocked gives the mean size to the partitions whose leader has not reported.
func (l *planLoop) describePartitionsLocked(now time.Time) []planner.Partition {
	var totalSize, knownCount uint64
	for _, partition := range l.partitions {
		if partition.hasLoad {
			totalSize += partition.size
			knownCount++
		}
	}
	l.partitionInputs = l.partitionInputs[:0]
	for _, partition := range l.partitions {
		input := partition.describe(now)
		partition.plannedEpoch = partition.route.Partition.Epoch
		if !partition.hasLoad {
			input.Size = totalSize / max(knownCount, 1)
		}
		if now.Before(partition.blockedUntil) {
			l.schedulePlan(partition.blockedUntil)
		}
		l.partitionInputs = append(l.partitionInputs, input)
	}
	return l.partitionInputs
}

func (l *planLoop) checkSizeStability(partitions []planner.Partition, now time.Time) bool {
	var totalSize float64
	for _, partition := range partitions {
		totalSize += float64(max(partition.Size, planner.MinWeight))
	}
	if math.Abs(totalSize-l.referenceSize) > l.referenceSize*maxSizeChange {
		l.referenceSize, l.referenceTime = totalSize, now
	}
	stableTime := l.referenceTime.Add(sizeStabilityDuration)
	if now.Before(stableTime) {
		l.schedulePlan(stableTime)
	}
	return !now.Before(stableTime)
}

// scheduleGrouping takes the last plan and its input.
func (l *planLoop) scheduleGrouping(state planner.State, plan planner.Result) {
	switch {
	case !state.IsGrouping || !state.IsBalancing:
	case len(plan.Actions) > 0:
		l.groupingTime = time.Now().Add(activeGroupingInterval)
	default:
		l.groupingTime = time.Now().Add(idleGroupingInterval)
	}
}

func (l *planLoop) schedulePlan(dueTime time.Time) {
	if dueTime.Before(l.dueTime) {
		l.dueTime = dueTime
	}
}

// startActions skips the partitions that changed or were dropped while the planner ran. Actions are in
// order of priority, and it returns those beyond the rate limit.
func (l *planLoop) startActions(ctx context.Context, actions []planner.Action) (remaining []planner.Action) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for index, action := range actions {
		partition := l.partitionsByID[action.PartitionID]
		if partition == nil || partition.route.Partition.Epoch != partition.plannedEpoch {
			continue
		}
		if !l.actionLimiter.Allow() {
			l.isPlanStale = true
			return actions[index:]
		}
		partition.requested, partition.isRequesting = action, true
		epoch := partition.plannedEpoch
		l.actions.Go(func() { l.runAction(ctx, partition, epoch, action) })
	}
	return nil
}

func (c *Controller) runAction(ctx context.Context, partition *partitionState, epoch uint64, action planner.Action) {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	var route *pb.Route
	var err error
	if action.LeaderNodeID != 0 {
		request := &pb.TransferLeaderRequest{PartitionId: action.PartitionID, NodeId: action.LeaderNodeID, IsOptional: true}
		_, err = rpc.CallLeader(ctx, c.config.Router, action.PartitionID, wire.MethodTransferLeader, request)
		c.config.Logger.Debug("requested a leadership transfer", "partition_id", action.PartitionID, "node_id", action.LeaderNodeID, "error", err)
	} else {
		request := &pb.MoveRequest{
			PartitionId: action.PartitionID, Epoch: epoch, AddNodeId: action.Move.AddNodeID, RemoveNodeId: action.Move.RemoveNodeID,
			SecondAddNodeId: action.SecondMove.AddNodeID, SecondRemoveNodeId: action.SecondMove.RemoveNodeID,
		}
		route, err = rpc.CallLeader(ctx, c.config.Router, action.PartitionID, wire.MethodMove, request)
		c.config.Logger.Info("requested a move", "partition_id", action.PartitionID, "from", action.Move.RemoveNodeID,
			"to", action.Move.AddNodeID, "second_from", action.SecondMove.RemoveNodeID, "second_to", action.SecondMove.AddNodeID, "reason", action.Reason, "error", err)
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	partition.isRequesting, c.isPlanStale = false, true
	if route != nil {
		c.mergeRouteLocked(route)
	} else {
		partition.blockedUntil = time.Now().Add(blockDuration)
	}
}
