package health

import (
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// settleDuration is how long a degraded node keeps its leaderships, so that a fault of the whole
// cluster shows in its peers' reports first. A node that can serve no client does not wait, nor does one that lags.
const settleDuration = time.Second

// maxCommonStall bounds how long a stalled node keeps its leaderships because its peers have stalled too.
const maxCommonStall = 4 * time.Second

// severity orders faults by how much they hurt the partitions that a node leads.
type severity int

const (
	severityNone severity = iota
	severitySlow
	severityFlapping
	severityFull
	severityInboundBlocked
	severityCriticalSpace
	severityStalled
)

func computeSeverity(report *pb.HealthReport) severity {
	switch {
	case report.GetIsDiskStalled():
		return severityStalled
	case report.GetDiskSpace() == pb.DiskSpace_DISK_SPACE_CRITICAL:
		return severityCriticalSpace
	case isInboundBlocked(report):
		return severityInboundBlocked
	case IsDiskFull(report):
		return severityFull
	case report.GetIsFlapping():
		return severityFlapping
	case isSlowLeader(report):
		return severitySlow
	}
	return severityNone
}

// MayHaveBetterLeader reports whether this node should look for better leaders of its partitions.
func (t *Tracker) MayHaveBetterLeader() bool {
	return t.isDegradationSettled || t.report.IsDiskStalled || t.report.IsDiskLagging || isInboundBlocked(t.report) || len(t.report.UnreachablePeerIds) > 0
}

// IsDegraded reports whether a node has a fault that counts against its leading any partition.
func (t *Tracker) IsDegraded(nodeID uint64) bool {
	return computeSeverity(t.findReport(nodeID)) > severityNone
}

// IsBetterLeader reports whether the leadership of a partition should move from currentID to
// candidateID. It is a strict order, so leaderships stay where they are among equally degraded nodes.
func (t *Tracker) IsBetterLeader(descriptor *pb.Descriptor, candidateID, currentID uint64) bool {
	if t.isSuspected(candidateID) {
		return false
	}
	candidate, current := t.findReport(candidateID), t.findReport(currentID)
	candidateSeverity, currentSeverity := computeSeverity(candidate), computeSeverity(current)
	// A disk whose every sync takes seconds is stalled only toward the end of each, and one sync can take twice as long as the others.
	commonStall := max(2*t.peers[candidateID].stallDuration, 4*getSyncLatency(candidate))
	if currentSeverity == severityStalled && getSyncLatency(current) < min(commonStall, maxCommonStall) {
		return false
	}
	if currentID == t.nodeID && currentSeverity == severitySlow && candidateSeverity == severityNone && t.hasRecovered(descriptor) {
		currentSeverity = severityNone
	}
	if candidateSeverity != currentSeverity {
		// A busy node would be the next slow one.
		hasCapacity := currentSeverity > severitySlow || !candidate.GetIsBusy()
		return candidateSeverity < currentSeverity && hasCapacity && !t.affectsEveryQuorum(descriptor, current)
	}
	// A member that only the candidate hears is up, and behind a cut link.
	return candidate != nil && countMembers(descriptor, candidate.SuspectedPeerIds) < countMembers(descriptor, current.GetUnreachablePeerIds())
}

// hasRecovered reports whether this node, which reports slowness, should keep a leadership.
func (t *Tracker) hasRecovered(descriptor *pb.Descriptor) bool {
	if t.lag.slowSampleCount >= laggingSampleCount && t.report.IsDiskLagging {
		return false
	}
	return !isSlow(t.report) || t.hasRecoveredWithPeer(descriptor)
}

// hasRecoveredWithPeer reports whether this node has not been slow since another voter ceased to report slowness.
// A node reports that for slowDuration afterwards, so after a shared slowdown, the last report to end shows no fault.
func (t *Tracker) hasRecoveredWithPeer(descriptor *pb.Descriptor) bool {
	return slices.ContainsFunc(descriptor.ListVoterNodeIDs(), func(nodeID uint64) bool { return !t.load.wasSlowAfter(t.peers[nodeID].recoveryTime) })
}

// affectsEveryQuorum reports whether a slow or full node takes part in each write, whichever voter leads.
// A transfer would then gain little, and after a fault of all nodes, the first to recover would lead everything.
func (t *Tracker) affectsEveryQuorum(descriptor *pb.Descriptor, leader *pb.HealthReport) bool {
	fault := computeSeverity(leader)
	if fault != severitySlow && fault != severityFull {
		return false
	}
	voterIDs, unaffectedCount := descriptor.ListVoterNodeIDs(), 0
	for _, nodeID := range voterIDs {
		report := t.findReport(nodeID)
		// A leader that only lags has not waited for its peers to become slow.
		mayBecomeSlow := fault == severitySlow && !isSlow(leader) && report.GetIsBusy()
		if !t.isSuspected(nodeID) && computeSeverity(report) != fault && !mayBecomeSlow {
			unaffectedCount++
		}
	}
	return unaffectedCount <= len(voterIDs)/2
}

func countMembers(descriptor *pb.Descriptor, nodeIDs []uint64) (count int) {
	for _, member := range descriptor.Members {
		if slices.Contains(nodeIDs, member.NodeId) {
			count++
		}
	}
	return count
}
