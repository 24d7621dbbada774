package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/catalog"
)

func init() { registerCommand(newBackupCommand) }

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup", Short: "List, merge and prune exports, without a cluster"}
	command.AddCommand(newBackupListCommand(), newBackupMergeCommand(), newBackupPruneCommand())
	return command
}

// addOfflineFlags is addJobFlags for a reader of exports. Scripts pass the client flags to every command, and only --timeout matters here.
func addOfflineFlags(command *cobra.Command) *clientFlags {
	flags := addJobFlags(command)
	addBaseDirectoryFlag(command)
	for _, name := range []string{"endpoints", "certs-dir"} {
		command.Flags().Lookup(name).Hidden = true
	}
	return flags
}

// addCatalogFlags returns a function that gives the options once the flags are parsed.
func addCatalogFlags(command *cobra.Command) func() (catalog.Options, error) {
	flags := addOfflineFlags(command)
	command.Flags().Lookup("cluster-id").Hidden = true
	return func() (catalog.Options, error) {
		if flags.clusterID != "" {
			return catalog.Options{}, withExitCode(exitInvalid, fmt.Errorf("%s takes no --cluster-id: it covers every cluster under ROOT", command.CommandPath()))
		}
		identities, err := getKeyFlags(command).readIdentities()
		if err != nil {
			return catalog.Options{}, err
		}
		directories, err := command.Flags().GetStringArray(baseDirectoryFlag)
		return catalog.Options{Identities: identities, Timeout: flags.timeout, BaseDirectories: directories}, err
	}
}

// listedExport is an element of `backup list --json`.
type listedExport struct {
	Path         string     `json:"path"`
	Kind         string     `json:"kind"`
	State        string     `json:"state"`
	Base         *string    `json:"base"`
	StartTime    *time.Time `json:"start_time"`
	EndTime      *time.Time `json:"end_time"`
	RecordCount  *int64     `json:"record_count"`
	Bytes        int64      `json:"bytes"`
	ClusterID    *string    `json:"cluster_id"`
	IsConsistent bool       `json:"is_consistent"`
	HasPrefix    bool       `json:"has_prefix"`
	SyncTime     time.Time  `json:"sync_time,omitzero"`
	Problem      string     `json:"problem,omitempty"`
}

func newListedExport(entry *catalog.Entry) listedExport {
	listed := listedExport{
		Path: entry.Path, Kind: entry.GetKind(), State: entry.GetState(), Base: omitZero(entry.BasePath), StartTime: omitZero(entry.GetFirstTime()),
		EndTime: omitZero(entry.EndTime), Bytes: entry.Size, ClusterID: omitZero(entry.ClusterID), HasPrefix: len(entry.Prefix) > 0,
		IsConsistent: entry.IsConsistent,
	}
	if !entry.LacksRecordCount {
		listed.RecordCount = &entry.RecordCount
	}
	if entry.Recorded != nil {
		listed.SyncTime = entry.Recorded.SyncTime
	} else if entry.Merge != nil {
		listed.SyncTime = entry.Merge.SyncTime
	}
	if entry.Problem != nil {
		listed.Problem = entry.Problem.Error()
	}
	return listed
}

func omitZero[Value string | time.Time](value Value) *Value {
	if value == *new(Value) {
		return nil
	}
	return &value
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list ROOT",
		Short: "List every export under a directory or s3://BUCKET/PREFIX",
		Long: `List every export under a directory or s3://BUCKET/PREFIX, at any depth, oldest first.

Records and bytes are those that an export stores itself. It is "finished" if every file of its
chain is present and has its size. Only verify reads the files.`,
		Args: cobra.ExactArgs(1),
	}
	getOptions, isJSON := addCatalogFlags(command), addJSONFlag(command)
	firstName := command.Flags().String("from", "", "skip the directories directly under ROOT whose names sort before `NAME`, such as 2031-03-04")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := getOptions()
		if err != nil {
			return err
		}
		options.FirstName = *firstName
		entries, err := catalog.List(command.Context(), arguments[0], options)
		if err != nil {
			return classifyJobError(err, "")
		}
		if !*isJSON {
			return printExportTable(command, entries)
		}
		exports := make([]listedExport, len(entries))
		for i, entry := range entries {
			exports[i] = newListedExport(entry)
		}
		return printJSON(command.OutOrStdout(), exports)
	}
	return command
}

func printExportTable(command *cobra.Command, entries []*catalog.Entry) error {
	rows := []string{"PATH\tKIND\tSTATE\tSTART\tEND\tRECORDS\tSIZE\tBASE"}
	for _, entry := range entries {
		kind := entry.GetKind()
		if len(entry.Prefix) > 0 {
			kind += " (prefix)"
		}
		start, end := formatListedRange(entry)
		recordCount := fmt.Sprint(entry.RecordCount)
		if entry.LacksRecordCount {
			recordCount = "-"
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s", entry.Path, kind, entry.GetState(), start, end,
			recordCount, humanize.IBytes(uint64(entry.Size)), cmp.Or(entry.BasePath, "-")))
		if entry.Problem != nil {
			command.PrintErrf("%s is broken: %v\n", entry.Path, entry.Problem)
		}
	}
	return printTable(command.OutOrStdout(), rows)
}

// formatListedRange returns times that --at accepts for a continuous backup: whole seconds inside its range, if there is one.
func formatListedRange(entry *catalog.Entry) (start, end string) {
	startTime := entry.GetFirstTime()
	if entry.Recorded != nil && !entry.EndTime.IsZero() {
		rounded := startTime.Add(time.Second - 1).Truncate(time.Second)
		if rounded.After(entry.EndTime) {
			return archive.FormatTime(startTime), archive.FormatTime(entry.EndTime)
		}
		startTime = rounded
	}
	return formatExportTime(startTime), formatExportTime(entry.EndTime)
}

func formatExportTime(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Format(time.RFC3339)
}
