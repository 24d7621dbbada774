package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

func TestRightSideOfAMissedSplitServesWhileTheLeftHasNoQuorum(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.putKeys("key", 20)
		leaderID, followerIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		staleID, formerID := followerIDs[0], followerIDs[1]
		c.crashNode(staleID)
		right := c.splitFirstPartition().Right.Partition
		c.startMove(right.PartitionId, 4, formerID)
		require.Contains(t, c.waitForMove(right.PartitionId), uint64(4))
		time.Sleep(time.Second)
		c.crashNode(leaderID)
		c.crashNode(formerID)

		c.startNode(staleID)
		time.Sleep(5 * time.Second)
		_, err := c.tryWrite(c.newPut(findKeyIn(right), "value"))
		knownissue.ExpectFailure(t, err)

		c.startNode(formerID)
		c.write(c.newPut(findKeyIn(right), "value"))
	})
}
