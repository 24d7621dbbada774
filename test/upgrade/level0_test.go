package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

const level0Refusal = "a rolling upgrade needs release 0.3.0 at feature level 1"

// startClusterHeldAtLevel0 returns a cluster of release 0.3.0 that may still return to 0.2.0.
func startClusterHeldAtLevel0(t *testing.T, last build, nodeCount, partitionCount int) *testcluster.Cluster {
	cluster := startClusterOfSize(t, getRelease(t, release.Second), nodeCount, partitionCount)
	nodes := cluster.Nodes()
	killNodes(t, nodes...)
	for _, node := range nodes[1:] {
		node.Binary = last.binary
		require.NoError(t, node.Start(t.Context()))
	}
	last.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "0")
	startNode(t, nodes[0], last)
	return cluster
}

func TestRollingUpgradeAtLevel0IsRefusedAndAStoppedClusterOpens(t *testing.T) {
	t.Parallel()
	last, current := getBuilds(t)
	second := getRelease(t, release.Second)
	for _, released := range []build{second, last} {
		t.Run(released.name, func(t *testing.T) {
			t.Parallel()
			var cluster *testcluster.Cluster
			if released == last {
				cluster = startClusterHeldAtLevel0(t, last, 3, 2)
			} else {
				cluster = startCluster(t, second)
				for _, arguments := range [][]string{{"put", "key", "refused"}, {"cluster", "status"}} {
					_, err := runCommand(current.newCommand(t, cluster, arguments...))
					require.ErrorContains(t, err, "exit status 2")
					require.ErrorContains(t, err, "upgrade the nodes first")
				}
			}
			released.requireSuccess(t, cluster, "put", "key", "value")
			node := cluster.Nodes()[0]
			require.NoError(t, node.Terminate())
			node.Binary = current.binary
			_ = node.Start(t.Context()) // The node may listen before it exits.
			testcluster.WaitUntil(t, "the node exits", func() bool { return node.PID() == 0 })
			require.Contains(t, node.ReadLogTail(), level0Refusal)
			startNode(t, node, second)
			requireJoinRefused(t, cluster, current, released, level0Refusal)
			require.Zero(t, getStatus(t, cluster, released).FeatureLevel)

			upgradeAtOnce(t, cluster, current)
			require.Equal(t, "value", string(current.requireSuccess(t, cluster, "get", "key").stdout))
			if released == last {
				testcluster.WaitUntil(t, "the level is 1", func() bool { return getStatus(t, cluster, current).FeatureLevel == uint32(feature.Level1) })
				current.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "auto")
			}
			waitForNewestLevel(t, cluster, current)
			current.requireSuccess(t, cluster, "cluster", "check")
		})
	}
}
