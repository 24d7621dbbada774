package timeline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/recoverytest"
)

// runCutLinkCluster runs test on three nodes. Node 1 has rebooted and waits for node 3, which only node 2 reaches. Every partition serves.
func runCutLinkCluster(t *testing.T, test func(c *powerCutCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &powerCutCluster{recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 3, 6, func(config *server.Config) {
			config.Markers = &lineage.MemoryMarkers{}
		})}
		defer c.Network.Heal()
		require.NoError(t, c.Admin.SetSetting(t.Context(), "auto-recover-after", "3m"))
		time.Sleep(5 * time.Second)
		c.rebootNodes([]uint64{1}, nil)
		c.BlockLinks("n0", "n2")
		c.StartNodes(1)
		status := c.GetStatusAfter(20 * time.Second)
		require.Equal(t, []uint64{3}, status.AwaitedNodeIDs)
		require.Zero(t, status.UnavailablePartitionCount)
		test(c)
	})
}

func TestAutomaticRecoveryEvictsNoNodeThatAnotherReaches(t *testing.T) {
	runCutLinkCluster(t, func(c *powerCutCluster) {
		require.Empty(c, c.GetStatusAfter(8*time.Minute).Recoveries)
		require.Empty(c, c.Nodes[2].ListQuarantined(c.T))
	})
}

func TestAutomaticRecoveryCountsItsDelayFromTheFailureOfANodeThatWasReached(t *testing.T) {
	runCutLinkCluster(t, func(c *powerCutCluster) {
		time.Sleep(4 * time.Minute)
		c.StopNodes(3)
		require.Empty(c, c.GetStatusAfter(3*time.Minute).Recoveries)
		require.NotEmpty(c, c.GetStatusAfter(3*time.Minute).Recoveries)
	})
}

// The replicas have waited for node 5 for most of the delay when node 6, which has no replica, fails.
func TestAutomaticRecoveryGivesEachAbsentNodeTheWholeDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &powerCutCluster{recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 5, 10, func(config *server.Config) {
			config.Markers = &lineage.MemoryMarkers{}
		})}
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		require.NoError(t, c.Admin.SetSetting(t.Context(), "auto-recover-after", "3m"))
		c.AddNode()
		time.Sleep(5 * time.Second)
		c.rebootNodes([]uint64{1, 2, 3, 4, 5, 6}, []uint64{1, 2, 3, 4, 6})
		time.Sleep(170 * time.Second)
		c.StopNodes(6)
		require.Empty(t, c.GetStatusAfter(3*time.Minute).Recoveries)
		require.NotEmpty(t, c.GetStatusAfter(3*time.Minute).Recoveries)
	})
}
