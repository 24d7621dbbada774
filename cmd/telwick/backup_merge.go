package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/mergejob"
	"github.com/telwick/telwick/internal/job/textfile"
)

func newBackupMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge EXPORT --output DIR_OR_URL",
		Short: "Write the state of a chain as one full export",
		Long: `Write the state of an export and its bases, or of a continuous backup, as one full export, which
can serve as a base.

It reads no cluster. The same command resumes it after any interruption.

--exclude erases keys and prefixes. FILE is CSV with a key column, a prefix column or both.
A later increment stores an excluded key again if the cluster still has it.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addOfflineFlags(command)
	addEncryptionFlags(command)
	addTimeFlag(command)
	var options mergejob.MergeOptions
	dialect := textfile.Dialect{OnTitleHold: func(hold textfile.Hold) { options.TitleExclusions = append(options.TitleExclusions, hold) }}
	location := command.Flags().String("output", "", "a new directory, or s3://BUCKET/PREFIX[?endpoint=URL&region=NAME]")
	exclusionsPath := command.Flags().String("exclude", "", "CSV `FILE` of the keys and prefixes to erase, or - for standard input")
	command.Flags().BoolVar(&options.AllowEmpty, "allow-empty", false, "finish the export even if --exclude erases every record")
	addDialectFlags(command, &dialect)
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if *exclusionsPath != "" {
			if options.Exclusions, err = readExclusions(command, *exclusionsPath, dialect); err != nil {
				return fmt.Errorf("--exclude: %w", err)
			}
		}
		input, err := openExport(command, archive.OpenComplete, arguments[0], flags.timeout)
		if err != nil {
			return classifyJobError(err, "")
		}
		if flags.clusterID != "" && flags.clusterID != input.ClusterID {
			return withExitCode(exitInvalid, fmt.Errorf("%s is of cluster %s, not %s", input.Store, input.ClusterID, flags.clusterID))
		}
		store, err := openOutput(command, *location, flags.timeout, input)
		if err != nil {
			return err
		}
		options.Progress, options.AllowInconsistent = command.ErrOrStderr(), allowsInconsistent(command)
		result, err := mergejob.MergeBackup(command.Context(), input, store, options)
		if errors.Is(err, exportjob.ErrEmptyExport) {
			return withExitCode(exitNegative, fmt.Errorf("%w, so %s has no %s: check --exclude, or give --allow-empty", err, store, archive.ManifestName))
		} else if err != nil {
			return classifyJobError(err, resumeAdvice)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), formatMergeResult(result, len(options.Exclusions) > 0))
		return err
	}
	return command
}

func readExclusions(command *cobra.Command, path string, dialect textfile.Dialect) ([]textfile.Hold, error) {
	if path == "-" {
		return textfile.ReadHolds(command.InOrStdin(), dialect)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, withExitCode(exitInvalid, err)
	}
	defer file.Close()
	return textfile.ReadHolds(file, dialect)
}

func formatMergeResult(result mergejob.MergeResult, hasExclusions bool) string {
	text := fmt.Sprintf("merged %d records", result.Manifest.RecordCount)
	switch count := len(result.UnmatchedLines); {
	case !hasExclusions:
	case result.IsResumed:
		text += "; the excluded records of a resumed merge are not counted"
	case count > 0:
		text += fmt.Sprintf("; excluded %d; %d keys or prefixes matched no record, the first on line %d", result.ExcludedCount, count, result.UnmatchedLines[0])
	default:
		text += fmt.Sprintf("; excluded %d", result.ExcludedCount)
	}
	return text
}
