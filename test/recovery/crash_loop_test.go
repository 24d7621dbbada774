package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestTwoIntactReplicasServeAfterACrashLoopWithoutQuorum(t *testing.T) {
	const restartCount = 70
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		for _, nodeID := range []uint64{2, 3} {
			c.RestartNode(nodeID, func(node *virtualcluster.Node) { node.Config.Markers = &lineage.MemoryMarkers{} })
		}
		_, err := c.Store.Put(c.Context(), []byte("key"), []byte("value"))
		require.NoError(c, err)
		c.StopNodes(1, 2)
		for range restartCount {
			c.StopNodes(3)
			c.StartNodes(3)
			time.Sleep(time.Second)
		}
		c.StartNodes(2)
		_, err = c.Store.Get(c.NewTimeoutContext(5*time.Second), []byte("key"))
		require.NoError(c, err)
	})
}
