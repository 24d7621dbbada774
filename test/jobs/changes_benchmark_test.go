package jobs

import (
	"context"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
)

var (
	followDuration  = flag.Duration("follow-duration", 20*time.Second, "measured time of BenchmarkFollow")
	followValueSize = flag.Int("follow-value-size", 100, "bytes of each loaded value in BenchmarkFollow; later writes are photo records")
)

// drawMutation overwrites a photo record, or deletes it one time in ten.
func drawMutation() kvclient.Mutation {
	index := rand.Uint64N(uint64(*recordCount))
	if rand.N(10) == 0 {
		return kvclient.Mutation{Key: photo.AppendKey(nil, index), Delete: true}
	}
	return kvclient.Mutation{Key: photo.AppendKey(nil, index), Value: photo.AppendValue(nil, index, 2+rand.Uint64N(1000))}
}

// writeAtRate returns the latencies of the acknowledged writes once ctx ends.
func writeAtRate(ctx context.Context, cluster *jobtest.TestCluster, writesPerSecond int) (latencies []time.Duration) {
	var mutex sync.Mutex
	var writes sync.WaitGroup
	for dueTime := time.Now(); ctx.Err() == nil; dueTime = dueTime.Add(time.Second / time.Duration(writesPerSecond)) {
		time.Sleep(time.Until(dueTime))
		writes.Go(func() {
			mutation, startTime := drawMutation(), time.Now()
			if _, err := cluster.Client.Batch(ctx, []kvclient.Mutation{mutation}); err == nil {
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

// BenchmarkFollow follows 500 writes/s for each node over a round trip of 80 ms, and then cuts over.
func BenchmarkFollow(b *testing.B) {
	const writesPerSecond, batchSize = 3 * 500, 5000
	source, destination := jobtest.StartCluster(b, 3, benchmarkPartitionCount), jobtest.StartCluster(b, 3, benchmarkPartitionCount)
	var tasks errgroup.Group
	tasks.SetLimit(8)
	for first := 0; first < *recordCount; first += batchSize {
		tasks.Go(func() error {
			var mutations []kvclient.Mutation
			for index := uint64(first); index < uint64(min(first+batchSize, *recordCount)); index++ {
				mutations = append(mutations, kvclient.Mutation{Key: photo.AppendKey(nil, index), Value: make([]byte, *followValueSize)})
			}
			_, err := source.Client.Batch(b.Context(), mutations)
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

	remote, err := kvclient.New(kvclient.Config{Endpoints: destination.Endpoints(),
		Network: startDelayProxy(b, destination.Endpoints(), 40*time.Millisecond, rate.Inf)})
	require.NoError(b, err)
	defer remote.Close()
	tasks.Go(func() error {
		_, err := copyjob.Copy(b.Context(), source.Client, remote, copyjob.CopyOptions{CheckpointPath: filepath.Join(b.TempDir(), "checkpoint"), Follow: true})
		return err
	})
	measureWriteP99(func() {
		for jobtest.MeasureLag(b, source, destination, time.Hour)+jobtest.MeasureLag(b, source, destination, time.Hour) > 5*time.Second {
			b.Log("the copy is still catching up")
		}
	})
	var lags []time.Duration
	operator := admin.New(admin.Config{Endpoints: source.Endpoints(), Timeout: jobtest.Timeout})
	defer operator.Close()
	b.ReportMetric(measureWriteP99(func() {
		for endTime := time.Now().Add(*followDuration); time.Now().Before(endTime); {
			lags = append(lags, jobtest.MeasureLag(b, source, destination, jobtest.Timeout))
		}
		startTime := time.Now()
		require.NoError(b, operator.SetSetting(b.Context(), "read-only", "on"))
		require.NoError(b, tasks.Wait())
		b.ReportMetric(time.Since(startTime).Seconds(), "pause-s")
	}), "followed-write-p99-ms")
	b.ReportMetric(getQuantile(lags, 0.5).Seconds(), "median-lag-s")
	b.ReportMetric(getQuantile(lags, 1).Seconds(), "max-lag-s")
	source.Run(b, 0, "diff", source.GetURL(), destination.GetURL())
}
