package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/testcluster"
)

func TestRollingUpgradeAndRollbackUnderLoadFailNoCall(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 4, PartitionCount: 4})
	nodes, load := cluster.Nodes(), startWorkload(t, cluster, released, current)
	restartNode := func(index int, stop func(*localcluster.Node) error, next build) {
		t.Logf("restarting node %d with build %s", index+1, next.name)
		testcluster.WaitUntil(t, "the node may stop", func() bool {
			return current.newCommand(t, cluster, "node", "ok-to-stop", strconv.Itoa(index+1)).Run() == nil
		})
		require.NoError(t, stop(nodes[index]))
		startNode(t, nodes[index], next)
		load.waitForProgress()
	}
	compareReplicas := func() {
		released.requireSuccess(t, cluster, "cluster", "check")
		current.requireSuccess(t, cluster, "cluster", "check")
	}
	terminate, kill := (*localcluster.Node).Terminate, (*localcluster.Node).Kill

	load.waitForProgress()
	restartNode(0, terminate, current)
	restartNode(1, terminate, current)
	restartNode(2, kill, released)
	restartNode(0, kill, current)
	restartNode(3, terminate, released)
	restartNode(1, terminate, current)
	compareReplicas()
	restartNode(2, terminate, current)
	require.Contains(t, string(current.requireSuccess(t, cluster, "cluster", "status").stdout), "down or not upgraded: nodes 4")
	released.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "2")
	restartNode(3, terminate, current)
	restartNode(0, kill, current)
	restartNode(1, terminate, current)
	require.Contains(t, string(current.requireSuccess(t, cluster, "cluster", "status").stdout), "Feature level: 2 of 3; max-feature-level is 2")

	for index, stop := range []func(*localcluster.Node) error{terminate, kill, kill, terminate} {
		restartNode(index, stop, released)
	}
	compareReplicas()
	for index := range nodes {
		restartNode(index, terminate, current)
	}
	require.EqualValues(t, feature.Level2, getStatus(t, cluster, current).FeatureLevel, "the release's controller has kept the setting")

	current.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "auto")
	waitForNewestLevel(t, cluster, current)
	_, err := runCommand(current.newCommand(t, cluster, "cluster", "set", "max-feature-level", "2"))
	require.ErrorContains(t, err, "never falls")
	restartNode(0, kill, current)
	restartNode(1, func(node *localcluster.Node) error {
		require.NoError(t, node.Terminate())
		requireDataRefused(t, node, released)
		return nil
	}, current)

	load.checkHistory()
	compareReplicas()
	testcluster.WaitUntil(t, "every partition has three replicas", func() bool {
		status := getStatus(t, cluster, current)
		require.Len(t, status.Nodes, len(nodes), "every node keeps its identity")
		require.Empty(t, status.Recoveries)
		return status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount == 0
	})
	released.requireSuccess(t, cluster, "cluster", "status")
}

func TestRollbackOpensALogThatThisBuildHasTruncated(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 3, PartitionCount: 4})
	released.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "2")
	keys := testcluster.MakeKeys("key", 200)
	for index, next := range []build{current, released} {
		upgradeAtOnce(t, cluster, next)
		cluster.PutKeys(t, keys[100*index:][:100], func(int) []byte { return []byte("value") })
		paths, err := filepath.Glob(filepath.Join(cluster.Nodes()[0].DataDirectory, "v1", "log", "*.log"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		next.requireSuccess(t, cluster, "cluster", "set", "purge-after", "3s")
		testcluster.WaitUntil(t, "the log files with the puts are released", func() bool {
			return !slices.ContainsFunc(paths, func(path string) bool {
				_, err := os.Stat(path)
				return err == nil
			})
		})
	}
	upgradeAtOnce(t, cluster, current)
	require.Equal(t, len(keys), bytes.Count(current.requireSuccess(t, cluster, "scan").stdout, []byte("\n")))
	current.requireSuccess(t, cluster, "cluster", "check")
	status := getStatus(t, cluster, current)
	require.Len(t, status.Nodes, len(cluster.Nodes()), "every node keeps its identity")
	require.Empty(t, status.Recoveries)
}
