package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/position"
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
	c.startWithEmptyDisk(1)
	c.startWithEmptyDisk(2)
	c.requireFailure(2, "--yes", "cluster recover --new-cluster-id")
	c.requireFailure(2, "--new-cluster-id", "cluster recover --yes")
	preview := runJSON[admin.RecoveryResult](c, "cluster recover --dry-run")
	assert.Equal(t, []uint64{1, 2}, preview.AbsentNodeIDs)
	assert.Len(t, preview.Intervals, 2)
	assert.Equal(t, 2, c.getStatus().UnavailablePartitionCount)

	result := c.recoverAsNewCluster()
	require.Len(t, result.Intervals, 2)
	for index, interval := range result.Intervals {
		assert.Equal(t, partitions[index].End, interval.End)
		assert.Equal(t, "lost", interval.Quorum)
		assert.WithinRange(t, interval.LastWriteTime, startTime, time.Now())
	}
	c.requireKeys()

	c.kill(1, 2)
	c.start(1, 2) // They now have the new cluster's name.
	assert.Equal(t, []string{"removed", "removed", "up", "up", "up"}, listStates(c.waitUntilHealthy(5)))
	assert.ElementsMatch(t, []loss.RecoveryKind{loss.KindPartition, loss.KindSystemPartition}, listRecoveryKinds(c.getStatus()))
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
	intervals := c.recoverAsNewCluster().Intervals
	assert.Equal(t, []position.Position{whole.Start, whole.End}, []position.Position{intervals[0].Start, intervals[len(intervals)-1].End})
	c.requireKeys()
}
