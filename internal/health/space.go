package health

import (
	"slices"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// computeLowThreshold leaves a node that the balancer has filled room to grow before it is full.
func computeLowThreshold(totalBytes uint64) uint64 {
	return limits.ComputeDiskReserve(totalBytes) * 3 / 2
}

// classifySpace returns the level of a disk whose level was previous. To leave a level, the free
// space must exceed its threshold by an eighth of the reserve.
func classifySpace(previous pb.DiskSpace, totalBytes, freeBytes uint64) pb.DiskSpace {
	reserve := limits.ComputeDiskReserve(totalBytes)
	thresholds := [...]uint64{
		pb.DiskSpace_DISK_SPACE_LOW:      computeLowThreshold(totalBytes),
		pb.DiskSpace_DISK_SPACE_FULL:     reserve,
		pb.DiskSpace_DISK_SPACE_CRITICAL: reserve / 2,
	}
	for level := pb.DiskSpace_DISK_SPACE_CRITICAL; level > pb.DiskSpace_DISK_SPACE_NORMAL; level-- {
		threshold := thresholds[level]
		if previous >= level {
			threshold += reserve / 8
		}
		if freeBytes < threshold {
			return level
		}
	}
	return pb.DiskSpace_DISK_SPACE_NORMAL
}

// HasSpaceForSnapshot lets a snapshot that replaces a replica use most of the reserve, since it may
// be the only way for the deletes that the replica has missed to free the disk. A new replica
// of size bytes must not make the space critical.
func HasSpaceForSnapshot(totalBytes, freeBytes, size uint64, replacesReplica bool) bool {
	reserve := limits.ComputeDiskReserve(totalBytes)
	if replacesReplica {
		reserve /= 4
	}
	return freeBytes >= reserve && size <= freeBytes-reserve/2
}

// PutDecision is how the leader of a partition treats puts.
type PutDecision struct {
	// FullNodeID is the node for whose disk the leader refuses puts, or 0 if it accepts them.
	FullNodeID uint64
	// SuspendedNodeIDs holds the nodes to which the leader sends no entries.
	SuspendedNodeIDs []uint64
}

// DecidePuts keeps puts from filling the disk of any voter of a partition that this node leads.
//
// While enough other nodes have space to take over a full voter's replica, puts continue, and go past
// that voter once its space is critical. Otherwise they are refused as soon as a voter is full, and
// every voter receives the deletes that free its disk.
func (t *Tracker) DecidePuts(descriptor *pb.Descriptor) PutDecision {
	if !t.hasFullNode || descriptor.IsSystem() {
		return PutDecision{}
	}
	var fullNodeID uint64
	var criticalNodeIDs []uint64
	for _, member := range descriptor.Members {
		report := t.findReport(member.NodeId)
		if member.Role == pb.Role_ROLE_LEARNER || !IsDiskFull(report) {
			continue
		}
		fullNodeID = member.NodeId
		if report.DiskSpace == pb.DiskSpace_DISK_SPACE_CRITICAL {
			criticalNodeIDs = append(criticalNodeIDs, member.NodeId)
		}
	}
	isUsable := func(voter *pb.Member) bool {
		return !slices.Contains(criticalNodeIDs, voter.NodeId) && !t.isSuspected(voter.NodeId)
	}
	switch {
	case t.spaciousNodeCount < max(descriptor.CountVoters(), pb.ReplicationFactor):
		return PutDecision{FullNodeID: fullNodeID}
	case len(criticalNodeIDs) == 0:
		return PutDecision{}
	case !slices.Contains(criticalNodeIDs, t.nodeID) && descriptor.HasQuorum(isUsable):
		return PutDecision{SuspendedNodeIDs: criticalNodeIDs}
	}
	return PutDecision{FullNodeID: criticalNodeIDs[0]}
}

// summarizeSpace computes the inputs of DecidePuts that are the same for every partition.
func (t *Tracker) summarizeSpace() {
	t.hasFullNode, t.spaciousNodeCount = false, 0
	count := func(report *pb.HealthReport) {
		t.hasFullNode = t.hasFullNode || IsDiskFull(report)
		if report != nil && report.DiskSpace == pb.DiskSpace_DISK_SPACE_NORMAL {
			t.spaciousNodeCount++
		}
	}
	count(t.report)
	for peerID := range t.peers {
		count(t.findReport(peerID))
	}
}
