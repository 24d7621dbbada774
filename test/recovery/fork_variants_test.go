package recovery

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestRecoveryOfALostSplitWithALeadingClockKeepsOneHistoryAndACopyOfTheOther(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		// The writes of the lost history then appear to be the later ones.
		c.restartNode(c.voterIDs[0], func(node *virtualcluster.Node) {
			node.Config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return 20 * time.Second }}
		})
		time.Sleep(5 * time.Second)
		c.forkHistory(c.splitFirstPartition, func() {})
		require.Equal(c, []string{"lost", "lost"}, listQuorums(c.recoverCluster()))
		c.waitForHealthyPartitions()
		require.NoError(c, c.findMissingHistoryKey("before-restore"))
		require.Equal(c, virtualcluster.RecordCount+historyKeyCount, c.countScannedRecords())
		c.requireQuarantinedHistoryKeys(c.voterIDs[1], "after-restore")
	})
}

// findUnreportedFork follows the return of a node with lostKey, which the other history lacks.
func (c *recoveryCluster) findUnreportedFork() error {
	status := c.GetStatusAfter(2 * time.Minute)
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
	c.writeBeforeCrash(func() {
		_, err := c.Store.Put(c.Context(), []byte(lostKey), []byte("value"))
		require.NoError(c, err)
		if isCommitStored {
			c.WriteRecords()
		}
	})
}

// writeBeforeCrash is putBeforeCrash with write in place of the put.
func (c *recoveryCluster) writeBeforeCrash(write func()) {
	returningID, restoredID, absentID := c.voterIDs[0], c.voterIDs[1], c.voterIDs[2]
	c.captureImage(absentID) // The node keeps its marker from now on.
	oldDisk, oldMarkers := c.captureImage(restoredID)
	c.transferLeadership(c.partitionID, returningID)
	c.stopNodes(absentID)
	write()
	synctest.Wait() // No file changes during the copy.
	returning, restored := c.Nodes[returningID-1], c.Nodes[restoredID-1]
	crashedDisk := c.CopyDisk(returning)
	c.stopNodes(returningID, restoredID)
	returning.Disk, returning.Config.FS, returning.Config.Markers = crashedDisk, crashedDisk, &lineage.MemoryMarkers{}
	restored.Disk, restored.Config.FS, restored.Config.Markers = oldDisk, oldDisk, oldMarkers
	c.startNodes(restoredID, absentID)
	c.WriteRecords()
}

func TestForkIsReportedIfTheReturningNodeHasTheCommitIndexOfItsLastWrite(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.putBeforeCrash(true)
		c.startNodes(c.voterIDs[0])
		require.NoError(c, c.findUnreportedFork())
	})
}

// returnWithUncommittedPut starts the first voter, whose log has lostKey.
func (c *recoveryCluster) returnWithUncommittedPut() {
	require.NotEmpty(c, virtualcluster.FindFilesWith(c.T, c.Nodes[c.voterIDs[0]-1].Disk, "/data", []byte(lostKey)))
	c.startNodes(c.voterIDs[0])
	time.Sleep(2 * time.Minute)
}

// The nodes have the same state as in the next test, where the put has reached no follower.
func TestScanNoticesAForkWhoseReturningNodeLacksTheCommitIndexOfItsLastWrite(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		var checkpoint *kvclient.Checkpoint
		c.writeBeforeCrash(func() {
			_, err := c.Store.Put(c.Context(), []byte(lostKey), []byte("value"))
			require.NoError(c, err)
			require.NoError(c, c.Store.ScanParallel(c.Context(), kvclient.ParallelOptions{Workers: 1}, func(_ context.Context, page *kvclient.Page) error {
				checkpoint = page.Checkpoint()
				return nil
			}))
		})
		c.returnWithUncommittedPut()
		c.requireNoticedLoss(checkpoint)
	})
}

func TestLeaderThatReturnsWithAnUnreplicatedWriteIsNoFork(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.writeBeforeCrash(func() {
			// The put must reach the leader's log: a new client knows the leader, and a silent follower does not yet end its term.
			time.Sleep(time.Second)
			writer := c.NewStore()
			_, err := writer.Get(c.Context(), []byte(lostKey))
			require.ErrorIs(c, err, kvclient.ErrNotFound)
			c.cutOffNodes(c.voterIDs[1])
			_, err = writer.Put(c.newTimeoutContext(100*time.Millisecond), []byte(lostKey), []byte("value"))
			require.Error(c, err)
		})
		c.returnWithUncommittedPut()
		require.Empty(c, c.fetchStatus().Problems)
		require.Error(c, c.findLostWrite())
	})
}

func TestForkIsReportedIfTheReturningReplicaWasRemoved(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		c.putBeforeCrash(true)
		c.movePartition(c.partitionID, c.voterIDs[0], c.spareIDs[0])
		c.startNodes(c.voterIDs[0])
		require.NoError(c, c.findUnreportedFork())
	})
}

// No later write syncs the log, so the leader must store the commit index by itself.
func TestForkIsReportedIfTheReturningNodeWasIdleAfterItsLastWrite(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.writeBeforeCrash(func() {
			time.Sleep(time.Minute) // The other voter's failure causes no further entry.
			_, err := c.Store.Put(c.Context(), []byte(lostKey), []byte("value"))
			require.NoError(c, err)
			time.Sleep(2 * time.Second)
		})
		c.startNodes(c.voterIDs[0])
		require.NoError(c, c.findUnreportedFork())
	})
}
