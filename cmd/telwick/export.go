package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newExportCommand) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --output DIR_OR_URL",
		Short: "Back up every record to a directory or to object storage",
		Long: `Back up every record to a directory or to s3://BUCKET/PREFIX.

The same command resumes an export after any interruption. manifest.json appears last. A
destination that already holds a finished export is refused.

With --base, it stores only what differs from an earlier export, which it then needs for every read.

With --segment, N processes on any hosts write to one destination. The last to finish writes
manifest.json.`,
		Args: cobra.NoArgs,
	}
	flags, control := addJobFlags(command), addControlFlags(command)
	var options job.ExportOptions
	location := command.Flags().String("output", "", "a directory, or s3://BUCKET/PREFIX[?endpoint=URL&region=NAME]")
	command.Flags().StringVar((*string)(&options.Format), "format", string(archive.FormatNative), "native or jsonl")
	baseLocation := command.Flags().String("base", "", "store only the changes since the finished `EXPORT`")
	prefix := command.Flags().String("prefix", "", "export only the keys that start with this")
	addWorkersFlag(command, &options.Workers, 0)
	command.Flags().Lookup("workers").Usage += " (default 2 to 64, by the cluster and the throughput)"
	addRateFlag(command, &control.MaxRate)
	addCheckpointAgeFlag(command, &options.MaxCheckpointAge)
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !options.Format.IsValid() {
			return withExitCode(exitInvalid, fmt.Errorf("--format is %q: expected native or jsonl", options.Format))
		}
		store, err := blob.Open(command.Context(), *location, flags.timeout)
		if err != nil {
			return err
		}
		options.Prefix = []byte(*prefix)
		if *baseLocation != "" {
			options.Base, err = archive.OpenComplete(command.Context(), *baseLocation, flags.timeout)
			if err == nil {
				options.BaseLink, err = options.Base.NewLink(*location)
			}
			if err != nil {
				return fmt.Errorf("--base: %w", err)
			}
		}
		return flags.useClient(func(cluster *kvclient.Client) error {
			var result job.ExportResult
			err := control.run(cluster, func(ctx context.Context, process job.Process) (err error) {
				options.Process = process
				result, err = job.Export(ctx, cluster, store, options)
				return err
			})
			if err != nil {
				return classifyJobError(err, resumeAdvice)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), formatExportResult(result, options.Segment, options.Base != nil))
			return err
		})
	}
	return command
}

func formatExportResult(result job.ExportResult, part segment.Segment, isIncremental bool) string {
	text := fmt.Sprintf("exported %d records", result.RecordCount)
	if isIncremental {
		text += " that the base lacks"
	}
	switch {
	case part.IsWhole():
		return text
	case result.WasFinished:
		text = fmt.Sprintf("segment %s was already exported", part)
	default:
		text += fmt.Sprintf(" of segment %s", part)
	}
	if result.UnfinishedSegmentCount > 0 {
		return fmt.Sprintf("%s; unfinished segments: %d", text, result.UnfinishedSegmentCount)
	}
	return text + "; the export is finished"
}
