package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newExportCommand) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --output DIR_OR_URL",
		Short: "Back up every record to a directory or to object storage",
		Long: `Back up every record to a directory or to s3://BUCKET/PREFIX.

The export is a cut: a state that the cluster had between the first start and the end. If the cut is
lost, or the disks have no room for it, the export continues, and brings itself up to a later one.

The same command resumes an export after any interruption. manifest.json appears last. A
destination that already holds a finished export is refused.

With --base, it stores only what differs from an earlier export, which it then needs for every read.

With --segment, N processes on any hosts write to one destination. Each exits 0 only once
manifest.json exists, and exits 3 if another shows no sign of life for --timeout.

With --follow, it appends the changes since --base up to a new cut every 5 s, until it is interrupted. The same
command resumes after any absence, and --at on import, verify, diff and audit reads any recorded time.
While no cut can be made it goes on, and reading those states needs --allow-inconsistent.`,
		Args: cobra.NoArgs,
	}
	flags, control := addJobFlags(command), addControlFlags(command)
	addBaseDirectoryFlag(command)
	addEncryptionFlags(command)
	var options exportjob.ExportOptions
	location := command.Flags().String("output", "", "a directory, or s3://BUCKET/PREFIX[?endpoint=URL&region=NAME]")
	command.Flags().StringVar((*string)(&options.Format), "format", string(archive.FormatNative), "native or jsonl")
	baseLocation := command.Flags().String("base", "", "store only the changes since the finished `EXPORT`")
	isFollowing := command.Flags().Bool("follow", false, "continuous backup: keep appending the changes since --base, until interrupted")
	prefix := command.Flags().String("prefix", "", "export only the keys that start with this")
	command.Flags().Var((*cutIDValue)(&options.CutID), "cut", "export the cut with this `ID`, from cut create, and exit 3 if it is lost")
	command.Flags().BoolVar(&options.AllowInconsistent, "allow-inconsistent", false, "use no cut: a record that moves between keys meanwhile can be missing")
	command.Flags().BoolVar(&options.AllowEmpty, "allow-empty", false, "finish the export even if it has no record")
	command.Flags().BoolVar(&options.NoWait, "no-wait", false, "for segments that run one after another: each but the last exits 0 after its own pass")
	addWorkersFlag(command, &options.Workers, 0)
	command.Flags().Lookup("workers").Usage += " (default 2 to 64, by the cluster and the throughput)"
	addRateFlag(command, &control.MaxRate)
	addCheckpointAgeFlag(command, &options.MaxCheckpointAge)
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !options.Format.IsValid() {
			return withExitCode(exitInvalid, fmt.Errorf("--format is %q: expected native or jsonl", options.Format))
		}
		if *isFollowing && *baseLocation == "" {
			return withExitCode(exitInvalid, errors.New("--follow needs --base: take an export first, and name it"))
		}
		if options.CutID != "" && (*isFollowing || options.AllowInconsistent) {
			return withExitCode(exitInvalid, errors.New("--cut excludes --follow and --allow-inconsistent"))
		}
		store, err := openOutput(command, *location, flags.timeout, nil)
		if err != nil {
			return err
		}
		options.Prefix, options.SilenceTimeout = []byte(*prefix), flags.timeout
		if *baseLocation != "" {
			options.Base, err = openBase(command, archive.OpenComplete, *baseLocation, flags.timeout)
			if err == nil {
				options.BaseLink, err = options.Base.NewLink(*location)
			}
			if err != nil {
				return fmt.Errorf("--base: %w", err)
			}
			// A base may be read-only. A prune then relies on its listings, or adds the reference itself.
			if err := options.Base.AddDependent(command.Context(), *location); err != nil {
				command.PrintErrf("cannot record in %s that this export needs it: %v\n", options.Base.Store, err)
			}
			options.CheckBaseLink = func(link archive.BaseLink) error {
				if _, err := openBase(command, link.OpenBase, *location, flags.timeout); err != nil {
					return fmt.Errorf("open the chain as a restore would: %w", err)
				}
				return nil
			}
		}
		return flags.useClient(func(cluster *kvclient.Client) error {
			var result exportjob.ExportResult
			err := control.run(cluster, func(ctx context.Context, process job.Process) (err error) {
				options.Process = process
				if *isFollowing {
					return exportjob.FollowExport(ctx, cluster, store, options)
				}
				result, err = exportjob.Export(ctx, cluster, store, options)
				return err
			})
			if errors.Is(err, exportjob.ErrEmptyExport) {
				err = fmt.Errorf("%w, so %s has no %s: check --endpoints and --prefix, or give --allow-empty", err, store, archive.ManifestName)
				return withExitCode(exitNegative, err)
			}
			if options.CutID != "" && errors.Is(err, kvclient.ErrCutLost) {
				return classifyJobError(err, "This export cannot be completed: start one with a new --output, and with another --cut or none.")
			}
			if err != nil {
				return classifyJobError(err, resumeAdvice)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), formatExportResult(result, options.Segment))
			return err
		})
	}
	return command
}

func formatExportResult(result exportjob.ExportResult, part segment.Segment) string {
	if part.IsWhole() {
		return "exported " + formatExportCounts(result.Whole, "")
	}
	text := fmt.Sprintf("segment %s was already exported", part)
	if result.Pass != nil {
		text = "exported " + formatExportCounts(result.Pass, fmt.Sprintf(" of segment %s", part))
	}
	switch {
	case result.UnfinishedSegmentCount > 0:
		return fmt.Sprintf("%s; unfinished segments: %d", text, result.UnfinishedSegmentCount)
	case result.Whole != nil:
		return fmt.Sprintf("%s; the export is finished, with %s", text, formatExportCounts(result.Whole, ""))
	}
	return text + "; the export is finished"
}

func formatExportCounts(manifest *archive.Manifest, scope string) string {
	count, isKnown := manifest.GetFinalRecordCount()
	if !isKnown {
		text := fmt.Sprintf("%d records before an update to a later cut; the count after it is unknown, and `verify` prints that of the state", manifest.RecordCount)
		if manifest.IsIncremental() && manifest.DeletedKeyCount != nil {
			text += fmt.Sprintf("; at most %d keys of the base are gone", *manifest.DeletedKeyCount)
		}
		return text
	}
	if len(manifest.UpdateFiles) > 0 {
		scope += ", after an update to a later cut"
	}
	if !manifest.IsIncremental() {
		return fmt.Sprintf("%d records%s", count, scope)
	}
	text := fmt.Sprintf("%d records that the base lacks%s", count, scope)
	if manifest.DeletedKeyCount == nil {
		return text + "; an earlier release, or a run without the --identity of the base, did not count the keys that are gone"
	}
	return fmt.Sprintf("%s; %d keys of the base are gone", text, *manifest.DeletedKeyCount)
}
