package benchmarks

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

var (
	followedKeyCount        = flag.Int("follow-keys", 2_000_000, "keys of BenchmarkContinuousBackupAtScale")
	followedPartitionCount  = flag.Int("follow-partitions", 4, "its partitions")
	followedLoadedValueSize = flag.Int("follow-loaded-value-size", 0, "if not 0, truncates its loaded values, to save space; each later write has a whole photo record")
	followedWriteRate       = flag.Float64("follow-write-rate", 5000, "its uniform writes per second, of which a tenth delete")
	followedBaseAge         = flag.Duration("follow-base-age", time.Minute, "it applies the writes of this long to the base, at full speed, before the follower starts")
	followedDuration        = flag.Duration("follow-duration", 30*time.Second, "its measured period")
	maxCatchUpDuration      = flag.Duration("follow-max-catch-up", 5*time.Minute, "it fails if the follower takes longer to catch up")
)

// BenchmarkContinuousBackupAtScale starts a follower from an old base under steady writes. It reports the time until
// the latest state is current, and the costs of a write from then on.
func BenchmarkContinuousBackupAtScale(b *testing.B) {
	const maxCurrentLag = 6 * time.Second
	config, directory, stepTime := newMeasuredConfig(b), b.TempDir(), time.Now()
	config.PartitionCount = *followedPartitionCount
	cluster, base, changes := testcluster.Start(b, config), filepath.Join(directory, "base"), filepath.Join(directory, "changes")
	finishStep := func(name string) (duration time.Duration) {
		duration, stepTime = time.Since(stepTime), time.Now()
		fmt.Printf("%s: %v; the rounds have %.0f MB\n", name, duration.Round(100*time.Millisecond), sumFileSizes(changes)/1e6)
		return duration
	}
	runCommand := func(arguments ...string) {
		_, stderr, err := cluster.RunCommand(b.Context(), nil, arguments...)
		require.NoError(b, err, stderr)
		finishStep(arguments[0])
	}
	store := cluster.NewInternalClient(b)
	loadPhotoRuns(b, store)
	finishStep("load")
	runCommand("export", "--output", base)
	writeAtFullSpeed(b, store, int(followedBaseAge.Seconds()**followedWriteRate))
	finishStep("writes since the base")

	writeCount, stopWrites := startUniformWrites(b, store)
	var log bytes.Buffer
	follower := cluster.NewCommand(b.Context(), "export", "--follow", "--output", changes, "--base", base)
	follower.Stderr = &log
	require.NoError(b, follower.Start())
	waitForState := func(isAccepted func(syncTime time.Time) bool) time.Time {
		for deadline := time.Now().Add(*maxCatchUpDuration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if state, err := archive.OpenComplete(b.Context(), changes, time.Minute); err == nil && isAccepted(state.GetSyncTime()) {
				return state.GetSyncTime()
			}
		}
		require.FailNow(b, "the follower has not caught up")
		return time.Time{}
	}
	startTime := waitForState(func(syncTime time.Time) bool { return time.Since(syncTime) < maxCurrentLag })
	b.ReportMetric(finishStep("catch-up").Seconds(), "catch-up-s")

	// The period lies between the commits of two states.
	startTime = waitForState(startTime.Before)
	startSize, startCount, startCPUSeconds, maxLag := sumFileSizes(changes), writeCount.Load(), sumServerCPUSeconds(b, cluster), time.Duration(0)
	periodStartTime := time.Now()
	endTime := waitForState(func(syncTime time.Time) bool {
		maxLag = max(maxLag, time.Since(syncTime))
		return syncTime.Sub(startTime) >= *followedDuration
	})
	seconds := time.Since(periodStartTime).Seconds()
	writeRate := float64(writeCount.Load()-startCount) / seconds
	b.ReportMetric((sumFileSizes(changes)-startSize)/(writeRate*endTime.Sub(startTime).Seconds()), "stored-B/write")
	b.ReportMetric((sumServerCPUSeconds(b, cluster)-startCPUSeconds)/seconds, "server-cores")
	b.ReportMetric(writeRate, "writes/s")
	b.ReportMetric(maxLag.Seconds(), "max-lag-s")
	reportPeakMemory(b, cluster.Cluster)
	stopWrites()
	waitForState(time.Now().Before)
	require.NoError(b, follower.Process.Signal(os.Interrupt))
	require.Error(b, follower.Wait())
	assert.NotContains(b, log.String(), "without cuts")
	b.ReportMetric((follower.ProcessState.UserTime() + follower.ProcessState.SystemTime()).Seconds(), "job-cpu-s")
	finishStep("following")
	runCommand("diff", changes, "telwick://"+cluster.Endpoints()[0])
}

func sumFileSizes(directory string) (size float64) {
	entries, _ := os.ReadDir(directory) // The follower creates it.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += float64(info.Size())
		}
	}
	return size
}

// loadPhotoRuns writes the records in position order, as an import does.
func loadPhotoRuns(b *testing.B, store *kvclient.Client) {
	const bucketBits = 10
	var buckets [1 << bucketBits][]uint32
	var key []byte
	for index := range uint32(*followedKeyCount) {
		key = photo.AppendKey(key[:0], uint64(index))
		bucket := &buckets[position.HashKey(key)>>(64-bucketBits)]
		*bucket = append(*bucket, index)
	}
	loaders, ctx := errgroup.WithContext(b.Context())
	loaders.SetLimit(runtime.GOMAXPROCS(0))
	for _, bucketIndex := range rand.Perm(len(buckets)) {
		loaders.Go(func() error {
			return loadInterval(ctx, store, position.Segment(uint64(bucketIndex), uint64(len(buckets))), buckets[bucketIndex])
		})
	}
	require.NoError(b, loaders.Wait())
}

func loadInterval(ctx context.Context, store *kvclient.Client, unwritten position.Interval, indexes []uint32) error {
	positions := make([]position.Position, len(indexes))
	for i, index := range indexes {
		positions[i] = position.OfKey(photo.AppendKey(nil, uint64(index)))
	}
	slices.SortFunc(positions, position.Position.Compare)
	var run kvclient.Run
	for _, at := range positions {
		key := []byte(at.Key())
		index, _ := photo.ParseKey(key)
		value := photo.AppendValue(nil, index, 1)
		if *followedLoadedValueSize > 0 {
			value = value[:min(len(value), *followedLoadedValueSize)]
		}
		if !run.CanAdd(1, len(key)+len(value)) {
			if _, err := store.PutRun(ctx, &run, position.Interval{Start: unwritten.Start, End: at}); err != nil {
				return err
			}
			run.Reset()
			unwritten.Start = at
		}
		run.Add(key, value)
	}
	_, err := store.PutRun(ctx, &run, unwritten)
	return err
}

func drawPhotoMutation() kvclient.Mutation {
	index := rand.Uint64N(uint64(*followedKeyCount))
	if rand.N(10) == 0 {
		return kvclient.Mutation{Key: photo.AppendKey(nil, index), Delete: true}
	}
	return kvclient.Mutation{Key: photo.AppendKey(nil, index), Value: photo.AppendValue(nil, index, 2+rand.Uint64N(1000))}
}

func writeAtFullSpeed(b *testing.B, store *kvclient.Client, writeCount int) {
	const batchSize, batchesInFlight = 1000, 8
	batches, ctx := errgroup.WithContext(b.Context())
	batches.SetLimit(batchesInFlight)
	for range writeCount / batchSize {
		batches.Go(func() error {
			mutations := make([]kvclient.Mutation, batchSize)
			for i := range mutations {
				mutations[i] = drawPhotoMutation()
			}
			_, err := store.Batch(ctx, mutations)
			return err
		})
	}
	require.NoError(b, batches.Wait())
}

// startUniformWrites counts the acknowledged writes.
func startUniformWrites(b *testing.B, store *kvclient.Client) (writeCount *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var writer sync.WaitGroup
	writeCount = new(atomic.Int64)
	writer.Go(func() {
		workload.RunOpenLoop(ctx, *followedWriteRate, func(time.Time) {
			if _, err := store.Batch(context.WithoutCancel(ctx), []kvclient.Mutation{drawPhotoMutation()}); assert.NoError(b, err) {
				writeCount.Add(1)
			}
		})
	})
	stop = func() {
		cancel()
		writer.Wait()
	}
	b.Cleanup(stop)
	return writeCount, stop
}
