package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/health"
)

// Such a controller gets no reports, and so marks every node as down. The node that it asks first
// for a connection does not answer, which delays its own diagnosis beyond that.
func TestControllerBehindABlockedPortIsReplacedBesideADeadNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 5
		c := startClusterOfSize(t, nodeCount, 10)
		require.NoError(t, c.admin.SetSetting(t.Context(), "dead-after", "1m"))
		controllerID := c.getStatusAfter(0).SystemPartition.Leader
		deadIndex := controllerID % nodeCount
		c.network.BlockPort(c.nodes[controllerID-1].config.Listen)
		c.network.Block(fmt.Sprint("n", controllerID-1), fmt.Sprint("n", deadIndex))
		require.NoError(t, c.nodes[deadIndex].stop())

		status := c.getStatusAfter(20 * time.Second)
		require.Contains(t, listProblems(status), fmt.Sprint(controllerID, " ", health.KindInboundBlocked))
		require.Zero(t, status.UnavailablePartitionCount)
		require.Zero(t, c.getStatusAfter(2 * time.Minute).Nodes[deadIndex].ReplicaCount)
	})
}
