package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
)

func newClusterMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{Use: "maintenance", Short: "Prepare a zone for the restart of all its nodes"}
	command.AddCommand(newMaintenanceStartCommand(), newMaintenanceStopCommand())
	return command
}

func newMaintenanceStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start --zone ZONE --duration DURATION",
		Short: "Move a zone's leaderships away, and withhold the repair of its nodes",
		Long: `Move a zone's leaderships away, and wait until they have left. Until the maintenance ends, the zone's nodes
are not repaired, no replica is rebalanced, and auto-recover-after starts no recovery.

Repeat the command to change the end. While another zone is in maintenance, it exits 2.
It exits 1 if a partition has no quorum outside the zone, as in a cluster of one zone.
Run "telwick node ok-to-stop --zone ZONE" before you stop the nodes.`,
		Args: cobra.NoArgs,
	}
	zone := command.Flags().String("zone", "", "the --zone of the nodes")
	duration := command.Flags().Duration("duration", 0, "time after which the maintenance ends by itself, such as 1h")
	cobra.CheckErr(command.MarkFlagRequired("zone"))
	cobra.CheckErr(command.MarkFlagRequired("duration"))
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		maintenance, err := client.StartMaintenance(ctx, *zone, *duration)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "zone %s is in maintenance until %s\n", maintenance.Zone, maintenance.EndTime.Format(time.RFC3339))
		return err
	})
}

func newMaintenanceStopCommand() *cobra.Command {
	command := &cobra.Command{Use: "stop", Short: "End the maintenance, so that leaderships return and repair resumes", Args: cobra.NoArgs}
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		if err := client.StopMaintenance(ctx); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "no zone is in maintenance")
		return err
	})
}

func describeMaintenance(status *admin.Status) []string {
	if status.Maintenance == nil {
		return nil
	}
	return []string{fmt.Sprintf("Maintenance: zone %s until %s. Its nodes are not repaired. `telwick cluster maintenance stop` ends it.",
		status.Maintenance.Zone, status.Maintenance.EndTime.Format(time.RFC3339))}
}
