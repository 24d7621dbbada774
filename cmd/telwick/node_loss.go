package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
)

func newNodeDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "declare-lost ID",
		Short: "State that a down node will never return",
		Long: `State that a down node will never return, so that its partitions are repaired at
once. It cannot be undone: if the node does return, it quarantines its data and
joins as a new node. It is refused while any node reaches that node, and while one
of its partitions or the system partition needs it. See "telwick cluster recover".`,
	}
	isForced := command.Flags().Bool("force", false, "removed")
	_ = command.Flags().MarkHidden("force") // The flag exists.
	return setIDAction(command, func(ctx context.Context, client *admin.Client, nodeID uint64) error {
		if *isForced {
			return withExitCode(exitInvalid, errors.New("--force was removed: `telwick cluster recover` continues without every node that does not answer"))
		}
		if err := client.DeclareLost(ctx, nodeID); err != nil {
			return withExitCode(max(getExitCode(err), exitInvalid), err) // A refusal is not a negative result.
		}
		lines := []string{fmt.Sprintf("node %d is declared lost", nodeID)}
		if otherNode := client.DescribeOtherNodeAtAddress(ctx, nodeID); otherNode != "" {
			lines = append(lines, fmt.Sprintf("Note that %s. That node is not declared lost.", otherNode))
		}
		return printTable(command.OutOrStdout(), lines)
	})
}
