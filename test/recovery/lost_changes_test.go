package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// loseChanges calls change while the third voter is down. The second then returns on a disk from
// before that, and the node that change returns is lost. It returns the status after a recovery and the repair.
func (c *recoveryCluster) loseChanges(change func() (lostID uint64)) *admin.Status {
	restoredID, absentID := c.VoterIDs[1], c.VoterIDs[2]
	oldDisk, _ := c.CaptureImage(restoredID)
	c.StopNodes(absentID)
	lostID := change()
	time.Sleep(5 * time.Second) // Every directory then has the changes.
	c.StopNodes(lostID, restoredID)
	c.Nodes[restoredID-1].Config.FS, c.Nodes[restoredID-1].Config.Markers = oldDisk, nil
	c.StartNodes(restoredID, absentID)
	require.Contains(c, recoverytest.ListQuorums(c.RecoverCluster()), "lost")
	return c.WaitForRepair()
}

// waitForOutdatedLog requires that the partition then waits for an operator.
func (c *recoveryCluster) waitForOutdatedLog() {
	c.WaitUntil("the status lists the outdated log", func() bool { return slices.Contains(c.FetchStatus().OutdatedLogPartitionIDs, c.PartitionID) })
	time.Sleep(10 * time.Second)
	require.Contains(c, c.FetchStatus().UnavailablePartitionIDs, c.PartitionID)
	for _, err := range c.Store.Scan(c.NewTimeoutContext(3*time.Second), kvclient.ScanOptions{}) {
		require.Error(c, err)
	}
}

func TestLossOfASplitKeepsTheRightSideOfALiveNode(t *testing.T) {
	for movedCount := 1; movedCount <= 3; movedCount++ {
		t.Run(fmt.Sprint(movedCount, " moved replicas"), func(t *testing.T) {
			recoverytest.Run(t, 7, func(c *recoveryCluster) {
				var rightKeys [][]byte
				status := c.loseChanges(func() uint64 {
					c.SplitFirstPartition()
					right := c.FetchStatus().Partitions[1]
					for index := range movedCount {
						_, err := c.Admin.MovePartition(c.Context(), right.ID, c.VoterIDs[2-index], c.SpareIDs[index])
						require.NoError(c, err)
					}
					for index := range virtualcluster.RecordCount {
						if key := fmt.Append(nil, "key", index); position.OfKey(key).Compare(right.Start) >= 0 {
							_, err := c.Store.Put(c.Context(), key, []byte("newer"))
							require.NoError(c, err)
							rightKeys = append(rightKeys, key)
						}
					}
					return c.VoterIDs[0]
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
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		status := c.loseChanges(func() uint64 {
			c.SplitFirstPartition()
			c.SplitFirstPartition()
			return c.VoterIDs[0]
		})
		require.Len(c, status.Partitions, 3)
		c.WriteRecords()
	})
}

func TestLossOfANewVoterReusesNoVersion(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		putRecord := func() uint64 {
			version, err := c.Store.Put(c.Context(), []byte("key0"), nil)
			require.NoError(c, err)
			return version
		}
		var lostVersion uint64
		c.loseChanges(func() uint64 {
			_, err := c.Admin.MovePartition(c.Context(), c.PartitionID, c.VoterIDs[0], c.SpareIDs[0])
			require.NoError(c, err)
			lostVersion = putRecord()
			return c.SpareIDs[0]
		})
		require.Greater(c, putRecord(), lostVersion)
	})
}

func TestPreviewNamesTheAbsentNodeThatReplacedARemovedReplica(t *testing.T) {
	recoverytest.Run(t, 4, func(c *recoveryCluster) {
		lostIDs, removedID, addedID := c.VoterIDs[:2], c.VoterIDs[2], c.SpareIDs[0]
		c.StopNodes(removedID)
		_, err := c.Admin.MovePartition(c.Context(), c.PartitionID, removedID, addedID)
		require.NoError(c, err)
		_, err = c.Store.Put(c.Context(), []byte("later"), nil)
		require.NoError(c, err)
		time.Sleep(2 * time.Second)
		c.StopNodes(lostIDs[0], lostIDs[1], addedID)
		c.StartNodes(removedID)
		// c.admin remembers the move.
		operator := admin.New(admin.Config{Endpoints: c.Nodes[0].Config.Join, Network: c.Network.StartHost("other-operator")})
		defer operator.Close()
		preview, err := operator.PreviewRecovery(c.Context())
		require.NoError(c, err)
		require.Contains(c, preview.AbsentNodeIDs, addedID)
		require.Equal(c, []string{"lost"}, recoverytest.ListQuorums(preview))
		c.StartNodes(addedID)
		c.RecoverCluster()
		require.Equal(c, virtualcluster.RecordCount+1, c.CountScannedRecords())
	})
}

func TestRecoveryKeepsTheEndOfReadOnlyModeThatItsSurvivorMissed(t *testing.T) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "read-only", "on"))
		time.Sleep(2 * time.Second)
		c.StopNodes(c.VoterIDs[2])
		require.NoError(c, c.Admin.SetSetting(c.Context(), "read-only", "off"))
		time.Sleep(5 * time.Second)
		c.StopNodes(c.VoterIDs[:2]...)
		c.StartNodes(c.VoterIDs[2])
		c.RecoverCluster()
		c.WriteRecords()
	})
}

func (c *recoveryCluster) restoreVotersAcrossSplit() {
	c.RestoreVotersAcross(c.SplitFirstPartition)
	c.waitForOutdatedLog()
}

func TestRightSideOfALostSplitIsRecoveredAfterAVoterHasLeftAndReturned(t *testing.T) {
	recoverytest.Run(t, 6, func(c *recoveryCluster) {
		var rightID uint64
		c.RestoreVotersAcross(func() {
			c.SplitFirstPartition()
			rightID = c.FetchStatus().Partitions[1].ID
			c.MovePartition(c.PartitionID, c.VoterIDs[1], c.SpareIDs[0])
			c.MovePartition(rightID, c.VoterIDs[1], c.SpareIDs[1])
			c.MovePartition(rightID, c.SpareIDs[1], c.VoterIDs[1])
		})
		time.Sleep(20 * time.Second) // The voter has then deleted the records of its former replica.
		require.Equal(c, []uint64{rightID}, c.FetchStatus().AtRiskPartitionIDs)
		c.RecoverCluster()
		c.WaitForRepair()
		c.WriteRecords()
	})
}

func TestBothSidesServeAfterEveryVoterIsRestoredFromBeforeTheirSplit(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		c.restoreVotersAcrossSplit()
		require.Equal(c, []string{"lost", "lost"}, recoverytest.ListQuorums(c.RecoverCluster()))
		require.Len(c, c.WaitForRepair().Partitions, 2)
		c.WriteRecords()
	})
}

func TestRightSideThatItsVotersOnlyRetainIsRecovered(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		lostID, restoredID, absentID := c.VoterIDs[0], c.VoterIDs[1], c.VoterIDs[2]
		oldDisk, _ := c.CaptureImage(restoredID)
		c.StopNodes(absentID)
		c.SplitFirstPartition()
		rightID := c.FetchStatus().Partitions[1].ID
		_, err := c.Admin.MovePartition(c.Context(), c.PartitionID, absentID, c.SpareIDs[0])
		require.NoError(c, err)
		time.Sleep(5 * time.Second)
		c.StopNodes(lostID, restoredID)
		c.Nodes[restoredID-1].Config.FS, c.Nodes[restoredID-1].Config.Markers = oldDisk, nil
		c.StartNodes(restoredID, absentID)
		time.Sleep(10 * time.Second)
		require.Contains(c, c.FetchStatus().AtRiskPartitionIDs, rightID)
		c.RecoverCluster()
		c.WaitForRepair()
	})
}

func TestRecoveryOfAnOutdatedLogContinuesFromTheLearnerOfTheLostMove(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		learnerID := c.SpareIDs[0]
		c.cutOffAfterSnapshot(learnerID, c.VoterIDs[0])
		c.loseChanges(func() uint64 {
			_, err := c.Store.Put(c.Context(), []byte("key0"), []byte("newer"))
			require.NoError(c, err)
			_, err = c.Admin.MovePartition(c.NewTimeoutContext(3*time.Second), c.PartitionID, c.VoterIDs[2], learnerID)
			require.Error(c, err)
			return c.VoterIDs[0]
		})
		record, err := c.Store.Get(c.Context(), []byte("key0"))
		require.NoError(c, err)
		require.Equal(c, "newer", string(record.Value))
	})
}
