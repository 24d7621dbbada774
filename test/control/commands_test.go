package control

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
)

func TestSettingsAreValidatedAndSurviveARestart(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 1}, 500)
	assert.Equal(t, "5m\n", c.run("cluster get dead-after"))
	c.requireFailure(2, `unknown setting "dead_after"`, "cluster set dead_after 1m")
	c.requireFailure(2, `unknown setting "size"`, "cluster get size")
	c.requireFailure(2, "such as 64MiB", "cluster set split-size large")

	c.run("cluster set split-size 200KiB")
	for _, endpoint := range c.Endpoints() {
		assert.Regexp(t, `split-size +200KiB`, c.run("cluster get --endpoints %s", endpoint))
	}
	c.waitForStatus("the partition splits by size", func(status *admin.Status) bool { return status.PartitionCount > 1 })
	c.RestartAll(t)
	assert.Subset(t, runJSON[map[string]string](c, "cluster get"), map[string]string{"split-size": "200KiB", "balancer": "off"})
	c.requireKeys()
}

func TestSplitAndMoveAppearAtOnceOnEveryNode(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 2}, 2000)
	original := runJSON[admin.Partition](c, "partition locate %s", c.keys[0])
	halves := runJSON[[]admin.Partition](c, "partition split %d", original.ID)
	require.Len(t, halves, 2)
	assert.Equal(t, []position.Position{original.Start, halves[0].End, original.End}, []position.Position{halves[0].Start, halves[1].Start, halves[1].End})
	leftCount, err := strconv.Atoi(strings.TrimSpace(c.run("scan --count --token %s --end %s", halves[0].Start.Token(), halves[0].End.Token())))
	require.NoError(t, err)
	assert.InDelta(t, len(c.keys)/4, leftCount, float64(len(c.keys)/10))

	right := halves[1]
	toNodeID := findOtherNodeID(right.Replicas...)
	moved := runJSON[admin.Partition](c, "partition move %d --from %d --to %d", right.ID, right.Leader, toNodeID)
	assert.Contains(t, moved.Replicas, toNodeID)
	assert.NotContains(t, moved.Replicas, right.Leader)
	c.run("partition transfer-leader %d --to %d", right.ID, toNodeID)
	for _, endpoint := range c.Endpoints() {
		partitions := runJSON[[]admin.Partition](c, "partition list --endpoints %s", endpoint)
		require.Len(t, partitions, 3)
		assert.Equal(t, moved.Replicas, partitions[1].Replicas)
		assert.Equal(t, toNodeID, partitions[1].Leader)
		assert.Equal(t, right.ID, runJSON[admin.Partition](c, "partition locate %s --endpoints %s", c.keys[leftCount], endpoint).ID)
	}
	assert.Contains(t, c.run("partition list"), right.Start.Token())
	assert.Contains(t, c.run("cluster status"), "Partitions: 3 (0 unavailable, 0 under-replicated, 0 moving)")
	assert.Contains(t, c.run("cluster check"), "checked 4 partitions with 2000 records: 0 differ, 0 incomplete")
	c.requireKeys()
}

func TestImpossibleRequestsGetClearErrors(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 1}, 10)
	p := c.LocatePartition(t, "key")
	freeNodeID := findOtherNodeID(p.Replicas...)
	c.requireFailure(2, "not a positive integer", "partition split two")
	c.requireFailure(1, "partition 77 does not exist", "partition split 77")
	c.requireFailure(2, "system partition", "partition split 1")
	c.requireFailure(2, `"to" not set`, "partition move %d --from 1", p.ID)
	c.requireFailure(2, "both node 1", "partition move %d --from 1 --to 1", p.ID)
	c.requireFailure(1, "node 9 does not exist", "partition move %d --from 1 --to 9", p.ID)
	c.requireFailure(1, "has no replica on node", "partition move %d --from %d --to %d", p.ID, freeNodeID, p.Replicas[0])
	c.requireFailure(1, "already has a replica on node", "partition move %d --from %d --to %d", p.ID, p.Replicas[1], p.Replicas[0])
	c.requireFailure(1, "has no replica on node", "partition transfer-leader %d --to %d", p.ID, freeNodeID)
	c.requireFailure(1, "node 9 does not exist", "node decommission 9")
	c.requireFailure(2, "node 9 does not exist", "node declare-lost 9")
	c.requireFailure(2, "node 2 answers", "node declare-lost 2")
	c.requireFailure(2, "cluster recover", "node declare-lost 2 --force")
	c.requireFailure(2, "cluster recover", "partition recover %d --yes", p.ID)
	c.requireFailure(2, "cluster recover", "server --data-dir %s --trust-disk", t.TempDir())
	c.requireFailure(1, "every partition serves", "cluster recover --yes")

	c.kill(freeNodeID)
	c.requireFailure(3, "does not answer", "partition move %d --from %d --to %d --timeout 2s", p.ID, p.Replicas[0], freeNodeID)
	assert.Equal(t, p.Epoch, c.LocatePartition(t, "key").Epoch)
	c.kill(p.Replicas[0])
	c.requireFailure(3, "not fully compared", "cluster check --timeout 1s")
}

func TestDecommissionDrainsTheController(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 1000)
	nodeID := c.getStatus().SystemPartition.Leader
	c.run("node decommission %d", nodeID)
	status := c.getStatus()
	assert.Equal(t, admin.StateRemoved, status.Nodes[nodeID-1].State)
	assert.Zero(t, status.Nodes[nodeID-1].ReplicaCount)
	assert.NotContains(t, status.SystemPartition.Replicas, nodeID)

	c.run("node decommission %d", nodeID)
	c.requireFailure(1, "add a node first", "node decommission %d", findOtherNodeID(nodeID))
	c.requireFailure(1, "accepts no replicas", "partition move 2 --from %d --to %d", findOtherNodeID(nodeID), nodeID)
	c.kill(nodeID)
	c.waitUntilHealthy(4)
	c.requireKeys()
}

func TestConcurrentCommandsOnOnePartitionAllFinish(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 5, PartitionCount: 1}, 2000)
	p := c.LocatePartition(t, "key")
	first := findOtherNodeID(p.Replicas...)
	targets := []uint64{first, findOtherNodeID(append([]uint64{first}, p.Replicas...)...)}
	var calls sync.WaitGroup
	for i, toNodeID := range targets {
		calls.Go(func() {
			_, err := c.Admin.MovePartition(t.Context(), p.ID, p.Replicas[i], toNodeID)
			assert.NoError(t, err)
		})
	}
	_, err := c.Admin.SplitPartition(t.Context(), p.ID)
	assert.NoError(t, err)
	calls.Wait()
	partitions := runJSON[[]admin.Partition](c, "partition list")
	assert.Len(t, partitions, 2)
	assert.ElementsMatch(t, append(targets, p.Replicas[2]), partitions[0].Replicas)
	c.requireKeys()
}

func TestDataIsServedWhileTheSystemPartitionIsUnavailable(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 7, PartitionCount: 2}, 1000)
	status := c.getStatus()
	stoppedNodeIDs := status.SystemPartition.Replicas[:3]
	for _, p := range status.Partitions {
		for _, nodeID := range stoppedNodeIDs {
			if slices.Contains(p.Replicas, nodeID) {
				p = runJSON[admin.Partition](c, "partition move %d --from %d --to %d", p.ID, nodeID, findOtherNodeID(slices.Concat(stoppedNodeIDs, p.Replicas)...))
			}
		}
	}
	c.kill(stoppedNodeIDs[:2]...)
	require.NoError(t, c.getNode(stoppedNodeIDs[2]).Pause())
	c.requireFailure(3, "no progress for 1s", "cluster set dead-after 1h --timeout 1s")
	liveEndpoint := c.getNode(findOtherNodeID(stoppedNodeIDs...)).Address
	unconfirmed := runCommand(t, c.Cluster.Cluster, "cluster get dead-after --endpoints %s", liveEndpoint)
	assert.Equal(t, commandResult{0, "5m\n", "warning: the controller has not confirmed these values, so they may lack recent changes\n"}, unconfirmed)

	// The directory never learns of the split, the move or the restart.
	p := runJSON[[]admin.Partition](c, "partition split %d", status.Partitions[0].ID)[1]
	c.run("partition move %d --from %d --to %d", p.ID, p.Leader, findOtherNodeID(slices.Concat(stoppedNodeIDs, p.Replicas)...))
	c.kill(p.Leader)
	c.start(p.Leader)
	c.putKeys("later", 200)
	for nodeID := uint64(1); nodeID <= 7; nodeID++ {
		if !slices.Contains(stoppedNodeIDs, nodeID) {
			endpoint := c.getNode(nodeID).Address
			require.NoError(t, c.scanKeys(c.NewClient(t, client.Config{Endpoints: []string{endpoint}})))
			assert.Equal(t, strings.Repeat(c.keys[0], valueRepeatCount), c.run("get %s --endpoints %s", c.keys[0], endpoint))
		}
	}
	status = c.getStatus()
	assert.False(t, status.SystemPartition.IsAvailable)
	assert.Equal(t, 3, status.PartitionCount)
	assert.Zero(t, status.UnavailablePartitionCount)

	require.NoError(t, c.getNode(stoppedNodeIDs[2]).Resume())
	c.start(stoppedNodeIDs[:2]...)
	c.run("cluster set dead-after 1h")
	assert.Equal(t, commandResult{stdout: "1h\n"}, runCommand(t, c.Cluster.Cluster, "cluster get dead-after --endpoints %s", liveEndpoint))
	c.waitUntilHealthy(7)
}
