package benchmarks

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/test/testcluster"
)

// BenchmarkFollowerFailure puts records into the partitions that node 1 leads, and compares their latencies before and
// after the failure of its active follower, which is node 2, or of its standby.
func BenchmarkFollowerFailure(b *testing.B) {
	for _, nodeID := range []uint64{2, 3} {
		b.Run(fmt.Sprint("pause/node=", nodeID), func(b *testing.B) { measureFollowerFailure(b, nodeID, (*localcluster.Node).Pause) })
		b.Run(fmt.Sprint("kill/node=", nodeID), func(b *testing.B) { measureFollowerFailure(b, nodeID, (*localcluster.Node).Kill) })
	}
}

func measureFollowerFailure(b *testing.B, followerID uint64, fail func(*localcluster.Node) error) {
	const phaseDuration = 3 * time.Second
	cluster := startMeasuredCluster(b)
	keys := slices.DeleteFunc(testcluster.MakeKeys("key", 200), func(key string) bool { return cluster.LocatePartition(b, key).Leader != 1 })
	require.NotEmpty(b, keys)
	var writeCount atomic.Uint64
	putRecords := func() (latencies []time.Duration) {
		stop, cancel := context.WithTimeout(b.Context(), phaseDuration)
		defer cancel()
		var mu sync.Mutex
		workload.RunOpenLoop(stop, *steadyWriteRate, func(time.Time) {
			index, startTime := writeCount.Add(1), time.Now()
			_, err := cluster.Client.Put(b.Context(), []byte(keys[index%uint64(len(keys))]), photo.AppendValue(nil, 0, index))
			assert.NoError(b, err)
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, time.Since(startTime))
		})
		slices.Sort(latencies)
		return latencies
	}
	reportLatencies := func(phase string, latencies []time.Duration) {
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, phase+"-p99-ms")
		b.ReportMetric(slices.Max(latencies).Seconds()*1000, phase+"-max-ms")
	}
	putRecords()
	reportLatencies("before", putRecords())
	follower := cluster.MapNodes(b)[followerID]
	time.AfterFunc(phaseDuration/10, func() { assert.NoError(b, fail(follower)) })
	reportLatencies("after", putRecords())
}
