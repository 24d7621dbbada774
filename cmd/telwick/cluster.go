package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/setting"
)

func init() { registerCommand(newClusterCommand) }

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Create, inspect and configure a cluster"}
	command.AddCommand(newClusterInitCommand(), newClusterStatusCommand(), newClusterSetCommand(), newClusterGetCommand(), newClusterCheckCommand())
	command.AddCommand(newClusterRecoverCommand(), newClusterUnlockCommand(), newClusterMaintenanceCommand())
	return command
}

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the cluster on the 3 or more nodes in --endpoints",
		Long:  "Create the cluster on the 3 or more nodes in --endpoints, and wait until it serves.\nA second call changes nothing and exits 1.",
		Args:  cobra.NoArgs,
	}
	partitionCount := command.Flags().Int("partitions", 0, fmt.Sprintf("number of partitions (default %d for each node)", admin.DefaultPartitionsPerNode))
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		if command.Flags().Changed("partitions") && *partitionCount < 1 {
			return withExitCode(exitInvalid, fmt.Errorf("--partitions is %d; it must be positive", *partitionCount))
		}
		if err := client.Init(ctx, *partitionCount); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "the cluster is initialized and serving")
		return err
	})
}

func newClusterStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the nodes and the health of the partitions; needs no quorum", Args: cobra.NoArgs}
	isJSON := addJSONFlag(command)
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), status)
		}
		return printStatus(command.OutOrStdout(), status)
	})
}

func printStatus(output io.Writer, status *admin.Status) error {
	rows := []string{"ID\tADDRESS\tZONE\tSTATE\tREPLICAS\tLEADERS\tSIZE\tDISK FREE\tVERSION"}
	for _, node := range status.Nodes {
		state := node.State
		if state != node.Membership && node.Membership != "active" {
			state += " (" + node.Membership + ")"
		}
		freeSpace := "-"
		if node.DiskTotalBytes > 0 {
			freeSpace = humanize.IBytes(node.DiskFreeBytes)
		}
		rows = append(rows, fmt.Sprintf("%d\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s", node.ID, node.Address, formatFailureDomain(node), state,
			node.ReplicaCount, node.LeaderCount, humanize.IBytes(node.Size), freeSpace, cmp.Or(node.Version, "-")))
	}
	rows = append(rows, "", "Cluster: "+status.ClusterID, "Cluster name: "+status.ClusterName, describeFeatureLevel(status),
		fmt.Sprintf("Partitions: %d (%d unavailable, %d under-replicated, %d moving)",
			status.PartitionCount, status.UnavailablePartitionCount, status.UnderReplicatedPartitionCount, status.MovingPartitionCount),
		describeReplicaCount(status), describeSystemPartition(status.SystemPartition))
	rows = append(rows, describeMaintenance(status)...)
	rows = append(rows, describeWriteAccess(status)...)
	rows = append(rows, describeHolds(status)...)
	rows = append(rows, describeCuts(status)...)
	rows = append(rows, describeDividedTags(status.DividedTags)...)
	if len(status.UnavailablePartitionIDs) > 0 {
		rows = append(rows, "IDs of unavailable partitions: "+formatIDs(status.UnavailablePartitionIDs))
	}
	rows = append(rows, describeWaits(status)...)
	for _, recovery := range status.Recoveries {
		rows = append(rows, describeRecovery(recovery))
	}
	for _, problem := range status.Problems {
		rows = append(rows, "Problem: "+problem.Message)
	}
	return printTable(output, rows)
}

func formatFailureDomain(node admin.NodeStatus) string {
	if node.Rack == "" {
		return cmp.Or(node.Zone, "-")
	}
	return cmp.Or(node.Zone, "-") + "/" + node.Rack
}

// describeFeatureLevel also names what keeps the level below the newest that a node supports.
func describeFeatureLevel(status *admin.Status) string {
	description, newestLevel := fmt.Sprintf("Feature level: %d", status.FeatureLevel), status.FeatureLevel
	for _, node := range status.Nodes {
		if node.State != admin.StateRemoved {
			newestLevel = max(newestLevel, node.SupportedFeatureLevel)
		}
	}
	if newestLevel == status.FeatureLevel {
		return description
	}
	var awaitedIDs []uint64
	for _, node := range status.Nodes {
		if node.State == admin.StateDown || (node.State != admin.StateRemoved && node.SupportedFeatureLevel < newestLevel) {
			awaitedIDs = append(awaitedIDs, node.ID)
		}
	}
	description += fmt.Sprintf(" of %d; max-feature-level is %s", newestLevel, status.MaxFeatureLevel)
	if len(awaitedIDs) > 0 {
		description += "; down or not upgraded: nodes " + formatIDs(awaitedIDs)
	}
	return description
}

func describeReplicaCount(status *admin.Status) string {
	description := fmt.Sprintf("Replicas of each partition: %d", status.ReplicaCount)
	if status.OverReplicatedPartitionCount > 0 {
		description += fmt.Sprintf(" (%d partitions still have more)", status.OverReplicatedPartitionCount)
	}
	return description
}

func describeWriteAccess(status *admin.Status) (rows []string) {
	if status.IsReadOnly {
		rows = append(rows, fmt.Sprintf("Read-only: %d of %d partitions refuse writes. `telwick cluster set read-only off` allows them again.",
			status.ReadOnlyPartitionCount, status.PartitionCount))
	}
	for _, jobName := range slices.Sorted(maps.Keys(status.LockedPartitionCounts)) {
		rows = append(rows, fmt.Sprintf("Locked: the job %q copies to %d of %d partitions, and other writes there fail. "+
			"`telwick cluster unlock` ends an abandoned copy.",
			jobName, status.LockedPartitionCounts[jobName], status.PartitionCount))
	}
	return rows
}

func describeSystemPartition(system admin.SystemStatus) string {
	health := fmt.Sprintf("controller on node %d", system.Leader)
	if !system.IsAvailable {
		health = "unavailable"
	} else if system.IsUnderReplicated {
		health += ", under-replicated"
	}
	return fmt.Sprintf("System partition (ID %d): on nodes %s, %s", system.ID, formatIDs(system.Replicas), health)
}

// listSettingNames returns the completions of a NAME argument.
func listSettingNames() (names []string) {
	for _, definition := range setting.List() {
		names = append(names, definition.Name)
	}
	return names
}

func newClusterSetCommand() *cobra.Command {
	var help strings.Builder
	help.WriteString("Change a setting of the whole cluster.\n\nSettings:")
	for _, definition := range setting.List() {
		fmt.Fprintf(&help, "\n  %-19s %s (default %s)", definition.Name, definition.Description, definition.Default)
	}
	command := &cobra.Command{Use: "set NAME VALUE", Short: "Change a setting", Long: help.String(), Args: cobra.ExactArgs(2), ValidArgs: listSettingNames()}
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, arguments []string) error {
		return client.SetSetting(ctx, arguments[0], arguments[1])
	})
}

func newClusterGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get [NAME]", Short: "Print every setting, or the value of one", Args: cobra.MaximumNArgs(1), ValidArgs: listSettingNames()}
	isJSON := addJSONFlag(command)
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, names []string) error {
		for _, name := range names {
			if _, err := setting.Find(name); err != nil {
				return err
			}
		}
		settings, err := client.GetSettings(ctx)
		if err != nil {
			return err
		}
		if !settings.IsConfirmed {
			command.PrintErrln("warning: the controller has not confirmed these values, so they may lack recent changes")
		}
		values, output := settings.Values, command.OutOrStdout()
		switch {
		case len(names) == 1 && *isJSON:
			return printJSON(output, map[string]string{names[0]: values[names[0]]})
		case len(names) == 1:
			return printTable(output, []string{values[names[0]]})
		case *isJSON:
			return printJSON(output, values)
		}
		var rows []string
		for _, definition := range setting.List() {
			rows = append(rows, definition.Name+"\t"+values[definition.Name])
		}
		return printTable(output, rows)
	})
}

func newClusterCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check",
		Short: "Compare the replicas of every partition",
		Long:  "Compare the checksums of the replicas of every partition.\nIt exits 1 on a difference, and otherwise 3 if some replica could not be compared.",
		Args:  cobra.NoArgs,
	}
	isJSON := addJSONFlag(command)
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		logLimiter := rate.Sometimes{Interval: 5 * time.Second}
		logLimiter.Do(func() {}) // A short check prints no progress.
		report, err := client.CheckCluster(ctx, func(checkedCount, totalCount int) {
			logLimiter.Do(func() { fmt.Fprintf(command.ErrOrStderr(), "checked %d of %d partitions\n", checkedCount, totalCount) })
		})
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			err = printCheckReport(command.OutOrStdout(), report)
		}
		switch {
		case len(report.Differences) > 0:
			return withExitCode(exitNegative, errors.Join(fmt.Errorf("the replicas of %d partitions differ", len(report.Differences)), err))
		case len(report.Incomplete) > 0:
			return withExitCode(exitIncomplete, errors.Join(fmt.Errorf("%d partitions were not fully compared", len(report.Incomplete)), err))
		}
		return err
	})
}

func printCheckReport(output io.Writer, report *admin.CheckReport) error {
	var rows []string
	appendChecks := func(checks []admin.PartitionCheck, verdict string) {
		for _, check := range checks {
			rows = append(rows, strings.TrimSpace(fmt.Sprintf("partition %d %s: %s", check.PartitionID, verdict, check.Failure)))
			for _, replica := range check.Replicas {
				rows = append(rows, fmt.Sprintf("  node %d: %s", replica.NodeID,
					cmp.Or(replica.Failure, fmt.Sprintf("%d records, checksum %s", replica.RecordCount, replica.Checksum))))
			}
			if len(check.MinorityNodeIDs) > 0 {
				rows = append(rows, "  taken out of service and quarantined on nodes "+formatIDs(check.MinorityNodeIDs))
			}
		}
	}
	appendChecks(report.Differences, "differs")
	appendChecks(report.Incomplete, "was not fully compared")
	return printTable(output, append(rows, fmt.Sprintf("checked %d partitions with %d records: %d differ, %d incomplete",
		report.PartitionCount, report.RecordCount, len(report.Differences), len(report.Incomplete))))
}

func describeDividedTags(tags []admin.DividedTag) []string {
	const maxListedTags = 8
	if len(tags) == 0 {
		return nil
	}
	var names []string
	for _, divided := range tags[:min(len(tags), maxListedTags)] {
		names = append(names, strconv.Quote("{"+divided.Tag+"}"))
	}
	if len(tags) > maxListedTags {
		names = append(names, fmt.Sprintf("and %d more that --json lists", len(tags)-maxListedTags))
	}
	return []string{"Tags that span partitions, and so refuse atomic batches: " + strings.Join(names, ", ")}
}
