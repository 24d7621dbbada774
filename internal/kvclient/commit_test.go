package kvclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// The mock nodes lack MethodWriteLevel2, as do those of a cluster that was restored to release 0.3.0 under a running client.
func TestNodeWithoutAtomicWritesNeverGetsOneAsAPlainWrite(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.mu.Lock()
		m.published.FeatureLevels = &pb.FeatureLevels{Required: uint32(feature.Level2), Active: uint32(feature.Level2)}
		m.mu.Unlock()
		c, key := m.newClient(t), []byte("key")
		_, err := c.Commit(t.Context(), []kvclient.Mutation{{Key: key}})
		require.ErrorContains(t, err, "does not serve method")
		_, err = c.Batch(t.Context(), []kvclient.Mutation{{Key: key, Add: new(int64(1))}})
		require.ErrorContains(t, err, "does not serve method")
		require.Zero(t, m.getAppliedCount(key))
	})
}
