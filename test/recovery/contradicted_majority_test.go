package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/virtualcluster"
)

const historyKeyCount = 20

// putHistoryKeys writes enough keys that each side of a split has some.
func (c *recoveryCluster) putHistoryKeys(prefix string) {
	for index := range historyKeyCount {
		_, err := c.Store.Put(c.Context(), fmt.Appendf(nil, "%s-%02d", prefix, index), []byte("value"))
		require.NoError(c, err)
	}
}

// findMissingHistoryKey returns the first error of a get of the keys of putHistoryKeys.
func (c *recoveryCluster) findMissingHistoryKey(prefix string) error {
	for index := range historyKeyCount {
		if _, err := c.Store.Get(c.newTimeoutContext(20*time.Second), fmt.Appendf(nil, "%s-%02d", prefix, index)); err != nil {
			return fmt.Errorf("get of the acknowledged key %s-%02d: %w", prefix, index, err)
		}
	}
	return nil
}

func (c *recoveryCluster) requireQuarantinedHistoryKeys(nodeID uint64, prefix string) {
	for index := range historyKeyCount {
		key := fmt.Appendf(nil, "%s-%02d", prefix, index)
		require.NotEmpty(c, virtualcluster.FindFilesWith(c.T, c.Nodes[nodeID-1].Disk, "/data/v1/store/set-aside", key), "key %s", key)
	}
}

// contradictMajority is forkHistory in which the first voter returns with a higher term, and wins an election.
func (c *recoveryCluster) contradictMajority(beforeRestore, afterRestore func()) {
	c.forkHistory(func() {
		c.raiseTerm()
		beforeRestore()
	}, afterRestore)
}

func (c *recoveryCluster) raiseTerm() {
	for index := range 12 {
		require.NoError(c, c.Admin.TransferLeader(c.newTimeoutContext(time.Minute), c.partitionID, c.voterIDs[index%2]))
	}
}

// writeForkedHistories gives the first voter the keys "before-restore", and stops it. The other two then serve without them,
// one on a restored disk, and write the keys "after-restore". The functions change the partition in each of the two histories.
func (c *recoveryCluster) writeForkedHistories(beforeRestore, afterRestore func()) {
	c.loseHistory(beforeRestore)
	c.putHistoryKeys("after-restore")
	afterRestore()
	c.putHistoryKeys("after-restore")
	time.Sleep(time.Second)
}

// loseHistory is writeForkedHistories up to the start of the other two voters, without a write after the restore.
func (c *recoveryCluster) loseHistory(beforeRestore func()) {
	returningID, restoredID, absentID := c.voterIDs[0], c.voterIDs[1], c.voterIDs[2]
	c.captureImage(returningID) // Both nodes keep their markers from now on.
	c.captureImage(absentID)
	require.NoError(c, c.Admin.TransferLeader(c.newTimeoutContext(time.Minute), c.partitionID, returningID))
	oldDisk, oldMarkers := c.captureImage(restoredID)
	c.stopNodes(absentID)
	beforeRestore()
	c.putHistoryKeys("before-restore")
	time.Sleep(time.Second)
	c.stopNodes(returningID, restoredID)
	restored := &c.Nodes[restoredID-1].Config
	restored.FS, restored.Markers, c.Nodes[restoredID-1].Disk = oldDisk, oldMarkers, oldDisk
	c.startNodes(restoredID, absentID)
	c.Admin.Close() // It has the routes of the first history.
	c.Admin = admin.New(admin.Config{Endpoints: restored.Join, Network: c.Network.StartHost("later-operator")})
}

// forkHistory is writeForkedHistories, after which the first voter returns while the other two cannot reach each other.
func (c *recoveryCluster) forkHistory(beforeRestore, afterRestore func()) {
	returningID, restoredID, absentID := c.voterIDs[0], c.voterIDs[1], c.voterIDs[2]
	c.writeForkedHistories(beforeRestore, afterRestore)
	for _, nodeID := range append([]uint64{absentID}, c.spareIDs...) {
		c.BlockLinks(fmt.Sprint("n", restoredID-1), fmt.Sprint("n", nodeID-1)) // Either could otherwise win with the other's vote.
	}
	c.startNodes(returningID)
	time.Sleep(10 * time.Second)
	c.Network.Heal()
	time.Sleep(20 * time.Second)
}

func (c *recoveryCluster) waitForHealthyPartitions() {
	c.WaitUntil("every partition is repaired", func() bool {
		status := c.fetchStatus()
		return status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount+status.MovingPartitionCount+len(status.ContradictedPartitionIDs) == 0
	})
}

func TestContradictedMajorityIsRecoveredAfterASplit(t *testing.T) {
	for name, prepare := range map[string]func(*recoveryCluster){
		"at once": func(*recoveryCluster) {},
		"after a restart": func(c *recoveryCluster) {
			c.stopNodes(c.voterIDs...)
			c.startNodes(c.voterIDs...)
			time.Sleep(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				var rightID uint64
				c.contradictMajority(func() {}, func() {
					sides, err := c.Admin.SplitPartition(c.Context(), c.partitionID)
					require.NoError(c, err)
					rightID = sides[1].ID
				})
				prepare(c)
				status := c.fetchStatus()
				require.Contains(c, status.UnavailablePartitionIDs, c.partitionID)
				require.Equal(c, []uint64{pb.SystemPartitionID, c.partitionID, rightID}, status.ContradictedPartitionIDs)
				c.recoverCluster()
				c.waitForHealthyPartitions()
				require.NoError(c, c.findMissingHistoryKey("after-restore"))
				require.Equal(c, virtualcluster.RecordCount+historyKeyCount, c.countScannedRecords())
				require.NotEmpty(c, c.fetchStatus().Recoveries)
				c.requireQuarantinedHistoryKeys(c.voterIDs[0], "before-restore")
				c.requireNothingToRecover()
				c.stopNodes(c.voterIDs...)
				c.startNodes(c.voterIDs...)
				c.waitForHealthyPartitions()
				require.NoError(c, c.findMissingHistoryKey("after-restore"))
			})
		})
	}
}

func TestContradictedMajorityKeepsItsWrites(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.contradictMajority(func() {}, func() {})
		c.requireStopAndRecovery()
	})
}

func TestContradictedMajorityIsRecoveredAfterItsLeaderIsLost(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		c.contradictMajority(func() {}, func() {
			for _, value := range []string{"on", "off"} { // Each change raises the epoch.
				require.NoError(c, c.Admin.SetSetting(c.Context(), "read-only", value))
			}
		})
		c.stopNodes(c.voterIDs[0])
		c.recoverCluster()
		c.waitForHealthyPartitions()
		require.NoError(c, c.findMissingHistoryKey("after-restore"))
	})
}

func TestSplitInBothHistoriesIsRepaired(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.contradictMajority(c.splitFirstPartition, c.splitFirstPartition)
		time.Sleep(time.Minute)
		c.requireStopAndRecovery()
	})
}

func (c *recoveryCluster) declareLoss(nodeID uint64) {
	c.WaitUntil("the loss is accepted without --force", func() bool { return c.Admin.DeclareLost(c.Context(), nodeID) == nil })
}

func TestMajorityKeepsItsWritesIfTheReturningNodeIsDeclaredLost(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.contradictMajority(func() {}, func() { c.declareLoss(c.voterIDs[0]) })
		c.waitForHealthyPartitions()
		require.NoError(c, c.findMissingHistoryKey("after-restore"))
	})
}
