package jobs

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

// Run the benchmarks with -benchtime 1x. Each alternates its contenders, and logs every run.
var (
	recordCount  = flag.Int("records", 1_000_000, "photo records in each benchmark")
	roundCount   = flag.Int("rounds", 3, "runs of each contender")
	linkMegabits = flag.Float64("link-mbit", 0, "Mbit/s of the link in BenchmarkCopyOverDelay; 0 means no limit")
)

const benchmarkPartitionCount = 12

// loadPhotos writes the photo records from first up to limit.
func loadPhotos(b *testing.B, cluster *jobtest.TestCluster, first, limit int) {
	const batchSize = 2000
	var writers errgroup.Group
	writers.SetLimit(8)
	for start := first; start < limit; start += batchSize {
		writers.Go(func() error {
			var mutations []kvclient.Mutation
			for index := uint64(start); index < uint64(min(start+batchSize, limit)); index++ {
				mutations = append(mutations, kvclient.Mutation{Key: photo.AppendKey(nil, index), Value: photo.AppendValue(nil, index, 1)})
			}
			_, err := cluster.Client.Batch(b.Context(), mutations)
			return err
		})
	}
	require.NoError(b, writers.Wait())
}

// scanAll is the bare scanner: it decodes every record and does nothing with it.
func scanAll(b *testing.B, cluster *jobtest.TestCluster) {
	var totalCount atomic.Int64
	require.NoError(b, cluster.Client.ScanParallel(b.Context(), kvclient.ParallelOptions{}, func(_ context.Context, page *kvclient.Page) error {
		totalCount.Add(int64(len(page.Records)))
		return nil
	}))
	require.EqualValues(b, *recordCount, totalCount.Load())
}

// measureStaleShare returns the bytes that the nodes have yet to rewrite, over those of their files.
func measureStaleShare(b *testing.B, cluster *jobtest.TestCluster) float64 {
	var staleBytes, fileBytes float64
	for _, node := range cluster.Nodes() {
		metrics, err := testcluster.ReadMetrics(node)
		require.NoError(b, err)
		staleBytes, fileBytes = staleBytes+metrics["telwick_storage_stale_bytes"], fileBytes+metrics["telwick_storage_file_bytes"]
	}
	return staleBytes / max(fileBytes, 1)
}

// waitForRewrites returns once the nodes have rewritten nearly all recent writes into blocks.
func waitForRewrites(b *testing.B, cluster *jobtest.TestCluster) {
	for deadline := time.Now().Add(5 * time.Minute); measureStaleShare(b, cluster) > 0.02; time.Sleep(100 * time.Millisecond) {
		require.True(b, time.Now().Before(deadline), "timeout while waiting for rewrites")
	}
	time.Sleep(2 * time.Second)
}

func startLoadedCluster(b *testing.B) *jobtest.TestCluster {
	cluster := jobtest.StartCluster(b, 3, benchmarkPartitionCount)
	loadPhotos(b, cluster, 0, *recordCount)
	waitForRewrites(b, cluster)
	return cluster
}

// rateTable collects the records per second of each run, by contender.
type rateTable map[string][]float64

func (r rateTable) measure(name string, run func()) {
	startTime := time.Now()
	run()
	r[name] = append(r[name], float64(*recordCount)/time.Since(startTime).Seconds())
}

func (r rateTable) report(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		median := slices.Sorted(slices.Values(r[name]))[len(r[name])/2]
		fmt.Printf("%-20s median %8.0f records/s, of %.0f\n", name, median, r[name])
		b.ReportMetric(median, name+"-records/s")
	}
}

// BenchmarkExportAgainstScanner measures an idle cluster, and one just after uniform overwrites of
// 5% of the keys, which touch almost every block.
func BenchmarkExportAgainstScanner(b *testing.B) {
	cluster, rates := startLoadedCluster(b), rateTable{}
	for range *roundCount {
		waitForRewrites(b, cluster)
		rates.measure("idle-scan", func() { scanAll(b, cluster) })
		measureExport(b, cluster, rates, "idle-native", archive.FormatNative)
		measureExport(b, cluster, rates, "idle-jsonl", archive.FormatJSONLines)

		overwritePhotos(b, cluster, *recordCount/20)
		rates.measure("overwritten-scan", func() { scanAll(b, cluster) })
		b.Logf("%.1f%% of the bytes were stale after the scan", 100*measureStaleShare(b, cluster))
		waitForRewrites(b, cluster)
		overwritePhotos(b, cluster, *recordCount/20)
		measureExport(b, cluster, rates, "overwritten-native", archive.FormatNative)
		b.Logf("%.1f%% of the bytes were stale after the export", 100*measureStaleShare(b, cluster))
	}
	rates.report(b)
}

func measureExport(b *testing.B, cluster *jobtest.TestCluster, rates rateTable, name string, format archive.Format) {
	store, err := blob.Open(b.Context(), b.TempDir(), jobtest.Timeout)
	require.NoError(b, err)
	var result exportjob.ExportResult
	rates.measure(name, func() {
		result, err = exportjob.Export(b.Context(), cluster.Client, store, exportjob.ExportOptions{Format: format})
	})
	require.NoError(b, err)
	require.EqualValues(b, *recordCount, result.Whole.RecordCount)
	b.ReportMetric(measureBytesPerRecord(b, store.String()), name+"-B/record")
	require.NoError(b, os.RemoveAll(store.String()))
}

func measureBytesPerRecord(b *testing.B, directory string) float64 {
	store, err := blob.Open(b.Context(), directory, jobtest.Timeout)
	require.NoError(b, err)
	listing, err := store.List(b.Context())
	require.NoError(b, err)
	totalSize := int64(0)
	for _, size := range listing {
		totalSize += size
	}
	return float64(totalSize) / float64(*recordCount)
}

func overwritePhotos(b *testing.B, cluster *jobtest.TestCluster, count int) {
	mutations := make([]kvclient.Mutation, count)
	for i := range mutations {
		index := rand.Uint64N(uint64(*recordCount))
		mutations[i] = kvclient.Mutation{Key: photo.AppendKey(nil, index), Value: photo.AppendValue(nil, index, 2)}
	}
	for batch := range slices.Chunk(mutations, 2000) {
		_, err := cluster.Client.Batch(b.Context(), batch)
		require.NoError(b, err)
	}
}

func BenchmarkCopyOverDelay(b *testing.B) {
	linkRate := cmp.Or(rate.Limit(*linkMegabits*1e6/8), rate.Inf)
	source := startLoadedCluster(b)
	rates := rateTable{}
	for range *roundCount {
		for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond} {
			destination := jobtest.StartCluster(b, 3, benchmarkPartitionCount)
			proxy := startDelayProxy(b, destination.Endpoints(), roundTrip/2, linkRate)
			for _, pass := range []string{"first", "repeat"} {
				if pass == "repeat" {
					waitForRewrites(b, destination)
				}
				remote, err := kvclient.New(kvclient.Config{Endpoints: destination.Endpoints(), Network: proxy})
				require.NoError(b, err)
				var counts writejob.WriteCounts
				name, previousSize := fmt.Sprintf("%s-%v", pass, roundTrip), proxy.forwardedSize.Load()
				rates.measure(name, func() {
					counts, err = copyjob.Copy(b.Context(), source.Client, remote, copyjob.CopyOptions{CheckpointPath: filepath.Join(b.TempDir(), "checkpoint")})
				})
				require.NoError(b, err)
				require.EqualValues(b, *recordCount, map[string]int64{"first": counts.Written, "repeat": counts.Skipped}[pass])
				b.ReportMetric(float64(proxy.forwardedSize.Load()-previousSize)/float64(*recordCount), pass+"-B/record")
				remote.Close()
			}
			destination.Discard(b)
		}
	}
	rates.report(b)
}

func writeLines(b *testing.B, header string, count int, appendLine func(dst []byte, index uint64) []byte) string {
	file, err := os.Create(filepath.Join(b.TempDir(), "lines"))
	require.NoError(b, err)
	defer file.Close()
	output := bufio.NewWriter(file)
	_, _ = output.WriteString(header) // Flush reports the error.
	for index := range uint64(count) {
		_, _ = output.Write(appendLine(output.AvailableBuffer(), index))
	}
	require.NoError(b, output.Flush())
	return file.Name()
}

// BenchmarkMemory prints the time and peak memory of each command at 1%, 10% and all of the records.
func BenchmarkMemory(b *testing.B) {
	for _, count := range []int{*recordCount / 100, *recordCount / 10, *recordCount} {
		source, export := jobtest.StartCluster(b, 3, benchmarkPartitionCount), b.TempDir()
		measure := func(name string, arguments ...string) {
			startTime := time.Now()
			command := jobtest.StartCommand(b, source.NewCommand(b.Context(), arguments...))
			command.WaitForExit(b, 0)
			fmt.Printf("%8d records, %-15s %6.2f s, %4d MiB\n", count, name, time.Since(startTime).Seconds(),
				command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
		}
		records := writeLines(b, "", count, func(dst []byte, index uint64) []byte {
			return jsonl.AppendRecord(dst, photo.AppendKey(nil, index), photo.AppendValue(nil, index, 1), 1)
		})
		measure("import JSON", "import", records)
		require.NoError(b, os.Remove(records))
		measure("export", "export", "--output", export)
		measure("verify", "verify", export)
		measure("diff", "diff", export, source.GetURL())
		measure("audit a prefix", "audit", "--holds", jobtest.WriteTemporaryFile(b, "holds", "prefix\nphoto/\n"), "--baseline", export)
		holdCount := min(count, 1_000_000)
		holds := writeLines(b, "key\n", holdCount, func(dst []byte, index uint64) []byte { return append(photo.AppendKey(dst, index), '\n') })
		measure(fmt.Sprintf("audit %d keys", holdCount), "audit", "--holds", holds, "--report", filepath.Join(b.TempDir(), "report"))

		destination := jobtest.StartCluster(b, 3, benchmarkPartitionCount)
		for _, name := range []string{"copy", "repeat copy"} {
			measure(name, "copy", "--to", destination.GetEndpoints(), "--checkpoint", filepath.Join(b.TempDir(), "checkpoint"))
		}
		destination.Discard(b)
		source.Discard(b)
		source = jobtest.StartCluster(b, 3, benchmarkPartitionCount)
		measure("import export", "import", export)
		source.Discard(b)
	}
}
