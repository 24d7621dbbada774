package upgrade

import (
	"encoding/json"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/testcluster"
)

// startCluster uses only the commands of b, so the result has no Go client.
func startCluster(t *testing.T, b build) *testcluster.Cluster { return startClusterOfSize(t, b, 3, 2) }

func startClusterOfSize(t *testing.T, b build, nodeCount, partitionCount int) *testcluster.Cluster {
	cluster := testcluster.Start(t, localcluster.Config{Binary: b.binary, NodeCount: nodeCount, SkipInit: true})
	b.requireSuccess(t, cluster, "cluster", "init", "--partitions", strconv.Itoa(partitionCount))
	b.requireSuccess(t, cluster, "cluster", "set", "balancer", "off")
	return cluster
}

// upgradeAtOnce kills every node, and starts them all with next.
func upgradeAtOnce(t *testing.T, cluster *testcluster.Cluster, next build) {
	for _, node := range cluster.Nodes() {
		node.Binary = next.binary
	}
	cluster.RestartAll(t)
}

// startNode starts a stopped node with b, and waits until it serves.
func startNode(t *testing.T, node *localcluster.Node, b build) {
	t.Helper()
	node.Binary = b.binary
	require.NoError(t, node.Start(t.Context()))
	testcluster.WaitUntilReady(t, node)
}

func getStatus(t *testing.T, cluster *testcluster.Cluster, b build) (status admin.Status) {
	t.Helper()
	require.NoError(t, json.Unmarshal(b.requireSuccess(t, cluster, "cluster", "status", "--json").stdout, &status))
	return status
}

// waitForNewestLevel waits until the status shows the newest feature level, and every node has stored it.
func waitForNewestLevel(t *testing.T, cluster *testcluster.Cluster, current build) {
	t.Helper()
	testcluster.WaitUntil(t, "the status shows the feature level", func() bool { return getStatus(t, cluster, current).FeatureLevel == uint32(feature.Newest) })
	for _, node := range cluster.Nodes() {
		waitUntilLevelIsStored(t, node)
	}
}

func waitUntilLevelIsStored(t *testing.T, node *localcluster.Node) {
	t.Helper()
	testcluster.WaitUntil(t, "the node has stored the feature level", func() bool {
		metrics, err := testcluster.ReadMetrics(node)
		require.NoError(t, err)
		return metrics["telwick_feature_level"] == float64(feature.Newest)
	})
}
