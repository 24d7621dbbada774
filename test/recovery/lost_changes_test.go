package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

// loseChanges calls change while the third voter is down. The second then returns on a disk from
// before that, and the node that change returns is lost. It returns the status after a recovery and the repair.
func (c *recoveryCluster) loseChanges(change func() (lostID uint64)) *admin.Status {
	restoredID, absentID := c.voterIDs[1], c.voterIDs[2]
	oldDisk, _ := c.captureImage(restoredID)
	c.stopNodes(absentID)
	lostID := change()
	time.Sleep(5 * time.Second) // Every directory then has the changes.
	c.stopNodes(lostID, restoredID)
	c.Nodes[restoredID-1].Config.FS, c.Nodes[restoredID-1].Config.Markers = oldDisk, nil
	c.startNodes(restoredID, absentID)
	require.Contains(c, listQuorums(c.recoverCluster()), "lost")
	return c.waitForRepair()
}

// waitForOutdatedLog requires that the partition then waits for an operator.
func (c *recoveryCluster) waitForOutdatedLog() {
	c.WaitUntil("the status lists the outdated log", func() bool { return slices.Contains(c.fetchStatus().OutdatedLogPartitionIDs, c.partitionID) })
	time.Sleep(10 * time.Second)
	require.Contains(c, c.fetchStatus().UnavailablePartitionIDs, c.partitionID)
	for _, err := range c.Store.Scan(c.newTimeoutContext(3*time.Second), kvclient.ScanOptions{}) {
		require.Error(c, err)
	}
}

// waitForRepair also requires that a scan returns every record.
func (c *recoveryCluster) waitForRepair() (status *admin.Status) {
	c.WaitUntil("every partition is repaired", func() bool {
		status = c.fetchStatus()
		return status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount+status.MovingPartitionCount == 0
	})
	require.Equal(c, virtualcluster.RecordCount, c.countScannedRecords())
	return status
}

func (c *recoveryCluster) requireNothingToRecover() {
	c.Helper()
	_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
	require.ErrorIs(c, err, pb.ErrNothingToRecover)
}

func (c *recoveryCluster) transferLeadership(partitionID, nodeID uint64) {
	require.NoError(c, c.Admin.TransferLeader(c.newTimeoutContext(time.Minute), partitionID, nodeID))
}

func (c *recoveryCluster) splitFirstPartition() {
	_, err := c.Admin.SplitPartition(c.Context(), c.partitionID)
	require.NoError(c, err)
}

func TestLossOfASplitKeepsTheRightSideOfALiveNode(t *testing.T) {
	for movedCount := 1; movedCount <= 3; movedCount++ {
		t.Run(fmt.Sprint(movedCount, " moved replicas"), func(t *testing.T) {
			runRecoveryCluster(t, 7, func(c *recoveryCluster) {
				var rightKeys [][]byte
				status := c.loseChanges(func() uint64 {
					c.splitFirstPartition()
					right := c.fetchStatus().Partitions[1]
					for index := range movedCount {
						_, err := c.Admin.MovePartition(c.Context(), right.ID, c.voterIDs[2-index], c.spareIDs[index])
						require.NoError(c, err)
					}
					for index := range virtualcluster.RecordCount {
						if key := fmt.Append(nil, "key", index); position.OfKey(key).Compare(right.Start) >= 0 {
							_, err := c.Store.Put(c.Context(), key, []byte("newer"))
							require.NoError(c, err)
							rightKeys = append(rightKeys, key)
						}
					}
					return c.voterIDs[0]
				})
				require.Len(c, status.Partitions, 2)
				require.NotEmpty(c, rightKeys)
				for _, key := range rightKeys {
					record, err := c.Store.Get(c.Context(), key)
					require.NoError(c, err)
					require.Equal(c, "newer", string(record.Value))
				}
				c.WriteRecords()
			})
		})
	}
}

func TestEveryIntervalServesAfterTheLossOfTwoSplits(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		status := c.loseChanges(func() uint64 {
			c.splitFirstPartition()
			c.splitFirstPartition()
			return c.voterIDs[0]
		})
		require.Len(c, status.Partitions, 3)
		c.WriteRecords()
	})
}

func TestLossOfANewVoterReusesNoVersion(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		putRecord := func() uint64 {
			version, err := c.Store.Put(c.Context(), []byte("key0"), nil)
			require.NoError(c, err)
			return version
		}
		var lostVersion uint64
		c.loseChanges(func() uint64 {
			_, err := c.Admin.MovePartition(c.Context(), c.partitionID, c.voterIDs[0], c.spareIDs[0])
			require.NoError(c, err)
			lostVersion = putRecord()
			return c.spareIDs[0]
		})
		require.Greater(c, putRecord(), lostVersion)
	})
}

func TestPreviewNamesTheAbsentNodeThatReplacedARemovedReplica(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		lostIDs, removedID, addedID := c.voterIDs[:2], c.voterIDs[2], c.spareIDs[0]
		c.stopNodes(removedID)
		_, err := c.Admin.MovePartition(c.Context(), c.partitionID, removedID, addedID)
		require.NoError(c, err)
		_, err = c.Store.Put(c.Context(), []byte("later"), nil)
		require.NoError(c, err)
		time.Sleep(2 * time.Second)
		c.stopNodes(lostIDs[0], lostIDs[1], addedID)
		c.startNodes(removedID)
		// c.admin remembers the move.
		operator := admin.New(admin.Config{Endpoints: c.Nodes[0].Config.Join, Network: c.Network.StartHost("other-operator")})
		defer operator.Close()
		preview, err := operator.PreviewRecovery(c.Context())
		require.NoError(c, err)
		require.Contains(c, preview.AbsentNodeIDs, addedID)
		require.Equal(c, []string{"lost"}, listQuorums(preview))
		c.startNodes(addedID)
		c.recoverCluster()
		require.Equal(c, virtualcluster.RecordCount+1, c.countScannedRecords())
	})
}

func TestRecoveryKeepsTheEndOfReadOnlyModeThatItsSurvivorMissed(t *testing.T) {
	runRecoveryCluster(t, 5, func(c *recoveryCluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "read-only", "on"))
		time.Sleep(2 * time.Second)
		c.stopNodes(c.voterIDs[2])
		require.NoError(c, c.Admin.SetSetting(c.Context(), "read-only", "off"))
		time.Sleep(5 * time.Second)
		c.stopNodes(c.voterIDs[:2]...)
		c.startNodes(c.voterIDs[2])
		c.recoverCluster()
		c.WriteRecords()
	})
}

// restoreVotersAcross calls change, and then restarts every voter on a disk from before it.
func (c *recoveryCluster) restoreVotersAcross(change func()) {
	oldDisks := map[uint64]*virtualcluster.Disk{}
	for _, nodeID := range c.voterIDs {
		oldDisks[nodeID], _ = c.captureImage(nodeID)
	}
	change()
	time.Sleep(5 * time.Second)
	c.stopNodes(c.voterIDs...)
	for nodeID, disk := range oldDisks {
		c.Nodes[nodeID-1].Config.FS, c.Nodes[nodeID-1].Config.Markers = disk, nil
	}
	c.startNodes(c.voterIDs...)
}

func (c *recoveryCluster) restoreVotersAcrossSplit() {
	c.restoreVotersAcross(c.splitFirstPartition)
	c.waitForOutdatedLog()
}

func TestRightSideOfALostSplitIsRecoveredAfterAVoterHasLeftAndReturned(t *testing.T) {
	runRecoveryCluster(t, 6, func(c *recoveryCluster) {
		var rightID uint64
		c.restoreVotersAcross(func() {
			c.splitFirstPartition()
			rightID = c.fetchStatus().Partitions[1].ID
			c.movePartition(c.partitionID, c.voterIDs[1], c.spareIDs[0])
			c.movePartition(rightID, c.voterIDs[1], c.spareIDs[1])
			c.movePartition(rightID, c.spareIDs[1], c.voterIDs[1])
		})
		time.Sleep(20 * time.Second) // The voter has then deleted the records of its former replica.
		require.Equal(c, []uint64{rightID}, c.fetchStatus().AtRiskPartitionIDs)
		c.recoverCluster()
		c.waitForRepair()
		c.WriteRecords()
	})
}

func (c *recoveryCluster) movePartition(partitionID, sourceID, targetID uint64) {
	_, err := c.Admin.MovePartition(c.Context(), partitionID, sourceID, targetID)
	require.NoError(c, err)
}

func TestBothSidesServeAfterEveryVoterIsRestoredFromBeforeTheirSplit(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		c.restoreVotersAcrossSplit()
		require.Equal(c, []string{"lost", "lost"}, listQuorums(c.recoverCluster()))
		require.Len(c, c.waitForRepair().Partitions, 2)
		c.WriteRecords()
	})
}

func TestRightSideThatItsVotersOnlyRetainIsRecovered(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		lostID, restoredID, absentID := c.voterIDs[0], c.voterIDs[1], c.voterIDs[2]
		oldDisk, _ := c.captureImage(restoredID)
		c.stopNodes(absentID)
		c.splitFirstPartition()
		rightID := c.fetchStatus().Partitions[1].ID
		_, err := c.Admin.MovePartition(c.Context(), c.partitionID, absentID, c.spareIDs[0])
		require.NoError(c, err)
		time.Sleep(5 * time.Second)
		c.stopNodes(lostID, restoredID)
		c.Nodes[restoredID-1].Config.FS, c.Nodes[restoredID-1].Config.Markers = oldDisk, nil
		c.startNodes(restoredID, absentID)
		time.Sleep(10 * time.Second)
		require.Contains(c, c.fetchStatus().AtRiskPartitionIDs, rightID)
		c.recoverCluster()
		c.waitForRepair()
	})
}

func TestRecoveryOfAnOutdatedLogContinuesFromTheLearnerOfTheLostMove(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		learnerID := c.spareIDs[0]
		c.cutOffAfterSnapshot(learnerID, c.voterIDs[0])
		c.loseChanges(func() uint64 {
			_, err := c.Store.Put(c.Context(), []byte("key0"), []byte("newer"))
			require.NoError(c, err)
			_, err = c.Admin.MovePartition(c.newTimeoutContext(3*time.Second), c.partitionID, c.voterIDs[2], learnerID)
			require.Error(c, err)
			return c.voterIDs[0]
		})
		record, err := c.Store.Get(c.Context(), []byte("key0"))
		require.NoError(c, err)
		require.Equal(c, "newer", string(record.Value))
	})
}
