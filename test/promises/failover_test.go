package promises

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

var writerCount = flag.Int("writers", 4096, "the number of concurrent puts in BenchmarkFailover")

// peakLoad is a closed loop of puts of 1 KB that saturates a cluster.
type peakLoad struct {
	cluster *testcluster.Cluster

	// partitions is in position order, and none splits at this size.
	partitions []admin.Partition

	mu sync.Mutex
	// lastPutTimes holds the latest acknowledgement of each partition, by its index.
	lastPutTimes map[int]time.Time
	// maxGap is the longest time for which one partition acknowledged nothing.
	maxGap, maxLatency time.Duration
	maxGapStart        time.Time
	putCount           int
}

func startPeakLoad(b *testing.B) *peakLoad {
	const clientCount = 4
	load := &peakLoad{cluster: testcluster.Start(b, localcluster.Config{NodeCount: 3, ExtraArguments: []string{"--memory", "1GiB"}})}
	partitions, err := load.cluster.Admin.ListPartitions(b.Context())
	require.NoError(b, err)
	load.partitions, load.lastPutTimes = partitions, map[int]time.Time{}
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	for range clientCount {
		goClient := load.cluster.NewClient(b, client.Config{})
		for range *writerCount / clientCount {
			writers.Go(func() { load.writeKeys(ctx, b, goClient) })
		}
	}
	b.Cleanup(func() { cancel(); writers.Wait() })
	return load
}

func (l *peakLoad) writeKeys(ctx context.Context, b *testing.B, goClient *client.Client) {
	value := make([]byte, 1000)
	_, _ = rand.Read(value[:len(value)/4])
	for {
		key, start := fmt.Appendf(nil, "photo/%d", mathrand.N(200_000)), time.Now()
		if _, err := goClient.Put(ctx, key, value); err != nil {
			if ctx.Err() == nil {
				b.Errorf("a put failed: %v", err)
			}
			return
		}
		l.recordPut(computePosition(key), start)
	}
}

func (l *peakLoad) recordPut(at position.Position, start time.Time) {
	index := slices.IndexFunc(l.partitions, func(partition admin.Partition) bool { return at.Less(partition.End) })
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if last, hasPut := l.lastPutTimes[index]; hasPut && now.Sub(last) > l.maxGap {
		l.maxGap, l.maxGapStart = now.Sub(last), last
	}
	l.lastPutTimes[index], l.maxLatency, l.putCount = now, max(l.maxLatency, now.Sub(start)), l.putCount+1
}

// measurePuts describes the puts that end during action, and returns the longest gap before one.
func (l *peakLoad) measurePuts(phase string, action func()) time.Duration {
	l.mu.Lock()
	l.maxGap, l.maxLatency, l.putCount = 0, 0, 0
	l.mu.Unlock()
	start := time.Now()
	action()
	l.mu.Lock()
	defer l.mu.Unlock()
	fmt.Printf("%s: %.0f puts/s for %.1f s, slowest %.3f s, longest gap %.3f s from %.2f s\n",
		phase, float64(l.putCount)/time.Since(start).Seconds(), time.Since(start).Seconds(), l.maxLatency.Seconds(), l.maxGap.Seconds(), l.maxGapStart.Sub(start).Seconds())
	return l.maxGap
}

// spreadLeaders gives each node a third of the leaderships, as the balancer does more slowly.
func (l *peakLoad) spreadLeaders(b *testing.B) {
	testcluster.WaitUntil(b, "the leaders are spread", func() bool {
		partitions, err := l.cluster.Admin.ListPartitions(b.Context())
		require.NoError(b, err)
		isSpread := true
		for index, partition := range partitions {
			if nodeID := uint64(1 + index%len(partition.Replicas)); partition.Leader != nodeID {
				isSpread = false
				_ = l.cluster.Admin.TransferLeader(b.Context(), partition.ID, nodeID) // The next poll shows the result.
			}
		}
		return isSpread
	})
}

// BenchmarkFailover reports the longest gap between two acknowledgements of one partition, across the
// failure and the return of a node that leads a third of them. A put's latency also includes queueing.
// Each iteration fails the next node, so "rolling restart" is one. Any failed put fails the benchmark.
func BenchmarkFailover(b *testing.B) {
	// observationTime exceeds the targets, so that the node's return cannot help to meet them.
	const observationTime = 4 * time.Second
	restartNode := func(node *localcluster.Node) error { return node.Start(context.Background()) }
	for _, failure := range []struct {
		name            string
		cause, end      func(*localcluster.Node) error
		observationTime time.Duration
	}{
		{"SIGKILL", (*localcluster.Node).Kill, restartNode, observationTime},
		{"SIGSTOP", (*localcluster.Node).Pause, (*localcluster.Node).Resume, observationTime},
		{"rolling restart", (*localcluster.Node).Terminate, restartNode, 0},
	} {
		b.Run(failure.name, func(b *testing.B) {
			load := startPeakLoad(b)
			var gaps []time.Duration
			for b.Loop() {
				node := load.cluster.Nodes()[len(gaps)%len(load.cluster.Nodes())]
				if failure.observationTime > 0 {
					load.spreadLeaders(b)
					load.measurePuts("before", func() { time.Sleep(2 * time.Second) })
				}
				gap := load.measurePuts(failure.name, func() {
					require.NoError(b, failure.cause(node))
					time.Sleep(failure.observationTime)
				})
				returnGap := load.measurePuts("return", func() {
					require.NoError(b, failure.end(node))
					testcluster.WaitUntilReady(b, node)
				})
				gaps = append(gaps, max(gap, returnGap))
			}
			b.ReportMetric(slices.Max(gaps).Seconds(), "max-s")
			b.ReportMetric(slices.Sorted(slices.Values(gaps))[len(gaps)/2].Seconds(), "median-s")
		})
	}
}
