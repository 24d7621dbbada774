package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
)

func init() { registerCommand(newNodeCommand) }

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Stop and remove nodes safely"}
	command.AddCommand(newNodeOKToStopCommand(), newNodeDecommissionCommand(), newNodeRecommissionCommand(), newNodeDeclareLostCommand())
	return command
}

func newNodeOKToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ok-to-stop {ID... | --zone ZONE}",
		Short: "Check that every partition stays available without some nodes",
		Long:  "Exit 0 if every partition keeps a caught-up quorum without the nodes.\nOtherwise list the partitions that do not, and exit 1. It needs no quorum, and reserves nothing.",
	}
	zone := command.Flags().String("zone", "", "check all nodes of this zone, in addition to any IDs")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *zone != "" {
			return nil
		}
		return cobra.MinimumNArgs(1)(command, arguments)
	}
	return setIDsAction(command, func(ctx context.Context, client *admin.Client, nodeIDs []uint64) error {
		if *zone != "" {
			zoneNodeIDs, err := client.ListZoneNodeIDs(ctx, *zone)
			if err != nil {
				return err
			}
			nodeIDs = slices.Compact(slices.Sorted(slices.Values(append(nodeIDs, zoneNodeIDs...))))
		}
		risks, err := client.CheckStop(ctx, nodeIDs)
		if err != nil {
			return err
		}
		if len(risks) == 0 {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s can be stopped\n", health.FormatNodeIDs(nodeIDs))
			return err
		}
		var rows []string
		for _, risk := range risks {
			row := fmt.Sprintf("partition %d: voters on nodes %s; caught up and staying: %s",
				risk.PartitionID, formatIDs(risk.VoterNodeIDs), cmp.Or(formatIDs(risk.RemainingNodeIDs), "none"))
			if len(risk.MinorityNodeIDs) > 0 {
				row += "; would not reach half of the cluster: " + formatIDs(risk.MinorityNodeIDs)
			}
			rows = append(rows, row)
		}
		refusal := fmt.Errorf("%d partitions have no caught-up quorum without %s", len(risks), health.FormatNodeIDs(nodeIDs))
		return withExitCode(exitNegative, errors.Join(refusal, printTable(command.OutOrStdout(), rows)))
	})
}

func newNodeDecommissionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "decommission ID",
		Short: "Move every replica off a node",
		Long:  "Move every replica off a node, and wait until it has erased its values.\nThe cluster continues if the command is interrupted; run it again to wait.",
	}
	return setIDAction(command, func(ctx context.Context, client *admin.Client, nodeID uint64) error {
		err := client.Decommission(ctx, nodeID, func(replicaCount int) {
			fmt.Fprintf(command.ErrOrStderr(), "node %d holds %d replicas\n", nodeID, replicaCount)
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "node %d is decommissioned and can be stopped\n", nodeID)
		command.PrintErrln("Then delete its data directory: quarantined data, and that of a node that was declared lost, is not erased.")
		return err
	})
}

func newNodeRecommissionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recommission ID",
		Short: "Cancel a decommission",
		Long:  "Cancel a decommission, also a finished one if the node still runs.\nThe balancer then moves replicas back to the node.",
	}
	return setIDAction(command, func(ctx context.Context, client *admin.Client, nodeID uint64) error {
		if err := client.Recommission(ctx, nodeID); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "node %d is active\n", nodeID)
		return err
	})
}
