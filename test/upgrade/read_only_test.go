package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// A replica of the release would apply the writes that the others refuse.
func TestNodeOfTheReleaseGetsNoReplicaOfAReadOnlyPartition(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: release.binary, NodeCount: 3, PartitionCount: 1})
	upgradeAtOnce(t, cluster, current)
	current.requireSuccess(t, cluster, "cluster", "set", "balancer", "off")
	current.requireSuccess(t, cluster, "put", "key", "acknowledged")
	current.requireSuccess(t, cluster, "cluster", "set", "read-only", "on")
	added, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	require.Equal(t, release.binary, added.Binary)

	_, err = runCommand(current.newCommand(t, cluster, "partition", "move", "2", "--from", "1", "--to", "4"))
	require.ErrorContains(t, err, "rolled back")
	_, err = runCommand(current.newCommand(t, cluster, "put", "key", "refused"))
	require.ErrorContains(t, err, "read-only")

	require.NoError(t, added.Terminate())
	added.Binary = current.binary
	require.NoError(t, added.Start(t.Context()))
	testcluster.WaitUntilReady(t, added)
	current.requireSuccess(t, cluster, "partition", "move", "2", "--from", "1", "--to", "4")
	current.requireSuccess(t, cluster, "partition", "transfer-leader", "2", "--to", "4")
	require.Equal(t, "acknowledged", string(current.requireSuccess(t, cluster, "get", "key").stdout))
	current.requireSuccess(t, cluster, "cluster", "check")
}
