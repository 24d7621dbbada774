package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newAuditCommand) }

type auditFlags struct {
	*clientFlags
	control                                 *controlFlags
	holdsPath, baselineLocation, reportPath string
	options                                 auditjob.AuditOptions
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit --holds FILE",
		Short: "Print the keys under legal hold that are missing, changed, rewritten or not enforced",
		Long: `Print the keys under legal hold that the cluster lacks, or that differ from the baseline,
and the listed holds that the cluster does not enforce.

FILE is CSV with a key column, a prefix column or both. A prefix holds every key under it in the
--baseline export. The exit code is 0 without findings, 1 with findings, and 3 if some keys could
not be compared.`,
		Args: cobra.NoArgs,
	}
	flags := &auditFlags{clientFlags: addJobFlags(command), control: addControlFlags(command)}
	addBaseDirectoryFlag(command)
	addTimeFlag(command)
	command.Flags().StringVar(&flags.holdsPath, "holds", "", "CSV `FILE` of held keys and prefixes, or - for standard input")
	command.Flags().StringVar(&flags.baselineLocation, "baseline", "", "`EXPORT` taken when the holds were placed")
	command.Flags().BoolVar(&flags.options.CheckValues, "check-values", true, "with --baseline, also report keys whose value has changed or was written again")
	isEnforcementRequired := command.Flags().Bool("require-enforced", false,
		"make a listed hold that the cluster does not enforce a finding (default true if the cluster or the baseline has any hold)")
	addDialectFlags(command, &flags.options.Dialect)
	command.Flags().BoolVar(&flags.options.AllowForeignBaseline, "allow-foreign-baseline", false,
		"accept a baseline of another cluster, as after a restore or a copy")
	command.Flags().Var((*cutIDValue)(&flags.options.CutID), "cut", "audit the cut with this `ID`, from cut create, and exit 3 if it is lost")
	command.Flags().StringVar(&flags.reportPath, "report", "", "write the evidence to this JSON `FILE`")
	addRateFlag(command, &flags.control.MaxRate)
	addWorkersFlag(command, &flags.options.Workers, auditjob.DefaultAuditWorkers)
	requireFlags(command, "holds")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("require-enforced") {
			flags.options.RequireEnforced = isEnforcementRequired
		}
		return flags.run(command)
	}
	return command
}

func (f *auditFlags) run(command *cobra.Command) error {
	if err := emptyEarlierReport(f.reportPath, f.holdsPath); err != nil {
		return withExitCode(exitInvalid, err)
	}
	if err := refuseTimeFlag(command, "there is no --baseline"); err != nil && f.baselineLocation == "" {
		return err
	}
	holds := command.InOrStdin()
	if f.holdsPath != "-" {
		file, err := os.Open(f.holdsPath)
		if err != nil {
			return withExitCode(exitInvalid, err)
		}
		defer file.Close()
		holds = file
	}
	if f.baselineLocation == "" && !command.Flags().Changed("check-values") {
		f.options.CheckValues = false
	}
	output := command.OutOrStdout()
	var destination *reportFile
	if f.reportPath != "" {
		var err error
		destination, err = createReportFile(f.reportPath, f.holdsPath, getKeyFlags(command).identityPaths)
		if err != nil {
			return withExitCode(exitInvalid, err)
		}
		defer destination.close()
		output = io.MultiWriter(destination.findings, output)
	}
	report, err := f.audit(command, holds, output)
	if report != nil && destination != nil {
		err = errors.Join(err, destination.write(report))
	}
	if err != nil {
		return classifyJobError(err, "The audit is incomplete: keys without a finding may not have been compared.")
	}
	summary := fmt.Sprintf("holds: %d, keys checked: %d, findings: %d", report.HoldCount, report.Totals.Checked, report.CountFindings())
	if count := report.Totals.Checked - report.Totals.Missing - report.Totals.ValuesCompared; report.CheckValues && count > 0 {
		summary += fmt.Sprintf(", values not compared because the baseline lacks the key: %d", count)
	}
	if report.CheckValues && !report.CheckVersions {
		summary += ", rewrites not checked because the baseline is of another cluster"
	}
	if report.NotEnforcedCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "not_enforced: the cluster does not enforce %d of the listed holds; `telwick hold add --file` adds them\n", report.NotEnforcedCount)
	}
	if report.CountFindings() > 0 {
		return withExitCode(exitNegative, errors.New(summary))
	}
	fmt.Fprintln(command.ErrOrStderr(), summary)
	return nil
}

func (f *auditFlags) audit(command *cobra.Command, holds io.Reader, output io.Writer) (report *auditjob.AuditReport, err error) {
	if f.baselineLocation != "" {
		f.options.Baseline, err = openExport(command, archive.OpenComplete, f.baselineLocation, f.timeout)
		if err != nil {
			return nil, fmt.Errorf("baseline: %w", err)
		}
	}
	err = f.useClient(func(cluster *kvclient.Client) error {
		return f.control.run(cluster, func(ctx context.Context, process job.Process) (err error) {
			f.options.Process = process
			report, err = auditjob.Audit(ctx, cluster, holds, output, f.options)
			return err
		})
	})
	return report, err
}
