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
)

func TestMoveWhoseSnapshotsAlwaysFailIsRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 8)
		require.NoError(t, c.admin.SetSetting(t.Context(), "balancer", "off"))
		for _, node := range c.nodes {
			c.waitForReadiness(node, http.StatusOK)
		}
		partition := c.getStatusAfter(5 * time.Second).Partitions[0]
		fromNodeID, toNodeID := uint64(0), uint64(1+2+3+4)
		for _, nodeID := range partition.Replicas {
			toNodeID -= nodeID
			if nodeID != partition.Leader {
				fromNodeID = nodeID
			}
		}
		// The Raft connection is open already, so the target is not silent.
		c.network.BlockDials(fmt.Sprint("n", partition.Leader-1), fmt.Sprint("n", toNodeID-1))
		defer c.network.Heal()

		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		_, err := c.admin.MovePartition(ctx, partition.ID, fromNodeID, toNodeID)
		require.ErrorContains(t, err, "rolled back")
		actual := c.getStatusAfter(0).Partitions[0]
		require.Nil(t, actual.Move)
		require.Equal(t, partition.Replicas, actual.Replicas)
	})
}

func TestMoveWhoseSnapshotStallsIsRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 1)
		require.NoError(t, c.admin.SetSetting(t.Context(), "balancer", "off"))
		for _, node := range c.nodes {
			require.NoError(t, node.stop())
			node.config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
				if point == testhook.SnapshotAfterView {
					time.Sleep(62 * time.Second)
				}
			}}
			node.start()
			c.waitForReadiness(node, http.StatusOK)
		}
		c.waitForReadiness(c.addNode("n3", newFaultyDisk()), http.StatusOK)
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
		defer cancel()
		_, err := c.admin.MovePartition(ctx, c.getStatusAfter(0).Partitions[0].ID, 3, 4)
		require.ErrorContains(t, err, "rolled back")
	})
}

func TestMoveOnVerySlowDisksCostsAtMostTwoRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 1)
		require.NoError(t, c.admin.SetSetting(t.Context(), "balancer", "off"))
		c.waitForReadiness(c.addNode("n3", newFaultyDisk()), http.StatusOK)
		partition := c.getStatusAfter(5 * time.Second).Partitions[0]
		for _, node := range c.nodes {
			node.disk.syncDelay.Store(int64(1500 * time.Millisecond))
			defer node.disk.syncDelay.Store(0)
		}
		result := make(chan error, 1)
		go func() {
			_, err := c.admin.MovePartition(t.Context(), partition.ID, partition.Leader, 4)
			result <- err
		}()
		for ; len(result) == 0; time.Sleep(50 * time.Millisecond) {
			_, err := c.store.ReadPage(t.Context(), position.Start(), kvclient.ScanOptions{})
			require.NoError(t, err)
		}
		require.NoError(t, <-result)
		var violation error
		if stats := c.store.Stats(); stats.PageRequests > stats.Pages+2 {
			violation = fmt.Errorf("the move cost %d extra page requests, expected at most 2", stats.PageRequests-stats.Pages)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestMoveWhoseTargetStaysOverloadedIsRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, snapshot.MaxTransfers+1)
		require.NoError(t, c.admin.SetSetting(t.Context(), "balancer", "off"))
		target := c.addNode("n3", newFaultyDisk())
		c.waitForReadiness(target, http.StatusOK)
		require.NoError(t, target.stop())
		var blockedCount atomic.Int64
		target.config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
			if point == testhook.AfterReplace {
				blockedCount.Add(1)
				<-t.Context().Done()
			}
		}}
		target.start()
		c.waitForReadiness(target, http.StatusOK)
		partitions := c.getStatusAfter(5 * time.Second).Partitions
		for _, partition := range partitions[1:] {
			go func() { _, _ = c.admin.MovePartition(t.Context(), partition.ID, 3, 4) }()
		}
		c.waitUntil("the target accepts no further snapshot", func() bool { return blockedCount.Load() == snapshot.MaxTransfers })

		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		// The command repeats a move that ends within its timeout, whose default equals that of the move.
		operator := admin.New(admin.Config{Endpoints: []string{c.nodes[0].config.Listen}, Network: c.network.StartHost("mover"), Timeout: 20 * time.Second})
		defer operator.Close()
		_, err := operator.MovePartition(ctx, partitions[0].ID, 3, 4)
		require.ErrorContains(t, err, "rolled back")
	})
}
