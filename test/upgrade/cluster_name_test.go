package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func TestClusterOfTheReleaseHasItsIDAsItsName(t *testing.T) {
	t.Parallel()
	released, current := getRelease(t, release.Third), getCurrentBuild(t)
	cluster := startCluster(t, released)
	upgradeAtOnce(t, cluster, current)
	status, node := getStatus(t, cluster, current), cluster.Nodes()[2]
	require.Equal(t, status.ClusterID, status.ClusterName)
	node.ExtraArguments = []string{"--cluster-name", "other"}
	require.NoError(t, node.Terminate())
	node.Binary, node.DataDirectory = current.binary, t.TempDir()
	require.NoError(t, node.Start(t.Context()))
	waitForLogText(t, node, "whose name is not --cluster-name")
	require.NoError(t, node.Terminate())
	node.ExtraArguments = []string{"--cluster-name", status.ClusterID}
	startNode(t, node, current)
	require.Len(t, getStatus(t, cluster, current).Nodes, 4)
}

func TestInitOfTheReleaseTakesTheNameFromTheNodes(t *testing.T) {
	t.Parallel()
	released, current := getRelease(t, release.Third), getCurrentBuild(t)
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, SkipInit: true, ExtraArguments: []string{"--cluster-name", "photos"}})
	restartWithName := func(name string) {
		node := cluster.Nodes()[2]
		require.NoError(t, node.Terminate())
		node.ExtraArguments = []string{"--cluster-name", name}
		require.NoError(t, node.Start(t.Context()))
	}
	restartWithName("other")
	_, err := runCommand(released.newCommand(t, cluster, "cluster", "init"))
	require.ErrorContains(t, err, "need one --cluster-name")
	restartWithName("photos")
	released.requireSuccess(t, cluster, "cluster", "init", "--partitions", "1")
	require.Equal(t, "photos", getStatus(t, cluster, current).ClusterName)
}
