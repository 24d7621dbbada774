package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/verifyjob"
)

func init() { registerCommand(newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify EXPORT",
		Short: "Check an export offline, and print its record count",
		Long: `Check the checksums, the order and the coverage of an export, and print its record count.

An incremental export is checked with its whole chain.
It needs no cluster. It exits 1 after naming each missing interval and damaged file.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addOfflineFlags(command)
	addTimeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return verifyExport(command, arguments[0], flags.timeout)
	}
	return command
}

func verifyExport(command *cobra.Command, location string, timeout time.Duration) error {
	export, err := openExport(command, archive.Open, location, timeout)
	if errors.Is(err, archive.ErrCorrupt) {
		return withExitCode(exitNegative, err)
	} else if err != nil {
		return err
	}
	recordCount, problems, err := verifyjob.Verify(command.Context(), export, command.ErrOrStderr())
	if err != nil {
		return classifyJobError(err, "")
	}
	if len(problems) > 0 {
		return withExitCode(exitNegative, fmt.Errorf("verification failed:\n%w", errors.Join(problems...)))
	}
	if len(export.Prefix) > 0 {
		command.PrintErrln(export.DescribePrefix())
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), recordCount)
	return err
}
