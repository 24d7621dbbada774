package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
)

const heldCopyAdvice = "The destination stays locked. Remove those holds there and repeat the command, or run `telwick cluster unlock` there."

func init() { registerCommand(newCopyCommand) }

func newCopyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "copy --to HOST:PORT,... --checkpoint FILE",
		Short: "Copy the records that another cluster lacks or has with another value",
		Long: `Copy the records that another cluster lacks or has with another value.

The copy locks the destination until it finishes, so that other writes there fail. The same command
resumes it after any interruption, and takes over from a process that still runs. To give it up,
run "telwick cluster unlock" on the destination.

Each further pass needs a new checkpoint. Without --overwrite, it refuses a destination to which
anything but a finished copy from this source has written.

--follow then keeps applying changes, deletions included, and reports its lag. It exits 0 once the
source is read-only and the destination has everything.

--delete first counts the keys that it would remove. It refuses an empty source, and a pass that
would remove more than both 1,000 keys and a tenth of the destination.`,
		Args: cobra.NoArgs,
	}
	flags, control := addJobFlags(command), addWriteJobFlags(command)
	var options copyjob.CopyOptions
	var destinationEndpoints addressList
	command.Flags().Var(&destinationEndpoints, "to", "--listen addresses of any nodes of the destination")
	getDestinationFlags := flags.addSecondClusterFlags(command, "the destination")
	command.Flags().StringVar(&options.CheckpointPath, "checkpoint", "", "`FILE` that records the progress of this pass")
	command.Flags().BoolVar(&options.Delete, "delete", false, "also remove the keys that the source lacks")
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "also copy to a destination that others have written to, and replace their records")
	command.Flags().BoolVar(&options.Follow, "follow", false, "apply changes until the source is read-only; needs --delete unless the destination is empty")
	command.Flags().BoolVar(&options.LockOnly, "lock-only", false, "only lock the destination, which may be read-only; the command without this flag then copies")
	maxDeletes := command.Flags().Int64("max-deletes", 0, "let --delete remove up to `N` keys, in place of its default limit")
	isDryRun := command.Flags().Bool("dry-run", false, "count what a whole pass would change, and change nothing; needs no --checkpoint")
	addWorkersFlag(command, &options.Workers, 0)
	command.Flags().Lookup("workers").Usage += " (default 6 to 32, by the round trip)"
	addRateFlag(command, &control.MaxRate)
	addCheckpointAgeFlag(command, &options.MaxCheckpointAge)
	requireFlags(command, "to")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := control.checkJobID(); err != nil {
			return err
		}
		options.JobID = control.jobID
		if command.Flags().Changed("max-deletes") {
			options.MaxDeletes = maxDeletes
		}
		runCopy, resultFormat := copyjob.Copy, "copied %d records, deleted %d, left %d unchanged\n"
		switch {
		case options.MaxDeletes != nil && (!options.Delete || *maxDeletes < 0):
			return withExitCode(exitInvalid, errors.New("--max-deletes needs --delete, and a value of 0 or more"))
		case *isDryRun && (options.Follow || options.LockOnly):
			return withExitCode(exitInvalid, errors.New("--dry-run excludes --follow and --lock-only"))
		case *isDryRun:
			runCopy, resultFormat = copyjob.PlanCopy, "would copy %d records, delete %d, leave %d unchanged\n"
		case options.CheckpointPath == "":
			return withExitCode(exitInvalid, errors.New("--checkpoint is required"))
		}
		destinationFlags := getDestinationFlags()
		destinationFlags.endpoints = destinationEndpoints
		return flags.useClient(func(source *kvclient.Client) error {
			return destinationFlags.useClient(func(destination *kvclient.Client) error {
				var counts writejob.WriteCounts
				err := control.run(source, func(ctx context.Context, process job.Process) (err error) {
					options.Process, options.JobName = process, control.Name
					counts, err = runCopy(ctx, source, destination, options)
					return err
				})
				if errors.Is(err, job.ErrSuperseded) {
					return withExitCode(exitIncomplete, err)
				}
				if kvclient.IsHeld(err) {
					return fmt.Errorf("%w\n%s", err, heldCopyAdvice)
				}
				if err != nil {
					return classifyJobError(err, resumeAdvice)
				}
				if options.LockOnly {
					_, err = fmt.Fprintln(command.OutOrStdout(), "locked the destination, and copied nothing")
					return err
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), resultFormat, counts.Written, counts.Deleted, counts.Skipped)
				return err
			})
		})
	}
	return command
}
