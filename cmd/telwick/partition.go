package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
)

func init() { registerCommand(newPartitionCommand) }

func newPartitionCommand() *cobra.Command {
	command := &cobra.Command{Use: "partition", Short: "List, split and move partitions"}
	command.AddCommand(newPartitionListCommand(), newPartitionLocateCommand(), newPartitionSplitCommand(), newPartitionMoveCommand(),
		newPartitionTransferLeaderCommand(), newPartitionRecoverCommand())
	return command
}

func newPartitionListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the data partitions in position order", Args: cobra.NoArgs}
	isJSON := addJSONFlag(command)
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		partitions, err := client.ListPartitions(ctx)
		if err != nil {
			return err
		}
		return printPartitions(command.OutOrStdout(), *isJSON, partitions)
	})
}

func newPartitionLocateCommand() *cobra.Command {
	command := &cobra.Command{Use: "locate KEY", Short: "Show the partition that owns a key", Args: cobra.ExactArgs(1)}
	isJSON := addJSONFlag(command)
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, arguments []string) error {
		partition, err := client.LocatePartition(ctx, []byte(arguments[0]))
		if err != nil {
			return err
		}
		return printPartition(command.OutOrStdout(), *isJSON, partition)
	})
}

func newPartitionSplitCommand() *cobra.Command {
	command := &cobra.Command{Use: "split ID", Short: "Split a partition near its median, and show both halves"}
	isJSON := addJSONFlag(command)
	return setIDAction(command, func(ctx context.Context, client *admin.Client, partitionID uint64) error {
		halves, err := client.SplitPartition(ctx, partitionID)
		if err != nil {
			return err
		}
		return printPartitions(command.OutOrStdout(), *isJSON, halves)
	})
}

// addNodeFlag adds a required flag that holds a node ID.
func addNodeFlag(command *cobra.Command, name, usage string) *uint64 {
	nodeID := command.Flags().Uint64(name, 0, usage)
	requireFlags(command, name)
	return nodeID
}

func newPartitionMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move ID --from NODE --to NODE",
		Short: "Move one replica of a partition to another node",
		Long:  "Move one replica of a partition to another node, and wait until it is done.\nThe balancer then leaves the partition alone for a minute.",
	}
	isJSON := addJSONFlag(command)
	fromNodeID := addNodeFlag(command, "from", "ID of the node that gives up its replica")
	toNodeID := addNodeFlag(command, "to", "ID of the node that receives the replica")
	return setIDAction(command, func(ctx context.Context, client *admin.Client, partitionID uint64) error {
		partition, err := client.MovePartition(ctx, partitionID, *fromNodeID, *toNodeID)
		if err != nil {
			return err
		}
		return printPartition(command.OutOrStdout(), *isJSON, partition)
	})
}

func newPartitionTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{Use: "transfer-leader ID --to NODE", Short: "Make another replica the leader of a partition"}
	toNodeID := addNodeFlag(command, "to", "ID of a node that has a replica")
	return setIDAction(command, func(ctx context.Context, client *admin.Client, partitionID uint64) error {
		return client.TransferLeader(ctx, partitionID, *toNodeID)
	})
}

func newPartitionRecoverCommand() *cobra.Command {
	return &cobra.Command{
		Use: "recover", Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return withExitCode(exitInvalid, errors.New("`partition recover` was removed: `telwick cluster recover` rebuilds every partition that needs it"))
		},
	}
}

func printPartition(output io.Writer, isJSON bool, partition admin.Partition) error {
	if isJSON {
		return printJSON(output, partition)
	}
	return printPartitions(output, false, []admin.Partition{partition})
}

func printPartitions(output io.Writer, isJSON bool, partitions []admin.Partition) error {
	if isJSON {
		return printJSON(output, partitions)
	}
	rows := []string{"ID\tSTART\tEND\tEPOCH\tLEADER\tREPLICAS\tSIZE"}
	for _, p := range partitions {
		leader, replicas := "-", formatIDs(p.Replicas)
		if p.Leader != 0 {
			leader = strconv.FormatUint(p.Leader, 10)
		}
		if p.Move != nil {
			replicas += " (moving)"
		}
		rows = append(rows, fmt.Sprintf("%d\t%s\t%s\t%d\t%s\t%s\t%s", p.ID, p.Start.Token(), p.End.Token(), p.Epoch, leader, replicas, humanize.IBytes(p.Size)))
	}
	return printTable(output, rows)
}
