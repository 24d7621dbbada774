package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/test/testcluster"
)

func findProblem(status *admin.Status, kind health.Kind, nodeID uint64) *health.Problem {
	for _, problem := range status.Problems {
		if problem.Kind == kind && problem.NodeID == nodeID {
			return &problem
		}
	}
	return nil
}

// startStalledDecommission leaves node 1 draining, and node 4, which it needs, killed.
func startStalledDecommission(t *testing.T) *cluster {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 500)
	c.kill(4) // The controller takes seconds to notice, and so accepts the decommission.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, c.Admin.Decommission(ctx, 1, func(int) { cancel() }), context.Canceled)
	return c
}

func TestDecommissionThatCannotFinishDoesNotBlockRepair(t *testing.T) {
	c := startStalledDecommission(t)
	c.requireFailure(3, "only 2 others are up", "node decommission 1 --timeout 4s")
	c.run("node declare-lost 4")
	status := c.waitUntilHealthy(4)
	assert.Equal(t, []string{"draining", "up", "up", "removed"}, listStates(status))
	assert.NotNil(t, findProblem(status, health.KindDecommissionBlocked, 1))
	assert.Contains(t, c.run("cluster status"), "telwick node recommission 1")
	c.requireFailure(3, "telwick node recommission 1", "node decommission 1 --timeout 1h")

	c.requireFailure(1, "was declared lost", "node recommission 4")
	c.requireFailure(1, "does not exist", "node recommission 9")
	c.run("node recommission 1")
	status = c.getStatus()
	assert.Equal(t, []string{"up", "up", "up", "removed"}, listStates(status))
	assert.Nil(t, findProblem(status, health.KindDecommissionBlocked, 1))
	c.requireKeys()
}

func TestRecommissionEndsAWaitingDecommission(t *testing.T) {
	c := startStalledDecommission(t)
	recommission := sync.OnceFunc(func() { c.run("node recommission 1") })
	require.ErrorContains(t, c.Admin.Decommission(t.Context(), 1, func(int) { recommission() }), "was cancelled")
}

func TestRecommissionRefillsANodeWhoseDecommissionHasFinished(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 8}, 500)
	c.run("node decommission 4")
	c.run("node recommission 4")
	c.run("node decommission 1")
	status := c.waitUntilHealthy(4)
	assert.Equal(t, []string{"removed", "up", "up", "up"}, listStates(status))
	assert.Equal(t, 8, status.Nodes[3].ReplicaCount)
	c.requireKeys()
}

func TestOKToStopNamesThePartitionsThatWouldLoseTheirQuorum(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 6, PartitionCount: 12, Zones: []string{"a", "b", "c"}}, 500)
	status := c.waitUntilHealthy(6)
	assert.NotEmpty(t, status.Nodes[0].Version)
	c.run("node ok-to-stop 1 4")
	c.requireFailure(1, "does not exist", "node ok-to-stop 1 9")
	c.requireFailure(2, "not a positive integer", "node ok-to-stop 1 x")

	first, second := status.Partitions[0].Replicas[0], status.Partitions[0].Replicas[1]
	requireRefusal := func(nodeIDs string) {
		result := runCommand(t, c.Cluster.Cluster, "node ok-to-stop %s", nodeIDs)
		require.Equal(t, 1, result.exitCode, result.stderr)
		for _, partition := range status.Partitions {
			expected := slices.Contains(partition.Replicas, first) && slices.Contains(partition.Replicas, second)
			assert.Equal(t, expected, strings.Contains(result.stdout, fmt.Sprintf("partition %d:", partition.ID)), "partition %d in %s", partition.ID, result.stdout)
		}
	}
	requireRefusal(fmt.Sprint(first, second))
	c.kill(first)
	c.putKeys("later", 100)
	assert.NotNil(t, findProblem(c.getStatus(), health.KindDown, first))
	requireRefusal(fmt.Sprint(second))
	c.run("node ok-to-stop %d", first)

	c.start(first)
	testcluster.WaitUntil(t, "the second node can stop", func() bool {
		return runCommand(t, c.Cluster.Cluster, "node ok-to-stop %d", second).exitCode == 0
	})
	c.kill(second)
	c.putKeys("last", 100)
	c.requireKeys()
}
