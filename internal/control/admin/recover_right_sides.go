package admin

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// A log that has lost a split may have acknowledged writes in the interval of the right side, while another node has a
// replica of that side. One of the two histories is dropped, so the right side needs a recorded recovery too.

// planRightSides extends recovery to each right side that has a running replica, and no quorum without the nodes whose
// replicas lack its split. The survivor supersedes it if it has the later writes. Otherwise it gets a recovery of its own.
func (o *operation) planRightSides(recovery *Recovery, s *statusCollection) error {
	if recovery.PartitionID == pb.SystemPartitionID || (!recovery.isContradicted && len(recovery.outdatedLogNodeIDs) == 0) {
		return nil
	}
	left := s.table.GetRoute(recovery.PartitionID).Partition
	leftNodeIDs, _ := s.divideMembers(left.Members)
	leftReports, err := o.queryMembers(left, leftNodeIDs)
	if err != nil {
		return err
	}
	span := left.Interval()
	for _, report := range leftReports {
		if end := report.Route.Partition.Interval().End; span.End.Less(end) {
			span.End = end
		}
	}
	for _, route := range s.table.FindRoutes(span) {
		if route.Partition.PartitionId == left.PartitionId {
			continue
		}
		if err := o.planRightSide(recovery, route.Partition, leftReports, s); err != nil {
			return err
		}
	}
	return nil
}

func (o *operation) planRightSide(recovery *Recovery, descriptor *pb.Descriptor, leftReports []memberReport, s *statusCollection) error {
	right := &Recovery{PartitionID: descriptor.PartitionId, outdatedLogNodeIDs: listNodesContaining(leftReports, descriptor.Interval().Start)}
	canVote := func(member *pb.Member) bool {
		return s.isSurvivor(member) && !slices.Contains(right.outdatedLogNodeIDs, member.NodeId)
	}
	if len(right.outdatedLogNodeIDs) == 0 || descriptor.HasQuorum(canVote) {
		return nil
	}
	nodeIDs, _ := s.divideMembers(descriptor.Members)
	reports, err := o.queryMembers(descriptor, nodeIDs)
	if err != nil || len(reports) == 0 {
		return err
	}
	newest := right.chooseNewestReplica(descriptor, reports)
	if slices.Contains(right.outdatedLogNodeIDs, recovery.SurvivorNodeID) && recovery.isSupersededByOutdatedLog(memberReport{newest, right.SurvivorNodeID}, leftReports) {
		recovery.supersededPartitionIDs = append(recovery.supersededPartitionIDs, descriptor.PartitionId)
		return nil
	}
	if err := right.describeSpan(newest.Route.Partition.Interval(), s); err != nil {
		return err
	}
	if recovery.End.Less(right.End) {
		recovery.End = right.End
	}
	recovery.rightSides = append(recovery.rightSides, right)
	return nil
}

// listNodesContaining returns the nodes of reports whose replica's interval contains p.
func listNodesContaining(reports []memberReport, p position.Position) (nodeIDs []uint64) {
	for _, report := range reports {
		if report.Route.Partition.Interval().Contains(p) {
			nodeIDs = append(nodeIDs, report.nodeID)
		}
	}
	return nodeIDs
}

// isSupersededByOutdatedLog reports whether other has a descriptor that the outdated log of one of reports has lost, and that
// log has a later write. other must be on a voter of that log: only an undetected restore elects a leader without the entries of such
// a node. So clock skew cannot select a log that is only a prefix, as it is after a forced loss.
func (r *Recovery) isSupersededByOutdatedLog(other memberReport, reports []memberReport) bool {
	return other.WriteTime != nil && slices.ContainsFunc(reports, func(report memberReport) bool {
		outdated := report.Route.Partition
		return slices.Contains(r.outdatedLogNodeIDs, report.nodeID) && outdated.Epoch < other.Route.Partition.Epoch &&
			slices.Contains(outdated.ListVoterNodeIDs(), other.nodeID) && report.GetWriteTime() > other.GetWriteTime()
	})
}
