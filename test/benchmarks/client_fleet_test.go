package benchmarks

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/test/testcluster"
)

var (
	fleetClientCount    = flag.Int("fleet-clients", 2000, "Go clients of BenchmarkClientFleet")
	fleetWarmUpDuration = flag.Duration("fleet-warm-up", 90*time.Second, "time in which those clients open their writer connections and fetch the symbol table")
	fleetDuration       = flag.Duration("fleet-duration", 20*time.Second, "duration of each measurement of BenchmarkClientFleet")
)

// startClusterWithTLS completes config, and returns the cluster with the configuration of its clients.
func startClusterWithTLS(b *testing.B, config localcluster.Config) (*localcluster.Cluster, client.Config) {
	config.Binary, config.Directory = testcluster.GetBinary(b), b.TempDir()
	config.CertsDirectory = filepath.Join(config.Directory, "certs")
	require.NoError(b, certs.Create(config.CertsDirectory, nil, 0))
	tlsConfig, err := client.LoadTLS(config.CertsDirectory)
	require.NoError(b, err)
	cluster, err := localcluster.Start(b.Context(), config)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Close()) })
	return cluster, client.Config{Endpoints: cluster.Endpoints(), TLS: tlsConfig}
}

// measureCores returns the mean number of cores that one of nodes uses while run runs. It needs Linux.
func measureCores(nodes []*localcluster.Node, run func()) float64 {
	sumCPUSeconds := func() (seconds float64) {
		for _, node := range nodes {
			for _, usage := range bench.ReadProcessUsage([]int{node.PID()}) {
				seconds += usage.CPUSeconds
			}
		}
		return seconds
	}
	startTime, startSeconds := time.Now(), sumCPUSeconds()
	run()
	return (sumCPUSeconds() - startSeconds) / time.Since(startTime).Seconds() / float64(len(nodes))
}

// putFromRandomClients sends open-loop puts for duration, and returns their latencies and the errors of those that failed.
func putFromRandomClients(b *testing.B, stores []*client.Client, rate float64, duration time.Duration) (latencies workload.Histogram, errs []error) {
	const keyCount, valueCount = 100_000, 1000
	values := make([][]byte, valueCount)
	for index := range values {
		values[index] = makeValue(index, 1000)
	}
	stop, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	var mutex sync.Mutex
	workload.RunOpenLoop(stop, rate, func(scheduled time.Time) {
		_, err := stores[rand.N(len(stores))].Put(b.Context(), fmt.Append(nil, rand.N(keyCount)), values[rand.N(valueCount)])
		mutex.Lock()
		defer mutex.Unlock()
		latencies.Record(time.Since(scheduled))
		if err != nil {
			errs = append(errs, err)
		}
	})
	return latencies, errs
}

// BenchmarkClientFleet sends 500 puts/s to each of three nodes with TLS: from one client, from -fleet-clients,
// and from those while a node restarts. The targets are 15% more CPU than with one client, and a p99 of 15 ms after the restart.
func BenchmarkClientFleet(b *testing.B) {
	const nodeCount, rate = 3, 1500
	cluster, clientConfig := startClusterWithTLS(b, localcluster.Config{
		NodeCount: nodeCount, PartitionCount: 18, ExtraArguments: []string{"--memory", "2GiB"},
		WrapCommand: func(int) []string { return []string{"env", "GOMAXPROCS=2"} },
	})
	var stores []*client.Client
	addClients := func(count int) {
		var connections errgroup.Group
		connections.SetLimit(4)
		for range count {
			store, err := client.New(clientConfig)
			require.NoError(b, err)
			b.Cleanup(func() { _ = store.Close() })
			stores = append(stores, store)
			connections.Go(func() error {
				_, err := store.GetClusterID(b.Context())
				return err
			})
		}
		require.NoError(b, connections.Wait())
	}
	measure := func(name string, duration time.Duration, run func()) (cores float64) {
		var puts sync.WaitGroup
		puts.Go(func() {
			latencies, errs := putFromRandomClients(b, stores, rate, duration)
			assert.Empty(b, errs)
			fmt.Printf("%s: p50 %.1f ms, p99 %.1f ms, max %.0f ms", name, latencies.GetPercentile(50), latencies.GetPercentile(99), latencies.GetPercentile(100))
		})
		run()
		cores = measureCores(cluster.Nodes(), puts.Wait)
		fmt.Printf("; %.3f cores a node\n", cores)
		return cores
	}
	addClients(1)
	measure("warm-up", *fleetDuration, func() {})
	singleCores := measure("one client", *fleetDuration, func() {})
	addClients(*fleetClientCount - 1)
	measure("warm-up", *fleetWarmUpDuration, func() {})
	fleetCores := measure("all clients", *fleetDuration, func() {})
	measure("restart", *fleetDuration, func() {
		node := cluster.Nodes()[nodeCount-1]
		require.NoError(b, node.Terminate())
		require.NoError(b, node.Start(b.Context()))
	})
	// The first measurement of one client includes the work of a growing store.
	for _, store := range stores[1:] {
		require.NoError(b, store.Close())
	}
	stores = stores[:1]
	singleCores = min(singleCores, measure("one client", *fleetDuration, func() { time.Sleep(*fleetDuration / 4) }))
	b.ReportMetric(100*(fleetCores/singleCores-1), "%-more-CPU")
	b.ReportMetric(0, "ns/op")
}
