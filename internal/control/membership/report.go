package membership

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// Reports of changes are spaced so that all nodes together send at most 2,000 a second.
	minReportSpacing     = 10 * time.Millisecond
	reportSpacingPerNode = 500 * time.Microsecond

	minReportRetryDelay     = 100 * time.Millisecond
	reportRetryDelayPerNode = 5 * time.Millisecond
	// maxReportRetryDelay is below the time after which a new controller marks a node down.
	maxReportRetryDelay = 2 * controller.MinReportInterval

	// A partition is reported again when its size or scan rate changes by these fractions.
	sizeReportThreshold     = 0.01
	scanRateReportThreshold = 0.5
	// minScanRateChange is in records per second.
	minScanRateChange = 500
)

// watchReplicas follows the node's replicas, and sets the pace of reports. It never waits for the
// network, so that this node's own routes stay current while the controller is down.
func (m *Member) watchReplicas(ctx context.Context, node Node) {
	ticker := time.NewTicker(controller.MinReportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-node.Changes():
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		m.refreshReplicas(node)
		if wakeup.Sleep(ctx, minReportSpacing) != nil {
			return
		}
	}
}

func (m *Member) refreshReplicas(node Node) {
	replicas := node.ListReplicas()
	routes := make([]*pb.Route, len(replicas))
	for i, replica := range replicas {
		routes[i] = replica.Route
	}
	m.table.MergeRoutes(routes)
	m.replicas.Store(&replicas)
	m.reportSignal.Notify()
	if _, isLeader := node.GetSystemTerm(); isLeader || m.controller.Load() != nil {
		m.hostSignal.Notify()
	}
}

// isReporterOfPartition reports whether replica leads, or knows of no leader that could report instead.
func isReporterOfPartition(replica *pb.ReplicaReport) bool {
	return replica.IsLeader || replica.Route.GetLeaderNodeId() == 0
}

// reporter holds what one controller has acknowledged.
type reporter struct {
	controllerID uint64
	acknowledged map[uint64]*pb.PartitionReport
	// lastTime is when the node with leaderID last acknowledged a report.
	lastTime time.Time
	leaderID uint64
}

func (m *Member) runReports(ctx context.Context) {
	var r reporter
	for ctx.Err() == nil {
		err := m.sendReport(ctx, &r)
		m.isReporting.Store(err == nil)
		m.progressSignal.Notify()
		if err != nil {
			m.logger.Debug("cannot report to the controller", "error", err)
			m.checkForOwnLoss(err)
			m.gossipSignal.Notify()
			_ = m.leaderSignal.Wait(ctx, m.getReportRetryDelay()) // The loop's condition checks ctx.
		} else if wakeup.Sleep(ctx, m.scaleInterval(minReportSpacing, reportSpacingPerNode)) == nil {
			_ = m.reportSignal.Wait(ctx, 2*controller.MinReportInterval)
		}
	}
}

// getReportRetryDelay lets the top of the relay tree search for a new controller, and tell the rest.
func (m *Member) getReportRetryDelay() time.Duration {
	if len(listAncestors(m.getNodeIDs(), m.state.Load().NodeId)) == 0 {
		return minReportRetryDelay
	}
	return min(m.scaleInterval(minReportRetryDelay, reportRetryDelayPerNode), maxReportRetryDelay)
}

func (m *Member) sendReport(ctx context.Context, r *reporter) error {
	replicas := *m.replicas.Load()
	changed, current := r.findChanges(replicas)
	report := &pb.NodeReport{
		Node: m.describeSelf(), DirectoryVersion: m.table.GetVersion(), ReplicaCount: uint32(len(replicas)), LostNodeIds: m.listUnrecordedLosses(), Partitions: changed,
		IsRecovering: slices.ContainsFunc(replicas, (*pb.ReplicaReport).GetIsRecovering),
	}
	// The ticks that prompt reports are MinReportInterval apart, so half of that absorbs their jitter.
	isDue := time.Since(r.lastTime) > m.scaleInterval(0, controller.ReportIntervalPerNode)-controller.MinReportInterval/2
	if !isDue && len(report.LostNodeIds) == 0 && !slices.ContainsFunc(changed, r.isUrgent) && m.isReporting.Load() && r.leaderID == m.getSystemLeaderID() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	response, err := rpc.CallLeader(ctx, m.router, pb.SystemPartitionID, wire.MethodReport, report)
	if err != nil {
		return err
	}
	if response.ControllerId != r.controllerID && len(changed) < len(current) {
		current = nil
		m.reportSignal.Notify()
	}
	r.controllerID, r.acknowledged = response.ControllerId, current
	m.table.MergeRoutes([]*pb.Route{response.SystemRoute})
	r.lastTime, r.leaderID = time.Now(), m.getSystemLeaderID()
	m.controllerVersion.Store(response.DirectoryVersion)
	m.expireAddressHints()
	return nil
}

// findChanges returns the reports to send, and what the controller knows once it has them.
func (r *reporter) findChanges(replicas []*pb.ReplicaReport) (changed []*pb.PartitionReport, current map[uint64]*pb.PartitionReport) {
	current = make(map[uint64]*pb.PartitionReport, len(r.acknowledged))
	for _, replica := range replicas {
		if !isReporterOfPartition(replica) {
			continue
		}
		partitionID := replica.Route.GetPartition().GetPartitionId()
		report := r.acknowledged[partitionID]
		if report == nil || hasChanged(report, replica) {
			report = &pb.PartitionReport{Route: replica.Route}
			if replica.IsLeader && replica.HasSize {
				report.Load = &pb.PartitionLoad{Size: replica.Size, ScannedRecordsPerSecond: replica.ScannedRecordsPerSecond}
			}
			changed = append(changed, report)
		}
		current[partitionID] = report
	}
	return changed, current
}

// isUrgent reports whether report changes where clients send requests, or ends a move. A new load
// and the intermediate steps of a move wait for the periodic report.
func (r *reporter) isUrgent(report *pb.PartitionReport) bool {
	known, route := r.acknowledged[report.Route.GetPartition().GetPartitionId()].GetRoute(), report.Route
	return known == nil || known.LeaderNodeId != route.LeaderNodeId || known.Partition.GetEpoch() != route.Partition.GetEpoch() && route.Partition.GetMove() == nil
}

func hasChanged(known *pb.PartitionReport, replica *pb.ReplicaReport) bool {
	route := replica.Route
	if known.Route.GetPartition().GetEpoch() != route.GetPartition().GetEpoch() || known.Route.GetLeaderNodeId() != route.GetLeaderNodeId() ||
		replica.IsLeader && known.Route.Term != route.Term {
		return true
	}
	if !replica.IsLeader || !replica.HasSize || route.Partition.IsSystem() {
		return false
	}
	if known.Load == nil {
		return true
	}
	knownSize, knownRate := float64(known.Load.Size), float64(known.Load.ScannedRecordsPerSecond)
	return math.Abs(float64(replica.Size)-knownSize) > knownSize*sizeReportThreshold ||
		math.Abs(float64(replica.ScannedRecordsPerSecond)-knownRate) > max(knownRate*scanRateReportThreshold, minScanRateChange)
}

func (m *Member) survey(node Node) *pb.NodeSurvey {
	survey := &pb.NodeSurvey{Node: m.describeSelf(), DirectoryVersion: m.table.GetVersion(), Alarms: node.ListAlarms(), LostNodeIds: m.listUnrecordedLosses()}
	survey.WriteP99Seconds = float32(node.GetWriteP99())
	for _, replica := range node.ListReplicas() {
		if isReporterOfPartition(replica) || replica.IsRecovering {
			survey.Replicas = append(survey.Replicas, replica)
		}
		if !replica.IsRecovering {
			survey.ServingPartitionIds = append(survey.ServingPartitionIds, replica.Route.GetPartition().GetPartitionId())
		}
		if !replica.Route.GetPartition().IsSystem() {
			survey.Size += replica.Size
			survey.WritesPerSecond += replica.WritesPerSecond
			survey.ScannedRecordsPerSecond += replica.ScannedRecordsPerSecond
		}
	}
	return survey
}
