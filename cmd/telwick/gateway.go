package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/internal/server/gateway"
)

func init() { registerCommand(newGatewayCommand) }

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the gRPC and HTTP API on a job's host",
		Long: `Serve the gRPC and HTTP API on a job's host, through the Go client. Pages are then decoded and
encoded here, and not on the nodes. It stores nothing.

On loopback it needs no TLS, and gives every local program the role of --certs-dir. On another
address it needs a node certificate in --certs-dir, or --insecure.`,
		Args: cobra.NoArgs,
	}
	var config server.Config
	cluster, process, flags := addClientFlags(command), addProcessFlags(command), command.Flags()
	cluster.timeout = gateway.ClientTimeout
	flags.Lookup("timeout").DefValue, flags.Lookup("timeout").Usage = cluster.timeout.String(), "how long a request may go without progress"
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:7300", "address for gRPC")
	flags.StringVar(&config.HTTPListen, "http-listen", "127.0.0.1:7301", "address for HTTP and metrics")
	flags.Var((*sizeValue)(&config.Memory), "memory", "memory of the whole process (default half of the machine or cgroup, at most 4GiB)")
	flags.BoolVar(&config.Insecure, "insecure", false, "listen on a non-loopback address without TLS")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config.CertsDirectory, cluster.idleBufferSize = cluster.certsDirectory, 24<<20
		return cluster.useClient(func(store *kvclient.Client) error {
			return process.run(command, config, func(ctx context.Context, config server.Config) error {
				return server.RunGateway(ctx, config, store)
			})
		})
	}
	return command
}
