package forks

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// electOnce makes the first two voters elect a leader in the next term.
func (c *recoveryCluster) electOnce() {
	require.NoError(c, c.Admin.TransferLeader(c.NewTimeoutContext(time.Minute), c.PartitionID, c.VoterIDs[1]))
}

func (c *recoveryCluster) moveAbsentVoter() {
	c.MovePartition(c.PartitionID, c.VoterIDs[2], c.SpareIDs[0])
}

// findDivergentLeader lets each voter lead, and returns an error unless each has exactly the second history.
func (c *recoveryCluster) findDivergentLeader() error {
	for _, partition := range c.FetchStatus().Partitions {
		for _, nodeID := range partition.Replicas {
			require.NoError(c, c.Admin.TransferLeader(c.NewTimeoutContext(time.Minute), partition.ID, nodeID))
			if err := c.FindMissingHistoryKey("after-restore"); err != nil {
				return fmt.Errorf("under the leader %d: %w", nodeID, err)
			}
			if count := c.CountScannedRecords(); count != virtualcluster.RecordCount+recoverytest.HistoryKeyCount {
				return fmt.Errorf("a scan under the leader %d has %d records, expected %d", nodeID, count, virtualcluster.RecordCount+recoverytest.HistoryKeyCount)
			}
		}
	}
	return nil
}

// requireStopAndRecovery follows the return of the first voter with the keys "before-restore". No request may be served
// from that history, the status must name the remedy, and the remedy must continue the other history and report the lost writes.
func (c *recoveryCluster) requireStopAndRecovery() {
	c.Helper()
	store := c.NewJobClient()
	defer store.Close()
	for index := range recoverytest.HistoryKeyCount {
		_, err := store.Get(c.NewTimeoutContext(time.Second), fmt.Appendf(nil, "before-restore-%02d", index))
		require.Error(c, err)
		_, err = store.Get(c.NewTimeoutContext(time.Second), fmt.Appendf(nil, "after-restore-%02d", index))
		require.NotErrorIs(c, err, kvclient.ErrNotFound)
	}
	status := c.FetchStatus()
	require.Equal(c, health.KindForked, status.Problems[0].Kind, status.Problems)
	require.Contains(c, status.Problems[0].Message, "telwick cluster recover")
	require.NotZero(c, status.UnavailablePartitionCount, status.Problems)
	c.RecoverCluster()
	c.WaitForHealthyPartitions()
	require.NoError(c, c.findDivergentLeader())
	c.WaitUntil("the returning node reports its lost writes", func() bool {
		lostCount := 0
		for _, problem := range c.ListLostWriteProblems() {
			var nodeID, recordCount int
			_, err := fmt.Sscanf(problem.Message, "node %d has quarantined %d records and 0 deletions", &nodeID, &recordCount)
			if require.NoError(c, err, problem.Message); problem.NodeID == c.VoterIDs[0] {
				lostCount += recordCount
			}
		}
		return lostCount == recoverytest.HistoryKeyCount
	})
	c.requireQuarantinedHistoryKeys(c.VoterIDs[0], "before-restore")
}

func (c *recoveryCluster) restartFirstVoters() {
	for range 6 {
		c.StopNodes(c.VoterIDs[:2]...)
		c.StartNodes(c.VoterIDs[:2]...)
		time.Sleep(10 * time.Second)
	}
}

// truncateLogs makes the next contact between the two histories a snapshot.
func (c *recoveryCluster) truncateLogs() {
	require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "10s"))
	for range 50 {
		require.NoError(c, c.Store.Delete(c.Context(), []byte("absent")))
	}
	time.Sleep(30 * time.Second)
	require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "24h"))
}

func TestUndeclaredForkStopsUntilARecovery(t *testing.T) {
	changes := map[string]func(*recoveryCluster){
		"none":       func(*recoveryCluster) {},
		"transfer":   (*recoveryCluster).electOnce,
		"transfers":  (*recoveryCluster).raiseTerm,
		"restarts":   (*recoveryCluster).restartFirstVoters,
		"split":      (*recoveryCluster).SplitFirstPartition,
		"truncation": (*recoveryCluster).truncateLogs,
	}
	for lostChange := range changes {
		for _, laterChange := range []string{"none", "split", "truncation"} {
			for _, hasLaterQuorum := range []bool{false, true} {
				t.Run(fmt.Sprintf("lost=%s,later=%s,quorum=%t", lostChange, laterChange, hasLaterQuorum), func(t *testing.T) {
					recoverytest.Run(t, 3, func(c *recoveryCluster) {
						changeLost, changeLater := func() { changes[lostChange](c) }, func() { changes[laterChange](c) }
						if hasLaterQuorum {
							c.writeForkedHistories(changeLost, changeLater)
							c.StartNodes(c.VoterIDs[0])
							time.Sleep(10 * time.Second)
						} else {
							c.forkHistory(changeLost, changeLater)
						}
						c.requireStopAndRecovery()
					})
				})
			}
		}
	}
}

// The two returning nodes are a quorum of the lost history.
func TestUndeclaredForkWithALostMoveStopsBothQuorums(t *testing.T) {
	recoverytest.Run(t, 4, func(c *recoveryCluster) {
		c.CaptureImage(c.SpareIDs[0]) // The node keeps its marker from now on.
		c.writeForkedHistories(func() {
			c.moveAbsentVoter()
			c.StopNodes(c.SpareIDs[0])
		}, func() {})
		c.StartNodes(c.VoterIDs[0], c.SpareIDs[0])
		time.Sleep(time.Minute)
		c.requireStopAndRecovery()
	})
}

func TestReplicaIsNotQuarantinedRepeatedlyAfterARestoredMarkerAndAMove(t *testing.T) {
	recoverytest.Run(t, 4, func(c *recoveryCluster) {
		returningID, restoredID, addedID := c.VoterIDs[0], c.VoterIDs[1], c.SpareIDs[0]
		// The link to the added replica opens only for a snapshot, so that the returning node wins each election.
		blockAddedNode := func() { c.BlockLinks(fmt.Sprint("n", restoredID-1), fmt.Sprint("n", addedID-1)) }
		var isHealed atomic.Bool
		c.Nodes[restoredID-1].Config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
			if point == testhook.AfterReplace && !isHealed.Load() {
				blockAddedNode()
			}
		}}
		c.writeForkedHistories(c.raiseTerm, c.moveAbsentVoter)
		blockAddedNode()
		c.StartNodes(returningID)
		for range 6 {
			time.Sleep(15 * time.Second)
			c.Network.Heal()
		}
		require.Empty(c, virtualcluster.FindFilesWith(c.T, c.Nodes[restoredID-1].Disk, "/data", []byte(`"key":"after-restore-00"`)), "the replica was quarantined")
		isHealed.Store(true) // The repair after the recovery installs snapshots too.
		c.requireStopAndRecovery()
	})
}
