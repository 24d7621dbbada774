package benchmarks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/test/testcluster"
)

const holdCount = 1_000_000

// newHolds returns a hold on each of holdCount photos of tagCount users.
func newHolds(tagCount int) []client.Hold {
	holds := make([]client.Hold, holdCount)
	for i := range holds {
		holds[i] = client.Hold{Case: "2031-17", Key: fmt.Appendf(nil, "{u%d}/photo/%012d", i%tagCount, 2*i)}
	}
	return holds
}

// BenchmarkWritesBesideHolds writes keys that no hold covers to a cluster with a million holds, and to one without, in turn.
// It reports the ratios of the first to the second. With "held-tags", each written key lies between held ones of its tag.
func BenchmarkWritesBesideHolds(b *testing.B) {
	const heldTagCount, turnDuration = 100_000, time.Second
	clusters := []*testcluster.Cluster{
		testcluster.Start(b, localcluster.Config{NodeCount: 3, PartitionCount: 6}), testcluster.Start(b, localcluster.Config{NodeCount: 3, PartitionCount: 6}),
	}
	require.NoError(b, clusters[1].Client.AddHolds(b.Context(), newHolds(heldTagCount)...))
	values := make([][]byte, 1024)
	for i := range values {
		values[i] = photo.AppendValue(nil, uint64(i), 1)
	}
	for _, shape := range []struct {
		name                   string
		callerCount, batchSize int
	}{{"put/1", 1, 1}, {"put/64", concurrentCallerCount, 1}, {"batch", 4, 1000}} {
		for _, tags := range []struct {
			name       string
			firstIndex int
		}{{"other-tags", heldTagCount}, {"held-tags", 0}} {
			write := func(ctx context.Context, store *client.Client) (err error) {
				mutations := make([]client.Mutation, shape.batchSize)
				for i := range mutations {
					index := rand.IntN(holdCount)
					mutations[i] = client.Mutation{Key: fmt.Appendf(nil, "{u%d}/photo/%012d", tags.firstIndex+index%heldTagCount, 2*index+1), Value: values[index%len(values)]}
				}
				if len(mutations) == 1 {
					_, err = store.Put(ctx, mutations[0].Key, mutations[0].Value)
				} else {
					_, err = store.Batch(ctx, mutations)
				}
				return err
			}
			b.Run(shape.name+"/"+tags.name, func(b *testing.B) {
				var recordCounts, cpuSeconds [2]float64
				for i := range clusters {
					waitUntilIdle(b, clusters[i])
					cpuSeconds[i] = -sumServerCPUSeconds(b, clusters[i])
				}
				for b.Loop() {
					for _, i := range []int{0, 1, 1, 0} {
						recordCounts[i] += float64(shape.batchSize * countCalls(b, shape.callerCount, turnDuration, func() error { return write(b.Context(), clusters[i].Client) }))
					}
				}
				for i := range clusters {
					waitUntilIdle(b, clusters[i])
					cpuSeconds[i] += sumServerCPUSeconds(b, clusters[i])
				}
				b.ReportMetric(cpuSeconds[0]*1e6/recordCounts[0], "server-µs/record")
				b.ReportMetric(cpuSeconds[1]/recordCounts[1]/(cpuSeconds[0]/recordCounts[0]), "cpu-ratio")
				b.ReportMetric(recordCounts[0]/recordCounts[1], "time-ratio")
			})
		}
	}
}

// countCalls repeats call on callerCount goroutines for duration.
func countCalls(b *testing.B, callerCount int, duration time.Duration, call func() error) int {
	var callers errgroup.Group
	var count atomic.Int64
	endTime := time.Now().Add(duration)
	for range callerCount {
		callers.Go(func() (err error) {
			for ; err == nil && time.Now().Before(endTime); count.Add(1) {
				err = call()
			}
			return err
		})
	}
	require.NoError(b, callers.Wait())
	return int(count.Load())
}

// BenchmarkHoldLifecycle times each step in the life of a million holds, and reports the p99 of users' puts meanwhile.
func BenchmarkHoldLifecycle(b *testing.B) {
	for _, tagCount := range []int{100_000, 1} {
		b.Run(fmt.Sprint("tags=", tagCount), func(b *testing.B) {
			cluster := testcluster.Start(b, localcluster.Config{NodeCount: 3, PartitionCount: 6})
			users := &editingUsers{cluster: cluster, keys: testcluster.MakeKeys("key", 20_000), valueSize: 1000}
			cluster.PutKeys(b, users.keys, func(index int) []byte { return makeValue(index, users.valueSize) })
			operator, holds := cluster.NewClient(b, client.Config{}), newHolds(tagCount)
			measure := func(name string, step func() error) {
				startTime := time.Now()
				var duration time.Duration
				b.ReportMetric(users.editDuring(b, func() {
					assert.NoError(b, step(), name)
					duration = time.Since(startTime)
					time.Sleep(time.Second - duration)
				}), name+"-p99-ms")
				b.ReportMetric(duration.Seconds(), name+"-s")
			}
			runCommand := func(arguments ...string) error {
				if output, err := cluster.NewCommand(b.Context(), arguments...).CombinedOutput(); err != nil {
					return fmt.Errorf("%w: %.1000s", err, output)
				}
				return nil
			}
			waitUntilIdle(b, cluster)
			b.ReportMetric(users.editDuring(b, func() { time.Sleep(3 * time.Second) }), "idle-p99-ms")
			for b.Loop() {
				startSize, export := sumServerMetrics(b, cluster)[residentMemoryMetric], filepath.Join(b.TempDir(), "export")
				measure("add", func() error { return operator.AddHolds(b.Context(), holds...) })
				b.ReportMetric((sumServerMetrics(b, cluster)[residentMemoryMetric]-startSize)/3/(1<<20), "added-MiB/node")
				measure("list", func() error { return runCommand("hold", "list", "--json") })
				measure("export", func() error { return runCommand("export", "--output", export) })
				measure("split", func() error {
					_, err := cluster.Admin.SplitPartition(b.Context(), cluster.LocatePartition(b, "{u0}").ID)
					return err
				})
				measure("remove", func() error {
					removedCount, err := operator.RemoveHolds(b.Context(), holds[0].Case)
					assert.Equal(b, holdCount, removedCount)
					return err
				})
				measure("import", func() error { return runCommand("import", export, "--if-absent") })
			}
		})
	}
}
