package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
)

func init() { registerCommand(newNodeCommand) }

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Remove nodes from a cluster"}
	command.AddCommand(newNodeDecommissionCommand(), newNodeDeclareLostCommand())
	return command
}

func newNodeDecommissionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "decommission ID",
		Short: "Move every replica off a node",
		Long:  "Move every replica off a node, and wait until it holds none.\nThe cluster continues if the command is interrupted; run it again to wait.",
	}
	return setIDAction(command, func(ctx context.Context, client *admin.Client, nodeID uint64) error {
		err := client.Decommission(ctx, nodeID, func(replicaCount int) {
			fmt.Fprintf(command.ErrOrStderr(), "node %d holds %d replicas\n", nodeID, replicaCount)
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "node %d is decommissioned and can be stopped\n", nodeID)
		return err
	})
}

func newNodeDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "declare-lost ID",
		Short: "State that a down node will never return",
		Long: `State that a down node will never return, so that partitions stop waiting for it
and are repaired at once. It needs no quorum, and cannot be undone: if the node
does return, it sets its data aside and joins as a new node.`,
	}
	return setIDAction(command, func(ctx context.Context, client *admin.Client, nodeID uint64) error {
		if err := client.DeclareLost(ctx, nodeID); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "node %d is declared lost\n", nodeID)
		return err
	})
}
