package benchmarks

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench"
	"github.com/telwick/telwick/internal/bench/links"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/test/testcluster"
)

// BenchmarkContains scans three nodes that each run on one processor, without a filter and with filters of falling
// selectivity. It checks the count of each pass against a search of the loaded values.
func BenchmarkContains(b *testing.B) {
	const nodeCount = 3
	testbed, err := bench.NewTestbed(&bench.Config{NodeCount: nodeCount, LinkMbit: *linkMbit, LinkQueue: links.QueueFIFO, Logger: slog.Default()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, testbed.Close()) })
	b.Setenv("GOMAXPROCS", "1")
	cluster := testcluster.Start(b, localcluster.Config{
		NodeCount: nodeCount, Hosts: testbed.ListHosts(nodeCount), WrapCommand: testbed.WrapServer, ExtraArguments: []string{"--memory", "2GiB"},
	})
	loadPhotos(b, cluster, 0, *loadedKeyCount)
	waitUntilIdle(b, cluster)
	// The field before "revision" is the index of the photo.
	for _, text := range []string{"", `99,"revision"`, `9,"revision"`, `"revision"`} {
		expectedCount := 0
		var value []byte
		for index := range uint64(*loadedKeyCount) {
			if value = photo.AppendValue(value[:0], index, 1); bytes.Contains(value, []byte(text)) {
				expectedCount++
			}
		}
		b.Run(fmt.Sprintf("filter=%t/percent=%d", text != "", 100*expectedCount / *loadedKeyCount), func(b *testing.B) {
			startSeconds := sumServerCPUSeconds(b, cluster)
			for b.Loop() {
				var recordCount atomic.Int64
				options := client.ParallelOptions{ScanOptions: client.ScanOptions{Contains: []byte(text)}}
				require.NoError(b, cluster.Client.ScanParallel(b.Context(), options, func(_ context.Context, page *client.Page) error {
					recordCount.Add(int64(len(page.Records)))
					return nil
				}))
				require.EqualValues(b, expectedCount, recordCount.Load())
			}
			examinedCount := float64(b.N * *loadedKeyCount)
			b.ReportMetric(examinedCount/b.Elapsed().Seconds()/nodeCount, "examined/s/node")
			b.ReportMetric(1e6*(sumServerCPUSeconds(b, cluster)-startSeconds)/examinedCount, "server-µs/examined")
		})
	}
}
