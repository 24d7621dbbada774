package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

func TestTrustedDisksOfTheFirstReleaseServeBesideADownNode(t *testing.T) {
	t.Parallel()
	_, current := getBuilds(t)
	release := getRelease(t, firstReleaseCommit)
	cluster := startCluster(t, release)
	release.requireSuccess(t, cluster, "put", "key", "value")
	nodes := cluster.Nodes()
	killNodes(t, nodes...)
	for _, node := range nodes[:2] {
		node.ExtraArguments = []string{"--trust-disk"}
		startAfterReboot(t, node, current)
	}
	_, err := runCommand(current.newCommand(t, cluster, "get", "key", "--timeout", "10s"))
	knownissue.ExpectFailure(t, err)
	require.ErrorContains(t, err, "no progress")

	startNode(t, nodes[2], current)
	require.Contains(t, string(current.requireSuccess(t, cluster, "get", "key").stdout), "value")
}
