package forks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// The directory shows the restored former voters that they were replaced, and their restored successors have no replica.
func TestFormerVotersKeepTheLastCopyAfterARestoreOfTheirSuccessors(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		successorDisks := map[uint64]*virtualcluster.Disk{}
		for _, nodeID := range c.SpareIDs[:3] {
			successorDisks[nodeID], _ = c.CaptureImage(nodeID)
		}
		c.RestoreVotersAcross(func() {
			for index, voterID := range c.VoterIDs {
				c.MovePartition(c.PartitionID, voterID, c.SpareIDs[index])
			}
			time.Sleep(5 * time.Second) // Every directory then has the moves.
			c.StopNodes(c.SpareIDs[:3]...)
		})
		for nodeID, disk := range successorDisks {
			c.Nodes[nodeID-1].Config.FS, c.Nodes[nodeID-1].Config.Markers = disk, nil
		}
		c.StartNodes(c.SpareIDs[:3]...)
		time.Sleep(time.Minute)
		require.Equal(c, []string{"lost"}, recoverytest.ListQuorums(c.RecoverCluster()))
		c.WaitForRepair()
		require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
	})
}

// The node returns after its replica was replaced, and after every later voter has failed.
func TestReplacedReplicaStaysWhileNoLaterVoterAnswers(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		c.StopNodes(c.VoterIDs[0])
		c.MovePartition(c.PartitionID, c.VoterIDs[0], c.SpareIDs[0])
		time.Sleep(5 * time.Second) // Every directory then has the move.
		c.StopNodes(c.VoterIDs[1], c.VoterIDs[2], c.SpareIDs[0])
		c.StartNodes(c.VoterIDs[0])
		time.Sleep(time.Minute)
		require.Equal(c, []string{"lost"}, recoverytest.ListQuorums(c.RecoverCluster()))
		c.WaitForRepair()
		require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
	})
}

// The system partition is restored too, so the former voters cannot learn of their replacement, and acknowledge a put. Their successors then return.
func TestWriteOfRestoredFormerVotersIsReportedAfterTheirSuccessorsReturn(t *testing.T) {
	recoverytest.Run(t, 8, func(c *recoveryCluster) {
		formerIDs, systemIDs := c.VoterIDs, c.FetchStatus().SystemPartition.Replicas
		require.Subset(c, systemIDs, formerIDs)
		c.VoterIDs, c.SpareIDs = systemIDs, slices.DeleteFunc(c.SpareIDs, func(nodeID uint64) bool { return slices.Contains(systemIDs, nodeID) })
		c.RestoreVotersAcross(func() {
			for index, voterID := range formerIDs {
				c.MovePartition(c.PartitionID, voterID, c.SpareIDs[index])
			}
			c.StopNodes(c.SpareIDs...)
		})
		time.Sleep(20 * time.Second)
		c.ConnectClients(c.FetchStatus().ClusterID)
		_, err := c.Store.Put(c.Context(), []byte("later"), []byte("value"))
		require.NoError(c, err)
		c.StartNodes(c.SpareIDs...)
		problems := c.GetStatusAfter(time.Minute).Problems
		require.NotEmpty(c, problems)
		for _, problem := range problems {
			require.Contains(c, problem.Message, "has quarantined 1 records and 0 deletions that the cluster lacks")
		}
	})
}

// The node misses a split, and its removal from both sides. Only the left side still has other replicas when it returns.
func TestRightSideOfAMissedSplitStaysWhileNoLaterVoterAnswers(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		c.StopNodes(c.VoterIDs[0])
		c.SplitFirstPartition()
		rightID := c.FetchStatus().Partitions[1].ID
		c.MovePartition(c.PartitionID, c.VoterIDs[0], c.SpareIDs[3])
		for index, voterID := range c.VoterIDs {
			c.MovePartition(rightID, voterID, c.SpareIDs[index])
		}
		time.Sleep(5 * time.Second) // Every directory then has the moves.
		c.StopNodes(c.SpareIDs[:3]...)
		c.StartNodes(c.VoterIDs[0])
		time.Sleep(time.Minute)
		require.Equal(c, []string{"lost"}, recoverytest.ListQuorums(c.RecoverCluster()))
		c.WaitForRepair()
		require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
	})
}

// The history that does not continue has writes from before the last one of the other.
func TestRecoveryOfAForkNamesNoTimeBeforeWhichWritesAreSafe(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.forkHistory(func() {}, func() {})
		result := c.RecoverCluster()
		require.Equal(c, []string{"lost"}, recoverytest.ListQuorums(result))
		require.Zero(c, result.Intervals[0].LastWriteTime)
	})
}
