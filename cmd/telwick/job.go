package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/jobregistry"
)

func init() { registerCommand(newJobCommand) }

func newJobCommand() *cobra.Command {
	command := &cobra.Command{Use: "job", Short: "List, cancel and limit the running jobs"}
	command.AddCommand(newJobListCommand(), newJobCancelCommand(), newJobSetRateCommand())
	return command
}

func newJobListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the running jobs, with their progress and rate", Args: cobra.NoArgs}
	isJSON := addJSONFlag(command)
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		jobs, err := client.ListJobs(ctx)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), jobs)
		}
		rows := []string{"ID\tNAME\tKIND\tPROCESSES\tPROGRESS\tRECORDS/S\tMAX RATE\tLAG"}
		for _, job := range jobs {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d/%d\t%.1f%%\t%.0f\t%s\t%s", job.ID, cmp.Or(job.Name, "-"), job.Kind,
				job.ProcessCount, job.SegmentCount, 100*job.Progress, job.RecordsPerSecond, formatMaxRate(job.MaxRate), formatLag(job)))
		}
		return printTable(command.OutOrStdout(), rows)
	})
}

func formatLag(job jobregistry.Job) string {
	switch {
	case job.LagSeconds == nil:
		return "-"
	case job.IsStalled:
		return fmt.Sprintf("%.1f s, stalled", *job.LagSeconds)
	}
	return fmt.Sprintf("%.1f s", *job.LagSeconds)
}

func formatMaxRate(maxRate float64) string {
	if maxRate == 0 {
		return "unlimited"
	}
	return strconv.FormatFloat(maxRate, 'f', -1, 64)
}

func newJobCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel ID",
		Short: "Stop every process of a job",
		Long:  "Stop every process of a job. Each saves its checkpoint and exits 3, and its command resumes it.",
		Args:  cobra.ExactArgs(1),
	}
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, arguments []string) error {
		if err := client.CancelJob(ctx, arguments[0]); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "job %s is cancelled\n", arguments[0])
		return err
	})
}

func newJobSetRateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-rate ID RECORDS_PER_SECOND",
		Short: "Replace the --max-rate of a running job",
		Long:  "Replace the --max-rate of a running job. Its segments share the rate equally, and 0 removes the limit.",
		Args:  cobra.ExactArgs(2),
	}
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, arguments []string) error {
		var maxRate rateValue
		if err := maxRate.Set(arguments[1]); err != nil {
			return withExitCode(exitInvalid, fmt.Errorf("invalid rate %q: %w", arguments[1], err))
		}
		if err := client.SetJobRate(ctx, arguments[0], float64(maxRate)); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "the rate of job %s is %s\n", arguments[0], formatMaxRate(float64(maxRate)))
		return err
	})
}
