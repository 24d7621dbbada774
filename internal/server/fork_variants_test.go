package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/knownissue"
)

func TestRecoveryOfALostSplitWithALeadingClockKeepsOneHistoryAndACopyOfTheOther(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		// The writes of the lost history then appear to be the later ones.
		c.restartNode(c.voterIDs[0], func(node *testNode) {
			node.config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return 20 * time.Second }}
		})
		time.Sleep(5 * time.Second)
		c.forkHistory(c.splitFirstPartition, func() {})
		require.Equal(c, []string{"lost", "lost"}, listQuorums(c.recoverCluster()))
		c.waitForHealthyPartitions()
		require.NoError(c, c.findMissingHistoryKey("before-restore"))
		require.Equal(c, recordCount+historyKeyCount, c.countScannedRecords())
		c.requireQuarantinedHistoryKeys(c.voterIDs[1], "after-restore")
	})
}

// findUnreportedFork follows the return of a node with lostKey, which the other history lacks.
func (c *recoveryCluster) findUnreportedFork() error {
	status := c.getStatusAfter(2 * time.Minute)
	if len(status.Problems) > 0 {
		return nil
	}
	if err := c.findLostWrite(); err != nil {
		return fmt.Errorf("the status has no problem: %w", err)
	}
	return nil
}

// putBeforeCrash puts lostKey on the first two voters, of which the second then resumes from an earlier memory image, beside the third.
// The first stays down, and has stored the put's commit index only with isCommitStored.
func (c *recoveryCluster) putBeforeCrash(isCommitStored bool) {
	returningID, restoredID, absentID := c.voterIDs[0], c.voterIDs[1], c.voterIDs[2]
	c.captureImage(absentID) // The node keeps its marker from now on.
	oldDisk, oldMarkers := c.captureImage(restoredID)
	c.transferLeadership(c.partitionID, returningID)
	c.stopNodes(absentID)
	_, err := c.store.Put(c.Context(), []byte(lostKey), []byte("value"))
	require.NoError(c, err)
	if isCommitStored {
		c.writeRecords()
	}
	synctest.Wait() // No file changes during the copy.
	returning, restored := c.nodes[returningID-1], c.nodes[restoredID-1]
	crashedDisk := c.copyDisk(returning)
	c.stopNodes(returningID, restoredID)
	returning.disk, returning.config.FS, returning.config.Markers = crashedDisk, crashedDisk, &lineage.MemoryMarkers{}
	restored.disk, restored.config.FS, restored.config.Markers = oldDisk, oldDisk, oldMarkers
	c.startNodes(restoredID, absentID)
	c.writeRecords()
}

func TestForkIsReportedIfTheReturningNodeLacksTheCommitIndexOfItsLastWrite(t *testing.T) {
	for _, isCommitStored := range []bool{true, false} {
		runRecoveryCluster(t, 3, func(c *recoveryCluster) {
			c.putBeforeCrash(isCommitStored)
			c.startNodes(c.voterIDs[0])
			if violation := c.findUnreportedFork(); isCommitStored {
				require.NoError(c, violation)
			} else {
				knownissue.ExpectFailure(c, violation)
			}
		})
	}
}

func TestForkIsReportedIfTheReturningReplicaWasRemoved(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		c.putBeforeCrash(true)
		c.movePartition(c.partitionID, c.voterIDs[0], c.spareIDs[0])
		c.startNodes(c.voterIDs[0])
		require.NoError(c, c.findUnreportedFork())
	})
}
