package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

func init() { registerCommand(newDevCommand) }

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster until Ctrl-C",
		Long: `Start and initialize a local cluster with one process per node, print its endpoints, and stop it
on Ctrl-C. Node I, counted from 0, listens on --base-port + I, and serves HTTP 100 ports higher.`,
		Args: cobra.NoArgs,
	}
	var config localcluster.Config
	command.Flags().IntVar(&config.NodeCount, "nodes", 3, "number of nodes, at least 3; a restart starts every node in --data-dir")
	command.Flags().StringVar(&config.Directory, "data-dir", "",
		"keep data and logs in this directory, and restart the cluster that it holds (default a temporary directory)")
	command.Flags().IntVar(&config.BasePort, "base-port", 7400, "port of the first node; 0 selects free ports")
	command.Flags().IntVar(&config.PartitionCount, "partitions", 0, "initial number of partitions (default as in cluster init)")
	command.Flags().StringVar(&config.CertsDirectory, "certs-dir", "", "use TLS with this directory from 'telwick certs create'")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		// A restart counts as a reboot of every node, after which replicas wait for all their voters.
		if storedCount := config.CountStoredNodes(); storedCount > config.NodeCount {
			if command.Flags().Changed("nodes") {
				return fmt.Errorf("--nodes is %d, but --data-dir holds %d nodes, which must all start", config.NodeCount, storedCount)
			}
			config.NodeCount = storedCount
		}
		return config.Validate()
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		if !signal.Ignored(syscall.SIGHUP) { // Under nohup, the cluster outlives its terminal.
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
		}
		return runDev(ctx, config, command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func runDev(ctx context.Context, config localcluster.Config, stdout, stderr io.Writer) (err error) {
	config.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	if config.Directory == "" {
		config.Directory, err = os.MkdirTemp("", "telwick-dev-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(config.Directory)
		fmt.Fprintln(stderr, "The data is deleted on exit; pass --data-dir to keep it.")
	}
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	// The nodes are killed, because none would remain to take over leadership. Every acknowledged
	// write is already on disk.
	defer func() { err = errors.Join(err, cluster.Close()) }()

	fmt.Fprintf(stdout, "export TELWICK_ENDPOINTS=%s\n", strings.Join(cluster.Endpoints(), ","))
	exited := make(chan *localcluster.Node, config.NodeCount)
	for _, node := range cluster.Nodes() {
		fmt.Fprintf(stderr, "node %s: pid %d, status page and HTTP API %s, log %s\n", node.Address, node.PID(), node.GetURL("/"), node.LogPath)
		go func() {
			<-node.Exited()
			exited <- node
		}()
	}
	fmt.Fprintln(stderr, "The cluster is ready. Press Ctrl-C to stop it.")
	for range config.NodeCount {
		select {
		case <-ctx.Done():
			return nil
		case node := <-exited:
			fmt.Fprintf(stderr, "node %s has exited; see %s\n", node.Address, node.LogPath)
		}
	}
	return errors.New("every node has exited")
}
