package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/salvage"
	"github.com/telwick/telwick/internal/server"
)

func init() { registerCommand(newSalvageCommand) }

func newSalvageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage --data-dir DIR --output EXPORT",
		Short: "Write the records in a stopped node's directory as a partial export",
		Long: `Write the records and legal holds in a stopped node's data directory, or in a quarantine directory, as a
partial export for "telwick import --allow-partial". It needs no cluster, and does not change DIR.

It includes the writes that are only in the Raft log, even the last ones, which may not have been
acknowledged. It skips and names what is unreadable, and exits 1 if it finds neither a record nor a hold.`,
		Args: cobra.NoArgs,
	}
	directory := command.Flags().String("data-dir", "", "a data directory, or a set-aside-* directory in one")
	location := command.Flags().String("output", "", "a new directory outside DIR, or s3://BUCKET/PREFIX")
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to retry a request to object storage")
	addEncryptionFlags(command)
	requireFlags(command, "data-dir", "output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *directory == "" {
			return withExitCode(exitInvalid, errors.New("--data-dir is empty"))
		}
		state, err := server.OpenOfflineState(*directory)
		if err != nil {
			return withExitCode(exitInvalid, fmt.Errorf("--data-dir: %w", err))
		}
		defer state.Close()
		output, err := openOutput(command, *location, *timeout, nil)
		if err != nil {
			return err
		}
		if !blob.IsURL(output.String()) && isInsideDirectory(output.String(), *directory) {
			return withExitCode(exitInvalid, fmt.Errorf("--output %s is inside --data-dir", output))
		}
		return salvageState(command, state, output)
	}
	return command
}

// isInsideDirectory reports whether path, which need not exist, is at or under directory.
func isInsideDirectory(path, directory string) bool {
	expected, statErr := os.Stat(directory)
	path, err := filepath.Abs(path)
	for ; errors.Join(statErr, err) == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		if actual, err := os.Stat(path); err == nil && os.SameFile(expected, actual) {
			return true
		}
	}
	return false
}

func salvageState(command *cobra.Command, state *server.OfflineState, output blob.Store) error {
	for _, path := range state.QuarantinePaths {
		command.PrintErrf("not included: %s\n", path)
	}
	result, err := salvage.Run(command.Context(), output, salvage.Options{
		StoreDirectory: state.StoreDirectory, LogDirectory: state.LogDirectory, LostWritesPath: state.LostWritesPath, IsSystemKey: controller.IsSystemKey,
		OnProblem: func(problem error) { command.PrintErrf("problem: %v\n", problem) },
	})
	if err != nil {
		return classifyJobError(err, "Run it again with a new --output.")
	}
	if result.RecordCount+result.HoldCount == 0 {
		return withExitCode(exitNegative, errors.New("the directory holds no readable record"))
	}
	holdSummary := ""
	if result.HoldCount > 0 {
		holdSummary = fmt.Sprintf(" and %d legal holds", result.HoldCount)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "salvaged %d records%s; %d problems\n", result.RecordCount, holdSummary, result.ProblemCount)
	return err
}
