package health

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// Kind classifies a Problem.
type Kind string

// The kinds that a node knows of by itself.
const (
	KindDiskFull       Kind = "disk_full"
	KindDiskSlow       Kind = "disk_slow"
	KindNetworkSlow    Kind = "network_slow"
	KindOverloaded     Kind = "overloaded"
	KindInboundBlocked Kind = "inbound_blocked"
	KindIsolated       Kind = "isolated"
	KindNoMajority     Kind = "no_majority"
	KindFlapping       Kind = "flapping"
	KindClockSkew      Kind = "clock_skew"
)

// NodeKinds holds every kind that FindNodeProblems returns.
var NodeKinds = []Kind{KindDiskFull, KindDiskSlow, KindNetworkSlow, KindOverloaded, KindInboundBlocked, KindIsolated, KindNoMajority, KindFlapping, KindClockSkew}

// The kinds that need a view of the cluster.
const (
	KindDown                Kind = "down"
	KindPeerUnreachable     Kind = "peer_unreachable"
	KindOutdated            Kind = "outdated"
	KindAlarm               Kind = "alarm"
	KindLostWrites          Kind = "lost_writes"
	KindDecommissionBlocked Kind = "decommission_blocked"
	KindUnderReplicated     Kind = "under_replicated"
	KindRepairWithheld      Kind = "repair_withheld"
	KindUnavailable         Kind = "unavailable"
	KindForked              Kind = "forked"
)

// PreventsServing reports whether requests should go to another node. A full or slow node still
// serves, and those faults can strike every node at once.
func (k Kind) PreventsServing() bool {
	return k == KindInboundBlocked || k == KindIsolated || k == KindNoMajority
}

// Problem is a fault that an operator should know of.
type Problem struct {
	Kind Kind `json:"kind"`
	// NodeID is 0 for a problem of partitions.
	NodeID  uint64 `json:"node_id"`
	Message string `json:"message"`
}

// NewProblem returns a problem whose message is "node ID " and the formatted text.
func NewProblem(kind Kind, nodeID uint64, format string, arguments ...any) Problem {
	return Problem{kind, nodeID, fmt.Sprintf("node %d ", nodeID) + fmt.Sprintf(format, arguments...)}
}

// FindNodeProblems returns the problems that one node's report shows.
func FindNodeProblems(nodeID uint64, report *pb.HealthReport) (problems []Problem) {
	if IsDiskFull(report) {
		problems = append(problems, NewProblem(KindDiskFull, nodeID, "has a nearly full disk: %s of %s are free, and the reserve is %s; a lack of inodes counts as used space",
			humanize.IBytes(report.DiskFreeBytes), humanize.IBytes(report.DiskTotalBytes), humanize.IBytes(limits.ComputeDiskReserve(report.DiskTotalBytes))))
	}
	latency := getSyncLatency(report).Round(100 * time.Microsecond)
	if report.GetIsDiskStalled() {
		problems = append(problems, NewProblem(KindDiskSlow, nodeID, "has a slow disk: a log sync has not returned for %s", latency))
	} else if report.GetIsDiskSlow() {
		problems = append(problems, NewProblem(KindDiskSlow, nodeID, "has a slow disk: log syncs have averaged over %s, or %s and %d times those of its peers, within the last %s, and now take %s",
			slowSyncLatency, busySyncLatency, outlierFactor, slowDuration, latency))
	}
	if report.GetIsNetworkSlow() {
		problems = append(problems, NewProblem(KindNetworkSlow, nodeID,
			"has a slow network: within the last %s, its packets have taken much longer than those between its peers; check its link", slowDuration))
	}
	if report.GetIsOverloaded() {
		problems = append(problems, NewProblem(KindOverloaded, nodeID,
			"is overloaded: writes have waited for compactions or for the CPU within the last %s", slowDuration))
	}
	if isInboundBlocked(report) {
		problems = append(problems, NewProblem(KindInboundBlocked, nodeID, "is unreachable at %s from %s; check its firewall, its MTU and --advertise",
			strings.TrimSpace("its advertised address "+report.BlockedAddress), FormatNodeIDs(report.BlockedNodeIds)))
	}
	switch {
	case report.GetIsAwaitingMajority():
		problems = append(problems, NewProblem(KindNoMajority, nodeID, "waits for a majority: it reaches other nodes, but serves only while it reaches half of the cluster"))
	case report.GetIsIsolated() && len(report.UnreachablePeerIds) == 0:
		problems = append(problems, NewProblem(KindIsolated, nodeID, "is isolated: no other node answers it"))
	case report.GetIsIsolated():
		problems = append(problems, NewProblem(KindIsolated, nodeID, "is isolated: all of its %d peers are unreachable", len(report.UnreachablePeerIds)))
	}
	if report.GetIsFlapping() {
		problems = append(problems, NewProblem(KindFlapping, nodeID,
			"is flapping: its peers have lost contact with it at least %d times; check it for pauses, restarts and network faults", minOutageCount))
	}
	if skew := time.Duration(report.GetClockSkewMs()) * time.Millisecond; skew != 0 {
		direction := "ahead of"
		if skew < 0 {
			direction = "behind"
		}
		problems = append(problems, NewProblem(KindClockSkew, nodeID, "has a clock that is %s %s the median of the nodes' clocks; check its time synchronization",
			skew.Abs().Round(100*time.Millisecond), direction))
	}
	return problems
}

// FindProblems returns the problems that the reports show, in the order of their nodes.
func (r Reports) FindProblems() (problems []Problem) {
	cutPeerIDs := map[uint64][]uint64{}
	for _, link := range r.findCutLinks() {
		// An isolated node explains all of its links.
		if !r[link[0]].GetIsIsolated() && !r[link[1]].GetIsIsolated() {
			cutPeerIDs[link[0]], cutPeerIDs[link[1]] = append(cutPeerIDs[link[0]], link[1]), append(cutPeerIDs[link[1]], link[0])
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(r)) {
		problems = append(problems, FindNodeProblems(nodeID, r[nodeID])...)
		if peerIDs := cutPeerIDs[nodeID]; len(peerIDs) > 0 {
			problems = append(problems, NewProblem(KindPeerUnreachable, nodeID,
				"cannot reach %s, although both ends are up; check the network and the MTU between them", FormatNodeIDs(peerIDs)))
		}
	}
	return problems
}

// FormatNodeIDs returns "node 1" or "nodes 1, 2".
func FormatNodeIDs(nodeIDs []uint64) string {
	if len(nodeIDs) == 1 {
		return fmt.Sprintf("node %d", nodeIDs[0])
	}
	texts := make([]string, len(nodeIDs))
	for i, nodeID := range slices.Sorted(slices.Values(nodeIDs)) {
		texts[i] = strconv.FormatUint(nodeID, 10)
	}
	return "nodes " + strings.Join(texts, ", ")
}
