package jobs

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
)

var (
	passDuration  = flag.Duration("pass-duration", 20*time.Second, "duration for which BenchmarkSegmentedExport sets --max-rate")
	requestPeriod = flag.Duration("request-period", time.Minute, "measured time of each phase of BenchmarkExportRequests")
	chainLength   = flag.Int("chain-length", 1, "exports in the chain that is the base in BenchmarkIncrement")
)

var exportCostNames = []string{"stored B", "wire B", "server CPU s", "client CPU s", "s"}

// measureExportCost replaces the export at location, and returns a value for each of exportCostNames.
func measureExportCost(b *testing.B, cluster *jobtest.TestCluster, location string, arguments ...string) []float64 {
	require.NoError(b, os.RemoveAll(location))
	wireSize := cluster.SumPageBytes(b)
	cpuTime, startTime := cluster.SumServerCPUTime(b), time.Now()
	command := jobtest.StartCommand(b, cluster.NewCommand(b.Context(), append([]string{"export", "--output", location}, arguments...)...))
	command.WaitForExit(b, 0)
	duration := time.Since(startTime)
	cpuTime = cluster.SumServerCPUTime(b) - cpuTime
	return []float64{
		measureBytesPerRecord(b, location) * float64(*recordCount), cluster.SumPageBytes(b) - wireSize,
		cpuTime.Seconds(), (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), duration.Seconds(),
	}
}

// churn describes one write to each of writtenPercent of the keys. deletedPercent of those writes are deletes.
type churn struct{ writtenPercent, deletedPercent int }

func (c churn) apply(b *testing.B, cluster *jobtest.TestCluster) {
	for indexes := range slices.Chunk(rand.Perm(*recordCount)[:*recordCount*c.writtenPercent/100], 2000) {
		mutations := make([]kvclient.Mutation, len(indexes))
		for i, index := range indexes {
			mutations[i] = kvclient.Mutation{Key: photo.AppendKey(nil, uint64(index)), Delete: rand.N(100) < c.deletedPercent}
			if !mutations[i].Delete {
				mutations[i].Value = photo.AppendValue(nil, uint64(index), 2+rand.Uint64N(1000))
			}
		}
		_, err := cluster.Client.Batch(b.Context(), mutations)
		require.NoError(b, err)
	}
}

// BenchmarkIncrement prints the median cost of an increment as a share of a full export's, at each churn.
func BenchmarkIncrement(b *testing.B) {
	cluster := startLoadedCluster(b)
	for _, change := range []churn{{0, 0}, {1, 10}, {10, 10}, {30, 10}, {60, 10}, {100, 0}, {100, 10}, {80, 100}} {
		b.Run(fmt.Sprintf("written=%d/deleted=%d", change.writtenPercent, change.deletedPercent), func(b *testing.B) {
			var baseArguments []string
			for range *chainLength {
				base := b.TempDir()
				measureExportCost(b, cluster, base, baseArguments...)
				baseArguments = []string{"--base", base}
				change.apply(b, cluster)
				waitForRewrites(b, cluster)
			}
			full, increment := b.TempDir(), b.TempDir()
			fullCosts, ratios := make([][]float64, len(exportCostNames)), make([][]float64, len(exportCostNames))
			for range *roundCount {
				part, whole := measureExportCost(b, cluster, increment, baseArguments...), measureExportCost(b, cluster, full)
				for i := range whole {
					fullCosts[i], ratios[i] = append(fullCosts[i], whole[i]), append(ratios[i], part[i]/whole[i])
				}
			}
			fmt.Printf("%3d%% written, %3d%% of that deleted:", change.writtenPercent, change.deletedPercent)
			for i, name := range exportCostNames {
				slices.Sort(ratios[i])
				slices.Sort(fullCosts[i])
				median := *roundCount / 2
				fmt.Printf("  %.3f (%.2f to %.2f) of %.3g %s", ratios[i][median], ratios[i][0], ratios[i][*roundCount-1], fullCosts[i][median], name)
			}
			fmt.Println()
			cluster.Run(b, 0, "diff", increment, full)
		})
	}
}

// BenchmarkSegmentedExport runs 8 segments with --max-rate, under 0.27 writes a key during the pass. It compares
// the whole export with -pass-duration, and its size with that of an export of the idle cluster.
func BenchmarkSegmentedExport(b *testing.B) {
	const segmentCount, writesPerKey = 8, 0.27
	cluster := startLoadedCluster(b)
	maxRate := float64(*recordCount) / passDuration.Seconds()
	for range *roundCount {
		waitForRewrites(b, cluster)
		location := b.TempDir()
		dataSize := measureExportCost(b, cluster, location)[0]
		require.NoError(b, os.RemoveAll(location))
		running, markExited := context.WithCancel(b.Context())
		startTime, writeCount := time.Now(), 0
		commands := cluster.StartSegments(b, segmentCount, "export", "--output", location, "--max-rate", fmt.Sprint(maxRate))
		go func() {
			defer markExited()
			for _, command := range commands {
				_ = command.Wait() // The exit code is checked below.
			}
		}()
		for ; running.Err() == nil; time.Sleep(20 * time.Millisecond) {
			dueCount := int(time.Since(startTime).Seconds()*writesPerKey*maxRate) - writeCount
			overwritePhotos(b, cluster, dueCount)
			writeCount += dueCount
		}
		totalTime := time.Since(startTime)
		for _, command := range commands {
			command.WaitForExit(b, 0)
		}
		fmt.Printf("export %.1f s (%.2f times the pass), %.2f times the data, %.3f writes a key during the pass\n",
			totalTime.Seconds(), totalTime.Seconds()/passDuration.Seconds(),
			measureBytesPerRecord(b, location)*float64(*recordCount)/dataSize, float64(writeCount)/float64(*recordCount)*passDuration.Seconds()/totalTime.Seconds())
		require.Contains(b, cluster.Run(b, 0, "verify", location).Stdout, fmt.Sprint(*recordCount))
		require.NoError(b, os.RemoveAll(location))
	}
}

// printRequestRates counts the requests of one period, after a fifth of it has passed.
func printRequestRates(name string, server *blobtest.Server, period time.Duration) {
	time.Sleep(period / 5)
	server.TakeRequestCounts()
	time.Sleep(period)
	counts, writeCount, readCount := server.TakeRequestCounts(), 0, 0
	fmt.Printf("%s, requests/s:", name)
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf(" %s %.2f;", kind, float64(counts[kind])/period.Seconds())
		if strings.HasPrefix(kind, http.MethodGet) {
			readCount += counts[kind]
		} else {
			writeCount += counts[kind]
		}
	}
	fmt.Printf(" %.2f writes and %.2f reads in all\n", float64(writeCount)/period.Seconds(), float64(readCount)/period.Seconds())
}

// BenchmarkExportRequests counts the requests of one process to a bucket, at the rate of one of 300 segments
// that export 4 billion records in 4 hours.
func BenchmarkExportRequests(b *testing.B) {
	const segmentCount, recordsPerSecond = 300, 4e9 / 300 / (4 * 3600)
	cluster, period := startLoadedCluster(b), *requestPeriod
	start := func(location string, count int) *jobtest.RunningCommand {
		return jobtest.StartCommand(b, cluster.NewCommand(b.Context(), "export", "--output", location, "--timeout", "1h",
			"--segment", fmt.Sprint("0/", count), "--max-rate", fmt.Sprint(recordsPerSecond*float64(count))))
	}
	stop := func(command *jobtest.RunningCommand) {
		_ = command.Process.Signal(os.Interrupt) // Another release may have exited.
		_ = command.Wait()
	}
	for _, isVersioned := range []bool{false, true} {
		server := blobtest.StartServer(b)
		if isVersioned {
			server.EnableVersioning()
		}
		command := start(server.NewURL(), 2)
		printRequestRates(fmt.Sprint("pass, versioning ", isVersioned), server, period)
		stop(command)
		presentSize, deletedSize := server.SumSizes()
		fmt.Printf("  %d B present, %d B deleted (%.2f times)\n", presentSize, deletedSize, float64(deletedSize)/float64(presentSize))
	}
	server := blobtest.StartServer(b)
	command := start(server.NewURL(), segmentCount)
	printRequestRates("waiting", server, period)
	stop(command)
}
