package main

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/bench/gatewayscan"
	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/internal/kvclient"
)

func newBenchWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "worker",
		Short: "Generate a share of the load of one bench nightly run",
		Long: `Print the listening address, and wait for "bench nightly --writers ... --scanners ..." to assign a
share of its writes or jobs. The worker sends them to its own --endpoints, and exits after the run.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	address := command.Flags().String("listen", "127.0.0.1:0", "address on which the coordinator and the other workers connect")
	isInsecure := command.Flags().Bool("insecure", false, "allow a --listen address other than loopback, where anyone can start the load")
	command.RunE = func(command *cobra.Command, _ []string) error {
		tlsConfig, err := flags.loadTLS()
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		defer listener.Close()
		if !*isInsecure && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
			return withExitCode(exitInvalid, errors.New("a worker does not authenticate its callers, so --listen needs a loopback address or --insecure"))
		}
		fmt.Fprintln(command.OutOrStdout(), listener.Addr())
		return workload.Serve(command.Context(), listener, func(options workload.StoreOptions) (workload.Store, error) {
			return gatewayscan.Open(command.Context(), kvclient.Config{Endpoints: flags.endpoints, ClusterID: flags.clusterID, TLS: tlsConfig}, options)
		})
	}
	return command
}
