package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
)

func newNodeDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "declare-lost ID",
		Short: "State that a down node will never return",
		Long: `State that a down node will never return, so that its partitions are repaired at
once. It cannot be undone: if the node does return, it quarantines its data and
joins as a new node. It is refused while any node reaches that node and, without
--force, while one of its partitions or the system partition needs it.`,
	}
	isForced := command.Flags().Bool("force", false, "continue even if acknowledged writes may be lost; recorded as a recovery")
	return setIDAction(command, func(ctx context.Context, client *admin.Client, nodeID uint64) (err error) {
		isProvisional := false
		if *isForced {
			isProvisional, err = client.ForceLoss(ctx, nodeID)
		} else {
			err = client.DeclareLost(ctx, nodeID)
		}
		if err != nil {
			return withExitCode(max(getExitCode(err), exitInvalid), err) // A refusal is not a negative result.
		}
		lines := []string{fmt.Sprintf("node %d is declared lost", nodeID)}
		if otherNode := client.DescribeOtherNodeAtAddress(ctx, nodeID); otherNode != "" {
			lines = append(lines, fmt.Sprintf("Note that %s. That node is not declared lost.", otherNode))
		}
		if *isForced {
			lines = append(lines, "Acknowledged writes that no remaining replica holds may be lost. `telwick cluster status` lists this as a recovery.")
		}
		if isProvisional {
			lines = append(lines, "No majority of the system partition answers, so the loss is provisional: it permits `telwick partition recover`, and is withdrawn if the node answers first.")
		}
		return printTable(command.OutOrStdout(), lines)
	})
}

func describeRecovery(recovery loss.Recovery) string {
	var action string
	switch recovery.Kind {
	case loss.KindForcedLoss:
		action = fmt.Sprintf("node %d was declared lost with --force", recovery.NodeID)
	case loss.KindSystemPartition:
		action = "the system partition was rebuilt"
	case loss.KindPartition:
		action = fmt.Sprintf("the positions from %s to %s were rebuilt from one replica", recovery.Start.Token(), recovery.End.Token())
	}
	return fmt.Sprintf("Recovery at %s: %s", recovery.Time.Format(time.RFC3339), action)
}
