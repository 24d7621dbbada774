package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

// startClusterHeldAtLevel0 returns a cluster of release 0.3.0 that may still return to 0.2.0.
func startClusterHeldAtLevel0(t *testing.T, third build, nodeCount, partitionCount int) *testcluster.Cluster {
	cluster := startClusterOfSize(t, getRelease(t, release.Second), nodeCount, partitionCount)
	nodes := cluster.Nodes()
	killNodes(t, nodes...)
	for _, node := range nodes[1:] {
		node.Binary = third.binary
		require.NoError(t, node.Start(t.Context()))
	}
	third.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "0")
	startNode(t, nodes[0], third)
	return cluster
}

func TestRollingUpgradeBelowLevel2IsRefusedAndAStoppedClusterOpens(t *testing.T) {
	t.Parallel()
	last, current := getBuilds(t)
	second, third := getRelease(t, release.Second), getRelease(t, release.Third)
	for name, test := range map[string]struct {
		// oldest must still open the data after the refusal.
		released, oldest build
		level            feature.Level
		isHeld           bool
	}{
		"0.2.0":            {second, second, 0, false},
		"0.3.0 at level 0": {third, second, 0, true},
		"0.3.0":            {third, third, feature.Level1, false},
		"0.4.0 at level 1": {last, third, feature.Level1, true},
	} {
		t.Run(name, func(t *testing.T) {
			const refusal = "a rolling upgrade needs release 0.4.0 at feature level 2"
			t.Parallel()
			var cluster *testcluster.Cluster
			switch {
			case !test.isHeld:
				cluster = startCluster(t, test.released)
			case test.released == third:
				cluster = startClusterHeldAtLevel0(t, third, 3, 2)
			default:
				cluster = startCluster(t, third)
				third.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "1")
				upgradeAtOnce(t, cluster, last)
			}
			if test.released == second {
				for _, arguments := range [][]string{{"put", "key", "refused"}, {"cluster", "status"}} {
					_, err := runCommand(current.newCommand(t, cluster, arguments...))
					require.ErrorContains(t, err, "exit status 2")
					require.ErrorContains(t, err, "upgrade the nodes first")
				}
			}
			test.released.requireSuccess(t, cluster, "put", "key", "value")
			node := cluster.Nodes()[0]
			require.NoError(t, node.Terminate())
			node.Binary = current.binary
			_ = node.Start(t.Context()) // The node may listen before it exits.
			testcluster.WaitUntil(t, "the node exits", func() bool { return node.PID() == 0 })
			require.Contains(t, node.ReadLogTail(), refusal)
			startNode(t, node, test.oldest)
			requireJoinRefused(t, cluster, current, test.released, refusal)
			require.EqualValues(t, test.level, getStatus(t, cluster, test.released).FeatureLevel)

			upgradeAtOnce(t, cluster, current)
			require.Equal(t, "value", string(current.requireSuccess(t, cluster, "get", "key").stdout))
			if test.isHeld {
				testcluster.WaitUntil(t, "the level is 2", func() bool { return getStatus(t, cluster, current).FeatureLevel == uint32(feature.Level2) })
				current.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "auto")
			}
			waitForNewestLevel(t, cluster, current)
			current.requireSuccess(t, cluster, "cluster", "check")
		})
	}
}

func TestInitBesideAnEmptyNodeOfTheThirdReleaseIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, SkipInit: true})
	node := cluster.Nodes()[1]
	require.NoError(t, node.Terminate())
	node.Binary = release.Third.GetBinary(t)
	require.NoError(t, node.Start(t.Context()))
	_, err := runCommand(getCurrentBuild(t).newCommand(t, cluster, "cluster", "init", "--partitions", "1"))
	require.ErrorContains(t, err, "another initial member only level 1")
}
