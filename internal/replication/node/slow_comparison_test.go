package node

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestTimeoutOfAMovesComparisonGrowsWithThePartition(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		for index := range 32 {
			c.putBlock(fmt.Sprint("key", index))
		}
		c.rewriteStores(1, 2, 3)
		for _, nodeID := range []uint64{2, 3} {
			var delayEndTime atomic.Int64
			c.delayFileOperations(nodeID, errorfs.OpFileReadAt, "store/blocks", func() {
				if time.Now().Unix() > delayEndTime.Load()+1 { // The first read of each check is slow.
					time.Sleep(10*time.Minute + 2*time.Second)
					delayEndTime.Store(time.Now().Unix())
				}
			})
		}
		c.startMove(firstPartitionID, 4, 3)
		time.Sleep(10 * time.Minute)
		require.NotNil(t, c.waitForLeader(firstPartitionID).Partition.Move)
		require.ElementsMatch(t, []uint64{1, 2, 4}, c.waitForMove(firstPartitionID))
	})
}
