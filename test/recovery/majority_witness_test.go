package recovery

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// scanAcrossOutage starts a scan while nodes 1 to 3, the voters, are down. The first has missed LostKey. restart gets their disks from before that put.
func scanAcrossOutage(t *testing.T, restart func(c *recoveryCluster, snapshots map[uint64]*virtualcluster.Disk)) (scanErr, lossErr error) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		for nodeID := range uint64(len(c.Nodes)) {
			c.CaptureImage(nodeID + 1) // The node keeps its marker from now on.
		}
		c.TransferLeadership(c.PartitionID, 2)
		time.Sleep(time.Minute)
		synctest.Wait() // No file changes during the copies.
		snapshots := map[uint64]*virtualcluster.Disk{2: c.CopyDisk(c.Nodes[1]), 3: c.CopyDisk(c.Nodes[2])}
		c.StopNodes(1)
		_, err := c.Store.Put(c.Context(), []byte(recoverytest.LostKey), nil)
		require.NoError(c, err)
		store := c.NewJobClient()
		defer store.Close()
		_, err = store.GetClusterID(c.Context())
		require.NoError(c, err)
		c.StopNodes(2, 3)
		var scan sync.WaitGroup
		scan.Go(func() {
			for _, scanErr = range store.ScanPages(c.Context(), kvclient.ScanOptions{FailsOnRollback: true}) { //nolint:revive // The last element has the error.
			}
		})
		time.Sleep(10 * time.Second)
		restart(c, snapshots)
		scan.Wait()
		lossErr = c.FindLostWrite()
	})
	return scanErr, lossErr
}

func (c *recoveryCluster) restoreAndReboot(snapshots map[uint64]*virtualcluster.Disk) {
	for nodeID, snapshot := range snapshots {
		node := c.Nodes[nodeID-1]
		node.Disk, node.Config.FS, node.Config.Markers = snapshot, snapshot, nil
	}
}

func TestWaitingScanContinuesAfterARestartOfEveryVoter(t *testing.T) {
	scanErr, lossErr := scanAcrossOutage(t, func(c *recoveryCluster, _ map[uint64]*virtualcluster.Disk) { c.StartNodes(1, 2, 3) })
	require.NoError(t, lossErr)
	require.NoError(t, scanErr)
}

func TestWaitingScanFailsAfterARestoreOfTheVotersThatHadAWrite(t *testing.T) {
	scanErr, lossErr := scanAcrossOutage(t, func(c *recoveryCluster, snapshots map[uint64]*virtualcluster.Disk) {
		c.restoreAndReboot(snapshots)
		c.StartNodes(1, 2, 3)
	})
	require.Error(t, lossErr)
	require.ErrorIs(t, scanErr, kvclient.ErrRolledBack)
}

func TestRangeHistoryHasNoVerdictWhileItsRestoredPartitionIsUnavailable(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		verify := func(history string) (status int) {
			status, _ = c.Send(c.Nodes[4], http.MethodGet, "/v1/histories/verify?history="+history)
			return status
		}
		var history string
		c.RestoreVotersAcross(func() {
			c.PutHistoryKeys("lost")
			history = c.listHistories("")[0].History
		})
		c.WaitUntil("the history shows the restore", func() bool { return verify(history) == http.StatusPreconditionFailed })
		c.StopNodes(2, 3)
		require.Equal(c, http.StatusServiceUnavailable, verify(history))
	})
}

func TestWaitingScanFailsAfterARecoveryFromAVoterThatLacksAWrite(t *testing.T) {
	scanErr, lossErr := scanAcrossOutage(t, func(c *recoveryCluster, snapshots map[uint64]*virtualcluster.Disk) {
		c.restoreAndReboot(snapshots)
		c.StartNodes(1, 2)
		time.Sleep(5 * time.Second)
		require.Subset(c, []string{"present"}, recoverytest.ListQuorums(c.RecoverCluster()))
	})
	require.Error(t, lossErr)
	require.ErrorIs(t, scanErr, kvclient.ErrRolledBack)
}
