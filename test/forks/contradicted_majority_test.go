package forks

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func (c *recoveryCluster) requireQuarantinedHistoryKeys(nodeID uint64, prefix string) {
	for index := range recoverytest.HistoryKeyCount {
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
		require.NoError(c, c.Admin.TransferLeader(c.NewTimeoutContext(time.Minute), c.PartitionID, c.VoterIDs[index%2]))
	}
}

// writeForkedHistories gives the first voter the keys "before-restore", and stops it. The other two then serve without them,
// one on a restored disk, and write the keys "after-restore". The functions change the partition in each of the two histories.
func (c *recoveryCluster) writeForkedHistories(beforeRestore, afterRestore func()) {
	c.loseHistory(beforeRestore)
	c.PutHistoryKeys("after-restore")
	afterRestore()
	c.PutHistoryKeys("after-restore")
	time.Sleep(time.Second)
}

// loseHistory is writeForkedHistories up to the start of the other two voters, without a write after the restore.
func (c *recoveryCluster) loseHistory(beforeRestore func()) {
	returningID, restoredID, absentID := c.VoterIDs[0], c.VoterIDs[1], c.VoterIDs[2]
	c.CaptureImage(returningID) // Both nodes keep their markers from now on.
	c.CaptureImage(absentID)
	require.NoError(c, c.Admin.TransferLeader(c.NewTimeoutContext(time.Minute), c.PartitionID, returningID))
	oldDisk, oldMarkers := c.CaptureImage(restoredID)
	c.StopNodes(absentID)
	beforeRestore()
	c.PutHistoryKeys("before-restore")
	time.Sleep(time.Second)
	c.StopNodes(returningID, restoredID)
	restored := &c.Nodes[restoredID-1].Config
	restored.FS, restored.Markers, c.Nodes[restoredID-1].Disk = oldDisk, oldMarkers, oldDisk
	c.StartNodes(restoredID, absentID)
	c.Admin.Close() // It has the routes of the first history.
	c.Admin = admin.New(admin.Config{Endpoints: restored.Join, Network: c.Network.StartHost("later-operator")})
}

// forkHistory is writeForkedHistories, after which the first voter returns while the other two cannot reach each other.
func (c *recoveryCluster) forkHistory(beforeRestore, afterRestore func()) {
	returningID, restoredID, absentID := c.VoterIDs[0], c.VoterIDs[1], c.VoterIDs[2]
	c.writeForkedHistories(beforeRestore, afterRestore)
	for _, nodeID := range append([]uint64{absentID}, c.SpareIDs...) {
		c.BlockLinks(fmt.Sprint("n", restoredID-1), fmt.Sprint("n", nodeID-1)) // Either could otherwise win with the other's vote.
	}
	c.StartNodes(returningID)
	time.Sleep(10 * time.Second)
	c.Network.Heal()
	time.Sleep(20 * time.Second)
}

func TestContradictedMajorityIsRecoveredAfterASplit(t *testing.T) {
	for name, prepare := range map[string]func(*recoveryCluster){
		"at once": func(*recoveryCluster) {},
		"after a restart": func(c *recoveryCluster) {
			c.StopNodes(c.VoterIDs...)
			c.StartNodes(c.VoterIDs...)
			time.Sleep(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				var rightID uint64
				c.contradictMajority(func() {}, func() {
					sides, err := c.Admin.SplitPartition(c.Context(), c.PartitionID)
					require.NoError(c, err)
					rightID = sides[1].ID
				})
				prepare(c)
				status := c.FetchStatus()
				require.Contains(c, status.UnavailablePartitionIDs, c.PartitionID)
				require.Equal(c, []uint64{pb.SystemPartitionID, c.PartitionID, rightID}, status.ContradictedPartitionIDs)
				c.RecoverCluster()
				c.WaitForHealthyPartitions()
				require.NoError(c, c.FindMissingHistoryKey("after-restore"))
				require.Equal(c, virtualcluster.RecordCount+recoverytest.HistoryKeyCount, c.CountScannedRecords())
				require.NotEmpty(c, c.FetchStatus().Recoveries)
				c.requireQuarantinedHistoryKeys(c.VoterIDs[0], "before-restore")
				c.RequireNothingToRecover()
				c.StopNodes(c.VoterIDs...)
				c.StartNodes(c.VoterIDs...)
				c.WaitForHealthyPartitions()
				require.NoError(c, c.FindMissingHistoryKey("after-restore"))
			})
		})
	}
}

func TestContradictedMajorityKeepsItsWrites(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.contradictMajority(func() {}, func() {})
		c.requireStopAndRecovery()
	})
}

func TestContradictedMajorityIsRecoveredAfterItsLeaderIsLost(t *testing.T) {
	recoverytest.Run(t, 4, func(c *recoveryCluster) {
		c.contradictMajority(func() {}, func() {
			for _, value := range []string{"on", "off"} { // Each change raises the epoch.
				require.NoError(c, c.Admin.SetSetting(c.Context(), "read-only", value))
			}
		})
		c.StopNodes(c.VoterIDs[0])
		c.RecoverCluster()
		c.WaitForHealthyPartitions()
		require.NoError(c, c.FindMissingHistoryKey("after-restore"))
	})
}

func TestSplitInBothHistoriesIsRepaired(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.contradictMajority(c.SplitFirstPartition, c.SplitFirstPartition)
		time.Sleep(time.Minute)
		c.requireStopAndRecovery()
	})
}

func TestMajorityKeepsItsWritesIfTheReturningNodeIsDeclaredLost(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.contradictMajority(func() {}, func() { c.DeclareLoss(c.VoterIDs[0]) })
		c.WaitForHealthyPartitions()
		require.NoError(c, c.FindMissingHistoryKey("after-restore"))
	})
}
