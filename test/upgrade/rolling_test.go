package upgrade

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

func TestRollingUpgradeUnderLoadFailsNoCall(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: release.binary, NodeCount: 4, PartitionCount: 4})
	nodes, load := cluster.Nodes(), startWorkload(t, cluster, release, current)
	restartNode := func(index int, stop func(*localcluster.Node) error, next build) {
		t.Logf("restarting node %d with the %s build", index+1, next.name)
		node := nodes[index]
		testcluster.WaitUntil(t, "the node may stop", func() bool {
			return current.newCommand(t, cluster, "node", "ok-to-stop", strconv.Itoa(index+1)).Run() == nil
		})
		require.NoError(t, stop(node))
		node.Binary = next.binary
		require.NoError(t, node.Start(t.Context()))
		testcluster.WaitUntilReady(t, node)
		load.waitForProgress()
	}
	compareReplicas := func() {
		release.requireSuccess(t, cluster, "cluster", "check")
		current.requireSuccess(t, cluster, "cluster", "check")
	}
	terminate, kill := (*localcluster.Node).Terminate, (*localcluster.Node).Kill

	load.waitForProgress()
	restartNode(0, terminate, current)
	restartNode(1, terminate, current)
	restartNode(2, kill, release)
	restartNode(0, kill, current)
	restartNode(3, terminate, release)
	restartNode(1, terminate, current)
	compareReplicas()
	restartNode(2, terminate, current)
	restartNode(3, terminate, current)
	restartNode(0, kill, current)

	load.checkHistory()
	compareReplicas()
	testcluster.WaitUntil(t, "every partition has three replicas", func() bool {
		status, err := cluster.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.Len(t, status.Nodes, len(nodes), "every node keeps its identity")
		return status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount == 0
	})
	release.requireSuccess(t, cluster, "cluster", "status")
}
