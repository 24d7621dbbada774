package node

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestReopenedFollowerTakesOverTheRepairFromADamagedLeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys, cause := c.putKeys("key", 10), errors.New("input/output error")
		time.Sleep(time.Second)
		// Isolation keeps the replicas from repairing each other before they all have failed.
		for nodeID := range c.nodes {
			c.isolateNode(nodeID)
		}
		for _, node := range c.nodes {
			node.markCorrupt(wholeSpan, cause)
		}
		time.Sleep(30 * time.Second)
		c.network.Heal()
		c.requireKeys(keys, 1)
		time.Sleep(5 * time.Second)

		leaderID, recipientID := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()[0]
		c.network.Block(formatHost(leaderID), formatHost(recipientID))
		c.network.Block(formatHost(recipientID), formatHost(leaderID))
		recipient := c.nodes[recipientID]
		installedCount := testutil.ToFloat64(recipient.metrics.snapshotsInstalled)
		recipient.markCorrupt(wholeSpan, cause)
		time.Sleep(100 * time.Millisecond)
		c.nodes[leaderID].markCorrupt(wholeSpan, cause)
		time.Sleep(5 * time.Second)
		require.Equal(t, installedCount+1, testutil.ToFloat64(recipient.metrics.snapshotsInstalled))
	})
}
