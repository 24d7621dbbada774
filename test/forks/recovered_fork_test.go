package forks

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// loseChangedHistory leaves a restored voter and an outdated one without the keys "before-restore" and lostChange. It returns the stopped nodes.
func (c *recoveryCluster) loseChangedHistory(lostChange string) (absentIDs []uint64) {
	returningID, restoredID, outdatedID := c.VoterIDs[0], c.VoterIDs[1], c.VoterIDs[2]
	for _, nodeID := range append([]uint64{returningID, outdatedID}, c.SpareIDs...) {
		c.CaptureImage(nodeID) // The node keeps its marker from now on.
	}
	c.TransferLeadership(c.PartitionID, returningID)
	oldDisk, _ := c.CaptureImage(restoredID)
	c.StopNodes(outdatedID)
	switch lostChange {
	case "elections":
		c.raiseTerm()
	case "split":
		c.SplitFirstPartition()
	case "split and move":
		c.SplitFirstPartition()
		fallthrough
	case "move":
		c.MovePartition(c.PartitionID, outdatedID, c.SpareIDs[0])
		c.StopNodes(c.SpareIDs[0])
		absentIDs = append(absentIDs, c.SpareIDs[0])
	}
	c.PutHistoryKeys("before-restore")
	time.Sleep(time.Second)
	c.StopNodes(returningID, restoredID)
	restored := c.Nodes[restoredID-1]
	restored.Config.FS, restored.Config.Markers, restored.Disk = oldDisk, nil, oldDisk
	c.StartNodes(restoredID, outdatedID)
	c.ConnectOperator("later-operator", restored.Config.Listen, c.Nodes[outdatedID-1].Config.Listen)
	return append(absentIDs, returningID)
}

// With 5 nodes, one that has seen the lost history stays up. With 4 and a move, half are absent, and stay the former cluster.
func TestWritesAfterARecoverySurviveTheReturnOfALostHistory(t *testing.T) {
	for _, nodeCount := range []int{4, 5} {
		for _, lostChange := range []string{"none", "elections", "split", "move", "split and move"} {
			for _, splitsLater := range []bool{false, true} {
				t.Run(fmt.Sprintf("nodes=%d,lost=%s,later_split=%t", nodeCount, lostChange, splitsLater), func(t *testing.T) {
					recoverytest.Run(t, nodeCount, func(c *recoveryCluster) {
						absentIDs := c.loseChangedHistory(lostChange)
						require.ElementsMatch(c, absentIDs, c.RecoverCluster().AbsentNodeIDs)
						require.NoError(c, c.PutRecordsWithin(20*time.Second))
						if splitsLater {
							c.SplitFirstPartition()
						}
						c.PutHistoryKeys("after-restore")
						time.Sleep(time.Second)
						c.StartNodes(absentIDs...)
						time.Sleep(2 * time.Minute)
						c.requireOnlyTheLaterHistory(2*len(absentIDs) < nodeCount)
					})
				})
			}
		}
	}
}

func (c *recoveryCluster) requireOnlyTheLaterHistory(haveAbsentNodesJoined bool) {
	status := c.FetchStatus()
	require.Zero(c, status.UnavailablePartitionCount, status.Problems)
	require.Equal(c, haveAbsentNodesJoined, status.UnderReplicatedPartitionCount == 0, status.Problems)
	require.NotEmpty(c, status.Recoveries)
	require.NoError(c, c.findDivergentLeader())
	for index := range recoverytest.HistoryKeyCount {
		key := fmt.Appendf(nil, "before-restore-%02d", index)
		require.NotEmpty(c, virtualcluster.FindFilesWith(c.T, c.Nodes[c.VoterIDs[0]-1].Disk, "/data", key), "the returning node has no copy of %s", key)
	}
}

// recoverFork requires a recorded loss of every position, and waits for the repair.
func (c *recoveryCluster) recoverFork() {
	c.Helper()
	c.RecoverCluster()
	recorded := position.NewSet()
	for _, recovery := range c.FetchStatus().Recoveries {
		if recovery.Quorum == pb.Quorum_QUORUM_LOST.Name() {
			recorded.Add(position.Interval{Start: recovery.Start, End: recovery.End})
		}
	}
	require.True(c, recorded.Covers(position.All()), "recoveries %v", c.FetchStatus().Recoveries)
}

// A node that is restored with its memory serves without the lost history, until the node with that history returns.
func TestRecoveryOfAForkAcrossSplitsKeepsTheLaterWrites(t *testing.T) {
	for name, splitCounts := range map[string][2]int{"lost split": {1, 0}, "two lost splits": {2, 0}, "later split": {0, 1}, "split in both histories": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				splitRepeatedly := func(count int) func() {
					return func() {
						for range count {
							c.SplitFirstPartition()
						}
					}
				}
				c.contradictMajority(splitRepeatedly(splitCounts[0]), splitRepeatedly(splitCounts[1]))
				c.recoverFork()
				c.WaitForHealthyPartitions()
				require.NoError(c, c.findDivergentLeader())
				c.requireQuarantinedHistoryKeys(c.VoterIDs[0], "before-restore")
				c.StopNodes(c.VoterIDs...)
				c.StartNodes(c.VoterIDs...)
				c.WaitForHealthyPartitions()
				require.NoError(c, c.findDivergentLeader())
			})
		})
	}
}

func TestRecoveryOfAForkWithoutTheThirdVoterKeepsTheLaterWrites(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.forkHistory(c.SplitFirstPartition, func() {})
		c.StopNodes(c.VoterIDs[2])
		c.recoverFork()
		require.NoError(c, c.FindMissingHistoryKey("after-restore"))
	})
}

func TestRecoveryOfAForkWithoutALaterWriteKeepsTheLostWrites(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.loseHistory(c.SplitFirstPartition)
		require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
		time.Sleep(10 * time.Second)
		c.StartNodes(c.VoterIDs[0])
		time.Sleep(30 * time.Second)
		c.recoverFork()
		require.NoError(c, c.FindMissingHistoryKey("before-restore"))
	})
}

// Thirty machines reboot with intact disks. Two that share no partition never return.
func TestRecoveryEndsTheWaitAfterAPowerFailureWithoutALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 30, 120)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		status := c.GetStatusAfter(30 * time.Second)
		c.PutHistoryKeys("last-write")
		absentIDs, nodeIDs, peerIDs := []uint64{status.Partitions[0].Replicas[0]}, []uint64{}, slices.Clone(status.SystemPartition.Replicas)
		for _, partition := range status.Partitions {
			if slices.Contains(partition.Replicas, absentIDs[0]) {
				peerIDs = append(peerIDs, partition.Replicas...)
			}
		}
		for _, node := range status.Nodes {
			if nodeIDs = append(nodeIDs, node.ID); len(absentIDs) == 1 && !slices.Contains(peerIDs, node.ID) {
				absentIDs = append(absentIDs, node.ID)
			}
		}
		c.StopNodes(nodeIDs...)
		c.StartNodes(slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return slices.Contains(absentIDs, nodeID) })...)
		status = c.GetStatusAfter(time.Minute)
		require.ElementsMatch(c, absentIDs, status.AwaitedNodeIDs)
		require.Empty(c, status.AtRiskPartitionIDs)
		require.Equal(c, slices.Repeat([]string{"present"}, status.UnavailablePartitionCount), recoverytest.ListQuorums(c.RecoverCluster()))
		c.WaitForHealthyPartitions()
		require.NoError(c, c.FindMissingHistoryKey("last-write"))
		require.Equal(c, virtualcluster.RecordCount+recoverytest.HistoryKeyCount, c.CountScannedRecords())
	})
}

func TestAbandonedIntervalRefusesRequestsAndNeverServesAsEmpty(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		c.SplitFirstPartition()
		right := c.FetchStatus().Partitions[1]
		for index, voterID := range c.VoterIDs {
			c.MovePartition(right.ID, voterID, c.SpareIDs[index])
		}
		c.StopNodes(c.VoterIDs...)
		time.Sleep(10 * time.Second)
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.ErrorContains(c, err, "--abandon-intervals")
		result, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{AbandonsIntervals: true})
		require.NoError(c, err)
		require.Equal(c, []string{"none"}, recoverytest.ListQuorums(result))

		c.StartNodes(c.VoterIDs...)
		status := c.GetStatusAfter(time.Minute)
		require.Equal(c, []uint64{status.Partitions[0].ID}, status.AbandonedPartitionIDs)
		c.RequireNothingToRecover()
		openStore := c.Store
		c.ConnectClients(result.ClusterID)
		for _, store := range []*kvclient.Client{openStore, c.Store} {
			for index := range 10 {
				key := fmt.Append(nil, "key", index)
				_, getErr := store.Get(c.NewTimeoutContext(5*time.Second), key)
				_, putErr := store.Put(c.NewTimeoutContext(5*time.Second), key, nil)
				isAbandoned := position.OfKey(key).Less(right.Start)
				require.NotErrorIs(c, getErr, kvclient.ErrNotFound)
				require.Equal(c, []bool{isAbandoned, isAbandoned}, []bool{getErr != nil, putErr != nil}, "key %s: %v, %v", key, getErr, putErr)
			}
			_, err = store.ReadPage(c.NewTimeoutContext(5*time.Second), position.Start(), kvclient.ScanOptions{})
			require.Error(c, err)
		}
	})
}
