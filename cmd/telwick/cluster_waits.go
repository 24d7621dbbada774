package main

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/control/admin"
)

// describeWaits returns what unavailable partitions wait for, and then the remedies in order of their risk.
func describeWaits(status *admin.Status) (lines []string) {
	addLine := func(ids []uint64, format string) {
		if len(ids) > 0 {
			lines = append(lines, fmt.Sprintf(format, formatIDs(ids)))
		}
	}
	addLine(status.AbandonedPartitionIDs, "Partitions %s were abandoned, and refuse every request. Restore a backup into a new cluster.")
	addLine(status.AwaitedNodeIDs, "Recovering replicas wait for nodes %s.")
	addLine(status.SoleVoterPartitionIDs, "The only voter of partitions %s has no evidence that its disk is current.")
	addLine(status.OutdatedLogPartitionIDs, "The logs of partitions %s have lost a split or a move.")
	addLine(status.ContradictedPartitionIDs, "A restored disk has given partitions %s two histories.")
	if !needsRecovery(status) {
		return lines
	}
	var downIDs []uint64
	for _, node := range status.Nodes {
		if node.State == admin.StateDown {
			downIDs = append(downIDs, node.ID)
		}
	}
	addLine(downIDs, "Start nodes %s on their data.")
	if len(downIDs) > 0 && status.UnavailablePartitionCount == 0 && status.SystemPartition.IsAvailable {
		return append(lines, "Every partition serves meanwhile. The wait also ends once repair has replaced those nodes, which `telwick node declare-lost ID` starts at once.")
	}
	remedy, risk := "If the wait does not end, `telwick cluster recover` ends it.", "It loses no acknowledged write, unless a disk was restored, cloned or damaged."
	if len(downIDs) > 0 {
		remedy = fmt.Sprintf("If nodes %s will never return, `telwick cluster recover` continues without them.", formatIDs(downIDs))
	}
	if len(status.AtRiskPartitionIDs) > 0 {
		risk = fmt.Sprintf("It can lose acknowledged writes of partitions %s.", formatIDs(status.AtRiskPartitionIDs))
	}
	return append(lines, remedy+" "+risk)
}

// needsRecovery reports whether a partition waits for something other than the nodes that are up, which are about to answer.
func needsRecovery(status *admin.Status) bool {
	isNotUp := func(nodeID uint64) bool {
		return !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
			return node.ID == nodeID && (node.State == admin.StateUp || node.State == admin.StateDraining)
		})
	}
	return len(status.AtRiskPartitionIDs)+len(status.SoleVoterPartitionIDs) > 0 || slices.ContainsFunc(status.AwaitedNodeIDs, isNotUp)
}
