package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newCopyCommand) }

func newCopyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "copy --to HOST:PORT,... --checkpoint FILE",
		Short: "Copy the records that another cluster lacks or has with another value",
		Long: `Copy the records that another cluster lacks or has with another value.

The same command resumes a copy after any interruption. A finished checkpoint is refused, so each
further pass needs a new one.`,
		Args: cobra.NoArgs,
	}
	flags := addJobFlags(command)
	var options job.CopyOptions
	var destinationEndpoints addressList
	command.Flags().Var(&destinationEndpoints, "to", "--listen addresses of any nodes of the destination")
	destinationCertsDirectory := command.Flags().String("to-certs-dir", "", "certificates for the destination (default --certs-dir)")
	command.Flags().StringVar(&options.CheckpointPath, "checkpoint", "", "`FILE` that records the progress of this pass")
	command.Flags().BoolVar(&options.Delete, "delete", false, "also remove the keys that the source lacks")
	addWorkersFlag(command, &options.Workers, 0)
	command.Flags().Lookup("workers").Usage += " (default 6 to 32, by the round trip)"
	addRateFlag(command, &options.MaxRate)
	addCheckpointAgeFlag(command, &options.MaxCheckpointAge)
	requireFlags(command, "to", "checkpoint")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.CheckpointPath == "" {
			return withExitCode(exitInvalid, errors.New("--checkpoint is empty"))
		}
		destinationFlags := flags.withCertsDirectory(*destinationCertsDirectory)
		destinationFlags.endpoints, options.Progress = destinationEndpoints, command.ErrOrStderr()
		return flags.useClient(func(source *kvclient.Client) error {
			return destinationFlags.useClient(func(destination *kvclient.Client) error {
				counts, err := job.Copy(command.Context(), source, destination, options)
				if err != nil {
					return classifyJobError(err, resumeAdvice)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "copied %d records, deleted %d, left %d unchanged\n", counts.Written, counts.Deleted, counts.Skipped)
				return err
			})
		})
	}
	return command
}
