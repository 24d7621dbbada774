package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
)

func (c *testCluster) listQuarantinedHistories(nodeID uint64) (histories []*pb.SpanHistory) {
	disk := c.nodes[nodeID].disk
	names, _ := disk.List("store/set-aside")
	for _, name := range names {
		if strings.HasSuffix(name, storage.QuarantineHistorySuffix) {
			content, _ := durable.ReadFile(disk, "store/set-aside/"+name)
			if history := pb.DecodeSpanHistory(content); history != nil {
				histories = append(histories, history)
			}
		}
	}
	return histories
}

// readQuarantinedHistory returns the history of the only replica that the node quarantines.
func (c *testCluster) readQuarantinedHistory(nodeID uint64) *pb.SpanHistory {
	var histories []*pb.SpanHistory
	c.waitUntil("the node has quarantined its replica", func() bool {
		histories = c.listQuarantinedHistories(nodeID)
		return len(histories) > 0
	})
	return histories[0]
}

func (c *testCluster) requireFailedCheck() {
	c.waitUntil("a failed check is recorded", func() bool { return len(c.waitForLeader(firstPartitionID).Partition.FailedChecks) == 1 })
}

func TestMovesCopyNoWrongRecordAndRemoveNoneUnreported(t *testing.T) {
	for _, differingID := range []uint64{1, 2} { // Node 1 leads.
		runCluster(t, 5, func(t *testing.T, c *testCluster) {
			keys := c.putKeys("key", 10)
			c.loseKey(differingID, keys[0])
			for _, removedID := range []uint64{2, 3} {
				c.startMove(firstPartitionID, removedID+2, removedID)
				require.Contains(t, c.waitForMove(firstPartitionID), removedID+2)
			}
			c.requireKeys(keys, 1, 4, 5)
			c.requireFailedCheck()
			require.False(t, c.readQuarantinedHistory(differingID).IsDisputed)
		})
	}
}

func TestMoveKeepsBothOfTwoDifferingReplicas(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		c.loseKey(1, keys[0])
		c.crashNode(3)
		c.startMove(firstPartitionID, 4, 2)
		require.ElementsMatch(t, []uint64{1, 2, 3}, c.waitForMove(firstPartitionID))

		c.startNode(3) // The repeated check now has a majority.
		time.Sleep(time.Minute)
		c.requireKeys(keys, 1, 2, 3)
	})
}

func TestCopyOfARepairIsNoIndependentVote(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.loseKey(1, c.putKeys("key", 10)[0])
		c.crashNode(3)
		time.Sleep(3 * time.Second)
		c.startMove(firstPartitionID, 4, 3)
		require.ElementsMatch(t, []uint64{1, 2, 4}, c.waitForMove(firstPartitionID))
		require.True(t, c.readQuarantinedHistory(2).IsDisputed)
		c.requireFailedCheck()
	})
}

func TestCopyOfARepairVotesAfterItsFirstCheck(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("key", 10)
		c.crashNode(3)
		time.Sleep(3 * time.Second)
		c.startMove(firstPartitionID, 4, 3)
		c.waitForMove(firstPartitionID)
		time.Sleep(10 * time.Second)
		c.loseKey(2, keys[0])
		require.Equal(t, []uint64{2}, c.checkPartition().MinorityNodeIds)
		require.False(t, c.readQuarantinedHistory(2).IsDisputed)
	})
}

func TestNewLeaderRepeatsATiedCheck(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		key := c.createDifference()
		c.crashNode(2)
		require.Empty(t, c.checkPartition().MinorityNodeIds)
		c.crashNode(1)
		c.startNode(1)
		c.startNode(2)
		time.Sleep(30 * time.Second)
		c.requireKeys([]string{key}, 3)
	})
}
