package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// testCluster carries the helpers that only this package uses.
type testCluster struct{ *virtualcluster.Cluster }

func startCluster(t *testing.T) *testCluster { return &testCluster{virtualcluster.Start(t)} }

func startClusterOfSize(t *testing.T, nodeCount, partitionCount int, options ...func(*server.Config)) *testCluster {
	return &testCluster{virtualcluster.StartOfSize(t, nodeCount, partitionCount, options...)}
}

// requireRepaired waits for three healthy replicas of every partition, checks that node serves
// every record together with one other node, and returns its ID.
func (c *testCluster) requireRepaired(node *virtualcluster.Node) (nodeID uint64) {
	c.Helper()
	c.WaitForReadiness(node, http.StatusOK)
	c.WaitUntil("every partition is repaired", func() bool {
		status, err := c.Admin.GetStatus(c.Context())
		require.NoError(c, err)
		for _, member := range status.Nodes {
			if member.Address == node.Config.Listen && member.State == admin.StateUp {
				nodeID = member.ID
			}
		}
		return nodeID != 0 && status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount+status.MovingPartitionCount == 0
	})
	require.NoError(c, c.Nodes[0].Stop()) // The repaired node is now needed for every majority.
	actualCount := 0
	for _, err := range c.Store.Scan(c.Context(), kvclient.ScanOptions{}) {
		require.NoError(c, err)
		actualCount++
	}
	require.Equal(c, virtualcluster.RecordCount, actualCount)
	return nodeID
}
