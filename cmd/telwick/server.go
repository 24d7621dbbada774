package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
)

func init() { registerCommand(newServerCommand) }

func newServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one node",
		Long: `Run one node. The same command line serves for the first start, a restart, and a restart on an
empty or old disk. The node joins a cluster through --join, or waits for 'telwick cluster init'.
On SIGTERM it hands its leaderships over before it exits.`,
		Args: cobra.NoArgs,
	}
	var config server.Config
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of the node's data (required)")
	flags.StringVar(&config.Listen, "listen", defaultEndpoint, "address for nodes, Go clients and gRPC")
	flags.StringVar(&config.HTTPListen, "http-listen", "127.0.0.1:7500", "address for HTTP, metrics and the status page")
	flags.StringVar(&config.Advertise, "advertise", "", "address at which others reach --listen (default --listen)")
	flags.Var((*addressList)(&config.Join), "join", "--listen addresses of some nodes of the cluster, which may include this one")
	flags.StringVar(&config.ClusterName, "cluster-name", os.Getenv("TELWICK_CLUSTER_NAME"),
		"name of the only cluster that an empty node joins or creates, required unless --listen is a loopback address; also TELWICK_CLUSTER_NAME")
	runtimeDirectory := lineage.MarkerDirectory(cmp.Or(os.Getenv("TELWICK_RUNTIME_DIR"), lineage.DefaultMarkerDirectory))
	config.Markers = &runtimeDirectory
	flags.StringVar((*string)(&runtimeDirectory), "runtime-dir", string(runtimeDirectory),
		"directory on a tmpfs, outside --data-dir, for the boot marker, which tells a restart from a restored disk; also TELWICK_RUNTIME_DIR")
	isDiskTrusted := flags.Bool("trust-disk", false, "removed")
	_ = flags.MarkHidden("trust-disk") // The flag exists.
	flags.StringVar(&config.Zone, "zone", "", "failure domain; the replicas of a partition go to distinct zones")
	flags.StringVar(&config.Rack, "rack", "", "failure domain within the zone; replicas that must share a zone go to distinct racks")
	flags.Var((*sizeValue)(&config.Memory), "memory", "memory of the whole process (default half of the machine or cgroup, at most 4GiB)")
	flags.StringVar(&config.CertsDirectory, "certs-dir", "", "use TLS with this directory from 'telwick certs create'")
	flags.BoolVar(&config.Insecure, "insecure", false, "listen on a non-loopback address without TLS")
	process := addProcessFlags(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isDiskTrusted {
			return withExitCode(exitInvalid, errors.New("--trust-disk was removed: start the node without it, and end a wait with "+
				"`telwick cluster recover`, or for disks that are never restored, with `telwick cluster set auto-recover-after`"))
		}
		return process.run(command, config, server.Run)
	}
	return command
}

// processFlags holds the flags of a command that serves requests until it is stopped.
type processFlags struct {
	logFormat, logLevel string
	exitsOnStdinClose   bool
}

func addProcessFlags(command *cobra.Command) *processFlags {
	flags := &processFlags{}
	command.Flags().StringVar(&flags.logFormat, "log-format", "text", "text or json")
	command.Flags().StringVar(&flags.logLevel, "log-level", "info", "debug, info, warn or error")
	command.Flags().BoolVar(&flags.exitsOnStdinClose, "exit-on-stdin-close", false, "shut down when standard input closes, as it does when a parent process ends")
	return flags
}

// run sets up the log, the metrics and the Go runtime for config, and calls serve.
func (f *processFlags) run(command *cobra.Command, config server.Config, serve func(context.Context, server.Config) error) error {
	config.Registry = prometheus.NewRegistry()
	log, err := startServerLog(command.ErrOrStderr(), f.logFormat, f.logLevel, config.Registry)
	if err != nil {
		return withExitCode(exitInvalid, err)
	}
	config.Logger = log.logger
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	if f.exitsOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, command.InOrStdin())
			cancel()
		}()
	}
	config.Memory = cmp.Or(config.Memory, server.GetDefaultMemory())
	server.ConfigureRuntime(config.Memory)
	config.OwnsRuntime = os.Getenv("GOMAXPROCS") == ""
	config.Registry.MustRegister(newPeakMemoryCollector(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if err = serve(ctx, config); errors.Is(err, server.ErrInvalidConfig) {
		err = withExitCode(exitInvalid, err)
	} else {
		err = withExitCode(exitIncomplete, err)
	}
	log.prepareExit(err)
	return err
}

// newPeakMemoryCollector reports the kernel's high-water mark, which includes peaks between scrapes.
func newPeakMemoryCollector() prometheus.Collector {
	description := prometheus.NewDesc("telwick_peak_resident_memory_bytes", "Most resident memory since the process started (Linux only).", nil, nil)
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		process, err := procfs.Self()
		if err != nil {
			return
		}
		if status, err := process.NewStatus(); err == nil {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(status.VmHWM))
		}
	})
}
