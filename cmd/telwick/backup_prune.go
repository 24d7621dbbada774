package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job/catalog"
)

func newBackupPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune ROOT --keep DURATION",
		Short: "Delete the exports that no restore within a duration needs",
		Long: `Delete the exports under ROOT that ended longer ago than --keep, and that no kept export needs.

It keeps the newest restorable state of each cluster, running and broken exports, the targets of
symbolic links, the bases of exports outside ROOT, and files that are not its own.
It can be killed at any point. The same command then completes its work.`,
		Args: cobra.ExactArgs(1),
	}
	getOptions := addCatalogFlags(command)
	var options catalog.PruneOptions
	command.Flags().Var(positiveValue[time.Duration]{&options.Keep, math.MaxInt64, "DURATION", parseRetention}, "keep", "keep every state of this period, such as 36h or 30d")
	keepFlag := command.Flags().Lookup("keep")
	keepFlag.DefValue, keepFlag.Value = "", checkedValue{Value: keepFlag.Value, flag: keepFlag}
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "only print what would be deleted")
	command.Flags().StringArrayVar(&options.IgnoredDependents, "ignore-dependent", nil,
		"let the bases of the exports at or below `DIR_OR_URL`, outside ROOT, expire; may be repeated")
	requireFlags(command, "keep")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Options, err = getOptions(); err != nil {
			return err
		}
		if slices.Contains(options.IgnoredDependents, "") { // It would name the working directory.
			return withExitCode(exitInvalid, errors.New("--ignore-dependent is empty"))
		}
		action := "deleted"
		if options.IsDryRun {
			action = "would delete"
		}
		command.PrintErrf("keeping every state since %s\n", time.Now().Add(-options.Keep).UTC().Format(time.RFC3339))
		var deletedCount, keptCount, deletedSize int64
		options.Report = func(entry *catalog.Entry, keepReason string) {
			if keepReason != "" {
				keptCount++
				command.PrintErrf("keeping %s: %s\n", entry.Path, keepReason)
				return
			}
			deletedCount, deletedSize = deletedCount+1, deletedSize+entry.Size
			fmt.Fprintln(command.OutOrStdout(), action, entry.Path)
		}
		if err := catalog.Prune(command.Context(), arguments[0], options); err != nil {
			return classifyJobError(err, "")
		}
		command.PrintErrf("%s %d exports (%s), keeping %d\n", action, deletedCount, humanize.IBytes(uint64(deletedSize)), keptCount)
		return nil
	}
	return command
}

// parseRetention is time.ParseDuration, but also accepts whole days. It refuses a period in the
// unit m alone, which other backup programs read as months.
func parseRetention(text string) (time.Duration, error) {
	const day = 24 * time.Hour
	if number, hasDays := strings.CutSuffix(text, "d"); hasDays {
		if dayCount, err := strconv.ParseUint(number, 10, 16); err == nil {
			return time.Duration(dayCount) * day, nil
		}
	} else if duration, err := time.ParseDuration(text); err == nil {
		if unit := strings.TrimLeft(text, "+.0123456789"); unit == "m" {
			return 0, fmt.Errorf("m may mean months or minutes: write months as days, such as 180d, or minutes as %.0fs", duration.Seconds())
		}
		return duration, nil
	}
	return 0, errors.New("expected a duration such as 36h, or whole days such as 30d")
}
