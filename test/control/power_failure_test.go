package control

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
)

// recoverWithoutLoss requires that the status advises a recovery without awaitedID that loses nothing, and runs that.
func (c *cluster) recoverWithoutLoss(awaitedID uint64) {
	c.t.Helper()
	c.waitForStatus("the replicas wait, and none is at risk", func(status *admin.Status) bool {
		return slices.Equal(status.AwaitedNodeIDs, []uint64{awaitedID}) && len(status.AtRiskPartitionIDs) == 0
	})
	require.Contains(c.t, c.run("cluster status"), "`telwick cluster recover` continues without them. It loses no acknowledged write")
	result := runJSON[admin.RecoveryResult](c, "cluster recover --yes")
	require.Equal(c.t, []uint64{awaitedID}, result.AbsentNodeIDs)
	require.NotEmpty(c.t, result.Intervals)
	for _, recovery := range c.getStatus().Recoveries {
		require.Equal(c.t, "present", recovery.Quorum)
	}
	c.requireService()
}

func TestRecoveryLosesNothingAfterAllMachinesRebootAndOneNeverReturns(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 200)
	checkpoint := c.scanToCheckpoint()
	c.kill(1, 2, 3, 4)
	c.startAfterReboot(2, 3, 4)
	c.recoverWithoutLoss(1)
	c.waitUntilHealthy(4)
	c.requireKeys()
	c.requireRollbacks(checkpoint)
}

func TestRecoveryEndsAWaitInAClusterOfThree(t *testing.T) {
	for name, stop := range map[string]func(*cluster, ...uint64){"power loss": (*cluster).kill, "clean stop": (*cluster).stopCleanly} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 200)
			stop(c, 1, 2, 3)
			c.startAfterReboot(2, 3)
			c.recoverWithoutLoss(1)
			log, err := os.ReadFile(c.getNode(2).LogPath)
			require.NoError(t, err)
			require.Contains(t, string(log), "no boot marker")

			c.kill(2, 3)
			c.start(2, 3)
			c.requireService()
			c.startAfterReboot(1)
			c.waitUntilHealthy(4)
			c.requireKeys()
		})
	}
}

// Three nodes are too few to record an outage, so the peer of a dead node has no evidence after a reboot.
func TestRebootBesideADeadNodeInAClusterOfThreeWaits(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 200)
	c.kill(1)
	c.waitForStatus("node 1 is down", func(status *admin.Status) bool { return status.Nodes[0].State == admin.StateDown })
	c.requireService()
	c.kill(2)
	c.startAfterReboot(2)
	c.requireFailure(3, "no progress", "get %s --timeout 2s", c.keys[0])
	c.recoverWithoutLoss(1)
}

func TestStatusNamesTheRiskOfAnOldDisk(t *testing.T) {
	for name, hasMarker := range map[string]bool{"a peer's stamp": false, "the boot marker": true} {
		t.Run(name, func(t *testing.T) {
			const restoredID = 2
			c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 100)
			c.pause(restoredID)
			oldDirectory := c.copyDataDirectory(restoredID)
			c.resume(restoredID)
			if !hasMarker {
				// The next process leaves its stamp on node 3, which it needs for a quorum.
				c.kill(1, restoredID)
				c.start(restoredID)
				c.requireService()
				c.start(1)
			}
			c.kill(3)
			c.putKeys("later", 100)
			c.kill(1, restoredID)
			if !hasMarker {
				require.NoError(t, os.RemoveAll(c.getNode(restoredID).GetRuntimeDirectory()))
			}
			c.getNode(restoredID).DataDirectory = oldDirectory
			c.start(3)
			// The second start finds a marker that matches, and must remember the evidence.
			for range 2 {
				c.kill(restoredID)
				c.start(restoredID)
				c.requireFailure(3, "no progress", "get %s --timeout 3s", c.keys[0])
			}
			c.waitForStatus("node 2 waits for node 1", func(status *admin.Status) bool {
				return slices.Equal(status.AwaitedNodeIDs, []uint64{1}) && len(status.AtRiskPartitionIDs) > status.PartitionCount
			})
			require.Contains(t, c.run("cluster status"), "continues without them. It can lose acknowledged writes")
			for _, interval := range runJSON[admin.RecoveryResult](c, "cluster recover --dry-run").Intervals {
				require.Equal(t, "lost", interval.Quorum)
			}
			c.start(1)
			c.requireKeys()
		})
	}
}
