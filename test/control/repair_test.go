package control

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/testcluster"
)

func TestReplicasOfADeadControllerAreReplaced(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 1000)
	c.run("cluster set dead-after 1s")
	nodeID := c.getStatus().SystemPartition.Leader
	c.kill(nodeID)
	status := c.getStatus()
	assert.Equal(t, admin.StateDown, status.Nodes[nodeID-1].State)
	assert.Equal(t, 6, status.UnderReplicatedPartitionCount)

	status = c.waitUntilHealthy(4)
	assert.Zero(t, status.Nodes[nodeID-1].ReplicaCount)
	c.requireKeys()

	// It keeps its identity, and deletes the replicas that were replaced.
	c.start(nodeID)
	c.waitForStatus("the node is up and empty", func(status *admin.Status) bool {
		node := status.Nodes[nodeID-1]
		return node.State == admin.StateUp && node.Size == 0 && node.RecoveringReplicaCount == 0
	})
	c.run("cluster check")
}

func TestEachOfThreeNodesInTurnStartsWithAnEmptyDisk(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 1000)
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		c.kill(nodeID)
		c.startWithEmptyDisk(nodeID)
		status := c.waitUntilHealthy(3 + int(nodeID))
		assert.Equal(t, "lost", status.Nodes[nodeID-1].Membership)
		assert.Equal(t, c.getNode(nodeID).Address, status.Nodes[nodeID+2].Address)
	}
	c.requireKeys()
	c.run("cluster check")
}

// fenceWithoutNode3 leaves node 2 waiting for node 3, so that no partition has a quorum.
func fenceWithoutNode3(c *cluster) {
	c.kill(3, 2)
	c.start(2)
	c.waitForStatus("node 2 waits for node 3", func(status *admin.Status) bool {
		return assert.ObjectsAreEqual([]uint64{3}, status.AwaitedNodeIDs) && status.UnavailablePartitionCount == status.PartitionCount && !status.SystemPartition.IsAvailable
	})
	assert.Contains(c.t, c.run("cluster status"), "wait for nodes 3")
}

func TestEmptyDiskReleasesAFencedSystemPartition(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	fenceWithoutNode3(c)
	c.startWithEmptyDisk(3)
	assert.Equal(t, []string{"up", "up", "removed", "up"}, listStates(c.waitUntilHealthy(4)))
	c.requireKeys()
}

func TestDeclareLostWorksWithoutAQuorumAndIsFinal(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	fenceWithoutNode3(c)
	// Node 2 misses the announcement, and node 1 must remember it across a restart.
	c.kill(2)
	c.run("node declare-lost 3")
	c.kill(1)
	c.start(1, 2)
	c.putKeys("later", 100)

	c.start(3)
	assert.Equal(t, []string{"up", "up", "removed", "up"}, listStates(c.waitUntilHealthy(4)))
	setAside, err := filepath.Glob(filepath.Join(c.getNode(3).DataDirectory, "set-aside-*"))
	require.NoError(t, err)
	assert.Len(t, setAside, 1)
	c.requireKeys()
}

func TestPausedNodeThatWasDeclaredLostRejoinsAsANewNode(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	nodeID := c.getStatus().SystemPartition.Leader
	require.NoError(t, c.getNode(nodeID).Pause())
	c.run("node declare-lost %d", nodeID)
	c.putKeys("later", 100)
	require.NoError(t, c.getNode(nodeID).Resume())
	assert.Equal(t, admin.StateRemoved, c.waitUntilHealthy(4).Nodes[nodeID-1].State)
	c.requireKeys()
}

func TestRecoverRebuildsEveryPartitionFromOneSurvivor(t *testing.T) {
	startTime := time.Now()
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 2}, 500)
	c.run("cluster check") // The survivor then has every write.
	partitions := c.getStatus().Partitions
	c.kill(1, 2)
	c.run("node declare-lost 1")
	c.requireFailure(1, "needs no recovery", "partition recover %d --yes", partitions[0].ID)
	c.startWithEmptyDisk(1)
	c.startWithEmptyDisk(2)
	c.waitForStatus("both nodes are lost", func(status *admin.Status) bool { return status.Nodes[1].Membership == "lost" })
	c.requireFailure(2, "was not confirmed", "partition recover %d", partitions[0].ID)
	assert.Equal(t, 2, c.getStatus().UnavailablePartitionCount)

	recovery := runJSON[admin.Recovery](c, "partition recover %d --yes", partitions[0].ID)
	assert.Equal(t, uint64(3), recovery.SurvivorNodeID)
	assert.Equal(t, partitions[0].End, recovery.End)
	assert.WithinRange(t, recovery.LastWriteTime, startTime, time.Now())
	result := runCommand(t, c.Cluster.Cluster, strconv.FormatUint(partitions[1].ID, 10)+"\n", "partition recover %d", partitions[1].ID)
	require.Zero(t, result.exitCode, result.stderr)
	assert.Contains(t, result.stdout, partitions[1].Start.Token())
	c.requireKeys()

	c.run("partition recover %d --yes", pb.SystemPartitionID)
	assert.Equal(t, []string{"removed", "removed", "up", "up", "up"}, listStates(c.waitUntilHealthy(5)))
	c.putKeys("later", 100)
	c.requireKeys()
	c.run("cluster check")
}

func TestRecoverOnSurvivorThatMissedASplitReportsBothSides(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 1}, 500)
	c.run("cluster check") // The survivor then has every write.
	whole := c.getStatus().Partitions[0]
	survivorID, lostIDs := whole.Replicas[0], whole.Replicas[1:]
	c.kill(survivorID)
	c.run("partition split %d", whole.ID)
	c.kill(lostIDs...)
	c.start(survivorID)
	for _, nodeID := range lostIDs {
		c.run("node declare-lost %d", nodeID)
	}
	assert.Equal(t, whole.End, runJSON[admin.Recovery](c, "partition recover %d --yes", whole.ID).End)
	c.requireKeys()
}

func TestCopyOfARunningNodeRefusesToStart(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 1}, 10)
	original, duplicate := c.getNode(1), c.getNode(4)
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	c.kill(1)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(original.DataDirectory)))
	c.start(1)
	testcluster.WaitUntilReady(t, original)

	c.kill(4)
	duplicate.DataDirectory = copyDirectory
	_ = duplicate.Start(t.Context()) // It can answer /healthz before it exits.
	require.ErrorContains(t, duplicate.WaitUntilReady(t.Context()), "is a copy of the data of node 1")
	assert.Equal(t, []string{"up", "up", "up", "down"}, listStates(c.getStatus()))
	c.requireKeys()
}

func TestNodesRestartAtNewAddresses(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	// Without a quorum, nodes 2 and 3 can find each other only through node 1.
	c.kill(1, 2, 3)
	for _, node := range c.Nodes()[1:] {
		var err error
		node.Address, err = localcluster.FindFreeAddress()
		require.NoError(t, err)
	}
	c.start(2, 3, 1)
	c.run("cluster set dead-after 1h")
	for _, node := range c.waitUntilHealthy(3).Nodes {
		assert.Equal(t, c.getNode(node.ID).Address, node.Address)
	}
	c.kill(1)
	c.requireKeys()
}
