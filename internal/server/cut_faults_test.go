package server_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/virtualcluster"
)

// isolateHost blocks the links of the node at index in both directions.
func (c *testCluster) isolateHost(index int) {
	host := fmt.Sprint("n", index)
	for otherIndex := range len(c.Nodes) + 1 {
		other := fmt.Sprint("n", otherIndex)
		if otherIndex == len(c.Nodes) {
			other = "operator"
		}
		c.Network.Block(host, other)
		c.Network.Block(other, host)
	}
}

func TestCutOutlastsTheLossOfAnyOneNode(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint("node ", index+1), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCutCluster(t, 4, 8)
				expected := c.readCut("")
				cut := c.createCut(kvclient.CutOptions{TTL: time.Minute})
				c.isolateHost(index)
				c.replaceRecords()
				require.Equal(t, expected, c.readCut(cut.ID))

				// One of the cases has a new controller, and each makes a cut without the node.
				_, err := c.Store.RenewCut(t.Context(), cut.ID, time.Hour)
				require.NoError(t, err)
				require.Equal(t, c.readCut(""), c.readCut(c.createCut(kvclient.CutOptions{}).ID))
				time.Sleep(2 * time.Minute)
				require.Equal(t, expected, c.readCut(cut.ID))
				c.Network.Heal()
			})
		})
	}
}

func TestCutOutlastsSplitsAndTheMoveOfEveryReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 1)
		expected := c.readCut("")
		cut := c.createCut(kvclient.CutOptions{})
		c.replaceRecords()
		_, err := c.Admin.SplitPartition(t.Context(), c.ListDataPartitions()[0].ID)
		require.NoError(t, err)
		for nodeID := uint64(4); nodeID <= 6; nodeID++ {
			c.WaitForReadiness(c.AddNode(fmt.Sprint("n", nodeID-1), virtualcluster.NewDisk()), http.StatusOK)
			for _, partition := range c.ListDataPartitions() {
				_, err := c.Admin.MovePartition(t.Context(), partition.ID, nodeID-3, nodeID)
				require.NoError(t, err)
			}
			require.Equal(t, expected, c.readCut(cut.ID))
		}
		require.NoError(t, c.Nodes[0].Stop())
		time.Sleep(time.Minute) // The former replicas' files are rewritten.

		store := c.NewStore()
		actual, err := scanValues(t.Context(), store, kvclient.ScanOptions{Cut: cut.ID, PageRecords: 1})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		stats := store.Stats()
		require.LessOrEqual(t, stats.PageRequests, stats.Pages+3, "each present replica refuses at most once")
	})
}

func TestCutServesWithoutTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 2)
		expected := c.readCut("")
		cut := c.createCut(kvclient.CutOptions{})
		c.replaceRecords()
		require.NoError(t, c.Nodes[0].Stop())
		require.NoError(t, c.Nodes[1].Stop())
		require.Equal(t, expected, c.readCut(cut.ID))
		_, err := c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrCutUnavailable)
		require.True(t, kvclient.IsRetryable(err))
	})
}

func TestRollingRestartLosesACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 2)
		expected := c.readCut("")
		cut := c.createCut(kvclient.CutOptions{})
		c.replaceRecords()
		time.Sleep(time.Second)
		for _, node := range c.Nodes[:2] {
			c.Restart(node)
			require.Equal(t, expected, c.readCut(cut.ID))
		}
		c.Restart(c.Nodes[2])
		c.requireCutLost(cut.ID)
		require.Equal(t, c.readCut(""), c.readCut(c.createCut(kvclient.CutOptions{}).ID))
	})
}

func TestUnavailablePartitionPreventsACutWithoutAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 7, 14)
		status, err := c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		isOutsideSystem := func(nodeID uint64) bool { return !slices.Contains(status.SystemPartition.Replicas, nodeID) }
		index := slices.IndexFunc(status.Partitions, func(p admin.Partition) bool { return slices.ContainsFunc(p.Replicas, isOutsideSystem) })
		voters := status.Partitions[index].Replicas
		first := slices.IndexFunc(voters, isOutsideSystem)
		for _, nodeID := range []uint64{max(voters[first], voters[(first+1)%3]), min(voters[first], voters[(first+1)%3])} {
			require.NoError(t, c.Nodes[nodeID-1].Stop())
			c.Nodes = slices.Delete(c.Nodes, int(nodeID-1), int(nodeID))
		}
		time.Sleep(5 * time.Second)
		_, err = c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrCutUnavailable)
		require.ErrorContains(t, err, "has no leader")
		require.Zero(t, c.sumMetric("telwick_cut_pause_duration_seconds_count"))
	})
}

// A thousand nodes that rebalance have a transfer in progress at almost every moment.
func TestCutSucceedsWhileLeadershipsKeepMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 5, 40)
		partitions, expected := c.ListDataPartitions(), c.readCut("")
		c.Network.SetConditions(simnet.Conditions{MinDelay: 2 * time.Millisecond, MaxDelay: 5 * time.Millisecond})
		pool := wire.NewPool(&wire.Dialer{Network: c.Network.StartHost("balancer")})
		defer pool.Close()
		var transfers sync.WaitGroup
		defer transfers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index, partition := range partitions {
			transfers.Go(func() {
				for step := 0; wakeup.Sleep(ctx, time.Duration(100+index)*time.Millisecond) == nil; step++ {
					from, to := partition.Replicas[step%3], partition.Replicas[(step+1)%3]
					request := &pb.TransferLeaderRequest{PartitionId: partition.ID, NodeId: to}
					_, _ = wire.MethodTransferLeader.Call(ctx, pool, wire.Target{Address: c.Nodes[from-1].Config.Listen}, request) // Another node may lead.
				}
			})
		}
		time.Sleep(time.Second)
		electionCount, startTime := c.sumMetric("telwick_elections_won_total"), time.Now()
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			cut, err := c.Store.CreateCut(ctx, kvclient.CutOptions{})
			cancel()
			require.NoError(t, err)
			require.Equal(t, expected, c.readCut(cut.ID))
		}
		require.Greater(t, (c.sumMetric("telwick_elections_won_total")-electionCount)/time.Since(startTime).Seconds(), 100.0)
	})
}

func TestNewControllerTellsTheNodesOfADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 4, 8)
		cut, system := c.createCut(kvclient.CutOptions{}), c.GetStatusAfter(0).SystemPartition
		absentIndex := int(1+2+3+4-system.Replicas[0]-system.Replicas[1]-system.Replicas[2]) - 1
		c.isolateHost(absentIndex)
		time.Sleep(10 * time.Second)
		require.NoError(t, c.Store.DeleteCut(t.Context(), cut.ID))
		c.Restart(c.Nodes[system.Leader-1])
		c.Network.Heal()
		time.Sleep(20 * time.Second)
		require.Zero(t, c.sumMetric("telwick_cut_pins"))
	})
}
