package upgrade

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/testcluster"
)

func TestLossesOfBothReleasesHoldInAMixedCluster(t *testing.T) {
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 3, PartitionCount: 2, ExtraArguments: []string{"--memory", "256MiB"}})
	nodes, keys := cluster.Nodes(), testcluster.MakeKeys("key", 200)
	makeValue := func(int) []byte { return []byte("value") }
	restartNode := func(index int, next build) {
		require.NoError(t, nodes[index].Kill())
		nodes[index].Binary = next.binary
		require.NoError(t, nodes[index].Start(t.Context()))
	}
	waitForMemberships := func(expected ...string) {
		testcluster.WaitUntil(t, "the lost node has rejoined", func() bool {
			status, err := cluster.Admin.GetStatus(t.Context())
			require.NoError(t, err)
			hasMembership := func(node admin.NodeStatus, membership string) bool { return node.Membership == membership }
			return !testcluster.HasFault(status) && status.MovingPartitionCount == 0 && status.SystemPartition.Move == nil &&
				slices.EqualFunc(status.Nodes, expected, hasMembership)
		})
	}

	// The upgraded node needs its lost set to form a quorum without node 3.
	require.NoError(t, nodes[2].Kill())
	released.requireSuccess(t, cluster, "node", "declare-lost", "3")
	restartNode(0, current)
	cluster.PutKeys(t, keys[:100], makeValue)
	restartNode(2, current)
	waitForMemberships("active", "active", "lost", "active")

	require.NoError(t, nodes[2].Kill())
	restartNode(1, released)
	current.requireSuccess(t, cluster, "node", "declare-lost", "4")
	cluster.PutKeys(t, keys[100:], makeValue)
	restartNode(2, current)
	waitForMemberships("active", "active", "lost", "lost", "active")

	var actualKeys []string
	for record, err := range cluster.Client.Scan(t.Context(), client.ScanOptions{}) {
		require.NoError(t, err)
		actualKeys = append(actualKeys, string(record.Key))
	}
	require.ElementsMatch(t, keys, actualKeys)
}
