package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestFullFollowerReceivesTheDeletesThatItMissedByASnapshot(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		fullID := c.listFollowers()[0]
		c.write(c.newPut("deleted", "value"))
		require.Equal(t, "value", c.getValue(fullID, "deleted"))
		c.stopNode(fullID)
		c.fillLog("filler", 16<<20)
		deletion := c.newPut("deleted", "")
		deletion.Mutations[0].Delete = true
		c.write(deletion)
		time.Sleep(10 * time.Second) // The leader truncates its log.
		c.nodes[fullID].isDiskFull.Store(true)
		c.startNode(fullID)
		require.Empty(t, c.getValue(fullID, "deleted"))
		require.Equal(t, 1.0, testutil.ToFloat64(c.nodes[fullID].metrics.snapshotsInstalled))
	})
}

func TestPutsBypassAFollowerWithCriticalSpaceWhileAnotherNodeCouldReplaceIt(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.putKeys("before", 20)
		fullID := c.listFollowers()[0]
		rightID := c.splitFirstPartition().Right.Partition.PartitionId
		c.startMove(rightID, 4, fullID) // Node 4 becomes a peer of the leader.
		c.waitForMove(rightID)
		c.nodes[fullID].isDiskFull.Store(true)
		time.Sleep(2 * time.Second)

		lastIndex := c.getReport(fullID, firstPartitionID).LastIndex
		keys := c.putKeys("after", 20)
		time.Sleep(time.Minute)
		require.Equal(t, lastIndex, c.getReport(fullID, firstPartitionID).LastIndex)
		leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
		require.Equal(t, []uint64{fullID}, c.getReport(leaderID, firstPartitionID).LaggingNodeIds)
		c.requireKeys(keys, leaderID)

		c.nodes[fullID].isDiskFull.Store(false)
		c.waitUntil("the follower has caught up", func() bool { return len(c.getReport(leaderID, firstPartitionID).LaggingNodeIds) == 0 })
	})
}
