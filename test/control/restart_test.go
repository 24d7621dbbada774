package control

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
)

// stopCleanly sends SIGTERM to all of nodeIDs at once.
func (c *cluster) stopCleanly(nodeIDs ...uint64) {
	c.t.Helper()
	var stops errgroup.Group
	for _, nodeID := range nodeIDs {
		stops.Go(func() error { return c.getNode(nodeID).Terminate() })
	}
	require.NoError(c.t, stops.Wait())
}

func (c *cluster) startAfterReboot(nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, os.RemoveAll(c.getNode(nodeID).GetRuntimeDirectory()))
	}
	c.start(nodeIDs...)
}

// requireRepairWithoutRecovery requires that the cluster serves, and replaces its dead node by itself.
func (c *cluster) requireRepairWithoutRecovery() {
	c.t.Helper()
	c.putKeys("last", 100)
	c.run("cluster set dead-after 5s")
	require.Empty(c.t, c.waitUntilHealthy(len(c.Nodes())).Recoveries)
	c.requireKeys()
}

func TestPeersOfADeadNodeRestart(t *testing.T) {
	const deadID = 1
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 200)
	c.kill(deadID)
	for nodeID, stop := range map[uint64]func(...uint64){2: c.kill, 3: c.stopCleanly} {
		c.waitForExclusions(nodeID, deadID)
		for _, start := range []func(...uint64){c.start, c.startAfterReboot} {
			stop(nodeID)
			start(nodeID)
			c.putKeys(fmt.Sprint("after", len(c.keys)), 100)
		}
	}
	c.requireRepairWithoutRecovery()
}

func TestPeerRestartsBesideANodeThatReturnsWithAnEmptyDisk(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	c.kill(3, 2)
	c.start(2)
	c.startWithEmptyDisk(3)
	status := c.waitForStatus("node 3 is rebuilt and removed", func(status *admin.Status) bool {
		return isHealthy(status) && slices.Equal(listStates(status), []string{"up", "up", "removed", "up"})
	})
	require.Empty(t, status.Recoveries)
	c.requireKeys()
}

func TestAllNodesCrashAndOneNeverReturns(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 200)
	c.kill(1, 2, 3, 4)
	c.start(2, 3, 4)
	c.requireRepairWithoutRecovery()
}

func TestAllNodesShutDownAndOneNeverReturns(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 200)
	c.stopCleanly(1, 2, 3, 4)
	c.start(2, 3, 4)
	c.requireRepairWithoutRecovery()
}

// To nodes 3 and 4, this equals a restart of node 2 that commits with node 1 alone and is then restored.
func TestRebootWaitsForANodeThatDiedDuringIt(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 200)
	c.stopCleanly(2)
	c.kill(1)
	c.startAfterReboot(2)
	c.waitForStatus("node 2 waits for node 1", func(status *admin.Status) bool { return slices.Equal(status.AwaitedNodeIDs, []uint64{1}) })
	c.start(1)
	c.requireKeys()
}

func TestPowerLossOfAllNodesWaitsForTheLast(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 2}, 200)
	c.kill(1, 2, 3)
	c.startAfterReboot(2, 3)
	c.waitForStatus("the survivors wait for node 1", func(status *admin.Status) bool { return slices.Equal(status.AwaitedNodeIDs, []uint64{1}) })
	c.requireFailure(3, "no progress", "get %s --timeout 2s", c.keys[0])
	require.Contains(t, c.run("cluster status"), "cluster recover")
	c.startAfterReboot(1)
	c.requireKeys()
}

func TestOldDiskAndOutdatedReplicaServeNothing(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 5, PartitionCount: 1}, 50)
	partition := runJSON[[]admin.Partition](c, "partition list")[0]
	outdatedID, lostID, restoredID := partition.Replicas[0], partition.Replicas[1], partition.Replicas[2]
	firstNewID := findOtherNodeID(partition.Replicas...)
	secondNewID := findOtherNodeID(outdatedID, lostID, restoredID, firstNewID)
	c.kill(restoredID)
	oldDirectory := c.copyDataDirectory(restoredID)
	c.start(restoredID)
	c.waitUntilHealthy(5)

	c.kill(outdatedID)
	c.run("partition move %d --from %d --to %d", partition.ID, outdatedID, firstNewID)
	c.run("partition move %d --from %d --to %d", partition.ID, lostID, secondNewID)
	c.kill(lostID)
	c.run("node declare-lost %d", lostID)
	c.putKeys("later", 50)

	c.kill(restoredID, firstNewID, secondNewID)
	c.restartOnDirectory(restoredID, oldDirectory)
	c.start(outdatedID)
	c.startWithEmptyDisk(lostID)
	c.requireFailure(3, "no progress", "get %s --timeout 3s", c.keys[0])
	c.start(firstNewID, secondNewID)
	c.requireKeys()
}
