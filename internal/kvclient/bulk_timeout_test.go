package kvclient_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// writeAwaitedBatch writes 400 kB through a client with a gateway's timeout of 5 s, for a caller that waits for 200 s.
func writeAwaitedBatch(t *testing.T, m *mockCluster) error {
	config := m.getConfig()
	config.Timeout = 5 * time.Second
	c, err := kvclient.New(config)
	require.NoError(t, err)
	defer c.Close()
	mutations := make([]kvclient.Mutation, 400)
	for index := range mutations {
		mutations[index] = kvclient.Mutation{Key: fmt.Append(nil, "key", index), Value: make([]byte, 1000)}
	}
	_, err = c.Batch(kvclient.WithExpectedDeadline(t.Context(), time.Now().Add(200*time.Second)), mutations)
	return err
}

func TestAwaitedBatchWaitsInASecondQueueAfterARedirect(t *testing.T) {
	for name, changeRoute := range map[string]func(*mockCluster){
		"split":      func(m *mockCluster) { m.splitPartition(position.New(1<<63, nil), 1, 2, 3) },
		"new leader": func(m *mockCluster) { m.electLeader(position.OfKey(testKey), 2) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
				var change sync.Once
				changeTime := time.Now().Add(3900 * time.Millisecond)
				interceptAll(m, func(ctx context.Context, nodeID uint64, _ *pb.WriteRequest) error {
					if nodeID != 1 && time.Now().Before(changeTime) {
						return nil
					}
					err := sleep(ctx, 3900*time.Millisecond)
					change.Do(func() { changeRoute(m) })
					return err
				})
				require.NoError(t, writeAwaitedBatch(t, m))
				require.Equal(t, 1, m.getAppliedCount([]byte("key0")))
			})
		})
	}
}

func TestAwaitedBatchOutlastsItsTimeoutWhileAnAttemptIsPending(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(ctx context.Context, nodeID uint64, _ *pb.WriteRequest) error {
			if nodeID != 1 {
				return nil
			}
			return sleep(ctx, 7*time.Second)
		})
		require.NoError(t, writeAwaitedBatch(t, m))
	})
}

func TestAwaitedBatchToASilentPartitionEndsLongBeforeItsCallersDeadline(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.WriteRequest) error { return sleep(ctx, time.Hour) })
		startTime := time.Now()
		require.ErrorIs(t, writeAwaitedBatch(t, m), kvclient.ErrOutcomeUnknown)
		require.Less(t, time.Since(startTime), 20*time.Second)
	})
}
