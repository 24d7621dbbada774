package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/consistency"
)

func TestCheckRepairsAnIndexThatIsIntactOnlyInMemory(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		c.rewriteStores(1, 2, 3)
		c.requireKeys(keys, 1, 2, 3)
		for _, node := range c.nodes {
			names, err := node.disk.List("store/blocks")
			require.NoError(t, err)
			require.Len(t, names, 1)
			file, err := node.disk.OpenReadWrite("store/blocks/"+names[0], vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			info, err := file.Stat()
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), info.Size()-20)
			require.NoError(t, err)
			require.NoError(t, file.Sync())
			require.NoError(t, file.Close())
		}
		require.False(t, consistency.AreAllEqual(c.checkPartition()))
		time.Sleep(10 * time.Second)
		require.True(t, consistency.AreAllEqual(c.checkPartition()))

		c.flushStores(1, 2, 3)
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			c.crashNode(nodeID)
			c.startNode(nodeID)
		}
		c.requireKeys(keys, 1, 2, 3)
	})
}
