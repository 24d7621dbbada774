package forks

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// dropStoredKey deletes key from the store of one node, with valid checksums.
func (c *recoveryCluster) dropStoredKey(nodeID uint64, key []byte) {
	require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "30s"))
	time.Sleep(time.Minute) // The log then no longer has the key.
	require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "24h"))
	c.RestartNode(nodeID, func(node *virtualcluster.Node) {
		engine, err := storage.Open(storage.Options{FS: node.Disk, Directory: "/data/v1/store"})
		require.NoError(c, err)
		batch := engine.NewBatch()
		batch.Delete(storage.KeyspaceData, position.HashKey(key), key)
		require.NoError(c, errors.Join(batch.Commit(), engine.Flush(), engine.Close()))
	})
	time.Sleep(5 * time.Second)
}

func TestScanThatADifferingReplicaHasServedIsNamedAfterACheck(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.PutHistoryKeys("dropped")
		c.dropStoredKey(3, []byte("dropped-00"))
		c.TransferLeadership(c.PartitionID, 3)
		store, scanTime, scannedCount := c.NewJobClient(), time.Now(), 0
		defer store.Close()
		time.Sleep(5 * time.Second) // The directory then names the new leader.
		var checkpoint *kvclient.Checkpoint
		require.NoError(c, store.ScanParallel(c.Context(), kvclient.ParallelOptions{Workers: 1}, func(_ context.Context, page *kvclient.Page) error {
			checkpoint, scannedCount = page.Checkpoint(), scannedCount+len(page.Records)
			return nil
		}))
		require.Equal(c, virtualcluster.RecordCount+recoverytest.HistoryKeyCount-1, scannedCount)

		report, err := c.Admin.CheckCluster(c.Context(), nil)
		require.NoError(c, err)
		require.Len(c, report.Differences, 1)
		rollbacks, err := store.FindRollbacks(c.Context(), checkpoint)
		require.NoError(c, err)
		require.NotEmpty(c, rollbacks)
		c.WaitForHealthyPartitions()
		recoveries := c.FetchStatus().Recoveries
		require.Len(c, recoveries, 1)
		require.Equal(c, loss.KindFailedCheck, recoveries[0].Kind)
		require.WithinRange(c, scanTime, recoveries[0].Since, recoveries[0].Time)
		require.Equal(c, virtualcluster.RecordCount+recoverytest.HistoryKeyCount, c.CountScannedRecords())
	})
}
