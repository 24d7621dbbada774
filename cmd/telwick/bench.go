package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/bench"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newBenchCommand) }

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{Use: "bench", Short: "Run and check benchmarks"}
	command.AddCommand(newBenchNightlyCommand(), newBenchWorkerCommand())
	return command
}

func newBenchNightlyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "nightly",
		Short: "Scan every key with many jobs during writes, splits and moves, and check each record",
		Long: `Load photo records, then scan every key with many jobs while keys are written and partitions
split and move. Every record is checked against the write history. A failed gate exits 1.

The command starts its own cluster unless --endpoints is given; $TELWICK_ENDPOINTS is ignored.
On an existing cluster it replaces the records of earlier runs, and splits and moves partitions.

Each profile sets these flags, unless the command line does:
` + bench.DescribeProfiles(),
		Args: cobra.NoArgs,
	}
	config, flags := &bench.Config{}, addClientFlags(command)
	command.Flag("endpoints").Usage = "--listen addresses of any nodes of an existing cluster (default: start a local cluster)"
	config.AddFlags(command.Flags())
	command.Flags().Var((*sizeValue)(&config.MemoryLimit), "memory-limit", "limit of each local server's memory, page cache included (Linux)")
	command.Flags().Var((*addressList)(&config.WriterAddresses), "writers", "addresses of the bench workers that write")
	command.Flags().Var((*addressList)(&config.ScannerAddresses), "scanners", "addresses of the bench workers that run jobs")
	command.Flags().StringVar(&config.ExportDestination, "export", "", "beside the jobs, export to this new directory or s3:// URL; at the end, restore it over the cluster's records, and check them")
	command.Flags().IntVar(&config.ExportSegmentCount, "export-segments", 4, "processes of that export and of its restore, which run on this machine")
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := completeBenchConfig(command, config, flags); err != nil {
			return withExitCode(exitInvalid, err)
		}
		if err := config.IsolateNetwork(); err != nil {
			return withExitCode(exitIncomplete, err)
		}
		if len(config.Endpoints) > 0 {
			err := flags.useClient(func(store *kvclient.Client) (err error) {
				config.ClusterID, err = store.GetClusterID(command.Context())
				return err
			})
			if err != nil {
				return err
			}
		}
		report, err := bench.Run(command.Context(), *config)
		if err != nil {
			return withExitCode(exitIncomplete, err)
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			err = report.WriteText(command.OutOrStdout())
		}
		if err == nil && !report.HasPassed {
			return withExitCode(exitNegative, fmt.Errorf("benchmark failed: %s", strings.Join(report.FailedGates, "; ")))
		}
		return err
	}
	return command
}

func completeBenchConfig(command *cobra.Command, config *bench.Config, flags *clientFlags) (err error) {
	config.ScanTimeout, config.Logger = flags.timeout, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if command.Flags().Changed("endpoints") {
		config.Endpoints, config.CertsDirectory = flags.endpoints, flags.certsDirectory
		config.TLS, err = flags.loadTLS()
		if err != nil {
			return err
		}
	} else if flags.clusterID != "" {
		return errors.New("--cluster-id needs --endpoints")
	}
	config.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	if err := config.ApplyProfile(command.Flags()); err != nil {
		return err
	}
	return config.Validate()
}
