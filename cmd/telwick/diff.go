package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/diffjob"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newDiffCommand) }

const clusterScheme = "telwick://"

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff A B",
		Short: "Print the keys that differ between two exports or clusters",
		Long: `Print the keys that were added, removed or changed from A to B, in position order.

Each of A and B is an export or telwick://HOST:PORT,... Values are compared, versions are not.
It exits 1 if there is a difference.`,
		Args: cobra.ExactArgs(2),
	}
	flags, control := addJobFlags(command), addControlFlags(command)
	addBaseDirectoryFlag(command)
	addTimeFlag(command)
	command.Flags().Lookup("endpoints").Hidden = true
	var options diffjob.DiffOptions
	prefix := command.Flags().String("prefix", "", "compare only keys with this prefix; with a whole {tag}, only its records are read")
	addWorkersFlag(command, &options.Workers, kvclient.DefaultWorkers)
	addRateFlag(command, &control.MaxRate)
	getSecondFlags := flags.addSecondClusterFlags(command, "cluster B")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var sources [2]job.Source
		second := getSecondFlags()
		if !strings.HasPrefix(arguments[0], clusterScheme) {
			second.clusterID = cmp.Or(second.clusterID, flags.clusterID)
		}
		for i, sourceFlags := range []clientFlags{*flags, second} {
			var err error
			sources[i], err = openSource(command, arguments[i], sourceFlags)
			if err != nil {
				return err
			}
			if cluster := sources[i].Cluster; cluster != nil {
				defer cluster.Close()
			}
		}
		if !slices.ContainsFunc(sources[:], func(source job.Source) bool { return source.Export != nil && source.Export.IsContinuous() }) {
			if err := refuseTimeFlag(command, "neither A nor B is one"); err != nil {
				return err
			}
		}
		var differenceCount int64
		err := control.run(cmp.Or(sources[0].Cluster, sources[1].Cluster), func(ctx context.Context, process job.Process) (err error) {
			options.Process, options.Prefix = process, []byte(*prefix)
			differenceCount, err = diffjob.Diff(ctx, sources[0], sources[1], command.OutOrStdout(), options)
			return err
		})
		if err == nil && differenceCount > 0 {
			return withExitCode(exitNegative, fmt.Errorf("differences: %d", differenceCount))
		}
		return classifyJobError(err, "The comparison is incomplete.")
	}
	return command
}

func openSource(command *cobra.Command, location string, flags clientFlags) (source job.Source, err error) {
	endpoints, isCluster := strings.CutPrefix(location, clusterScheme)
	if !isCluster {
		source.Export, err = openExport(command, archive.OpenComplete, location, flags.timeout)
		return source, err
	}
	flags.endpoints = nil
	if err := flags.endpoints.Set(strings.TrimSuffix(endpoints, "/")); err != nil {
		return source, withExitCode(exitInvalid, fmt.Errorf("%s: %w", location, err))
	}
	source.Cluster, err = flags.newClient()
	return source, err
}
