package server_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/virtualcluster"
)

// getAppliedIndex asks node for the applied index of its replica of a partition.
func (c *testCluster) getAppliedIndex(node *virtualcluster.Node, partitionID uint64) uint64 {
	pool := wire.NewPool(&wire.Dialer{Network: c.Network.StartHost("observer")})
	defer pool.Close()
	report, err := wire.MethodGetReplica.Call(c.Context(), pool, wire.Target{Address: node.Config.Listen}, &pb.PartitionRequest{PartitionId: partitionID})
	require.NoError(c, err)
	return report.AppliedIndex
}

func TestRestartedNodeIsReadyOnlyWithEveryMissedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 1)
		partition := c.GetStatusAfter(time.Second).Partitions[0]
		leader, follower := c.Nodes[partition.Leader-1], c.Nodes[partition.Leader%3]
		// With a boot marker that survives the restart, the fence does not wait for the missed entries.
		require.NoError(t, follower.Stop())
		follower.Config.Markers = &lineage.MemoryMarkers{}
		follower.Start()
		c.WaitForReadiness(follower, http.StatusOK)
		time.Sleep(5 * time.Second)

		require.NoError(t, follower.Stop())
		value := make([]byte, limits.MaxValueSize)
		_, _ = rand.Read(value) // It never fails.
		for i := range 12 {
			_, err := c.Store.Put(t.Context(), fmt.Append(nil, "key", i), value)
			require.NoError(t, err)
		}
		expectedIndex := c.getAppliedIndex(leader, partition.ID)
		c.Network.SetConditions(simnet.Conditions{MinDelay: 150 * time.Millisecond, MaxDelay: 150 * time.Millisecond})
		follower.Start()
		c.WaitForReadiness(follower, http.StatusOK)
		c.Network.Block(fmt.Sprint("n", partition.Leader-1), fmt.Sprint("n", partition.Leader%3))
		require.GreaterOrEqual(t, c.getAppliedIndex(follower, partition.ID), expectedIndex)
		c.Network.Heal()
	})
}

func TestIsolatedNodeWithoutReplicasIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		node := c.AddNode("n3", virtualcluster.NewDisk())
		c.WaitForReadiness(node, http.StatusOK)
		c.BlockLinks("n3", "n0", "n1", "n2")
		require.Equal(t, []string{"4 isolated"}, virtualcluster.ListProblems(c.GetStatusAfter(15*time.Second)))
		status, body := c.Send(node, http.MethodGet, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status, body)

		c.Network.Heal()
		c.WaitForReadiness(node, http.StatusOK)
	})
}
