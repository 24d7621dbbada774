package server_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestDegradedNodeLosesLeadershipsAndReplicasAndGetsThemBack(t *testing.T) {
	for kind, getFault := range map[health.Kind]func(*virtualcluster.Disk) *atomic.Bool{
		health.KindDiskFull: func(disk *virtualcluster.Disk) *atomic.Bool { return &disk.IsFull },
		health.KindDiskSlow: func(disk *virtualcluster.Disk) *atomic.Bool { return &disk.IsSlow },
	} {
		t.Run(string(kind), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClusterOfSize(t, 5, 15)
				require.NoError(t, c.Admin.SetSetting(t.Context(), "dead-after", "20s"))
				getFault(c.Nodes[2].Disk).Store(true)
				c.WriteRecords()
				status := c.GetStatusAfter(6 * time.Second)
				require.Equal(t, []string{"3 " + string(kind)}, virtualcluster.ListProblems(status))
				require.Zero(t, status.Nodes[2].LeaderCount)
				require.Equal(t, kind == health.KindDiskSlow, status.Nodes[2].ReplicaCount > 0, "only a slow node keeps its replicas until dead-after")
				_, metrics := c.Send(c.Nodes[2], http.MethodGet, "/metrics")
				require.Contains(t, metrics, fmt.Sprintf("telwick_node_problem{kind=%q} 1", kind))
				c.WriteRecords()

				status = c.GetStatusAfter(time.Minute)
				require.Equal(t, []string{"3 " + string(kind)}, virtualcluster.ListProblems(status))
				require.Zero(t, status.Nodes[2].ReplicaCount)

				getFault(c.Nodes[2].Disk).Store(false)
				status = c.GetStatusAfter(70 * time.Second)
				require.Empty(t, status.Problems)
				require.Positive(t, status.Nodes[2].LeaderCount)
			})
		})
	}
}

func TestFaultOfEveryNodeMovesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 5, 15)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "dead-after", "10s"))
		before := c.GetStatusAfter(20 * time.Second)
		for _, node := range c.Nodes {
			node.Disk.IsSlow.Store(true)
		}
		c.WriteRecords()
		time.Sleep(30 * time.Second)
		for _, node := range c.Nodes {
			node.Disk.IsFull.Store(true)
		}
		after := c.GetStatusAfter(30 * time.Second)
		require.Len(t, after.Problems, 2*len(c.Nodes))
		for i, partition := range after.Partitions {
			require.Equal(t, before.Partitions[i].Epoch, partition.Epoch)
			require.Equal(t, before.Partitions[i].Leader, partition.Leader)
		}
	})
}

func TestFirstNodeToRecoverFromACommonFaultTakesNoLeaderships(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 18)
		leaderCount := c.GetStatusAfter(20 * time.Second).Nodes[0].LeaderCount
		for _, node := range c.Nodes {
			node.Disk.IsSlow.Store(true)
		}
		c.WriteRecords()
		time.Sleep(40 * time.Second)
		c.Nodes[0].Disk.IsSlow.Store(false)
		status := c.GetStatusAfter(45 * time.Second)
		require.Equal(t, []string{"2 disk_slow", "3 disk_slow"}, virtualcluster.ListProblems(status))
		require.Equal(t, leaderCount, status.Nodes[0].LeaderCount)

		c.Nodes[1].Disk.IsSlow.Store(false)
		require.Zero(t, c.GetStatusAfter(45 * time.Second).Nodes[2].LeaderCount)
	})
}

func TestFullFollowerThatCannotBeReplacedStopsPutsAndNotDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.Nodes[2].Disk.IsFull.Store(true)
		require.Zero(t, c.GetStatusAfter(3 * time.Second).Nodes[2].LeaderCount)
		_, err := c.Store.Put(t.Context(), []byte("key0"), []byte("refused"))
		require.ErrorIs(t, err, client.ErrDiskFull)
		require.ErrorContains(t, err, "disk of node 3")
		require.NoError(t, c.Store.Delete(t.Context(), []byte("key0")))
		c.Nodes[2].Disk.IsFull.Store(false)
		c.WriteRecords()
	})
}

func TestNodeWaitsForSpaceOnADiskWithoutAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		node.Disk.HasNoSpace.Store(true)
		c.WriteRecords()
		time.Sleep(2 * time.Minute)
		require.NoError(t, node.Stop())
		node.Start()
		time.Sleep(2 * time.Minute)
		status, body := c.Send(node, http.MethodGet, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, "disk is nearly full")

		node.Disk.HasNoSpace.Store(false)
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
	})
}

func TestStoppedPeersDoNotCountAsUpWithoutAController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for _, node := range c.Nodes[:2] {
			require.NoError(t, node.Stop())
		}
		time.Sleep(time.Minute)
		_, metrics := c.Send(c.Nodes[2], http.MethodGet, "/metrics")
		require.Contains(t, metrics, "\ntelwick_peers_unreachable 2\n")
		require.Contains(t, metrics, "\ntelwick_peers_unreachable_while_up 0\n")
	})
}
