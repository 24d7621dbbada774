package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestTwoIntactReplicasServeAfterACrashLoopWithoutQuorum(t *testing.T) {
	const restartCount = 70
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		for _, nodeID := range []uint64{2, 3} {
			c.restartNode(nodeID, func(node *virtualcluster.Node) { node.Config.Markers = &lineage.MemoryMarkers{} })
		}
		_, err := c.Store.Put(c.Context(), []byte("key"), []byte("value"))
		require.NoError(c, err)
		c.stopNodes(1, 2)
		for range restartCount {
			c.stopNodes(3)
			c.startNodes(3)
			time.Sleep(time.Second)
		}
		c.startNodes(2)
		_, err = c.Store.Get(c.newTimeoutContext(5*time.Second), []byte("key"))
		require.NoError(c, err)
	})
}
