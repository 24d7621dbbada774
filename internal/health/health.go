// Package health is the one model of node health. It has no clock and does no I/O.
//
// Each node's Tracker turns its own measurements, and what its peers observe of it, into a
// pb.HealthReport. The report travels with messages that are sent anyway, so a node's cost does not
// depend on the size of the cluster. Three consumers read it:
//
//   - The Tracker of each peer decides where leaderships belong and whether puts fit, without the controller.
//   - The controller's Advisor decides which nodes receive replicas, and which lose them.
//   - FindProblems names the faults for the status, the metrics and the readiness check.
//
// A nil report is that of a node that has yet to send any. It shows no fault.
package health

import (
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Reports holds the report of each node that is up, by node ID.
type Reports map[uint64]*pb.HealthReport

// link is a pair of node IDs in ascending order.
type link [2]uint64

func newLink(nodeID, peerID uint64) link { return link{min(nodeID, peerID), max(nodeID, peerID)} }

// IsLinkCut reports whether two nodes are both up and cannot reach each other. Each that has a report
// must say so, because the reports of a node that has just restarted and of its peers differ in age.
func (r Reports) IsLinkCut(nodeID, peerID uint64) bool {
	agrees := func(fromID, toID uint64) bool {
		report, isUp := r[fromID]
		return isUp && (report == nil || slices.Contains(report.UnreachablePeerIds, toID))
	}
	return agrees(nodeID, peerID) && agrees(peerID, nodeID) && (r[nodeID] != nil || r[peerID] != nil)
}

// findCutLinks returns, in order, the links for which IsLinkCut holds, and those that pass only small
// packets although neither end has that fault with every node.
func (r Reports) findCutLinks() (links []link) {
	for nodeID, report := range r {
		for _, peerID := range report.GetUnreachablePeerIds() {
			if r.IsLinkCut(nodeID, peerID) {
				links = append(links, newLink(nodeID, peerID))
			}
		}
		for _, peerID := range report.GetStalledPeerIds() {
			if peerReport, isUp := r[peerID]; isUp && !isInboundBlocked(report) && !isInboundBlocked(peerReport) {
				links = append(links, newLink(nodeID, peerID))
			}
		}
	}
	slices.SortFunc(links, func(a, b link) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(links)
}

func isSlow(report *pb.HealthReport) bool {
	return report.GetIsDiskSlow() || report.GetIsOverloaded() || report.GetIsNetworkSlow()
}

// isSlowLeader also covers a node that has been slow too briefly for a problem or a repair.
func isSlowLeader(report *pb.HealthReport) bool { return isSlow(report) || report.GetIsDiskLagging() }

func getSyncLatency(report *pb.HealthReport) time.Duration {
	return time.Duration(report.GetSyncLatencyMicroseconds()) * time.Microsecond
}

func isInboundBlocked(report *pb.HealthReport) bool { return len(report.GetBlockedNodeIds()) > 0 }

// IsDiskFull reports whether the free space is below the reserve.
func IsDiskFull(report *pb.HealthReport) bool {
	return report.GetDiskSpace() >= pb.DiskSpace_DISK_SPACE_FULL
}

// stopwatch measures how long a condition has held without interruption.
type stopwatch struct{ startTime time.Time }

// update returns the duration so far, or -1 if the condition does not hold.
func (s *stopwatch) update(now time.Time, holds bool) time.Duration {
	if !holds {
		s.startTime = time.Time{}
		return -1
	}
	if s.startTime.IsZero() {
		s.startTime = now
	}
	return now.Sub(s.startTime)
}
