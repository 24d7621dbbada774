package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

func TestReadOnlyClusterRefusesABatchOfManyPartitionsWithAKnownOutcome(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 16)
	cluster.run(t, 0, "cluster", "set", "read-only", "on")
	var mutations []kvclient.Mutation
	for key := range makeSmallRecords(100, "") {
		mutations = append(mutations, kvclient.Mutation{Key: []byte(key)})
	}
	for range 10 {
		_, err := cluster.client.Batch(t.Context(), mutations)
		require.ErrorIs(t, err, kvclient.ErrPermissionDenied)
		require.NotErrorIs(t, err, kvclient.ErrOutcomeUnknown)
		require.False(t, kvclient.IsRetryable(err), err)
	}
}
