package recovery

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// writeWithoutNode3 puts LostKey on nodes 1 and 2 only, scans it, and stops every node.
func (c *recoveryCluster) writeWithoutNode3() (checkpoint *kvclient.Checkpoint) {
	c.StopNodes(3)
	for range 10 {
		_, err := c.Store.Put(c.Context(), []byte(recoverytest.LostKey), []byte("value"))
		require.NoError(c, err)
	}
	require.NoError(c, c.Store.ScanParallel(c.Context(), kvclient.ParallelOptions{Workers: 1}, func(_ context.Context, page *kvclient.Page) error {
		checkpoint = page.Checkpoint()
		return nil
	}))
	time.Sleep(time.Second) // Both nodes then know that the writes are committed.
	c.StopNodes(1, 2)
	return checkpoint
}

// startOnOldDisk leaves node 1 down, as the only one that has LostKey. Nothing shows that the disk of node 2 is old.
func (c *recoveryCluster) startOnOldDisk() *kvclient.Checkpoint {
	oldDisk, _ := c.CaptureImage(2)
	checkpoint := c.writeWithoutNode3()
	c.Nodes[1].Config.FS, c.Nodes[1].Config.Markers = oldDisk, nil
	c.StartNodes(2, 3)
	return checkpoint
}

func TestOldDiskWaitsForTheNodeWithTheNewerWrites(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.startOnOldDisk()
		require.NoError(c, c.FindLostWrite())
		require.Equal(c, []uint64{1}, c.FetchStatus().AwaitedNodeIDs)
		c.StartNodes(1)
		_, err := c.Store.Get(c.Context(), []byte(recoverytest.LostKey))
		require.NoError(c, err)
	})
}

// The cluster is then the same as if the write had never been sent, and the machines had rebooted.
func TestScanNoticesThatEveryDiskWithAWriteWasRestored(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		firstDisk, _ := c.CaptureImage(1)
		secondDisk, _ := c.CaptureImage(2)
		checkpoint := c.writeWithoutNode3()
		c.Nodes[0].Config.FS, c.Nodes[1].Config.FS = firstDisk, secondDisk
		c.StartNodes(1, 2, 3)
		c.RequireNoticedLoss(checkpoint)
	})
}

// The cluster is then the same as if node 2 had been paused, and node 1 had failed before the write.
func TestScanNoticesADiskThatWasRestoredWithItsMemory(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.RestartNode(3, func(node *virtualcluster.Node) { node.Config.Markers = &lineage.MemoryMarkers{} })
		oldDisk, oldMarkers := c.CaptureImage(2)
		checkpoint := c.writeWithoutNode3()
		c.Nodes[1].Config.FS, c.Nodes[1].Config.Markers = oldDisk, oldMarkers
		c.StartNodes(2, 3)
		c.RequireNoticedLoss(checkpoint)
	})
}

func TestScanNoticesWritesThatARecoveryWithAQuorumHasLost(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		checkpoint := c.startOnOldDisk()
		require.Equal(c, []string{"present"}, recoverytest.ListQuorums(c.RecoverCluster()))
		c.RequireNoticedLoss(checkpoint)
	})
}

func TestNodeThatReturnsAfterARecoveryKeepsACopyOfTheLostWrites(t *testing.T) {
	for name, putCount := range map[string]int{"shorter new log": 1, "longer new log": 30} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				c.startOnOldDisk()
				c.RecoverCluster()
				for index := range putCount {
					_, err := c.Store.Put(c.Context(), fmt.Append(nil, "later", index), []byte("value"))
					require.NoError(c, err)
				}
				c.StartNodes(1)
				c.WaitForHealthyPartitions()
				c.TransferLeadership(c.PartitionID, slices.Max(c.FetchStatus().Partitions[0].Replicas))
				c.StopNodes(2)
				require.Equal(c, virtualcluster.RecordCount+putCount, c.CountScannedRecords())
				require.NotEmpty(c, virtualcluster.FindFilesWith(c.T, c.Nodes[0].Disk, c.Nodes[0].ListQuarantined(c.T)[0], []byte(recoverytest.LostKey)))
			})
		})
	}
}
