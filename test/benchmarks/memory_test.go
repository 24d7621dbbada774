package benchmarks

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/localcluster"
	"github.com/telwick/telwick/internal/photo"
	"github.com/telwick/telwick/test/testcluster"
)

const (
	residentMemoryMetric = "process_resident_memory_bytes"
	pageMemoryMetric     = "telwick_admission_memory_bytes"
	sampleInterval       = 50 * time.Millisecond
)

// Buffer pools keep memory for each processor, so scan memory depends on their number.
var nodeProcessorCount = flag.Int("node-processors", 2, "GOMAXPROCS of the nodes whose memory is measured")

// startLoadedCluster restarts the nodes after the load, so that its garbage hides no growth. The
// stop is graceful, because replaying the log would leave as much.
func startLoadedCluster(b *testing.B, keyCount int, makeValue func(index int) []byte) *fixture {
	config := localcluster.Config{NodeCount: 3, PartitionCount: 6, WrapCommand: func(int) []string {
		return []string{"env", fmt.Sprint("GOMAXPROCS=", *nodeProcessorCount)}
	}}
	f := &fixture{cluster: testcluster.Start(b, config), keys: testcluster.MakeKeys("key", keyCount)}
	f.cluster.PutKeys(b, f.keys, makeValue)
	waitUntilIdle(b, f.cluster)
	for _, node := range f.cluster.Nodes() {
		require.NoError(b, node.Terminate())
	}
	f.cluster.RestartAll(b)
	waitUntilIdle(b, f.cluster)
	return f
}

// measureMemory reports, for the worst node, the growth of resident memory during run, and the
// peak of the memory that the scheduler granted to pages. Resident memory includes garbage, and
// excludes the free heap that start-up leaves, which would hide as much growth.
func measureMemory(b *testing.B, cluster *testcluster.Cluster, run func() error) {
	idleSizes := map[*localcluster.Node]float64{}
	var idleSize, growth, pageMemory float64
	takeSample := func() {
		for _, node := range cluster.Nodes() {
			metrics, err := readMetrics(node)
			require.NoError(b, err)
			require.Contains(b, metrics, residentMemoryMetric)
			require.Contains(b, metrics, pageMemoryMetric)
			size := metrics[residentMemoryMetric] - metrics["go_memstats_heap_idle_bytes"] + metrics["go_memstats_heap_released_bytes"]
			if idleSizes[node] == 0 {
				idleSizes[node], idleSize = size, max(idleSize, size)
			}
			growth, pageMemory = max(growth, size-idleSizes[node]), max(pageMemory, metrics[pageMemoryMetric])
		}
	}
	// The second collection empties the pools.
	for _, node := range slices.Repeat(cluster.Nodes(), 2) {
		response, err := http.Get(node.GetURL("/debug/pprof/heap?gc=1"))
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		require.Equal(b, http.StatusOK, response.StatusCode)
	}
	takeSample()
	for b.Loop() {
		result := make(chan error, 1)
		go func() { result <- run() }()
		for ; len(result) == 0; time.Sleep(sampleInterval) {
			takeSample()
		}
		require.NoError(b, <-result)
	}
	b.ReportMetric(idleSize/(1<<20), "idle-MiB")
	b.ReportMetric(growth/(1<<20), "growth-MiB")
	b.ReportMetric(pageMemory/(1<<20), "page-memory-MiB")
}

// runScanners has each of scannerCount jobs read every key passCount times.
func (f *fixture) runScanners(ctx context.Context, scannerCount, workerCount, passCount int) error {
	var scanners errgroup.Group
	for i := range scannerCount {
		scanners.Go(func() (err error) {
			for pass := 0; pass < passCount && err == nil; pass++ {
				options := client.ParallelOptions{Workers: workerCount, ScanOptions: client.ScanOptions{JobID: uint64(i + 1)}}
				_, err = f.countWithScanParallel(ctx, f.cluster.Client, options)
			}
			return err
		})
	}
	return scanners.Wait()
}

// BenchmarkScanMemoryByKeyCount has 40 jobs read the same number of records from each store.
func BenchmarkScanMemoryByKeyCount(b *testing.B) {
	const largestKeyCount = 1_000_000
	for _, keyCount := range []int{largestKeyCount / 10, largestKeyCount} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			f := startLoadedCluster(b, keyCount, func(i int) []byte { return photo.AppendValue(nil, uint64(i), 1) })
			measureMemory(b, f.cluster, func() error { return f.runScanners(b.Context(), 40, 2, largestKeyCount/keyCount) })
		})
	}
}

// BenchmarkScanMemoryWithStalledScanners has 400 scanners, of which half request a page and never
// read it. One value in 1,000 has the largest size, and none compresses.
func BenchmarkScanMemoryWithStalledScanners(b *testing.B) {
	const scannerCount, keyCount = 400, 30_000
	for _, interfaceName := range []string{testcluster.InterfaceGo, testcluster.InterfaceHTTP} {
		b.Run("stalled="+interfaceName, func(b *testing.B) {
			f := startLoadedCluster(b, keyCount, func(i int) []byte {
				if i%1000 == 0 {
					return photo.AppendRandomValue(nil, uint64(i), 1, client.MaxValueSize)
				}
				return photo.AppendRandomValue(nil, uint64(i), 1, 1000)
			})
			measureMemory(b, f.cluster, func() error {
				ctx, cancel := context.WithCancel(b.Context())
				defer cancel()
				for i := range scannerCount / 2 {
					if err := stallScanner(ctx, interfaceName, f.cluster.Nodes()[i%3]); err != nil {
						return err
					}
				}
				return f.runScanners(ctx, scannerCount/2, 1, 1)
			})
			b.ReportMetric(float64(b.N*scannerCount/2*keyCount)/b.Elapsed().Seconds(), "records/s")
			stats := f.cluster.Client.Stats()
			b.ReportMetric(float64(stats.PageRequests)/float64(stats.Pages), "requests/page")
		})
	}
}

// stallScanner requests a page from node, and keeps the connection open until ctx ends.
func stallScanner(ctx context.Context, interfaceName string, node *localcluster.Node) error {
	if interfaceName == testcluster.InterfaceGo {
		pending, err := testcluster.ReplicaReader{Node: node}.Connect(ctx)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = pending.Close() })
		return pending.SendRequest("", 0)
	}
	conn, err := testcluster.SmallWindowNetwork{}.Dial(ctx, node.HTTPAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	// The requests are pipelined, because the kernel's buffers could take one whole response.
	for range 8 {
		_, writeErr := fmt.Fprintf(conn, "GET /v1/scan HTTP/1.1\r\nHost: %s\r\n\r\n", node.HTTPAddress)
		err = errors.Join(err, writeErr)
	}
	return err
}
