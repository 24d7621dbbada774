package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// createDifference makes node 3 durably lack the key with the highest position, and returns that key.
func (c *testCluster) createDifference() string {
	key := slices.MaxFunc(c.putKeys("key", 20), func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
	c.loseKey(3, key)
	require.NoError(c.t, c.nodes[3].config.Engine.Flush())
	return key
}

func TestRestartsDoNotPostponeTheBackgroundCheck(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		const restartCount = 10
		key := c.createDifference()
		for range restartCount {
			time.Sleep(c.GetCheckInterval() / restartCount)
			for nodeID := uint64(1); nodeID <= 3; nodeID++ {
				c.crashNode(nodeID)
				c.startNode(nodeID)
			}
		}
		time.Sleep(30 * time.Second)
		c.requireKeys([]string{key}, 3)
	})
}

func TestBackgroundCheckIsRepeatedForAReplicaThatWasDown(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		key := c.createDifference()
		c.crashNode(3)
		time.Sleep(c.GetCheckInterval() + time.Minute)
		c.startNode(3)
		time.Sleep(30 * time.Second)
		c.requireKeys([]string{key}, 3)
	})
}

func TestSplitDuringACheckQuarantinesBothSides(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		key, responses := c.createDifference(), make(chan *pb.CheckResponse, 1)
		c.isolateNode(2) // Node 1 leads, and waits for this checksum.
		go func() { responses <- c.checkPartition() }()
		time.Sleep(50 * time.Millisecond)
		rightID := c.splitFirstPartition().Right.Partition.PartitionId
		c.waitUntil("node 3 applies the split", func() bool { return c.getReport(3, rightID) != nil })
		c.network.Heal()
		require.Equal(t, []uint64{3}, (<-responses).MinorityNodeIds)
		for _, partitionID := range []uint64{firstPartitionID, rightID} {
			require.Len(t, c.waitForLeader(partitionID).Partition.FailedChecks, 1)
		}
		c.requireKeys([]string{key}, 3)
	})
}

func TestPeriodThatBeginsWithoutALeaderIsChecked(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		key := c.createDifference()
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			c.crashNode(nodeID)
		}
		time.Sleep(c.GetCheckInterval())
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			c.startNode(nodeID)
		}
		time.Sleep(time.Minute)
		c.requireKeys([]string{key}, 3)
	})
}
