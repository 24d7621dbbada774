package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/telwick/telwick/internal/encoding/arrowstream"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/scanjob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/scanrange"
)

func init() { registerCommand(newScanCommand) }

// maxScanCheckpointSize admits the checkpoint of a cluster with a million partitions.
const maxScanCheckpointSize = 64 << 20

type scanFlags struct {
	scanjob.Options
	parameters                                                   scanrange.Parameters
	prefix, contains, startKey, format, location, checkpointPath string
	fields                                                       []string
	countOnly                                                    bool
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan",
		Short: "Print the records of a range as JSON Lines or as an Arrow stream",
		Long: `Print the records of a range of a cluster, or of an export with --from.

JSON Lines are in position order unless --workers is above 1. An Arrow stream is in that order only
with --workers 1 or --limit. Its readers fail on it unless the scan has finished.

After --limit records, the resume token is printed on standard error. Pass it as --token, with the
same --end, --segment, --prefix, --contains and --cut. No token is printed if the range ended first.`,
		Args: cobra.NoArgs,
	}
	cluster, control := addClientFlags(command), addJobNameFlag(command)
	addRateFlag(command, &control.MaxRate)
	scan := addScanFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := scan.complete(command); err != nil {
			return withExitCode(exitInvalid, err)
		}
		control.Segment, _ = segment.Parse(scan.parameters.Segment) // Above segment.MaxCount, each process is a job.
		control.Operands = []string{scan.contains, scan.Selection.Cut, fmt.Sprint(scan.Format, scan.Selection.KeysOnly, scan.Fields)}
		run := func(source job.Source) error {
			return control.runWithOutput(source.Cluster, nil, func(ctx context.Context, process job.Process) error {
				scan.Process = process
				return classifyJobError(scanjob.Run(ctx, source, scan.Options), "")
			})
		}
		if !command.Flags().Changed("from") {
			return cluster.useClient(func(store *kvclient.Client) error { return run(job.Source{Cluster: store}) })
		}
		export, err := openExport(command, archive.OpenComplete, scan.location, cluster.timeout)
		if err != nil {
			return classifyJobError(err, "")
		}
		if cluster.clusterID != "" && cluster.clusterID != export.ClusterID {
			return job.NewInputError("%s is of cluster %s, and --cluster-id is %s", export.Store, export.ClusterID, cluster.clusterID)
		}
		return run(job.Source{Export: export})
	}
	return command
}

func addScanFlags(command *cobra.Command) *scanFlags {
	scan, flags := &scanFlags{}, command.Flags()
	flags.StringVar(&scan.parameters.Token, "token", "", "start at this token")
	flags.StringVar(&scan.startKey, "start-key", "", "start at the position of this `KEY`, which may be absent")
	flags.StringVar(&scan.parameters.End, "end", "", "stop before this token")
	flags.StringVar(&scan.parameters.Segment, "segment", "", "read only segment `I/N`: interval I of N equal hash intervals, counted from 0")
	flags.StringVar(&scan.prefix, "prefix", "", "print only keys with this prefix; with a whole {tag}, only that interval is read")
	flags.StringVar(&scan.contains, "contains", "", "print only records whose value contains `TEXT`, byte for byte")
	flags.Var((*cutIDValue)(&scan.Selection.Cut), "cut", "read the state of the cut `ID`, from telwick cut create")
	flags.BoolVar(&scan.Selection.KeysOnly, "keys-only", false, "omit values")
	flags.BoolVar(&scan.countOnly, "count", false, "print only the number of records")
	flags.IntVar(&scan.Workers, "workers", 0, "intervals to read in parallel (default 1, or 2 to 64 with --count or --format arrow)")
	flags.IntVar(&scan.Limit, "limit", 0, "read in order, and stop after `N` records")
	flags.StringVar(&scan.format, "format", "jsonl", "jsonl, or arrow for an Arrow IPC stream with the columns key, value and version")
	flags.StringArrayVar(&scan.fields, "fields", nil,
		"replace the Arrow column value by these top-level JSON fields, each `NAME[:TYPE]`: string (default), json, int64, uint64, float64 or bool")
	flags.StringVar(&scan.checkpointPath, "resume", "", "print only what the checkpoint of an Arrow stream in `FILE` has not read; - is standard input")
	addCheckpointAgeFlag(command, &scan.MaxCheckpointAge)
	flags.StringVar(&scan.location, "from", "", "read the export or continuous backup at `DIR_OR_URL` instead of a cluster")
	addBaseDirectoryFlag(command)
	addTimeFlag(command)
	return scan
}

// complete validates the flags, and fills in f.Options.
func (f *scanFlags) complete(command *cobra.Command) (err error) {
	isSet := command.Flags().Changed
	if (isSet("limit") && f.Limit < 1) || (isSet("workers") && (f.Workers < 1 || f.Workers > kvclient.MaxWorkers)) {
		return fmt.Errorf("--limit and --workers must be at least 1, and --workers at most %d", kvclient.MaxWorkers)
	}
	for _, pair := range [][2]string{{"from", "cut"}, {"from", "endpoints"}, {"resume", "limit"}} {
		if isSet(pair[0]) && isSet(pair[1]) {
			return fmt.Errorf("--%s and --%s exclude each other", pair[0], pair[1])
		}
	}
	for _, name := range []string{timeFlag, inconsistentFlag, baseDirectoryFlag} {
		if isSet(name) && !isSet("from") {
			return fmt.Errorf("--%s needs --from", name)
		}
	}
	f.parameters.Prefix, f.parameters.StartKey, f.Selection.Prefix = []byte(f.prefix), []byte(f.startKey), []byte(f.prefix)
	f.Selection.Contains = []byte(f.contains)
	unread, err := f.parameters.Resolve()
	if err != nil {
		return err
	}
	f.Selection.Interval, f.Output, f.Messages = &unread, command.OutOrStdout(), command.ErrOrStderr()
	file, isFile := f.Output.(*os.File)
	if isFile {
		enlargePipe(file)
	}
	switch format := strings.ToLower(f.format); {
	case format == "arrow" && isFile && term.IsTerminal(int(file.Fd())):
		return errors.New("--format arrow is binary: redirect standard output to a file or a pipe")
	case format == "arrow":
		return f.completeArrow(command)
	case format != "jsonl":
		return fmt.Errorf("--format is %q; expected jsonl or arrow", f.format)
	case isSet("fields") || isSet("resume"):
		return errors.New("--fields and --resume need --format arrow")
	case f.countOnly:
		f.Format, f.Selection.KeysOnly = scanjob.FormatCount, true
	}
	return nil
}

func (f *scanFlags) completeArrow(command *cobra.Command) (err error) {
	f.Format = scanjob.FormatArrow
	if f.Fields, err = arrowstream.ParseFields(f.fields); err != nil {
		return fmt.Errorf("--fields: %w", err)
	}
	switch hasFields := command.Flags().Changed("fields"); {
	case f.countOnly:
		return errors.New("--count and --format arrow exclude each other")
	case hasFields && (len(f.Fields) == 0 || f.Selection.KeysOnly):
		return errors.New("--fields needs at least one name, and excludes --keys-only")
	}
	if command.Flags().Changed("resume") {
		if f.Checkpoint, err = readScanCheckpoint(command.InOrStdin(), f.checkpointPath); err != nil {
			return fmt.Errorf("--resume: %w", err)
		}
	}
	return nil
}

// readScanCheckpoint never returns nil content without an error.
func readScanCheckpoint(input io.Reader, path string) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(input, maxScanCheckpointSize+1))
	if len(content) > maxScanCheckpointSize {
		return nil, fmt.Errorf("a checkpoint has at most %d bytes", maxScanCheckpointSize)
	}
	return content, err
}
