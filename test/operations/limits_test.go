package operations

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

// makeBatch returns count mutations whose keys and values have size bytes in all.
func makeBatch(prefix string, count, size int) []client.Mutation {
	mutations := make([]client.Mutation, count)
	for i := range mutations {
		key := fmt.Appendf(nil, "%s/%06d", prefix, i)
		mutations[i] = client.Mutation{Key: key, Value: bytes.Repeat([]byte("v"), (size+i)/count-len(key))}
	}
	return mutations
}

// TestEachInterfaceAcceptsItsLimitsAndRefusesMore uses nodes with the least memory.
func TestEachInterfaceAcceptsItsLimitsAndRefusesMore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 3, ExtraArguments: []string{"--memory", "256MiB"}})
	ctx, expectedCount := t.Context(), 0
	for _, name := range testcluster.ListInterfaces() {
		store := cluster.Connect(t, name, cluster.Nodes()[0], wire.TCP{})
		key, value := strings.Repeat(name, client.MaxKeySize)[:client.MaxKeySize], bytes.Repeat([]byte("v"), client.MaxValueSize)
		require.NoError(t, store.Put(ctx, key, value), name)
		expectedCount++
		for _, extraSize := range []int{1, 50_000} {
			require.ErrorContains(t, store.Put(ctx, key+strings.Repeat("k", extraSize), nil), "limit is 4096", name)
			_, err := store.ReadPage(ctx, "t1."+strings.Repeat("A", 5000+extraSize), 0)
			require.ErrorContains(t, err, "invalid token", name)
		}
		for _, extraSize := range []int{1, 15 << 20, 64 << 20} {
			require.ErrorContains(t, store.Put(ctx, key, make([]byte, client.MaxValueSize+extraSize)), "limit", name)
		}
		actual, err := store.Get(ctx, key)
		require.NoError(t, err, name)
		require.True(t, bytes.Equal(value, actual), name)

		if name == testcluster.InterfaceCLI {
			continue // An import divides its input into batches.
		}
		require.NoError(t, store.PutAll(ctx, makeBatch(name, client.MaxBatchMutations, client.MaxBatchSize)), name)
		expectedCount += client.MaxBatchMutations
		for _, refused := range []struct{ count, size int }{
			{client.MaxBatchMutations + 1, 1 << 20}, {200_000, 4 << 20}, {100, client.MaxBatchSize + 1}, {100, 4 * client.MaxBatchSize}, {1, client.MaxBatchSize},
		} {
			require.ErrorContains(t, store.PutAll(ctx, makeBatch("refused", refused.count, refused.size)), "limit", "%s: %+v", name, refused)
		}
	}
	actualCount, _, err := cluster.RunCommand(ctx, nil, "scan", "--count")
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(expectedCount), string(actualCount))
}
