package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newAuditCommand) }

type auditFlags struct {
	*clientFlags
	control                                 *controlFlags
	holdsPath, baselineLocation, reportPath string
	options                                 job.AuditOptions
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit --holds FILE",
		Short: "Print the keys under legal hold that the cluster lacks",
		Long: `Print the keys under legal hold that the cluster lacks.

FILE is CSV with a key column, a prefix column or both. A prefix holds every key under it in the
--baseline export. The exit code is 0 without findings, 1 with findings, and 3 if some keys could
not be compared.`,
		Args: cobra.NoArgs,
	}
	flags := &auditFlags{clientFlags: addJobFlags(command), control: addControlFlags(command)}
	command.Flags().StringVar(&flags.holdsPath, "holds", "", "CSV `FILE` of held keys and prefixes, or - for standard input")
	command.Flags().StringVar(&flags.baselineLocation, "baseline", "", "`EXPORT` taken when the holds were placed")
	command.Flags().BoolVar(&flags.options.CheckValues, "check-values", false, "also report values that differ from the baseline")
	command.Flags().BoolVar(&flags.options.AllowForeignBaseline, "allow-foreign-baseline", false, "accept a baseline of another cluster, as after a restore or a copy")
	command.Flags().StringVar(&flags.reportPath, "report", "", "write the evidence to this JSON `FILE`")
	addRateFlag(command, &flags.control.MaxRate)
	addWorkersFlag(command, &flags.options.Workers, job.DefaultAuditWorkers)
	requireFlags(command, "holds")
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.run(command) }
	return command
}

func (f *auditFlags) run(command *cobra.Command) error {
	holds := command.InOrStdin()
	if f.holdsPath != "-" {
		file, err := os.Open(f.holdsPath)
		if err != nil {
			return withExitCode(exitInvalid, err)
		}
		defer file.Close()
		holds = file
	}
	reportFile, err := f.createReportFile()
	if err != nil {
		return withExitCode(exitInvalid, err)
	}
	defer reportFile.Close()
	report, err := f.audit(command, holds)
	if report != nil && reportFile != nil {
		err = errors.Join(err, report.WriteJSON(reportFile), reportFile.Close())
	}
	if err != nil {
		return classifyJobError(err, "The audit is incomplete: keys without a finding may not have been compared.")
	}
	summary := fmt.Sprintf("holds: %d, keys checked: %d, findings: %d", report.HoldCount, report.Totals.Checked, report.CountFindings())
	if count := report.Totals.Checked - report.Totals.Missing - report.Totals.ValuesCompared; report.CheckValues && count > 0 {
		summary += fmt.Sprintf(", values not compared because the baseline lacks the key: %d", count)
	}
	if report.CountFindings() > 0 {
		return withExitCode(exitNegative, errors.New(summary))
	}
	fmt.Fprintln(command.ErrOrStderr(), summary)
	return nil
}

// createReportFile empties the report first, so that an earlier one cannot pass for this audit's.
// It returns nil without --report.
func (f *auditFlags) createReportFile() (*os.File, error) {
	if f.reportPath == "" {
		return nil, nil
	}
	reportInfo, _ := os.Stat(f.reportPath)
	if holdsInfo, _ := os.Stat(f.holdsPath); os.SameFile(reportInfo, holdsInfo) {
		return nil, errors.New("--report and --holds name the same file")
	}
	if archive.IsReservedName(filepath.Base(f.reportPath)) || (reportInfo != nil && reportInfo.Mode().IsRegular() && isHoldsFile(f.reportPath)) {
		return nil, fmt.Errorf("--report %s names a holds file or a file of an export", f.reportPath)
	}
	return os.Create(f.reportPath)
}

func isHoldsFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = textfile.ReadHolds(file)
	return err == nil
}

func (f *auditFlags) audit(command *cobra.Command, holds io.Reader) (report *job.AuditReport, err error) {
	if f.baselineLocation != "" {
		if f.options.Baseline, err = archive.OpenComplete(command.Context(), f.baselineLocation, f.timeout); err != nil {
			return nil, fmt.Errorf("baseline: %w", err)
		}
	}
	err = f.useClient(func(cluster *kvclient.Client) error {
		return f.control.run(cluster, func(ctx context.Context, process job.Process) (err error) {
			f.options.Process = process
			report, err = job.Audit(ctx, cluster, holds, command.OutOrStdout(), f.options)
			return err
		})
	})
	return report, err
}
