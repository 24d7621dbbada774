package control

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/protocol/pb"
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
		assert.Equal(t, "replaced", status.Nodes[nodeID-1].Membership)
		assert.Equal(t, c.getNode(nodeID).Address, status.Nodes[nodeID+2].Address)
	}
	c.requireKeys()
	c.run("cluster check")
}

func TestRecoverRebuildsEveryPartitionFromOneSurvivor(t *testing.T) {
	startTime := time.Now()
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 2}, 500)
	c.run("cluster check") // The survivor then has every write.
	partitions := c.getStatus().Partitions
	c.kill(1, 2)
	c.run("node declare-lost 1 --force")
	c.requireFailure(1, "needs no recovery", "partition recover %d --yes", partitions[0].ID)
	c.startWithEmptyDisk(1)
	c.startWithEmptyDisk(2)
	c.requireFailure(1, "needs no recovery", "partition recover %d --yes", partitions[0].ID)
	c.run("node declare-lost 2 --force")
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
	expectedKinds := []loss.RecoveryKind{loss.KindForcedLoss, loss.KindForcedLoss, loss.KindPartition, loss.KindPartition, loss.KindSystemPartition}
	assert.ElementsMatch(t, expectedKinds, listRecoveryKinds(c.getStatus()))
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
		c.run("node declare-lost %d --force", nodeID)
	}
	assert.Equal(t, whole.End, runJSON[admin.Recovery](c, "partition recover %d --yes", whole.ID).End)
	c.requireKeys()
}
