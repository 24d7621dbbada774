package jobs

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

var (
	nodeCPUs        = flag.String("node-cpus", "", "three CPU lists for taskset, separated by spaces, in BenchmarkImportOverRecords")
	importWriteRate = flag.Int("import-write-rate", 0, "puts per second beside the import of BenchmarkImportOverRecords")
	otherBinaries   = flag.String("other-binaries", "", "executables, separated by spaces, that BenchmarkImportOverRecords alternates with this build")
)

const (
	existingRevision, importedRevision = 1, 2
	// sparseKeyStep is the distance between the indexes of the existing keys in the scenarios with few.
	sparseKeyStep = 300
	// baselineDuration is the time for which the puts run alone before the import.
	baselineDuration = 2 * time.Second
)

// importScenario is the contents of a cluster, as an export or "", and the mode of the import into it.
type importScenario struct {
	existingExport, mode string
	// getRevision returns the expected revision of a key after the import, or 0 if it is absent.
	getRevision func(index uint64) uint64
}

// BenchmarkImportOverRecords imports an export in each mode into clusters with no keys, few keys and all keys, and checks
// every record. Half of the few keys are not in the export.
func BenchmarkImportOverRecords(b *testing.B) {
	count := uint64(*recordCount)
	export, all := exportPhotos(b, count, 1, importedRevision), exportPhotos(b, count, 1, existingRevision)
	few := exportPhotos(b, 2*count, sparseKeyStep*2, existingRevision)
	existingExports := map[string]string{"empty": "", "few": few, "all": all, "equal": export}
	for _, name := range []string{
		"empty/overwrite", "few/overwrite", "few/if-absent", "few/delete", "all/overwrite", "all/if-absent", "all/delete", "equal/delete",
	} {
		contents, mode, _ := strings.Cut(name, "/")
		scenario := importScenario{existingExport: existingExports[contents], mode: mode, getRevision: func(index uint64) uint64 {
			wasPresent := (contents == "all" && index < count) || (contents == "few" && index%(sparseKeyStep*2) == 0)
			switch {
			case wasPresent && (mode == "if-absent" || (mode == "overwrite" && index >= count)):
				return existingRevision
			case index < count:
				return importedRevision
			}
			return 0
		}}
		b.Run(contents+"-"+mode, func(b *testing.B) {
			for range *roundCount {
				for index, executable := range append([]string{jobtest.GetBinary()}, strings.Fields(*otherBinaries)...) {
					fmt.Printf("%-15s binary %d: %s\n", name, index, scenario.measureImport(b, executable, export))
				}
			}
		})
	}
}

// exportPhotos returns an export of the photo records whose indexes are the multiples of step below limit.
func exportPhotos(b *testing.B, limit, step, revision uint64) string {
	cluster, indexes := jobtest.StartCluster(b, 3, 1), map[position.Position]uint64{}
	defer cluster.Discard(b)
	for index := uint64(0); index < limit; index += step {
		indexes[position.OfKey(photo.AppendKey(nil, index))] = index
	}
	var interval position.Interval
	var value []byte
	for positions := range slices.Chunk(slices.SortedFunc(maps.Keys(indexes), position.Position.Compare), 800) {
		var run kvclient.Run
		for _, at := range positions {
			value = photo.AppendValue(value[:0], indexes[at], revision)
			run.Add([]byte(at.Key()), value)
		}
		interval = position.Interval{Start: interval.End, End: positions[len(positions)-1].Successor()}
		_, err := cluster.Client.PutRun(b.Context(), &run, interval)
		require.NoError(b, err)
	}
	return cluster.ExportRecords(b, nil)
}

func (s importScenario) measureImport(b *testing.B, executable, export string) string {
	config := localcluster.Config{Binary: executable, NodeCount: 3, PartitionCount: benchmarkPartitionCount}
	if *nodeCPUs != "" {
		config.WrapCommand = func(index int) []string { return []string{"taskset", "-c", strings.Fields(*nodeCPUs)[index]} }
	}
	cluster := jobtest.StartClusterWith(b, config, nil)
	defer cluster.Discard(b)
	if s.existingExport != "" {
		cluster.Run(b, 0, "import", s.existingExport)
	}
	waitUntilIdle(b, cluster)
	stopWrites := startPuts(b, cluster, *importWriteRate)
	time.Sleep(time.Duration(min(*importWriteRate, 1)) * baselineDuration)
	baselineLatencies, before := stopWrites(), sumMetrics(b, cluster)
	stopWrites = startPuts(b, cluster, *importWriteRate)
	startTime := time.Now()
	command := jobtest.StartCommand(b, cluster.NewCommand(b.Context(), slices.Concat([]string{"import", export, "--" + s.mode},
		map[string][]string{"delete": {"--max-deletes", fmt.Sprint(*recordCount)}}[s.mode])...))
	command.WaitForExit(b, 0)
	duration, latencies, after := time.Since(startTime), stopWrites(), sumMetrics(b, cluster)
	s.checkRecords(b, cluster)

	getIncrease := func(name string) float64 { return after[name] - before[name] }
	count, toolTime := float64(*recordCount), command.ProcessState.UserTime()+command.ProcessState.SystemTime()
	report := fmt.Sprintf("%7.0f records/s; µs a record: servers %.1f, tool %.1f; runs: %.0f files, %.0f rows", count/duration.Seconds(),
		getIncrease("process_cpu_seconds_total")*1e6/count, toolTime.Seconds()*1e6/count,
		getIncrease("telwick_storage_ingested_runs_total"), getIncrease("telwick_storage_decoded_runs_total"))
	if len(latencies) > 0 {
		report += fmt.Sprintf("; write p50 %.1f, p99 %.1f ms, and %.1f before",
			getPercentileMs(latencies, 50), getPercentileMs(latencies, 99), getPercentileMs(baselineLatencies, 99))
	}
	return report
}

func getPercentileMs(sorted []time.Duration, percent int) float64 {
	return sorted[len(sorted)*percent/100].Seconds() * 1e3
}

func (s importScenario) checkRecords(b *testing.B, cluster *jobtest.TestCluster) {
	var expectedCount int64
	for index := range 2 * uint64(*recordCount) {
		expectedCount += int64(min(s.getRevision(index), 1))
	}
	var actualCount atomic.Int64
	require.NoError(b, cluster.Client.ScanParallel(b.Context(), kvclient.ParallelOptions{}, func(_ context.Context, page *kvclient.Page) error {
		for _, record := range page.Records {
			keyIndex, isPhoto := photo.ParseKey(record.Key)
			if !isPhoto {
				continue
			}
			index, revision, isValid := photo.ParseValue(record.Value)
			if !isValid || index != keyIndex || revision != s.getRevision(index) {
				return fmt.Errorf("key %q has the index %d and the revision %d", record.Key, index, revision)
			}
			actualCount.Add(1)
		}
		return nil
	}))
	require.Equal(b, expectedCount, actualCount.Load())
}

func sumMetrics(t testing.TB, cluster *jobtest.TestCluster) map[string]float64 {
	sums := map[string]float64{}
	for _, node := range cluster.Nodes() {
		metrics, err := testcluster.ReadMetrics(node)
		require.NoError(t, err)
		for name, value := range metrics {
			sums[name] += value
		}
	}
	return sums
}

// waitUntilIdle returns once the nodes have used little CPU for longer than a step of maintenance.
func waitUntilIdle(b *testing.B, cluster *jobtest.TestCluster) {
	previous := sumMetrics(b, cluster)
	for deadline := time.Now().Add(5 * time.Minute); ; {
		require.True(b, time.Now().Before(deadline), "timeout while waiting for idle nodes")
		time.Sleep(1200 * time.Millisecond)
		current := sumMetrics(b, cluster)
		if current["process_cpu_seconds_total"]-previous["process_cpu_seconds_total"] < 0.2 {
			return
		}
		previous = current
	}
}

// startPuts puts new keys at a fixed rate. stop returns their sorted latencies, from their scheduled times.
func startPuts(b *testing.B, cluster *jobtest.TestCluster, putsPerSecond int) (stop func() []time.Duration) {
	var puts sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	var isStopped atomic.Bool
	value := photo.AppendValue(nil, 0, 1)
	puts.Go(func() {
		for dueTime := time.Now(); putsPerSecond > 0 && !isStopped.Load(); dueTime = dueTime.Add(time.Second / time.Duration(putsPerSecond)) {
			time.Sleep(time.Until(dueTime))
			puts.Go(func() {
				_, err := cluster.Client.Put(b.Context(), fmt.Append(nil, "other/", rand.Uint64()), value)
				assert.NoError(b, err)
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(dueTime))
			})
		}
	})
	return func() []time.Duration {
		isStopped.Store(true)
		puts.Wait()
		slices.Sort(latencies)
		return latencies
	}
}
