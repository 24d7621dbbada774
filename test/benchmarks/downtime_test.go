package benchmarks

import (
	"context"
	"flag"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/test/testcluster"
)

var (
	downtimes         = flag.String("downtimes", "60s", "comma-separated downtimes of BenchmarkDowntime")
	downtimeWriteRate = flag.Int("downtime-write-rate", 15_000, "replica writes per second and node of BenchmarkDowntime")
	downtimeBatchSize = flag.Int("downtime-batch-size", 30, "writes in each call of BenchmarkDowntime")
)

// BenchmarkDowntime stops one of three nodes beside writes, and reports how it catches up. In the variant "peers-restarted",
// the other nodes have lost the log that they kept for it.
func BenchmarkDowntime(b *testing.B) {
	b.Setenv("GOMAXPROCS", "2")
	cluster := testcluster.Start(b, localcluster.Config{NodeCount: 3, PartitionCount: 18, ExtraArguments: []string{"--memory", "2GiB"}})
	require.NoError(b, cluster.Admin.SetSetting(b.Context(), "split-size", "1TiB"))
	loadPhotos(b, cluster, 0, *loadedKeyCount)
	waitUntilIdle(b, cluster)
	stop, writeCount := startOverwrites(b, cluster)
	defer stop()
	nodes := cluster.MapNodes(b)
	for text := range strings.SplitSeq(*downtimes, ",") {
		downtime, err := time.ParseDuration(text)
		require.NoError(b, err)
		for _, variant := range []string{"log", "peers-restarted"} {
			b.Run(text+"/"+variant, func(b *testing.B) {
				time.Sleep(5 * time.Second)
				require.NoError(b, nodes[3].Terminate())
				writeCount.Store(0)
				time.Sleep(downtime)
				if variant != "log" {
					for _, node := range []*localcluster.Node{nodes[1], nodes[2]} {
						require.NoError(b, node.Terminate())
						startTime := time.Now()
						require.NoError(b, node.Start(b.Context()))
						b.ReportMetric(time.Since(startTime).Seconds(), "peer-start-s")
						time.Sleep(3 * time.Second)
					}
				}
				b.ReportMetric(float64(writeCount.Load()), "missed-writes")
				measureReturn(b, cluster, nodes)
			})
		}
	}
	stop()
	output, stderr, err := cluster.RunCommand(b.Context(), nil, "cluster", "check")
	require.NoError(b, err, "%s%s", output, stderr)
}

// measureReturn starts node 3, and waits until node 1 may stop.
func measureReturn(b *testing.B, cluster *testcluster.Cluster, nodes map[uint64]*localcluster.Node) {
	readMetric := func(name string, nodeIDs ...uint64) (sum float64) {
		for _, nodeID := range nodeIDs {
			metrics, err := testcluster.ReadMetrics(nodes[nodeID])
			require.NoError(b, err)
			sum += metrics[name]
		}
		return sum
	}
	const sentBytesMetric = "telwick_snapshot_sent_bytes_total"
	b.ReportMetric(readMetric("telwick_log_archived_bytes", 1)/1e6, "archived-MB")
	sentBytes, startTime := readMetric(sentBytesMetric, 1, 2), time.Now()
	require.NoError(b, nodes[3].Start(b.Context()))
	for {
		if risks, err := cluster.Admin.CheckStop(b.Context(), []uint64{1}); err == nil && len(risks) == 0 {
			break
		}
		require.Less(b, time.Since(startTime), 10*time.Minute)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(startTime).Seconds(), "catch-up-s")
	b.ReportMetric(readMetric("process_cpu_seconds_total", 3), "CPU-s")
	b.ReportMetric(readMetric("telwick_disk_written_bytes_total", 3)/1e6, "written-MB")
	b.ReportMetric(readMetric("telwick_snapshots_installed_total", 3), "snapshots")
	b.ReportMetric(readMetric("telwick_snapshots_incremental_total", 3), "incremental")
	b.ReportMetric((readMetric(sentBytesMetric, 1, 2)-sentBytes)/1e6, "snapshot-MB")
}

// startOverwrites overwrites random loaded keys. A tenth of the writes delete.
func startOverwrites(b *testing.B, cluster *testcluster.Cluster) (stop func(), writeCount *atomic.Int64) {
	const writerCount, valueCount = 64, 1 << 16
	values := make([][]byte, valueCount)
	for index := range values {
		values[index] = photo.AppendValue(nil, uint64(index)*7919, 2)
	}
	ctx, cancel := context.WithCancel(b.Context())
	interval, firstTime := time.Second*time.Duration(*downtimeBatchSize)/time.Duration(*downtimeWriteRate), time.Now()
	writeCount = &atomic.Int64{}
	var writers sync.WaitGroup
	for writerIndex := range writerCount {
		writers.Go(func() {
			for offset := time.Duration(writerIndex) * interval; ctx.Err() == nil; offset += writerCount * interval {
				time.Sleep(time.Until(firstTime.Add(offset)))
				mutations := make([]client.Mutation, *downtimeBatchSize)
				for i := range mutations {
					mutations[i] = client.Mutation{Key: photo.AppendKey(nil, rand.Uint64N(uint64(*loadedKeyCount))), Delete: rand.IntN(10) == 0}
					if !mutations[i].Delete {
						mutations[i].Value = values[rand.IntN(valueCount)]
					}
				}
				if _, err := cluster.Client.Batch(ctx, mutations); err == nil {
					writeCount.Add(int64(len(mutations)))
				}
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}, writeCount
}
