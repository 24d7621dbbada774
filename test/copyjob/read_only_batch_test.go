package copyjob

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
)

func TestReadOnlyClusterRefusesABatchOfManyPartitionsWithAKnownOutcome(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 16)
	cluster.Run(t, 0, "cluster", "set", "read-only", "on")
	var mutations []kvclient.Mutation
	for key := range jobtest.MakeSmallRecords(100, "") {
		mutations = append(mutations, kvclient.Mutation{Key: []byte(key)})
	}
	for range 10 {
		_, err := cluster.Client.Batch(t.Context(), mutations)
		require.ErrorIs(t, err, kvclient.ErrPermissionDenied)
		require.NotErrorIs(t, err, kvclient.ErrOutcomeUnknown)
		require.False(t, kvclient.IsRetryable(err), err)
	}
}
