package benchmarks

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/test/testcluster"
)

// BenchmarkManyClients has separate Go clients each repeat a put of 1,000 bytes. At -node-memory 256MiB,
// a node admits 1,024 of them. It reports their rate, the slowest `cluster status` and the peak memory.
func BenchmarkManyClients(b *testing.B) {
	for _, hasTLS := range []bool{false, true} {
		for _, clientCount := range []int{1000, 3000} {
			b.Run(fmt.Sprintf("tls=%t/clients=%d", hasTLS, clientCount), func(b *testing.B) {
				config, clientConfig := newMeasuredConfig(b), client.Config{}
				config.Binary, config.Directory = testcluster.GetBinary(b), b.TempDir()
				if hasTLS {
					config.CertsDirectory = filepath.Join(config.Directory, "certs")
					require.NoError(b, certs.Create(config.CertsDirectory, nil, 0))
					var err error
					clientConfig.TLS, err = client.LoadTLS(config.CertsDirectory)
					require.NoError(b, err)
				}
				cluster, err := localcluster.Start(b.Context(), config)
				require.NoError(b, err)
				defer cluster.Close()
				clientConfig.Endpoints = cluster.Endpoints()
				for b.Loop() {
					measureClients(b, cluster, clientConfig, clientCount)
				}
				reportPeakMemory(b, cluster)
			})
		}
	}
}

func measureClients(b *testing.B, cluster *localcluster.Cluster, config client.Config, clientCount int) {
	// The first handshakes of 3,000 clients with TLS take about 10 s of 3 cores.
	const warmupDuration, duration = 15 * time.Second, 15 * time.Second
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var putCount atomic.Int64
	value := makeValue(0, 1000)
	for clientIndex := range clientCount {
		store, err := client.New(config)
		require.NoError(b, err)
		writers.Go(func() {
			defer store.Close()
			for i := 0; ctx.Err() == nil; i++ {
				_, err := store.Put(ctx, fmt.Appendf(nil, "%d/%d", clientIndex, i), value)
				if err == nil {
					putCount.Add(1)
				}
			}
		})
	}
	time.Sleep(warmupDuration)
	putCount.Store(0)
	startTime, maxStatusTime, statusFailureCount := time.Now(), time.Duration(0), 0
	for ; time.Since(startTime) < duration; time.Sleep(time.Second) {
		statusStartTime := time.Now()
		if cluster.NewCommand(ctx, "cluster", "status", "--timeout", "5s").Run() != nil {
			statusFailureCount++
		}
		maxStatusTime = max(maxStatusTime, time.Since(statusStartTime))
	}
	b.ReportMetric(float64(putCount.Load())/time.Since(startTime).Seconds(), "puts/s")
	b.ReportMetric(maxStatusTime.Seconds(), "slowest-status-s")
	b.ReportMetric(float64(statusFailureCount), "status-failures")
}
