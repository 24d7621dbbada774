package kvclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestRefusedWriteEndsAtHalfOfItsTimeWithoutEffect(t *testing.T) {
	const timeout = 2 * time.Second
	for name, valueSize := range map[string]int{"shared request": 100, "own request": 64 << 10, "large put": 256 << 10} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
				c := m.newClient(t)
				var lastTimeoutMs atomic.Uint32
				interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
					lastTimeoutMs.Store(request.TimeoutMs)
					return pb.NewOverloadError(200*time.Millisecond, "the cause")
				})
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				startTime := time.Now()
				_, err := c.Put(ctx, testKey, make([]byte, valueSize))
				require.ErrorIs(t, err, kvclient.ErrOverloaded)
				require.NotErrorIs(t, err, kvclient.ErrOutcomeUnknown)
				require.ErrorContains(t, err, "the cause")
				require.InDelta(t, 0.8, time.Since(startTime).Seconds(), 0.25)
				require.InDelta(t, 1250, lastTimeoutMs.Load(), 250, "the timeout in the last request")
			})
		})
	}
}

func TestWritesToASlowLeaderAreHedgedOnlyAfterASecond(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		var requestCount atomic.Int32
		latencies := []time.Duration{200 * time.Millisecond, 0, 800 * time.Millisecond}
		interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.WriteRequest) error {
			return sleep(ctx, latencies[min(int(requestCount.Add(1)), len(latencies))-1])
		})
		for range latencies {
			_, err := c.Put(t.Context(), testKey, testValue)
			require.NoError(t, err)
		}
		require.EqualValues(t, len(latencies), requestCount.Load())
	})
}
