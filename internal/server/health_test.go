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
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
)

func (c *testCluster) getStatusAfter(delay time.Duration) *admin.Status {
	time.Sleep(delay)
	status, err := c.admin.GetStatus(c.Context())
	require.NoError(c, err)
	return status
}

func listProblems(status *admin.Status) (problems []string) {
	for _, problem := range status.Problems {
		problems = append(problems, fmt.Sprint(problem.NodeID, " ", problem.Kind))
	}
	return problems
}

func TestDegradedNodeLosesLeadershipsAndReplicasAndGetsThemBack(t *testing.T) {
	for kind, getFault := range map[health.Kind]func(*faultyDisk) *atomic.Bool{
		health.KindDiskFull: func(disk *faultyDisk) *atomic.Bool { return &disk.isFull },
		health.KindDiskSlow: func(disk *faultyDisk) *atomic.Bool { return &disk.isSlow },
	} {
		t.Run(string(kind), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClusterOfSize(t, 5, 15)
				require.NoError(t, c.admin.SetSetting(t.Context(), "dead-after", "20s"))
				getFault(c.nodes[2].disk).Store(true)
				c.writeRecords()
				status := c.getStatusAfter(6 * time.Second)
				require.Equal(t, []string{"3 " + string(kind)}, listProblems(status))
				require.Zero(t, status.Nodes[2].LeaderCount)
				require.Equal(t, kind == health.KindDiskSlow, status.Nodes[2].ReplicaCount > 0, "only a slow node keeps its replicas until dead-after")
				_, metrics := c.send(c.nodes[2], http.MethodGet, "/metrics")
				require.Contains(t, metrics, fmt.Sprintf("telwick_node_problem{kind=%q} 1", kind))
				c.writeRecords()

				status = c.getStatusAfter(time.Minute)
				require.Equal(t, []string{"3 " + string(kind)}, listProblems(status))
				require.Zero(t, status.Nodes[2].ReplicaCount)

				getFault(c.nodes[2].disk).Store(false)
				status = c.getStatusAfter(70 * time.Second)
				require.Empty(t, status.Problems)
				require.Positive(t, status.Nodes[2].LeaderCount)
			})
		})
	}
}

func TestFaultOfEveryNodeMovesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 5, 15)
		require.NoError(t, c.admin.SetSetting(t.Context(), "dead-after", "10s"))
		before := c.getStatusAfter(20 * time.Second)
		for _, node := range c.nodes {
			node.disk.isSlow.Store(true)
		}
		c.writeRecords()
		time.Sleep(30 * time.Second)
		for _, node := range c.nodes {
			node.disk.isFull.Store(true)
		}
		after := c.getStatusAfter(30 * time.Second)
		require.Len(t, after.Problems, 2*len(c.nodes))
		for i, partition := range after.Partitions {
			require.Equal(t, before.Partitions[i].Epoch, partition.Epoch)
			require.Equal(t, before.Partitions[i].Leader, partition.Leader)
		}
	})
}

func TestFirstNodeToRecoverFromACommonFaultTakesNoLeaderships(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 18)
		leaderCount := c.getStatusAfter(20 * time.Second).Nodes[0].LeaderCount
		for _, node := range c.nodes {
			node.disk.isSlow.Store(true)
		}
		c.writeRecords()
		time.Sleep(40 * time.Second)
		c.nodes[0].disk.isSlow.Store(false)
		status := c.getStatusAfter(45 * time.Second)
		require.Equal(t, []string{"2 disk_slow", "3 disk_slow"}, listProblems(status))
		require.Equal(t, leaderCount, status.Nodes[0].LeaderCount)

		c.nodes[1].disk.isSlow.Store(false)
		require.Zero(t, c.getStatusAfter(45 * time.Second).Nodes[2].LeaderCount)
	})
}

func TestFullFollowerThatCannotBeReplacedStopsPutsAndNotDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.nodes[2].disk.isFull.Store(true)
		require.Zero(t, c.getStatusAfter(3 * time.Second).Nodes[2].LeaderCount)
		_, err := c.store.Put(t.Context(), []byte("key0"), []byte("refused"))
		require.ErrorIs(t, err, client.ErrDiskFull)
		require.ErrorContains(t, err, "disk of node 3")
		require.NoError(t, c.store.Delete(t.Context(), []byte("key0")))
		c.nodes[2].disk.isFull.Store(false)
		c.writeRecords()
	})
}

func TestNodeWaitsForSpaceOnADiskWithoutAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.nodes[2]
		node.disk.hasNoSpace.Store(true)
		c.writeRecords()
		time.Sleep(2 * time.Minute)
		require.NoError(t, node.stop())
		node.start()
		time.Sleep(2 * time.Minute)
		status, body := c.send(node, http.MethodGet, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, "disk is nearly full")

		node.disk.hasNoSpace.Store(false)
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
	})
}

func TestStoppedPeersDoNotCountAsUpWithoutAController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for _, node := range c.nodes[:2] {
			require.NoError(t, node.stop())
		}
		time.Sleep(time.Minute)
		_, metrics := c.send(c.nodes[2], http.MethodGet, "/metrics")
		require.Contains(t, metrics, "\ntelwick_peers_unreachable 2\n")
		require.Contains(t, metrics, "\ntelwick_peers_unreachable_while_up 0\n")
	})
}
