package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/virtualcluster"
)

// The directory shows the restored former voters that they were replaced, and their restored successors have no replica.
func TestFormerVotersKeepTheLastCopyAfterARestoreOfTheirSuccessors(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		successorDisks := map[uint64]*virtualcluster.Disk{}
		for _, nodeID := range c.spareIDs[:3] {
			successorDisks[nodeID], _ = c.captureImage(nodeID)
		}
		c.restoreVotersAcross(func() {
			for index, voterID := range c.voterIDs {
				c.movePartition(c.partitionID, voterID, c.spareIDs[index])
			}
			time.Sleep(5 * time.Second) // Every directory then has the moves.
			c.stopNodes(c.spareIDs[:3]...)
		})
		for nodeID, disk := range successorDisks {
			c.Nodes[nodeID-1].Config.FS, c.Nodes[nodeID-1].Config.Markers = disk, nil
		}
		c.startNodes(c.spareIDs[:3]...)
		time.Sleep(time.Minute)
		require.Equal(c, []string{"lost"}, listQuorums(c.recoverCluster()))
		c.waitForRepair()
		require.Equal(c, virtualcluster.RecordCount, c.countScannedRecords())
	})
}

// The node returns after its replica was replaced, and after every later voter has failed.
func TestReplacedReplicaStaysWhileNoLaterVoterAnswers(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		c.stopNodes(c.voterIDs[0])
		c.movePartition(c.partitionID, c.voterIDs[0], c.spareIDs[0])
		time.Sleep(5 * time.Second) // Every directory then has the move.
		c.stopNodes(c.voterIDs[1], c.voterIDs[2], c.spareIDs[0])
		c.startNodes(c.voterIDs[0])
		time.Sleep(time.Minute)
		require.Equal(c, []string{"lost"}, listQuorums(c.recoverCluster()))
		c.waitForRepair()
		require.Equal(c, virtualcluster.RecordCount, c.countScannedRecords())
	})
}

// The restored former voters cannot learn of their replacement, and acknowledge a put. Their successors then return.
func TestWriteOfRestoredFormerVotersIsReportedAfterTheirSuccessorsReturn(t *testing.T) {
	runRecoveryCluster(t, 6, func(c *recoveryCluster) {
		c.restoreVotersAcross(func() {
			for index, voterID := range c.voterIDs {
				c.movePartition(c.partitionID, voterID, c.spareIDs[index])
			}
			c.stopNodes(c.spareIDs...)
		})
		time.Sleep(20 * time.Second)
		c.connectClients(c.fetchStatus().ClusterID)
		_, err := c.Store.Put(c.Context(), []byte("later"), []byte("value"))
		require.NoError(c, err)
		c.startNodes(c.spareIDs...)
		problems := c.GetStatusAfter(time.Minute).Problems
		require.NotEmpty(c, problems)
		for _, problem := range problems {
			require.Contains(c, problem.Message, "has quarantined 1 records and 0 deletions that the cluster lacks")
		}
	})
}

// The node misses a split, and its removal from both sides. Only the left side still has other replicas when it returns.
func TestRightSideOfAMissedSplitStaysWhileNoLaterVoterAnswers(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		c.stopNodes(c.voterIDs[0])
		c.splitFirstPartition()
		rightID := c.fetchStatus().Partitions[1].ID
		c.movePartition(c.partitionID, c.voterIDs[0], c.spareIDs[3])
		for index, voterID := range c.voterIDs {
			c.movePartition(rightID, voterID, c.spareIDs[index])
		}
		time.Sleep(5 * time.Second) // Every directory then has the moves.
		c.stopNodes(c.spareIDs[:3]...)
		c.startNodes(c.voterIDs[0])
		time.Sleep(time.Minute)
		require.Equal(c, []string{"lost"}, listQuorums(c.recoverCluster()))
		c.waitForRepair()
		require.Equal(c, virtualcluster.RecordCount, c.countScannedRecords())
	})
}

// The history that does not continue has writes from before the last one of the other.
func TestRecoveryOfAForkNamesNoTimeBeforeWhichWritesAreSafe(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.forkHistory(func() {}, func() {})
		result := c.recoverCluster()
		require.Equal(c, []string{"lost"}, listQuorums(result))
		require.Zero(c, result.Intervals[0].LastWriteTime)
	})
}
