package main

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
)

// describeWaits returns what fenced replicas wait for, and then the remedies in order of their risk.
func describeWaits(status *admin.Status) (lines []string) {
	var downIDs, forcedIDs []uint64
	for _, nodeID := range status.AwaitedNodeIDs {
		isForced := slices.ContainsFunc(status.Recoveries, func(recovery loss.Recovery) bool { return recovery.NodeID == nodeID })
		isUp := slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
			return node.ID == nodeID && (node.State == admin.StateUp || node.State == admin.StateDraining)
		})
		if isForced {
			forcedIDs = append(forcedIDs, nodeID)
		} else if !isUp {
			downIDs = append(downIDs, nodeID)
		}
	}
	addLine := func(ids []uint64, format string) {
		if len(ids) > 0 {
			lines = append(lines, fmt.Sprintf(format, formatIDs(ids)))
		}
	}
	addLine(status.AwaitedNodeIDs, "Recovering replicas wait for nodes %s.")
	addLine(downIDs, "Start nodes %s on their data.")
	addLine(status.SoleVoterPartitionIDs, "The only voter of partitions %s has no evidence that its disk is current. Start every node that is down.")
	addLine(status.TrustDiskNodeIDs, "If the disks of nodes %s were not restored or cloned, restart those nodes with --trust-disk. That loses no write.")
	addLine(downIDs, "If nodes %s will never return, `telwick node declare-lost ID --force` continues without them, and can lose acknowledged writes.")
	addLine(forcedIDs, "Nodes %s were declared lost. "+
		"A partition that has lost a majority needs `telwick partition recover`, which can lose acknowledged writes.")
	addLine(status.SoleVoterPartitionIDs,
		"As a last resort, `telwick partition recover` continues partitions %s from that disk, and can lose acknowledged writes.")
	addLine(status.OutdatedLogPartitionIDs, "The logs of partitions %s have lost a split or a move. "+
		"Start every node that has data. They then need `telwick partition recover`, which can lose acknowledged writes.")
	addLine(status.ContradictedPartitionIDs, "A restored disk has given partitions %s two histories, and their quarantined replicas cannot be rebuilt. "+
		"Start every node that has data. If this line stays, they need `telwick partition recover`, which can lose acknowledged writes.")
	return lines
}
