package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/virtualcluster"
)

// restartOnDisks stops nodeIDs together, starts them on disks, and returns their previous disks.
func (c *recoveryCluster) restartOnDisks(nodeIDs []uint64, disks ...*virtualcluster.Disk) (previousDisks []*virtualcluster.Disk) {
	c.stopNodes(nodeIDs...)
	for i, nodeID := range nodeIDs {
		node := c.Nodes[nodeID-1]
		previousDisks = append(previousDisks, node.Disk)
		node.Disk, node.Config.FS = disks[i], disks[i]
		node.Start()
	}
	return previousDisks
}

func (c *recoveryCluster) requireFullReplication() {
	c.Helper()
	c.WaitUntil("every partition has three healthy replicas", func() bool {
		status := c.fetchStatus()
		return status.UnavailablePartitionCount+status.UnderReplicatedPartitionCount == 0 && !status.SystemPartition.IsUnderReplicated
	})
	require.Equal(c, virtualcluster.RecordCount, c.countScannedRecords())
}

func TestUndoingTwoWrongDirectoriesRestoresEveryPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &recoveryCluster{testCluster: startClusterOfSize(t, 5, 15)}
		nodeIDs := c.GetStatusAfter(10 * time.Second).Partitions[0].Replicas[:2]
		rightDisks := c.restartOnDisks(nodeIDs, virtualcluster.NewDisk(), virtualcluster.NewDisk())
		status := c.GetStatusAfter(40 * time.Second)
		require.Len(t, status.Nodes, 7)
		require.NotZero(t, status.UnavailablePartitionCount)
		require.Equal(t, status.UnavailablePartitionCount, status.UnderReplicatedPartitionCount, "a partition with a quorum is not repaired")

		c.restartOnDisks(nodeIDs, rightDisks...)
		c.requireFullReplication()
	})
}

func TestRepairFinishesAfterTwoDisksAreReplacedTogether(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 5} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := &recoveryCluster{testCluster: startClusterOfSize(t, nodeCount, 6)}
				nodeIDs := c.GetStatusAfter(10 * time.Second).Partitions[0].Replicas[:2]
				c.restartOnDisks(nodeIDs, virtualcluster.NewDisk(), virtualcluster.NewDisk())
				time.Sleep(20 * time.Second)
				c.recoverCluster()
				c.requireFullReplication()
			})
		})
	}
}
