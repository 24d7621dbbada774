package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
)

// recoverWithRecords recovers the first partition, and requires that the result and the recorded recoveries cover every position.
func (c *recoveryCluster) recoverWithRecords() {
	recovery, err := c.admin.RecoverPartition(c.Context(), c.partitionID)
	require.NoError(c, err)
	require.Equal(c, position.All(), position.Interval{Start: recovery.Start, End: recovery.End})
	time.Sleep(10 * time.Second)
	var coveredEnd position.Position
	recoveries := c.fetchStatus().Recoveries
	for range recoveries {
		for _, recorded := range recoveries {
			if recorded.Kind == loss.KindPartition && recorded.Start == coveredEnd {
				coveredEnd = recorded.End
			}
		}
	}
	require.Equal(c, position.End(), coveredEnd, "recoveries %v", recoveries)
}

func (c *recoveryCluster) recoverBothSides() {
	c.recoverWithRecords()
	c.waitForHealthyPartitions()
}

func (c *recoveryCluster) transferLeadership(partitionID, nodeID uint64) {
	require.NoError(c, c.admin.TransferLeader(c.newTimeoutContext(time.Minute), partitionID, nodeID))
}

func TestRecoveryAfterTwoLostSplitsKeepsTheWritesSinceTheRestore(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.forkHistory(func() {
			c.splitFirstPartition()
			c.splitFirstPartition()
		}, func() {})
		c.recoverBothSides()
		require.NoError(c, c.findDivergentLeader())
	})
}

func TestLostSplitIsRecoveredIfTheDirectoryHasOnlyItsRightSide(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		returningID, leaderID, controllerID := c.voterIDs[0], c.voterIDs[1], c.voterIDs[2]
		c.writeForkedHistories(c.splitFirstPartition, func() {
			c.transferLeadership(c.partitionID, leaderID)
			c.transferLeadership(pb.SystemPartitionID, controllerID)
		})
		// The left replica is quarantined before its node has reported it.
		c.blockLinks(fmt.Sprint("n", returningID-1), fmt.Sprint("n", controllerID-1))
		c.startNodes(returningID)
		time.Sleep(5 * time.Second)
		c.network.Heal()
		time.Sleep(30 * time.Second)
		c.recoverBothSides()
		require.NoError(c, c.findDivergentLeader())
	})
}

func TestRecoveryOfALostSplitRecordsTheRightSideThatTheReturningNodeContinues(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		// The writes of the lost history then appear to be the later ones.
		c.restartNode(c.voterIDs[0], func(node *testNode) {
			node.config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return 20 * time.Second }}
		})
		time.Sleep(5 * time.Second)
		c.forkHistory(c.splitFirstPartition, func() {})
		c.recoverBothSides()
		status := c.fetchStatus()
		require.Len(c, status.Recoveries, 2, "each side has its own survivor")
	})
}

func (c *recoveryCluster) loseSplitAndThirdVoter() {
	c.forkHistory(c.splitFirstPartition, func() {})
	c.stopNodes(c.voterIDs[2])
	time.Sleep(10 * time.Second)
}

func TestRecoveryAfterALostSplitAndALossRecordsBothSides(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.loseSplitAndThirdVoter()
		c.recoverWithRecords()
		require.NoError(c, c.findMissingHistoryKey("before-restore"))
		c.requireQuarantinedHistoryKeys(c.voterIDs[1], "after-restore")
	})
}

// limitRetainedLogs takes effect at the next start of the voters of the second history.
func (c *recoveryCluster) limitRetainedLogs() {
	for _, nodeID := range c.voterIDs[1:] {
		c.nodes[nodeID-1].config.Hooks = &testhook.Hooks{Sizes: map[testhook.Size]int64{testhook.LogRetainedSize: 32 << 10}}
	}
}

// truncateLogs writes more than the size of limitRetainedLogs.
func (c *recoveryCluster) truncateLogs() {
	for range 100 {
		_, err := c.store.Put(c.Context(), []byte("after-restore-00"), make([]byte, 64<<10))
		require.NoError(c, err)
	}
	time.Sleep(10 * time.Second)
}

func TestRecoveryAfterALostSplitKeepsTheWritesOfATruncatedLog(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.limitRetainedLogs()
		// No append then reaches the returning replica, so it keeps running with the higher epoch.
		c.forkHistory(c.splitFirstPartition, c.truncateLogs)
		c.recoverBothSides()
		require.NoError(c, c.findDivergentLeader())
	})
}

func TestRecoveryAfterALostSplitWithoutALaterWriteKeepsTheLostWrites(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.loseHistory(c.splitFirstPartition)
		require.Equal(c, recordCount, c.countScannedRecords())
		time.Sleep(10 * time.Second)
		c.startNodes(c.voterIDs[0])
		time.Sleep(30 * time.Second)
		c.recoverBothSides()
		knownissue.ExpectFailure(c, c.findMissingHistoryKey("before-restore"))
		require.Greater(c, c.countScannedRecords(), recordCount, "the right side continues from the returning node")
	})
}

func TestSplitInBothHistoriesStaysAvailableAfterAFalselyTrustedDisk(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		returningID := c.voterIDs[0]
		c.writeForkedHistories(c.splitFirstPartition, c.splitFirstPartition)
		c.startNodes(returningID)
		time.Sleep(time.Minute)
		// Both right sides have the same epoch, so a client keeps the route that it receives first.
		operator := admin.New(admin.Config{Endpoints: []string{c.nodes[returningID-1].config.Listen}, Network: c.network.StartHost("new-operator")})
		defer operator.Close()
		status, err := operator.GetStatus(c.Context())
		require.NoError(c, err)
		var violation error
		for _, partitionID := range status.UnavailablePartitionIDs {
			_, err := operator.RecoverPartition(c.Context(), partitionID)
			require.ErrorContains(c, err, "needs no recovery")
			violation = fmt.Errorf("all nodes are up, and partition %d is unavailable: %w", partitionID, err)
		}
		knownissue.ExpectFailure(c, violation)
		// The documented remedy.
		c.stopNodes(returningID)
		c.startNodes(returningID)
		c.waitForHealthyPartitions()
		require.NoError(c, c.findMissingHistoryKey("after-restore"))
	})
}
