package jobs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/kvclient"
)

var (
	followDuration  = flag.Duration("follow-duration", 20*time.Second, "measured time of BenchmarkFollow")
	followValueSize = flag.Int("follow-value-size", 100, "bytes of each loaded value in BenchmarkFollow; later writes are photo records")
)

// sumServerCPUTime reads the scheduler's nanoseconds, because clock ticks are longer than a small increment.
func (c *testCluster) sumServerCPUTime(b *testing.B) (total time.Duration) {
	for _, node := range c.Nodes() {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", node.PID()))
		require.NotEmpty(b, paths, "this benchmark needs Linux")
		for _, path := range paths {
			var threadTime time.Duration
			content, err := os.ReadFile(path)
			_, parseErr := fmt.Sscan(string(content), &threadTime)
			require.NoError(b, errors.Join(err, parseErr))
			total += threadTime
		}
	}
	return total
}

// drawMutation overwrites a photo record, or deletes it one time in ten.
func drawMutation() kvclient.Mutation {
	index := rand.Uint64N(uint64(*recordCount))
	if rand.N(10) == 0 {
		return kvclient.Mutation{Key: photo.AppendKey(nil, index), Delete: true}
	}
	return kvclient.Mutation{Key: photo.AppendKey(nil, index), Value: photo.AppendValue(nil, index, 2+rand.Uint64N(1000))}
}

// exportCost holds stored bytes, page bytes, server CPU seconds and seconds.
type exportCost [4]float64

func measureExportCost(b *testing.B, cluster *testCluster, location, baseLocation string) exportCost {
	options := job.ExportOptions{Format: archive.FormatNative}
	store, err := blob.Open(b.Context(), location, testTimeout)
	require.NoError(b, errors.Join(err, os.RemoveAll(location)))
	if baseLocation != "" {
		options.Base, err = archive.OpenComplete(b.Context(), baseLocation, testTimeout)
		require.NoError(b, err)
		options.BaseLink, err = options.Base.NewLink(location)
		require.NoError(b, err)
	}
	wireSize, cpuTime, startTime := cluster.client.Stats().PageWireBytes, cluster.sumServerCPUTime(b), time.Now()
	_, err = job.Export(b.Context(), cluster.client, store, options)
	duration := time.Since(startTime)
	cpuTime = cluster.sumServerCPUTime(b) - cpuTime
	require.NoError(b, err)
	return exportCost{measureBytesPerRecord(b, location) * float64(*recordCount), float64(cluster.client.Stats().PageWireBytes - wireSize), cpuTime.Seconds(), duration.Seconds()}
}

// BenchmarkIncrement compares an increment with a full export, after a share of the keys has changed.
func BenchmarkIncrement(b *testing.B) {
	cluster, base, full, increment := startLoadedCluster(b), b.TempDir(), b.TempDir(), b.TempDir()
	for _, percent := range []int{0, 1, 10, 30, 100} {
		measureExportCost(b, cluster, base, "")
		for remaining := *recordCount * percent / 100; remaining > 0; remaining -= 2000 {
			mutations := make([]kvclient.Mutation, min(remaining, 2000))
			for i := range mutations {
				mutations[i] = drawMutation()
			}
			_, err := cluster.client.Batch(b.Context(), mutations)
			require.NoError(b, err)
		}
		waitForRewrites(b, cluster)
		for range *roundCount {
			part, whole := measureExportCost(b, cluster, increment, base), measureExportCost(b, cluster, full, "")
			fmt.Printf("%3d%% written:", percent)
			for i, name := range []string{"stored B", "wire B", "server CPU s", "s"} {
				fmt.Printf("  %.3g of %.3g %s (%.2f%%)", part[i], whole[i], name, 100*part[i]/whole[i])
			}
			fmt.Println()
		}
		cluster.run(b, 0, "diff", increment, full)
	}
}

// writeAtRate returns the latencies of the acknowledged writes once ctx ends.
func writeAtRate(ctx context.Context, cluster *testCluster, writesPerSecond int) (latencies []time.Duration) {
	var mutex sync.Mutex
	var writes sync.WaitGroup
	for dueTime := time.Now(); ctx.Err() == nil; dueTime = dueTime.Add(time.Second / time.Duration(writesPerSecond)) {
		time.Sleep(time.Until(dueTime))
		writes.Go(func() {
			mutation, startTime := drawMutation(), time.Now()
			if _, err := cluster.client.Batch(ctx, []kvclient.Mutation{mutation}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(startTime))
			}
		})
	}
	writes.Wait()
	return latencies
}

func getQuantile(durations []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(durations))[int(quantile*float64(len(durations)-1))]
}

// measureLag returns the time from the acknowledgement of a write until destination has it.
func measureLag(t testing.TB, source, destination *testCluster, timeout time.Duration) time.Duration {
	key := fmt.Append(nil, "marker/", rand.Uint64())
	source.putRecords(t, recordMap{string(key): ""})
	defer func() { assert.NoError(t, source.client.Delete(t.Context(), key)) }()
	for startTime := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if _, err := destination.client.Get(t.Context(), key); err == nil {
			return time.Since(startTime)
		}
		require.Less(t, time.Since(startTime), timeout, "the destination lacks a write")
	}
}

// BenchmarkFollow follows 500 writes/s for each node over a round trip of 80 ms, and then cuts over.
func BenchmarkFollow(b *testing.B) {
	const writesPerSecond, batchSize = 3 * 500, 5000
	source, destination := startCluster(b, 3, benchmarkPartitionCount), startCluster(b, 3, benchmarkPartitionCount)
	var tasks errgroup.Group
	tasks.SetLimit(8)
	for first := 0; first < *recordCount; first += batchSize {
		tasks.Go(func() error {
			var mutations []kvclient.Mutation
			for index := uint64(first); index < uint64(min(first+batchSize, *recordCount)); index++ {
				mutations = append(mutations, kvclient.Mutation{Key: photo.AppendKey(nil, index), Value: make([]byte, *followValueSize)})
			}
			_, err := source.client.Batch(b.Context(), mutations)
			return err
		})
	}
	require.NoError(b, tasks.Wait())
	waitForRewrites(b, source)
	measureWriteP99 := func(during func()) float64 {
		ctx, cancel := context.WithCancel(b.Context())
		latencies := make(chan []time.Duration)
		go func() { latencies <- writeAtRate(ctx, source, writesPerSecond) }()
		during()
		cancel()
		return 1000 * getQuantile(<-latencies, 0.99).Seconds()
	}
	b.ReportMetric(measureWriteP99(func() { time.Sleep(*followDuration / 2) }), "alone-write-p99-ms")

	remote, err := kvclient.New(kvclient.Config{Endpoints: destination.Endpoints(), Network: startDelayProxy(b, destination.Endpoints(), 40*time.Millisecond, rate.Inf)})
	require.NoError(b, err)
	defer remote.Close()
	tasks.Go(func() error {
		_, err := job.Copy(b.Context(), source.client, remote, job.CopyOptions{CheckpointPath: filepath.Join(b.TempDir(), "checkpoint"), Follow: true})
		return err
	})
	measureWriteP99(func() {
		for measureLag(b, source, destination, time.Hour)+measureLag(b, source, destination, time.Hour) > 5*time.Second {
			b.Log("the copy is still catching up")
		}
	})
	var lags []time.Duration
	operator := admin.New(admin.Config{Endpoints: source.Endpoints(), Timeout: testTimeout})
	defer operator.Close()
	b.ReportMetric(measureWriteP99(func() {
		for endTime := time.Now().Add(*followDuration); time.Now().Before(endTime); {
			lags = append(lags, measureLag(b, source, destination, testTimeout))
		}
		startTime := time.Now()
		require.NoError(b, operator.SetSetting(b.Context(), "read-only", "on"))
		require.NoError(b, tasks.Wait())
		b.ReportMetric(time.Since(startTime).Seconds(), "pause-s")
	}), "followed-write-p99-ms")
	b.ReportMetric(getQuantile(lags, 0.5).Seconds(), "median-lag-s")
	b.ReportMetric(getQuantile(lags, 1).Seconds(), "max-lag-s")
	source.run(b, 0, "diff", source.getURL(), destination.getURL())
}
