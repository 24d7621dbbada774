package controller

import (
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/control/planner"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// pinDuration is how long the balancer leaves a partition alone after an operator's move.
	pinDuration = time.Minute
	// impairmentDuration is how long a node is avoided after a move to it was rolled back.
	impairmentDuration = 20 * time.Second
	// resumptionDuration is how long the target of an interrupted move is preferred. It keeps its part of the snapshot for longer.
	resumptionDuration = 4 * time.Minute
	// scanRateTimeConstant smooths scan rates, so that one job's visit does not make a partition hot.
	scanRateTimeConstant = time.Minute
)

type partitionState struct {
	route *pb.Route
	// nodeIDs and the moves are derived from route, for the planner.
	nodeIDs          []uint64
	move, secondMove planner.Move
	// moveTerm is the term in which the controller first saw the move, and interruptedNodeID is planner.Partition.InterruptedNodeID.
	moveTerm, interruptedNodeID uint64

	// hasLoad is false until the leader has reported to this controller.
	hasLoad bool
	size    uint64
	// The smoothed scan rate decays from smoothedScanRate, at loadTime, toward scanRate.
	scanRate, smoothedScanRate float64
	loadTime                   time.Time

	// plannedEpoch is the epoch that the planner last saw.
	plannedEpoch uint64
	// requested is this controller's last action, and isRequesting means that it awaits the response.
	requested    planner.Action
	isRequesting bool
	blockedUntil time.Time
	pinnedUntil  time.Time
}

// addPartitionLocked ignores an abandoned interval, which has no replica to repair from.
func (c *Controller) addPartitionLocked(route *pb.Route) {
	if route.Partition.IsAbandoned() {
		return
	}
	partition := &partitionState{}
	partition.setRoute(route)
	c.partitions = append(c.partitions, partition)
	c.partitionsByID[route.Partition.PartitionId] = partition
}

func (c *Controller) updatePartitionLocked(report *pb.PartitionReport) {
	c.mergeRouteLocked(report.Route)
	partition := c.partitionsByID[report.Route.GetPartition().GetPartitionId()]
	if partition == nil || report.Load == nil || report.Route.Partition.Epoch < partition.route.Partition.Epoch {
		return
	}
	now := time.Now()
	partition.smoothedScanRate = partition.getScanRate(now)
	partition.hasLoad, partition.loadTime = true, now
	partition.size, partition.scanRate = report.Load.Size, float64(report.Load.ScannedRecordsPerSecond)
	c.isPlanStale = true
}

func (c *Controller) mergeRouteLocked(route *pb.Route) {
	var overlapped []*pb.Route
	partitionID := route.GetPartition().GetPartitionId()
	if route.GetPartition().CountRecoveries() > 0 && !route.Partition.IsSystem() {
		overlapped = c.table.FindRoutes(route.Partition.Interval())
	}
	if !c.table.MergeRoutes([]*pb.Route{route}) || c.table.IsSuperseded(route.Partition) {
		return
	}
	c.dropSupersededPartitionsLocked(overlapped)
	route = c.table.GetRoute(partitionID)
	switch partition := c.partitionsByID[partitionID]; {
	case partition == nil:
		c.addPartitionLocked(route)
	case route.Partition == partition.route.Partition && route.LeaderNodeId == partition.route.LeaderNodeId:
		// A new term with the same leader, as after the bootstrap or a restart, changes no routing.
		partition.route = route
		return
	default:
		previousNodeIDs, previousTargets := partition.nodeIDs, []*nodeState{c.nodes[partition.secondMove.AddNodeID], c.nodes[partition.move.AddNodeID]}
		hasNewLeader := route.Term > partition.moveTerm
		partition.setRoute(route)
		partition.pinAfterManualMove(previousNodeIDs)
		for _, previousTarget := range previousTargets {
			if previousTarget == nil || route.Partition.FindMemberOnNode(previousTarget.record.Id) != nil {
				continue
			}
			partition.blockedUntil = time.Now().Add(blockDuration)
			// While a voter is down, a new leader rolls a move back without a fault of its target.
			if hasNewLeader {
				partition.interruptedNodeID = previousTarget.record.Id
			} else {
				previousTarget.impairedUntil = time.Now().Add(impairmentDuration)
			}
		}
	}
	c.uncommitted.routes[partitionID] = route
	c.scheduleCommitLocked()
}

func (p *partitionState) setRoute(route *pb.Route) {
	descriptor := route.Partition
	if p.route.GetPartition().GetMove().GetAddedReplicaId() != descriptor.Move.GetAddedReplicaId() {
		p.moveTerm, p.interruptedNodeID = route.Term, 0
	}
	p.route = route
	p.move.AddNodeID, p.move.RemoveNodeID = descriptor.GetMoveNodeIDs()
	p.secondMove.AddNodeID, p.secondMove.RemoveNodeID = descriptor.GetSecondMoveNodeIDs()
	p.nodeIDs = applyMoves(descriptor.ListVoterNodeIDs(), p.move, p.secondMove)
}

// pinAfterManualMove pins the partition if it has gained a node that this controller did not ask for.
func (p *partitionState) pinAfterManualMove(previousNodeIDs []uint64) {
	for _, nodeID := range p.nodeIDs {
		if !slices.Contains(previousNodeIDs, nodeID) && nodeID != p.requested.Move.AddNodeID && nodeID != p.requested.SecondMove.AddNodeID {
			p.pinnedUntil = time.Now().Add(pinDuration)
		}
	}
}

// applyMoves returns a copy of nodeIDs as it is after moves.
func applyMoves(nodeIDs []uint64, moves ...planner.Move) []uint64 {
	nodeIDs = slices.Clone(nodeIDs)
	for _, move := range moves {
		nodeIDs = slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return nodeID == move.RemoveNodeID })
		if move.AddNodeID != 0 && !slices.Contains(nodeIDs, move.AddNodeID) {
			nodeIDs = append(nodeIDs, move.AddNodeID)
		}
	}
	return nodeIDs
}

func (p *partitionState) getScanRate(now time.Time) float64 {
	if p.smoothedScanRate == p.scanRate {
		return p.scanRate
	}
	return p.scanRate + (p.smoothedScanRate-p.scanRate)*math.Exp(-float64(now.Sub(p.loadTime))/float64(scanRateTimeConstant))
}

// describe returns the planner's input, in which a requested action has already taken effect.
func (p *partitionState) describe(now time.Time) planner.Partition {
	input := planner.Partition{
		ID: p.route.Partition.PartitionId, NodeIDs: p.nodeIDs, LeaderNodeID: p.route.LeaderNodeId, Move: p.move, SecondMove: p.secondMove,
		Size: p.size, ScanRate: p.getScanRate(now),
		IsBlocked: p.isRequesting || p.route.Partition.Move != nil || now.Before(p.blockedUntil),
		IsPinned:  now.Before(p.pinnedUntil),
	}
	if now.Before(p.blockedUntil.Add(resumptionDuration)) {
		input.InterruptedNodeID = p.interruptedNodeID
	}
	if p.requested.LeaderNodeID != 0 && input.IsBlocked {
		input.LeaderNodeID = p.requested.LeaderNodeID
	} else if p.isRequesting && p.move == (planner.Move{}) {
		input.Move, input.SecondMove = p.requested.Move, p.requested.SecondMove
		input.NodeIDs = applyMoves(p.nodeIDs, input.Move, input.SecondMove)
	}
	return input
}
