package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/test/knownissue"
)

// electOnce makes the first two voters elect a leader in the next term.
func (c *recoveryCluster) electOnce() {
	require.NoError(c, c.admin.TransferLeader(c.newTimeoutContext(time.Minute), c.partitionID, c.voterIDs[1]))
}

func (c *recoveryCluster) moveAbsentVoter() {
	c.movePartition(c.partitionID, c.voterIDs[2], c.spareIDs[0])
}

// findDivergentLeader lets each voter lead, and returns an error unless each has exactly the second history.
func (c *recoveryCluster) findDivergentLeader() error {
	for _, partition := range c.fetchStatus().Partitions {
		for _, nodeID := range partition.Replicas {
			require.NoError(c, c.admin.TransferLeader(c.newTimeoutContext(time.Minute), partition.ID, nodeID))
			if err := c.findMissingHistoryKey("after-restore"); err != nil {
				return fmt.Errorf("under the leader %d: %w", nodeID, err)
			}
			if count := c.countScannedRecords(); count != recordCount+historyKeyCount {
				return fmt.Errorf("a scan under the leader %d has %d records, expected %d", nodeID, count, recordCount+historyKeyCount)
			}
		}
	}
	return nil
}

func TestHistoriesWithEqualTermsConvergeAfterARestoredMarker(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.forkHistory(c.electOnce, func() {})
		knownissue.ExpectFailure(c, c.findDivergentLeader())
	})
}

func TestReplicaIsNotQuarantinedRepeatedlyAfterARestoredMarkerAndAMove(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		returningID, restoredID, addedID := c.voterIDs[0], c.voterIDs[1], c.spareIDs[0]
		// The link to the added replica opens only for a snapshot, so that the returning node wins each election.
		blockAddedNode := func() { c.blockLinks(fmt.Sprint("n", restoredID-1), fmt.Sprint("n", addedID-1)) }
		c.nodes[restoredID-1].config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
			if point == testhook.AfterReplace {
				blockAddedNode()
			}
		}}
		c.writeForkedHistories(c.raiseTerm, c.moveAbsentVoter)
		blockAddedNode()
		c.startNodes(returningID)
		for range 6 {
			time.Sleep(15 * time.Second)
			c.network.Heal()
		}
		var violation error
		if paths := findFilesWith(c.T, c.nodes[restoredID-1].disk, "/data/v1/store/set-aside", []byte("after-restore-00")); len(paths) > 2 {
			violation = fmt.Errorf("node %d has %d quarantined copies of one replica, expected at most 2", restoredID, len(paths))
		}
		knownissue.ExpectFailure(c, violation)
	})
}
