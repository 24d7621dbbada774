package replicas

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/testcluster"
	"github.com/telwick/telwick/test/virtualcluster"
)

const partitionCount = 4

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// cluster runs on virtual time. The node with ID i is Nodes[i-1].
type cluster struct{ *virtualcluster.Cluster }

// runWithFiveReplicas gives test a cluster whose nodes keep their boot markers across restarts.
func runWithFiveReplicas(t *testing.T, nodeCount int, test func(cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster{virtualcluster.StartOfSize(t, nodeCount, partitionCount, func(config *server.Config) { config.Markers = &lineage.MemoryMarkers{} })}
		require.NoError(t, c.Admin.ChangeReplicaCount(t.Context(), 5))
		test(c)
	})
}

func (c cluster) stopNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		require.NoError(c, c.Nodes[nodeID-1].Stop())
	}
}

func (c cluster) startNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		c.Nodes[nodeID-1].Start()
	}
	for _, nodeID := range nodeIDs {
		c.WaitForReadiness(c.Nodes[nodeID-1], http.StatusOK)
	}
}

// requireAllRecords scans with a new client. cutID may be empty.
func (c cluster) requireAllRecords(cutID string) {
	c.Helper()
	count := 0
	for _, err := range c.NewStore().Scan(c.Context(), kvclient.ScanOptions{Cut: cutID}) {
		require.NoError(c, err)
		count++
	}
	require.Equal(c, virtualcluster.RecordCount, count)
}

// waitForVoters waits until each partition has voterCount working voters, and none on absentIDs.
func (c cluster) waitForVoters(voterCount int, absentIDs ...uint64) {
	c.Helper()
	c.WaitUntil("each partition has its voters", func() bool {
		status := c.GetStatusAfter(0)
		for _, partition := range status.Partitions {
			if len(partition.Replicas) != voterCount || slices.ContainsFunc(absentIDs, func(nodeID uint64) bool { return slices.Contains(partition.Replicas, nodeID) }) {
				return false
			}
		}
		return status.UnderReplicatedPartitionCount+status.OverReplicatedPartitionCount+status.MovingPartitionCount == 0
	})
}
