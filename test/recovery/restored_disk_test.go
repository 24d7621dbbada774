package recovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/virtualcluster"
)

const lostKey = "acknowledged-by-two-nodes"

// restartNode calls configure while nodeID is stopped, and then waits until every node is ready.
func (c *recoveryCluster) restartNode(nodeID uint64, configure func(*virtualcluster.Node)) {
	node := c.Nodes[nodeID-1]
	require.NoError(c, node.Stop())
	configure(node)
	node.Start()
	for _, node := range c.Nodes {
		c.WaitForReadiness(node, http.StatusOK)
	}
}

// captureImage copies the disk and the boot marker of a process that continues to run, so no peer has a newer stamp than the copy.
func (c *recoveryCluster) captureImage(nodeID uint64) (*virtualcluster.Disk, *lineage.MemoryMarkers) {
	markers := &lineage.MemoryMarkers{}
	c.restartNode(nodeID, func(node *virtualcluster.Node) { node.Config.Markers = markers })
	time.Sleep(5 * time.Second)
	synctest.Wait() // No file changes during the copy.
	return c.CopyDisk(c.Nodes[nodeID-1]), markers.Clone()
}

// writeWithoutNode3 puts lostKey on nodes 1 and 2 only, scans it, and stops every node.
func (c *recoveryCluster) writeWithoutNode3() (checkpoint *kvclient.Checkpoint) {
	c.stopNodes(3)
	for range 10 {
		_, err := c.Store.Put(c.Context(), []byte(lostKey), []byte("value"))
		require.NoError(c, err)
	}
	require.NoError(c, c.Store.ScanParallel(c.Context(), kvclient.ParallelOptions{Workers: 1}, func(_ context.Context, page *kvclient.Page) error {
		checkpoint = page.Checkpoint()
		return nil
	}))
	time.Sleep(time.Second) // Both nodes then know that the writes are committed.
	c.stopNodes(1, 2)
	return checkpoint
}

func (c *recoveryCluster) startNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		c.Nodes[nodeID-1].Start()
	}
}

// startOnOldDisk leaves node 1 down, as the only one that has lostKey. Nothing shows that the disk of node 2 is old.
func (c *recoveryCluster) startOnOldDisk() *kvclient.Checkpoint {
	oldDisk, _ := c.captureImage(2)
	checkpoint := c.writeWithoutNode3()
	c.Nodes[1].Config.FS, c.Nodes[1].Config.Markers = oldDisk, nil
	c.startNodes(2, 3)
	return checkpoint
}

// findLostWrite returns an error if the cluster answers that lostKey is absent. A refusal to answer is no loss.
func (c *recoveryCluster) findLostWrite() error {
	if _, err := c.Store.Get(c.newTimeoutContext(20*time.Second), []byte(lostKey)); errors.Is(err, kvclient.ErrNotFound) {
		return fmt.Errorf("get of the acknowledged key %q: %w", lostKey, err)
	}
	return nil
}

func TestOldDiskWaitsForTheNodeWithTheNewerWrites(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.startOnOldDisk()
		require.NoError(c, c.findLostWrite())
		require.Equal(c, []uint64{1}, c.fetchStatus().AwaitedNodeIDs)
		c.startNodes(1)
		_, err := c.Store.Get(c.Context(), []byte(lostKey))
		require.NoError(c, err)
	})
}

// requireNoticedLoss requires that lostKey is lost, and that the scan with checkpoint notices that.
func (c *recoveryCluster) requireNoticedLoss(checkpoint *kvclient.Checkpoint) {
	c.Helper()
	c.WriteRecords() // The version counter passes its earlier value.
	require.Error(c, c.findLostWrite())
	rollbacks, err := c.Store.FindRollbacks(c.Context(), checkpoint)
	require.NoError(c, err)
	require.NotEmpty(c, rollbacks)
}

// The cluster is then the same as if the write had never been sent, and the machines had rebooted.
func TestScanNoticesThatEveryDiskWithAWriteWasRestored(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		firstDisk, _ := c.captureImage(1)
		secondDisk, _ := c.captureImage(2)
		checkpoint := c.writeWithoutNode3()
		c.Nodes[0].Config.FS, c.Nodes[1].Config.FS = firstDisk, secondDisk
		c.startNodes(1, 2, 3)
		c.requireNoticedLoss(checkpoint)
	})
}

// The cluster is then the same as if node 2 had been paused, and node 1 had failed before the write.
func TestScanNoticesADiskThatWasRestoredWithItsMemory(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.restartNode(3, func(node *virtualcluster.Node) { node.Config.Markers = &lineage.MemoryMarkers{} })
		oldDisk, oldMarkers := c.captureImage(2)
		checkpoint := c.writeWithoutNode3()
		c.Nodes[1].Config.FS, c.Nodes[1].Config.Markers = oldDisk, oldMarkers
		c.startNodes(2, 3)
		c.requireNoticedLoss(checkpoint)
	})
}

func TestScanNoticesWritesThatARecoveryWithAQuorumHasLost(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		checkpoint := c.startOnOldDisk()
		require.Equal(c, []string{"present"}, listQuorums(c.recoverCluster()))
		c.requireNoticedLoss(checkpoint)
	})
}

func TestNodeThatReturnsAfterARecoveryKeepsACopyOfTheLostWrites(t *testing.T) {
	for name, putCount := range map[string]int{"shorter new log": 1, "longer new log": 30} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				c.startOnOldDisk()
				c.recoverCluster()
				for index := range putCount {
					_, err := c.Store.Put(c.Context(), fmt.Append(nil, "later", index), []byte("value"))
					require.NoError(c, err)
				}
				c.startNodes(1)
				c.waitForHealthyPartitions()
				c.transferLeadership(c.partitionID, slices.Max(c.fetchStatus().Partitions[0].Replicas))
				c.stopNodes(2)
				require.Equal(c, virtualcluster.RecordCount+putCount, c.countScannedRecords())
				require.NotEmpty(c, virtualcluster.FindFilesWith(c.T, c.Nodes[0].Disk, c.Nodes[0].ListQuarantined(c.T)[0], []byte(lostKey)))
			})
		})
	}
}
