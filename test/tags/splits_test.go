package tags

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

const valueSize = 1000

func formatKey(tag string, index int) []byte { return fmt.Appendf(nil, "{%s}/%04d", tag, index) }

func putTag(c *virtualcluster.Cluster, tag string, keyCount int) {
	mutations := make([]kvclient.Mutation, keyCount)
	for i := range mutations {
		mutations[i] = kvclient.Mutation{Key: formatKey(tag, i), Value: make([]byte, valueSize)}
	}
	_, err := c.Store.Batch(c.Context(), mutations)
	require.NoError(c, err)
}

func locateKey(c *virtualcluster.Cluster, key []byte) admin.Partition {
	partition, err := c.Admin.LocatePartition(c.Context(), key)
	require.NoError(c, err)
	return partition
}

// listBoundsInsideHashes does not rely on the status's list of divided tags.
func listBoundsInsideHashes(c *virtualcluster.Cluster) (bounds []position.Position) {
	for _, partition := range c.ListDataPartitions() {
		if partition.Start.Key() != "" {
			bounds = append(bounds, partition.Start)
		}
	}
	return bounds
}

func TestManualSplitsDivideNoSmallTag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, 1)
		for i := range 4 {
			putTag(c, fmt.Sprint("u", i), 50+30*i)
		}
		for range 3 {
			for _, partition := range c.ListDataPartitions() {
				if _, err := c.Admin.SplitPartition(t.Context(), partition.ID); err != nil {
					require.ErrorContains(t, err, "only one tag below max-atomic-tag-size")
				}
			}
		}
		require.Empty(t, listBoundsInsideHashes(c))
		partitionIDs := map[uint64]bool{}
		for i := range 4 {
			partitionIDs[locateKey(c, formatKey(fmt.Sprint("u", i), 0)).ID] = true
		}
		require.Len(t, partitionIDs, 4, "the splits must still separate the tags")
		require.Equal(t, []admin.DividedTag{}, c.GetStatusAfter(0).DividedTags)
	})
}

func TestSplitsBySizeDivideOnlyATagAboveTheSetting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, 1)
		c.ApplySetting("split-size", "16KiB")
		putTag(c, "large", 500)
		putTag(c, "small", 100)
		time.Sleep(30 * time.Second)
		for i := range 220 {
			require.NoError(t, c.Store.Delete(t.Context(), formatKey("large", i)))
		}
		c.ApplySetting("max-atomic-tag-size", "300KB")
		time.Sleep(30 * time.Second)
		require.Empty(t, listBoundsInsideHashes(c))
		require.NotEqual(t, locateKey(c, formatKey("large", 0)).ID, locateKey(c, formatKey("small", 0)).ID)
		require.LessOrEqual(t, len(c.ListDataPartitions()), 5, "a tag above split-size must not cause empty partitions")

		putTag(c, "large", 500)
		c.WaitUntil("the large tag is divided", func() bool { return len(listBoundsInsideHashes(c)) > 0 })
		expected := admin.DividedTag{Tag: "large", PartitionIDs: []uint64{locateKey(c, formatKey("large", 0)).ID, locateKey(c, formatKey("large", 499)).ID}}
		require.Equal(t, []admin.DividedTag{expected}, c.GetStatusAfter(30*time.Second).DividedTags)
	})
}

func TestLoadDividesATagOnlyAboveTheSetting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, 1, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{Sizes: map[testhook.Size]int64{testhook.HotOperationRate: 5, testhook.LoadSplitSize: 1}}
		})
		putTag(c, "busy", 100)
		runLoad := func(duration time.Duration) {
			for i := range int(duration / (50 * time.Millisecond)) {
				_, err := c.Store.Put(t.Context(), formatKey("busy", i*37%100), make([]byte, valueSize))
				require.NoError(t, err)
				time.Sleep(50 * time.Millisecond)
			}
		}
		runLoad(30 * time.Second)
		require.Len(t, c.ListDataPartitions(), 1)
		c.ApplySetting("max-atomic-tag-size", "80KB")
		c.WaitUntil("the busy tag is divided", func() bool {
			runLoad(5 * time.Second)
			return len(listBoundsInsideHashes(c)) > 0
		})
	})
}
