package forks

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestRecoveryOfALostSplitWithALeadingClockKeepsOneHistoryAndACopyOfTheOther(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		// The writes of the lost history then appear to be the later ones.
		c.RestartNode(c.VoterIDs[0], func(node *virtualcluster.Node) {
			node.Config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return 20 * time.Second }}
		})
		time.Sleep(5 * time.Second)
		c.forkHistory(c.SplitFirstPartition, func() {})
		require.Equal(c, []string{"lost", "lost"}, recoverytest.ListQuorums(c.RecoverCluster()))
		c.WaitForHealthyPartitions()
		require.NoError(c, c.FindMissingHistoryKey("before-restore"))
		require.Equal(c, virtualcluster.RecordCount+recoverytest.HistoryKeyCount, c.CountScannedRecords())
		c.requireQuarantinedHistoryKeys(c.VoterIDs[1], "after-restore")
	})
}

// findUnreportedFork follows the return of a node with LostKey, which the other history lacks.
func (c *recoveryCluster) findUnreportedFork() error {
	status := c.GetStatusAfter(2 * time.Minute)
	if len(status.Problems) > 0 {
		return nil
	}
	if err := c.FindLostWrite(); err != nil {
		return fmt.Errorf("the status has no problem: %w", err)
	}
	return nil
}

func TestForkIsReportedIfTheReturningNodeHasTheCommitIndexOfItsLastWrite(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.PutBeforeCrash(true)
		c.StartNodes(c.VoterIDs[0])
		require.NoError(c, c.findUnreportedFork())
	})
}

// returnWithUncommittedPut starts the first voter, whose log has LostKey.
func (c *recoveryCluster) returnWithUncommittedPut() {
	require.NotEmpty(c, virtualcluster.FindFilesWith(c.T, c.Nodes[c.VoterIDs[0]-1].Disk, "/data", []byte(recoverytest.LostKey)))
	c.StartNodes(c.VoterIDs[0])
	time.Sleep(2 * time.Minute)
}

// The nodes have the same state as in the next test, where the put has reached no follower.
func TestScanNoticesAForkWhoseReturningNodeLacksTheCommitIndexOfItsLastWrite(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		var checkpoint *kvclient.Checkpoint
		c.WriteBeforeCrash(func() {
			_, err := c.Store.Put(c.Context(), []byte(recoverytest.LostKey), []byte("value"))
			require.NoError(c, err)
			require.NoError(c, c.Store.ScanParallel(c.Context(), kvclient.ParallelOptions{Workers: 1}, func(_ context.Context, page *kvclient.Page) error {
				checkpoint = page.Checkpoint()
				return nil
			}))
		})
		c.returnWithUncommittedPut()
		c.RequireNoticedLoss(checkpoint)
	})
}

func TestLeaderThatReturnsWithAnUnreplicatedWriteIsNoFork(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.WriteBeforeCrash(func() {
			// The put must reach the leader's log: a new client knows the leader, and a silent follower does not yet end its term.
			time.Sleep(time.Second)
			writer := c.NewStore()
			_, err := writer.Get(c.Context(), []byte(recoverytest.LostKey))
			require.ErrorIs(c, err, kvclient.ErrNotFound)
			c.CutOffNodes(c.VoterIDs[1])
			_, err = writer.Put(c.NewTimeoutContext(100*time.Millisecond), []byte(recoverytest.LostKey), []byte("value"))
			require.Error(c, err)
		})
		c.returnWithUncommittedPut()
		require.Empty(c, c.FetchStatus().Problems)
		require.Error(c, c.FindLostWrite())
	})
}

func TestForkIsReportedIfTheReturningReplicaWasRemoved(t *testing.T) {
	recoverytest.Run(t, 4, func(c *recoveryCluster) {
		c.PutBeforeCrash(true)
		c.MovePartition(c.PartitionID, c.VoterIDs[0], c.SpareIDs[0])
		c.StartNodes(c.VoterIDs[0])
		require.NoError(c, c.findUnreportedFork())
	})
}

// No later write syncs the log, so the leader must store the commit index by itself.
func TestForkIsReportedIfTheReturningNodeWasIdleAfterItsLastWrite(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.WriteBeforeCrash(func() {
			time.Sleep(time.Minute) // The other voter's failure causes no further entry.
			_, err := c.Store.Put(c.Context(), []byte(recoverytest.LostKey), []byte("value"))
			require.NoError(c, err)
			time.Sleep(2 * time.Second)
		})
		c.StartNodes(c.VoterIDs[0])
		require.NoError(c, c.findUnreportedFork())
	})
}
