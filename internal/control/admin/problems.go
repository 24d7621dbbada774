package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// maxListedPartitions bounds the IDs in the message of one problem.
const maxListedPartitions = 8

// findProblems returns the problems of the partitions, and then those of the nodes, which are their causes.
func (s *statusCollection) findProblems(status *Status) []health.Problem {
	problems, reports := findPartitionProblems(status), s.collectHealth()
	activeCount, targetCount := countTargets(s.table.ListNodes(), func(record *pb.NodeRecord) bool {
		report, isUp := reports[record.Id]
		return isUp && !health.IsDiskFull(report)
	})
	if status.UnderReplicatedPartitionCount > 0 && activeCount >= pb.ReplicationFactor && activeCount < status.ReplicaCount {
		problems = append(problems, health.Problem{Kind: health.KindUnderReplicated, Message: fmt.Sprintf(
			"the setting replicas is %d, and only %d nodes remain: add nodes, or run `telwick cluster set replicas 3`", status.ReplicaCount, activeCount)})
	}
	if status.UnavailablePartitionCount > 0 && len(s.findMinorityNodes(nil)) > 0 {
		problems = append(problems, health.Problem{Kind: health.KindUnavailable,
			Message: "over half of the nodes do not answer, and the others serve only while they reach half of the cluster: start more nodes"})
	}
	problems = append(problems, describeWithheldRepairs(s.answers[status.SystemPartition.Leader].GetWithheldRepairs())...)
	problems = append(problems, reports.FindProblems()...)
	problems = append(problems, s.findOutdatedNodes()...)
	for _, node := range status.Nodes {
		switch {
		case node.State == StateDown && s.otherNodes[node.ID] != "":
			problems = append(problems, health.NewProblem(health.KindDown, node.ID, "is down or replaced: %s", s.otherNodes[node.ID]))
		case node.State == StateDown && s.table.GetNode(node.ID).IsDown:
			problems = append(problems, health.NewProblem(health.KindDown, node.ID, "is down: it does not answer at %s", node.Address))
		case node.State == StateDown:
			problems = append(problems, health.NewProblem(health.KindDown, node.ID, "is down or unreachable from here: it does not answer at %s", node.Address))
		case node.State == StateDraining && targetCount < status.ReplicaCount:
			problems = append(problems, newBlockedDecommissionProblem(node.ID, status.ReplicaCount, targetCount))
		}
		for _, alarm := range node.Alarms {
			problems = append(problems, health.NewProblem(health.KindAlarm, node.ID, "has an alarm: %s", alarm))
		}
		for _, lost := range s.answers[node.ID].GetLostWrites() {
			problems = append(problems, newLostWritesProblem(node.ID, lost))
		}
	}
	return problems
}

// describeWithheldRepairs accepts nil.
func describeWithheldRepairs(withheld *pb.WithheldRepairs) (problems []health.Problem) {
	if count := withheld.GetNoRoomPartitionCount(); count > 0 {
		problems = append(problems, health.Problem{Kind: health.KindRepairWithheld, Message: fmt.Sprintf(
			"the repair of %d partitions is withheld, because it would leave too little disk space for puts: start the nodes that are down, or add nodes or space", count)})
	}
	if count := withheld.GetMaintenancePartitionCount(); count > 0 {
		problems = append(problems, health.Problem{Kind: health.KindRepairWithheld, Message: fmt.Sprintf(
			"the repair of %d partitions is withheld until the maintenance ends: start the nodes of its zone, or run `telwick cluster maintenance stop`", count)})
	}
	if nodeIDs := withheld.GetDelayedNodeIds(); len(nodeIDs) > 0 {
		problems = append(problems, health.Problem{Kind: health.KindRepairWithheld, Message: fmt.Sprintf(
			"%d nodes have failed together, so the repair of %d partitions is withheld until they have been down for %v: start them, or run `telwick node declare-lost ID` for each",
			len(nodeIDs), withheld.DelayedPartitionCount, time.Duration(withheld.DelaySeconds)*time.Second)})
	}
	return problems
}

func newLostWritesProblem(nodeID uint64, lost *pb.LostWrites) health.Problem {
	content := fmt.Sprintf("%d records and %d deletions that the cluster lacks", lost.RecordCount, lost.DeletionCount)
	if lost.IsInseparable {
		content = "records that the cluster may lack"
	}
	warning := ""
	if lost.IsUnproven {
		warning = "they may be no lost writes, but records that clients have since deleted or changed, so check each key; "
	}
	return health.NewProblem(health.KindLostWrites, nodeID, "has quarantined %s in %s; %srestore what you need (see `telwick salvage --help`), and then delete that path",
		content, lost.Path, warning)
}

func findPartitionProblems(status *Status) []health.Problem {
	problems := []health.Problem{}
	addProblem := func(kind health.Kind, format string, arguments ...any) {
		problems = append(problems, health.Problem{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
	}
	if ids := sortDistinctIDs(slices.Concat(status.ContradictedPartitionIDs, status.OutdatedLogPartitionIDs)); len(ids) > 0 {
		addProblem(health.KindForked, "%d partitions have stopped, among them %v: a node that was restored has given them two histories; "+
			"`telwick cluster recover` continues the one with the latest write, and quarantines the other", len(ids), ids[:min(len(ids), maxListedPartitions)])
	}
	if ids := status.UnavailablePartitionIDs; len(ids) > 0 {
		addProblem(health.KindUnavailable, "%d of %d partitions are unavailable, among them %v", len(ids),
			status.PartitionCount, ids[:min(len(ids), maxListedPartitions)])
	}
	if !status.SystemPartition.IsAvailable {
		addProblem(health.KindUnavailable, "the system partition is unavailable: repair, joins and settings wait")
	} else if status.SystemPartition.IsUnderReplicated {
		addProblem(health.KindUnderReplicated, "the system partition is under-replicated")
	}
	if status.UnderReplicatedPartitionCount > 0 {
		addProblem(health.KindUnderReplicated, "%d of %d partitions are under-replicated", status.UnderReplicatedPartitionCount, status.PartitionCount)
	}
	return problems
}

func (s *statusCollection) collectHealth() health.Reports {
	reports := make(health.Reports, len(s.answers))
	for nodeID, answer := range s.answers {
		reports[nodeID] = answer.Health
	}
	return reports
}
