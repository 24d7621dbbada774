package server_test

import (
	"net/http"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopCheckDoesNotCountANodeWithAStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		time.Sleep(5 * time.Second)
		c.Nodes[2].Disk.IsStalled.Store(true)
		defer c.Nodes[2].Disk.IsStalled.Store(false)
		c.WriteRecords()
		require.Equal(t, 2, c.GetStatusAfter(2*time.Second).UnderReplicatedPartitionCount)
		risks, err := c.Admin.CheckStop(t.Context(), []uint64{1})
		require.NoError(t, err)
		require.Len(t, risks, 3)
	})
}

func TestStalledDiskOfAnIdleNodeIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		time.Sleep(3 * time.Minute)
		c.Nodes[2].Disk.SyncDelay.Store(int64(20 * time.Second))
		defer c.Nodes[2].Disk.SyncDelay.Store(0)
		time.Sleep(13 * time.Second)
		risks, err := c.Admin.CheckStop(t.Context(), []uint64{2})
		require.NoError(t, err)
		require.Len(t, risks, 3)
	})
}

func (c *testCluster) listElectionCounts() (counts []string) {
	for _, node := range c.Nodes {
		_, metrics := c.Send(node, http.MethodGet, "/metrics")
		count := regexp.MustCompile(`(?m)^telwick_elections_won_total \d+`).FindString(metrics)
		require.NotEmpty(c, count)
		counts = append(counts, count)
	}
	return counts
}

func TestLeadershipsStayWhileEverySyncTakesOverASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 6)
		for _, node := range c.Nodes {
			node.Disk.SyncDelay.Store(int64(1200 * time.Millisecond))
			defer node.Disk.SyncDelay.Store(0)
		}
		c.WriteRecords()
		expectedCounts := c.listElectionCounts()
		c.WriteRecords()
		require.Equal(t, expectedCounts, c.listElectionCounts())

		// The remaining nodes, which are as slow, must win elections.
		c.BlockLinks("n0", "n1", "n2", "operator")
		defer c.Network.Heal()
		c.WriteRecords()
	})
}

func TestNodeWhoseDataIsDeletedLeavesServiceAndIsRebuilt(t *testing.T) {
	for _, path := range []string{"/data/v1", "/data/v1/log", "/data/v1/store", "/data/v1/member"} {
		t.Run(path, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				node := c.Nodes[2]
				c.WaitForReadiness(node, http.StatusOK)
				time.Sleep(2 * time.Minute) // The store has nothing left to flush.
				require.NoError(t, node.Disk.RemoveAll(path))
				require.NotEqual(t, "up", c.GetStatusAfter(5 * time.Second).Nodes[2].State)
				require.NotEqualValues(t, originalNodeID, c.requireRepaired(node))
			})
		})
	}
}
