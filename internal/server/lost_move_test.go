package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

// loseMove is writeForkedHistories with a move in the first history, whose target is stopped too.
func (c *recoveryCluster) loseMove() {
	c.captureImage(c.spareIDs[0]) // The node keeps its marker from now on.
	c.writeForkedHistories(func() {
		c.moveAbsentVoter()
		c.stopNodes(c.spareIDs[0])
	}, func() {})
}

func TestDroppedWritesAfterALostMoveHaveARecordedRecovery(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		returningID, restoredID, addedID := c.voterIDs[0], c.voterIDs[1], c.spareIDs[0]
		c.loseMove()
		// The returning node is a voter in both histories. Only the first reaches it, until that has rebuilt the restored replica.
		for _, nodeID := range c.voterIDs[1:] {
			c.blockLinks(fmt.Sprint("n", returningID-1), fmt.Sprint("n", nodeID-1))
		}
		c.startNodes(returningID, addedID)
		time.Sleep(20 * time.Second)
		c.transferLeadership(c.partitionID, addedID)
		time.Sleep(20 * time.Second)
		c.transferLeadership(c.partitionID, addedID) // The restored replica's term has caused an election.
		time.Sleep(20 * time.Second)
		c.network.Heal()
		c.waitForHealthyPartitions()
		var violation error
		if len(c.fetchStatus().Recoveries) == 0 {
			violation = c.findMissingHistoryKey("after-restore")
		}
		knownissue.ExpectFailure(c, violation)
		require.NoError(c, c.findMissingHistoryKey("before-restore"))
		c.requireQuarantinedHistoryKeys(restoredID, "after-restore")
	})
}

func TestPartitionStaysAvailableAfterALostMove(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		c.limitRetainedLogs()
		c.loseMove()
		// No append then contradicts the returning replica, so it installs a snapshot with the lower epoch before the move's target starts.
		c.truncateLogs()
		c.startNodes(c.voterIDs[0])
		time.Sleep(time.Minute)
		c.startNodes(c.spareIDs[0])
		time.Sleep(time.Minute)
		var violation error
		status := c.fetchStatus()
		if status.UnavailablePartitionCount > 0 {
			violation = fmt.Errorf("all nodes are up, and the status has the problems %v", status.Problems)
		}
		knownissue.ExpectFailure(c, violation)
		require.Equal(c, []uint64{c.partitionID}, status.OutdatedLogPartitionIDs)
		c.recoverWithRecords()
		c.waitForHealthyPartitions()
		// The recovery continues from the move's target, which has the keys of neither history.
		c.requireQuarantinedHistoryKeys(c.voterIDs[0], "before-restore")
		c.requireQuarantinedHistoryKeys(c.voterIDs[1], "after-restore")
	})
}
