package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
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

A file or an export is checked before the first write, and the same command resumes its import.
An import from standard input or a pipe cannot resume. A CSV file needs a header with a key and a
value column. The last line of a repeated key wins. It exits 1 if the input has no selected record.

With --key-field, rows have any columns or fields, as in the exports of other stores: the whole row
is stored as JSON, and a repeated key is refused.`,
		Args: cobra.ExactArgs(1),
	}
	flags, control := addJobFlags(command), addControlFlags(command)
	var options job.ImportOptions
	key := command.Flags().String("key", "", "import only this key")
	prefix := command.Flags().String("prefix", "", "import only keys with this prefix; with a whole {tag}, only its files are read")
	command.Flags().StringArrayVar(&options.KeyFields, "key-field", nil, "`NAME` of the column or JSON field that is the key of each row; repeat it to join several with /")
	command.Flags().BoolVar(&options.IfAbsent, "if-absent", false, "leave existing keys as they are")
	command.Flags().BoolVar(&options.AllowPartial, "allow-partial", false, "import the intact files of an unfinished or damaged export, and list the missing intervals")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "count the keys that would be created and overwritten, and change nothing")
	command.Flags().StringVar(&options.CheckpointPath, "checkpoint", "", "`FILE` that records progress (default in the user's cache directory)")
	addWorkersFlag(command, &options.Workers, kvclient.DefaultWorkers)
	addRateFlag(command, &control.MaxRate)
	addCheckpointAgeFlag(command, &options.MaxCheckpointAge)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.Key, options.Prefix = []byte(*key), []byte(*prefix)
		if err := pb.ValidateKey(options.Key); err != nil && command.Flags().Changed("key") {
			return fmt.Errorf("--key: %w", err)
		}
		if slices.ContainsFunc(options.KeyFields, func(name string) bool { return strings.TrimSpace(name) == "" }) {
			return withExitCode(exitInvalid, errors.New("--key-field is empty"))
		}
		return flags.useClient(func(cluster *kvclient.Client) error {
			var result job.ImportResult
			err := control.run(cluster, func(ctx context.Context, process job.Process) (err error) {
				options.Process = process
				result, err = importLocation(ctx, command, cluster, arguments[0], flags, options)
				return err
			})
			if err != nil {
				return err
			}
			if err := printImportResult(command.OutOrStdout(), result, options.DryRun); err != nil {
				return err
			}
			switch repairedCount := result.Compared.Created + result.Compared.Changed; {
			case result.IsEmpty() && *key != "":
				return withExitCode(exitNegative, fmt.Errorf("key %q not found in %s", *key, arguments[0]))
			case result.IsEmpty() && *prefix != "":
				return withExitCode(exitNegative, fmt.Errorf("no key of the input has the prefix %q", *prefix))
			case result.IsEmpty():
				return withExitCode(exitNegative, errors.New("the input has no records"))
			case repairedCount > 0 && !options.DryRun:
				fmt.Fprintf(command.ErrOrStderr(), "wrote %d records again, because the cluster lacked them or had another value\n", repairedCount)
			}
			return nil
		})
	}
	return command
}

func importLocation(ctx context.Context, command *cobra.Command, cluster *kvclient.Client, location string, flags *clientFlags, options job.ImportOptions) (result job.ImportResult, err error) {
	if location != "-" && job.IsTextDirectory(location) {
		result, err = job.ImportTextDirectory(ctx, cluster, location, options)
		if err != nil {
			err = fmt.Errorf("%s: %w", location, err)
		}
		return result, classifyJobError(err, resumeAdvice)
	}
	if info, err := os.Stat(location); location != "-" && (blob.IsURL(location) || filepath.Base(location) == archive.ManifestName || err == nil && info.IsDir()) {
		if len(options.KeyFields) > 0 {
			return result, withExitCode(exitInvalid, fmt.Errorf("--key-field applies to local text files, but %s is a Telwick export, an empty directory or a URL", location))
		}
		openExport := archive.Open
		if options.AllowPartial {
			openExport = archive.OpenPartial
		}
		export, err := openExport(ctx, location, flags.timeout)
		if err == nil {
			result, err = job.ImportExport(ctx, cluster, export, options)
		}
		return result, classifyJobError(err, resumeAdvice)
	}
	input, name := command.InOrStdin(), "standard input"
	if location != "-" {
		file, err := os.Open(location)
		if err != nil {
			return result, withExitCode(exitInvalid, err)
		}
		defer file.Close()
		input, name = file, location
	}
	result, err = job.ImportText(ctx, cluster, input, options)
	if err == nil {
		return result, nil
	}
	err = fmt.Errorf("%s: %w", name, err)
	if job.IsResumable(input) {
		return result, classifyJobError(err, resumeAdvice)
	}
	if getExitCode(err) == exitInvalid && !options.DryRun {
		err = fmt.Errorf("%w; earlier lines may have been imported", err)
	}
	return result, classifyJobError(err, "An import from a pipe or standard input cannot resume: send the whole input again.")
}

func printImportResult(output io.Writer, result job.ImportResult, isDryRun bool) error {
	buffered := bufio.NewWriter(output)
	switch counts := result.Compared; {
	case isDryRun:
		fmt.Fprintf(buffered, "would create %d records, overwrite %d, leave %d unchanged", counts.Created, counts.Changed, counts.Unchanged)
	case result.Skipped > 0:
		fmt.Fprintf(buffered, "imported %d records, skipped %d existing keys", result.Written, result.Skipped)
	default:
		fmt.Fprintf(buffered, "imported %d records", result.Written)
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
