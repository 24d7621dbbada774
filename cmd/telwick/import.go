package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func init() { registerCommand(newImportCommand) }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import PATH",
		Short: "Load an export, or JSON or CSV files",
		Long: `Load an export, a JSON Lines or CSV file, or a directory of such files, which may be compressed
with gzip or zstd. PATH is - for standard input.

The import of an export refuses a cluster that has a selected key, unless --if-absent, --overwrite
or --delete says what to do with existing records. Text overwrites them by default, except that a
file which a node has quarantined needs --if-absent or --overwrite.

A file or an export is checked before the first write, and the same command resumes its import.
An import from standard input or a pipe cannot resume. A CSV file needs a header with a key and a
value column. The last line of a repeated key wins. It exits 1 if the input has no selected record.

With --key-field, rows have any columns or fields, as in the exports of other stores: the whole row
is stored as JSON, and a repeated key is refused.`,
		Args: cobra.ExactArgs(1),
	}
	flags, control := addJobFlags(command), addWriteJobFlags(command)
	addBaseDirectoryFlag(command)
	addTimeFlag(command)
	var options importjob.ImportOptions
	key := command.Flags().String("key", "", "import only this key")
	prefix := command.Flags().String("prefix", "", "import only keys with this prefix; with a whole {tag}, only its files are read")
	command.Flags().StringArrayVar(&options.KeySpec.Fields, "key-field", nil,
		"`NAME` of the column or JSON field that is the key of each row; repeat it to join several")
	command.Flags().StringVar(&options.KeySpec.Separator, "key-separator", textfile.DefaultKeySeparator, "`TEXT` that joins several key fields")
	addDialectFlags(command, &options.Dialect)
	command.Flags().BoolVar(&options.Dialect.AllowShortRows, "allow-short-rows", false, "CSV: read the cells that a row lacks at its end as empty")
	command.Flags().BoolVar(&options.Dialect.KeepsDecoration, "keep-decoration", false, `CSV: read a row of dashes, and a last row whose key is "Total", as data`)
	readModeFlags := addImportModeFlags(command, &options)
	command.Flags().BoolVar(&options.AllowPartial, "allow-partial", false,
		"import the intact files of an unfinished or damaged export or directory, and list what is missing")
	command.Flags().BoolVar(&options.AllowStale, "allow-stale", false,
		"let --overwrite or --delete use a state of a continuous backup that was over 15 s behind")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "count the keys that would be created, overwritten and deleted, and change nothing")
	command.Flags().StringVar(&options.CheckpointPath, "checkpoint", "", "`FILE` that records progress (default in the user's cache directory)")
	addWorkersFlag(command, &options.Workers, kvclient.DefaultWorkers)
	addRateFlag(command, &control.MaxRate)
	addCheckpointAgeFlag(command, &options.MaxCheckpointAge)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := readModeFlags(); err != nil {
			return withExitCode(exitInvalid, err)
		}
		options.Key, options.Prefix = []byte(*key), []byte(*prefix)
		if err := pb.ValidateKey(options.Key); err != nil && command.Flags().Changed("key") {
			return fmt.Errorf("--key: %w", err)
		}
		if slices.ContainsFunc(options.KeySpec.Fields, func(name string) bool { return strings.TrimSpace(name) == "" }) {
			return withExitCode(exitInvalid, errors.New("--key-field is empty"))
		}
		if err := control.checkJobID(); err != nil {
			return err
		}
		options.JobID, options.AllowInconsistent = control.jobID, allowsInconsistent(command)
		location := newImportLocation(command, arguments[0], flags, options.AllowPartial)
		if err := refuseTimeFlag(command, location.Path+" is none"); err != nil && !location.IsExport() {
			return err
		}
		advice := resumeAdvice
		if location.IsStream() {
			advice = "An import from a pipe or standard input cannot resume: send the whole input again."
		}
		return flags.useClient(func(cluster *kvclient.Client) error {
			var result importjob.ImportResult
			err := control.run(cluster, func(ctx context.Context, process job.Process) (err error) {
				options.Process = process
				result, err = importjob.Import(ctx, cluster, location, options)
				return classifyJobError(err, advice)
			})
			if err != nil {
				return err
			}
			if err := printImportResult(command.OutOrStdout(), result, options); err != nil {
				return err
			}
			if repairedCount := result.Compared.Created + result.Compared.Changed; repairedCount > 0 && !options.DryRun {
				fmt.Fprintf(command.ErrOrStderr(), "wrote %d records again, because the cluster lacked them or had another value\n", repairedCount)
			}
			return withExitCode(exitNegative, checkImportResult(result, options, arguments[0]))
		})
	}
	return command
}

func newImportLocation(command *cobra.Command, path string, flags *clientFlags, allowsPartial bool) importjob.Location {
	open := archive.Open
	if allowsPartial {
		open = archive.OpenPartial
	}
	location := importjob.Location{Path: path, StandardInput: command.InOrStdin(), OpenExport: func() (*archive.Export, encryption.Identities, error) {
		export, err := openExport(command, open, path, flags.timeout)
		return export, getKeyFlags(command).identities, err
	}}
	if !command.Flags().Changed(timeFlag) {
		location.OpenIntactRounds = func() (*archive.Export, error) {
			baseDirectories, _ := command.Flags().GetStringArray(baseDirectoryFlag) // OpenExport has read it.
			ctx := encryption.WithIdentities(command.Context(), getKeyFlags(command).identities)
			return open(archive.WithRequestedTime(ctx, time.Time{}), path, flags.timeout, baseDirectories...)
		}
	}
	return location
}

// addImportModeFlags returns a function that sets options.Mode and options.MaxDeletes from the parsed flags.
func addImportModeFlags(command *cobra.Command, options *importjob.ImportOptions) (readFlags func() error) {
	isSet := map[importjob.ImportMode]*bool{}
	for mode, usage := range map[importjob.ImportMode]string{
		importjob.ImportIfAbsent:  "leave existing keys as they are",
		importjob.ImportOverwrite: "replace the values of existing keys",
		importjob.ImportDelete:    "overwrite, and also remove the selected keys that the export lacks",
	} {
		isSet[mode] = command.Flags().Bool(string(mode), false, usage)
	}
	maxDeletes := command.Flags().Int64("max-deletes", 0, "let --delete remove up to `N` keys, in place of its default limit")
	return func() error {
		for mode, value := range isSet {
			if *value && options.Mode != importjob.ImportDefault {
				return errors.New("--if-absent, --overwrite and --delete exclude each other")
			} else if *value {
				options.Mode = mode
			}
		}
		if !command.Flags().Changed("max-deletes") {
			return nil
		}
		options.MaxDeletes = maxDeletes
		if options.Mode != importjob.ImportDelete || *maxDeletes < 0 {
			return errors.New("--max-deletes needs --delete, and a value of 0 or more")
		}
		return nil
	}
}

// checkImportResult returns the negative result of a finished import of location, or nil.
func checkImportResult(result importjob.ImportResult, options importjob.ImportOptions, location string) error {
	switch {
	case result.Held != nil:
		return result.Held
	case result.ConflictCount > 0:
		return fmt.Errorf("%d keys keep the values that another client wrote during the import; --overwrite replaces them", result.ConflictCount)
	case !result.IsEmpty():
		return nil
	case len(options.Key) > 0:
		return fmt.Errorf("key %q not found in %s", options.Key, location)
	case len(options.Prefix) > 0:
		return fmt.Errorf("no key of the input has the prefix %q", options.Prefix)
	}
	return errors.New("the input has no records")
}

func printImportResult(output io.Writer, result importjob.ImportResult, options importjob.ImportOptions) error {
	buffered := bufio.NewWriter(output)
	switch counts := result.Compared; {
	case options.DryRun:
		fmt.Fprintf(buffered, "would create %d records, overwrite %d, leave %d unchanged", counts.Created, counts.Changed, counts.Unchanged)
		if options.Mode == importjob.ImportDelete {
			fmt.Fprintf(buffered, ", delete %d", counts.Extra)
		}
	case options.Mode == importjob.ImportDelete:
		fmt.Fprintf(buffered, "imported %d records, deleted %d, left %d unchanged", result.Written, result.Deleted, result.Skipped)
	case result.Skipped > 0:
		fmt.Fprintf(buffered, "imported %d records, skipped %d existing keys", result.Written, result.Skipped)
	default:
		fmt.Fprintf(buffered, "imported %d records", result.Written)
	}
	if result.HoldCount > 0 {
		fmt.Fprintf(buffered, ", with %d legal holds", result.HoldCount)
	}
	if result.IsResumed {
		fmt.Fprint(buffered, " after resuming")
	}
	fmt.Fprintln(buffered)
	for _, interval := range result.Missing {
		fmt.Fprintf(buffered, "missing interval %s\n", archive.FormatInterval(interval))
	}
	return buffered.Flush()
}
