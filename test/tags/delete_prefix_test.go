package tags

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/virtualcluster"
)

func countKeys(c *virtualcluster.Cluster, prefix string) (count int) {
	for _, err := range c.Store.Scan(c.Context(), kvclient.ScanOptions{Prefix: []byte(prefix), KeysOnly: true}) {
		require.NoError(c, err)
		count++
	}
	return count
}

// startWithDividedTag gives the tag "user" keyCount keys in four partitions, and so at least four pages.
func startWithDividedTag(t *testing.T, keyCount int) *virtualcluster.Cluster {
	c := virtualcluster.StartOfSize(t, 3, 1)
	c.ApplySetting("max-atomic-tag-size", "0")
	putTag(c, "user", keyCount)
	for range 2 {
		for _, partition := range c.ListDataPartitions() {
			_, err := c.Admin.SplitPartition(t.Context(), partition.ID)
			require.NoError(t, err)
		}
	}
	require.Len(t, c.GetStatusAfter(0).DividedTags[0].PartitionIDs, 4)
	return c
}

func TestGetManyReadsADividedTagWithStaleRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWithDividedTag(t, 400)
		var keys [][]byte
		for i := 500; i >= 0; i-- {
			keys = append(keys, formatKey("user", i))
		}
		records, err := c.Store.GetMany(t.Context(), keys)
		require.NoError(t, err)
		for i, record := range records {
			require.Equal(t, i > 100, record.Version != 0 && len(record.Value) == valueSize, "%s", keys[i])
		}
	})
}

func TestInterruptedDeletionContinuesWithoutANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWithDividedTag(t, 400)
		result, err := c.Store.DeletePrefix(t.Context(), []byte("{user}/"), 150)
		require.ErrorIs(t, err, kvclient.ErrDeletionLimit)
		require.Positive(t, result.DeletedCount)
		require.LessOrEqual(t, result.DeletedCount, 150)
		require.Equal(t, 400-result.DeletedCount, countKeys(c, "{user}/"))

		require.NoError(t, c.Nodes[0].Stop())
		for timeout := time.Millisecond; err != nil; timeout *= 2 {
			countBefore := countKeys(c, "{user}/")
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			result, err = c.Store.DeletePrefix(ctx, []byte("{user}/"), math.MaxInt)
			cancel()
			require.Less(t, timeout, time.Minute, "error: %v", err)
			require.LessOrEqual(t, countKeys(c, "{user}/"), countBefore-result.DeletedCount)
		}
		require.Zero(t, countKeys(c, "{user}/"))
		require.Equal(t, virtualcluster.RecordCount, countKeys(c, ""))
	})
}
