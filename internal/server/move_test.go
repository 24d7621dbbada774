package server_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/snapshot"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestMoveWhoseSnapshotsAlwaysFailIsRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 8)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		for _, node := range c.Nodes {
			c.WaitForReadiness(node, http.StatusOK)
		}
		partition := c.GetStatusAfter(5 * time.Second).Partitions[0]
		fromNodeID, toNodeID := uint64(0), uint64(1+2+3+4)
		for _, nodeID := range partition.Replicas {
			toNodeID -= nodeID
			if nodeID != partition.Leader {
				fromNodeID = nodeID
			}
		}
		// The Raft connection is open already, so the target is not silent.
		c.Network.BlockDials(fmt.Sprint("n", partition.Leader-1), fmt.Sprint("n", toNodeID-1))
		defer c.Network.Heal()

		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		_, err := c.Admin.MovePartition(ctx, partition.ID, fromNodeID, toNodeID)
		require.ErrorContains(t, err, "rolled back")
		actual := c.GetStatusAfter(0).Partitions[0]
		require.Nil(t, actual.Move)
		require.Equal(t, partition.Replicas, actual.Replicas)
	})
}

func TestMoveWhoseSnapshotStallsIsRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 1)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		for _, node := range c.Nodes {
			require.NoError(t, node.Stop())
			node.Config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
				if point == testhook.SnapshotAfterView {
					time.Sleep(62 * time.Second)
				}
			}}
			node.Start()
			c.WaitForReadiness(node, http.StatusOK)
		}
		c.WaitForReadiness(c.AddNode("n3", virtualcluster.NewDisk()), http.StatusOK)
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
		defer cancel()
		_, err := c.Admin.MovePartition(ctx, c.GetStatusAfter(0).Partitions[0].ID, 3, 4)
		require.ErrorContains(t, err, "rolled back")
	})
}

func TestMoveOnVerySlowDisksCostsAtMostTwoRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 1)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		c.WaitForReadiness(c.AddNode("n3", virtualcluster.NewDisk()), http.StatusOK)
		partition := c.GetStatusAfter(5 * time.Second).Partitions[0]
		for _, node := range c.Nodes {
			node.Disk.SyncDelay.Store(int64(1500 * time.Millisecond))
			defer node.Disk.SyncDelay.Store(0)
		}
		result := make(chan error, 1)
		go func() {
			_, err := c.Admin.MovePartition(t.Context(), partition.ID, partition.Leader, 4)
			result <- err
		}()
		for ; len(result) == 0; time.Sleep(50 * time.Millisecond) {
			_, err := c.Store.ReadPage(t.Context(), position.Start(), kvclient.ScanOptions{})
			require.NoError(t, err)
		}
		require.NoError(t, <-result)
		var violation error
		if stats := c.Store.Stats(); stats.PageRequests > stats.Pages+2 {
			violation = fmt.Errorf("the move cost %d extra page requests, expected at most 2", stats.PageRequests-stats.Pages)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestMoveWhoseTargetStaysOverloadedIsRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, snapshot.MaxTransfers+1)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		target := c.AddNode("n3", virtualcluster.NewDisk())
		c.WaitForReadiness(target, http.StatusOK)
		require.NoError(t, target.Stop())
		var blockedCount atomic.Int64
		target.Config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
			if point == testhook.AfterReplace {
				blockedCount.Add(1)
				<-t.Context().Done()
			}
		}}
		target.Start()
		c.WaitForReadiness(target, http.StatusOK)
		partitions := c.GetStatusAfter(5 * time.Second).Partitions
		for _, partition := range partitions[1:] {
			go func() { _, _ = c.Admin.MovePartition(t.Context(), partition.ID, 3, 4) }()
		}
		c.WaitUntil("the target accepts no further snapshot", func() bool { return blockedCount.Load() == snapshot.MaxTransfers })

		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		// The command repeats a move that ends within its timeout, whose default equals that of the move.
		operator := admin.New(admin.Config{Endpoints: []string{c.Nodes[0].Config.Listen}, Network: c.Network.StartHost("mover"), Timeout: 20 * time.Second})
		defer operator.Close()
		_, err := operator.MovePartition(ctx, partitions[0].ID, 3, 4)
		require.ErrorContains(t, err, "rolled back")
	})
}
