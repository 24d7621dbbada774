package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadOnlyModeHoldsThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster := startCluster(t, released)
	requireReadOnly := func() {
		t.Helper()
		for _, b := range []build{released, current} {
			_, err := runCommand(b.newCommand(t, cluster, "put", "key", "refused"))
			require.ErrorContains(t, err, "read-only")
			require.Equal(t, "acknowledged", string(b.requireSuccess(t, cluster, "get", "key").stdout))
		}
		current.requireSuccess(t, cluster, "cluster", "check")
	}
	for index, node := range cluster.Nodes() {
		setter := []build{released, current, released}[index]
		setter.requireSuccess(t, cluster, "cluster", "set", "read-only", "off")
		setter.requireSuccess(t, cluster, "put", "key", "acknowledged")
		setter.requireSuccess(t, cluster, "cluster", "set", "read-only", "on")
		requireReadOnly()
		require.NoError(t, node.Terminate())
		startNode(t, node, current)
		requireReadOnly()
	}
	waitForNewestLevel(t, cluster, current)
	requireReadOnly()
	released.requireSuccess(t, cluster, "cluster", "set", "read-only", "off")
	released.requireSuccess(t, cluster, "put", "key", "accepted")
}
