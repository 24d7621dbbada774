package reporter

import (
	"math"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// A partition is reported again when its size or scan rate changes by these fractions.
	sizeReportThreshold     = 0.01
	scanRateReportThreshold = 0.5
	// minScanRateChange is in records per second.
	minScanRateChange = 500
)

// session holds what one controller has acknowledged.
type session struct {
	controllerID uint64
	acknowledged map[uint64]*pb.PartitionReport
	// lastTime is when the node with leaderID last acknowledged a report.
	lastTime time.Time
	leaderID uint64
	// directoryVersion is the controller's, as of its last response.
	directoryVersion uint64
}

// isReporterOfPartition reports whether replica leads, or knows of no leader that could report instead.
func isReporterOfPartition(replica *pb.ReplicaReport) bool {
	return replica.IsLeader || replica.Route.GetLeaderNodeId() == 0
}

// findChanges returns the reports to send, and what the controller knows once it has them.
func (s *session) findChanges(replicas []*pb.ReplicaReport) (changed []*pb.PartitionReport, current map[uint64]*pb.PartitionReport) {
	current = make(map[uint64]*pb.PartitionReport, len(s.acknowledged))
	for _, replica := range replicas {
		if !isReporterOfPartition(replica) {
			continue
		}
		partitionID := replica.Route.GetPartition().GetPartitionId()
		report := s.acknowledged[partitionID]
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
func (s *session) isUrgent(report *pb.PartitionReport) bool {
	known, route := s.acknowledged[report.Route.GetPartition().GetPartitionId()].GetRoute(), report.Route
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
