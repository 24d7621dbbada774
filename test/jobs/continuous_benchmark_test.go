package jobs

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

var (
	backupPartitionCount = flag.Int("backup-partitions", benchmarkPartitionCount, "partitions in BenchmarkContinuousBackup")
	dayRoundCount        = flag.Int("day-rounds", 17280, "rounds in BenchmarkRestoreAfterADay")
	roundWriteCount      = flag.Int("round-writes", 250, "writes of each round in BenchmarkRestoreAfterADay")
)

func measureDirectorySize(b *testing.B, directory string) float64 {
	return measureBytesPerRecord(b, directory) * float64(*recordCount)
}

// readMeanStolenSeconds returns the time since boot that the hypervisor has taken from each CPU of the machine.
func readMeanStolenSeconds(b *testing.B) float64 {
	proc, err := procfs.NewDefaultFS()
	require.NoError(b, err)
	stat, err := proc.Stat()
	require.NoError(b, err)
	return stat.CPUTotal.Steal / float64(len(stat.CPU))
}

// BenchmarkContinuousBackup alternates periods with and without a follower, at 500 uniform writes/s for each node.
func BenchmarkContinuousBackup(b *testing.B) {
	const writesPerSecond, warmUpDuration = 3 * 500, 7500 * time.Millisecond
	cluster, base, location := jobtest.StartCluster(b, 3, *backupPartitionCount), b.TempDir(), b.TempDir()
	loadPhotos(b, cluster, 0, *recordCount)
	cluster.Run(b, 0, "export", "--output", base)
	write := func(duration time.Duration) []time.Duration {
		ctx, cancel := context.WithTimeout(b.Context(), duration)
		defer cancel()
		return writeAtRate(ctx, cluster, writesPerSecond)
	}
	measure := func(name string) {
		write(warmUpDuration) // A follower catches up, and the period then lies between two of its rounds.
		startMetrics, stolenSeconds := sumMetrics(b, cluster), readMeanStolenSeconds(b)
		cpuTime, size := cluster.SumServerCPUTime(b), measureDirectorySize(b, location)
		latencies := write(*followDuration)
		cpuTime, size = cluster.SumServerCPUTime(b)-cpuTime, measureDirectorySize(b, location)-size
		stolenSeconds = readMeanStolenSeconds(b) - stolenSeconds
		writeCount, endMetrics := float64(len(latencies)), sumMetrics(b, cluster)
		getPerWrite := func(metric string) float64 { return (endMetrics[metric] - startMetrics[metric]) / writeCount }
		fmt.Printf("%-8s a write: %5.1f µs of server CPU, %.2f syncs, %4.0f B rewritten, %3.0f B stored, p50 %v, p99 %v; %.2f%% stolen\n",
			name, 1e6*cpuTime.Seconds()/writeCount, getPerWrite("telwick_disk_sync_duration_seconds_count"),
			getPerWrite("telwick_storage_rewritten_bytes_total"), size/writeCount, getQuantile(latencies, 0.5).Round(10*time.Microsecond),
			getQuantile(latencies, 0.99).Round(10*time.Microsecond), 100*stolenSeconds/followDuration.Seconds())
	}
	for range *roundCount {
		measure("alone")
		follower := cluster.StartFollowing(b, location, base)
		measure("followed")
		require.NoError(b, follower.Process.Signal(os.Interrupt))
		follower.WaitForExit(b, 3)
	}
	cluster.RecordState(b, location, base)
	cluster.Run(b, 0, "diff", location, cluster.GetURL())
	fmt.Printf("a put has %d B of key and value\n", len(photo.AppendValue(photo.AppendKey(nil, 1), 1, 2)))
}

// writeRounds appends rounds of uniform writes without a cluster, and applies them to generations: 0 for a deleted photo.
// Photo 0 changes in every round.
func writeRounds(b *testing.B, writer *archive.RoundWriter, first, limit int, generations []uint64) {
	for index := first; index < limit; index++ {
		indexes := map[position.Position]uint64{position.OfKey(photo.AppendKey(nil, 0)): 0}
		for range *roundWriteCount {
			photoIndex := rand.Uint64N(uint64(*recordCount))
			indexes[position.OfKey(photo.AppendKey(nil, photoIndex))] = photoIndex
		}
		p := &kvclient.Page{Interval: position.All(), Watermark: watermark.Watermark{Interval: position.All(), MinVersion: 1}}
		p.Deletions.Proof = page.ProofDeletedKeys
		for _, at := range slices.SortedFunc(maps.Keys(indexes), position.Position.Compare) {
			photoIndex, generation := indexes[at], uint64(index+2)
			if rand.N(10) == 0 && photoIndex != 0 {
				p.Deletions.Keys, generation = append(p.Deletions.Keys, []byte(at.Key())), 0
			} else {
				p.Records = append(p.Records, page.Record{Key: []byte(at.Key()), Value: photo.AppendValue(nil, photoIndex, generation), Version: 1<<32 + generation})
			}
			generations[photoIndex] = generation
		}
		writer.AddPage(p)
		require.NoError(b, writer.Commit(b.Context(), time.Now(), time.Now()))
	}
}

var peakMemoryLine = regexp.MustCompile(`VmHWM:\s*(\d+ kB)`)

// measureRestore runs an import, and prints its time, its peak memory and its peak of open files.
func measureRestore(b *testing.B, cluster *jobtest.TestCluster, name string, size float64, arguments ...string) {
	startTime, maxFileCount, peakMemory := time.Now(), 0, "?"
	command := jobtest.StartCommand(b, cluster.NewCommand(b.Context(), append([]string{"import"}, arguments...)...))
	for ; ; time.Sleep(20 * time.Millisecond) {
		files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", command.Process.Pid))
		if len(files) == 0 {
			break
		}
		maxFileCount = max(maxFileCount, len(files))
		// The usage of a finished process would include the memory of its parent.
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
		if match := peakMemoryLine.FindSubmatch(status); match != nil {
			peakMemory = string(match[1])
		}
	}
	command.WaitForExit(b, 0)
	seconds := time.Since(startTime).Seconds()
	fmt.Printf("%-28s %6.2f s, %5.0f MB, %5.1f ns a byte, %s, %3d open files\n", name, seconds, size/1e6, 1e9*seconds/size,
		peakMemory, maxFileCount)
}

// BenchmarkRestoreAfterADay restores a base, and the states after a tenth, a half and all of a day's rounds.
func BenchmarkRestoreAfterADay(b *testing.B) {
	source, base := startLoadedCluster(b), b.TempDir()
	source.Run(b, 0, "export", "--output", base)
	source.Discard(b)
	writer, location := jobtest.StartRoundWriter(b, base)
	generations, writtenCount := slices.Repeat([]uint64{1}, *recordCount), 0
	for _, limit := range []int{*dayRoundCount / 10, *dayRoundCount / 2, *dayRoundCount} {
		writeRounds(b, writer, writtenCount, limit, generations)
		writtenCount = limit
		baseSize := measureDirectorySize(b, base)
		size := baseSize + measureDirectorySize(b, location)
		for range *roundCount {
			restored := jobtest.StartCluster(b, 3, benchmarkPartitionCount)
			measureRestore(b, restored, "full export", baseSize, base)
			restored.Discard(b)
			restored = jobtest.StartCluster(b, 3, benchmarkPartitionCount)
			live := slices.DeleteFunc(slices.Clone(generations), func(generation uint64) bool { return generation == 0 })
			for name, index := range map[string]int{"busiest": 0, "oldest": slices.Index(generations, slices.Min(live))} {
				measureRestore(b, restored, fmt.Sprintf("%s key of %d rounds", name, limit), size, location, "--key", photo.FormatKey(uint64(index)))
				requireGenerations(b, restored, generations, 1)
				require.NoError(b, restored.Client.Delete(b.Context(), photo.AppendKey(nil, uint64(index))))
			}
			measureRestore(b, restored, fmt.Sprintf("all of %d rounds", limit), size, location)
			requireGenerations(b, restored, generations, len(live))
			restored.Discard(b)
		}
	}
}

// requireGenerations checks the number of records of cluster, and each value.
func requireGenerations(b *testing.B, cluster *jobtest.TestCluster, generations []uint64, expectedCount int) {
	indexes, count := make(map[string]uint64, len(generations)), 0
	for index := range uint64(len(generations)) {
		indexes[photo.FormatKey(index)] = index
	}
	for record, err := range cluster.Client.Scan(b.Context(), kvclient.ScanOptions{}) {
		require.NoError(b, err)
		if index := indexes[string(record.Key)]; !slices.Equal(record.Value, photo.AppendValue(nil, index, generations[index])) {
			b.Fatalf("key %q does not have generation %d", record.Key, generations[index])
		}
		count++
	}
	require.Equal(b, expectedCount, count)
}
