package server_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestDiskCopiedBeforeTheJoinDoesNotEvictTheRunningNode(t *testing.T) {
	for _, isOriginalStopped := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			c.BlockLinks("original", "n0", "n1", "n2")
			original := c.AddNode("original", virtualcluster.NewDisk())
			time.Sleep(time.Second)
			require.NoError(t, original.Stop())
			image := c.CopyDisk(original)
			c.Network.Heal()
			original.Start()
			c.WaitForReadiness(original, http.StatusOK)
			time.Sleep(10 * time.Second)

			if isOriginalStopped {
				require.NoError(t, original.Stop())
			}
			c.WaitForReadiness(c.AddNode("copy", image), http.StatusOK)
			if isOriginalStopped {
				original.Start()
			}
			status := c.GetStatusAfter(10 * time.Second)
			require.Empty(t, status.Problems)
			require.Len(t, status.Nodes, 5)
			require.Equal(t, "original:7400", status.Nodes[3].Address)
		})
	}
}

func TestInitSucceedsAtNewAddressesAfterAFailedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		disks := []*virtualcluster.Disk{virtualcluster.NewDisk(), virtualcluster.NewDisk(), virtualcluster.NewDisk(), virtualcluster.NewDisk()}
		nodes, operator := c.StartUninitializedNodes("old", disks)
		// Whichever node coordinates, it reserves one other.
		c.BlockLinks("old0", "old2", "old3")
		c.BlockLinks("old1", "old2", "old3")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.Error(t, operator.Init(ctx, 1))
		for _, node := range nodes {
			require.NoError(t, node.Stop())
		}

		_, operator = c.StartUninitializedNodes("new", disks)
		require.NoError(t, operator.Init(t.Context(), 1))
	})
}

func TestDecommissionedNodeLeavesALossToTheMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.WaitForReadiness(c.AddNode("n3", virtualcluster.NewDisk()), http.StatusOK)
		require.NoError(t, c.Admin.Decommission(t.Context(), 4, func(int) {}))
		time.Sleep(5 * time.Second)
		require.NoError(t, c.Nodes[0].Stop())
		require.NoError(t, c.Nodes[1].Stop())

		operator := admin.New(admin.Config{Endpoints: []string{"n3:7400"}, Network: c.Network.StartHost("other-operator")})
		defer operator.Close()
		require.ErrorContains(t, operator.DeclareLost(t.Context(), 1), "no majority")
		_, err := operator.RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.ErrorContains(t, err, "could still renew their leases")
	})
}

// The coordinator of the second call is a node of the first.
func TestOverlappingInitsWithDifferentCoordinatorsDoNotBlockEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		nodes, operator := c.StartUninitializedNodes("new", []*virtualcluster.Disk{virtualcluster.NewDisk(), virtualcluster.NewDisk(), virtualcluster.NewDisk()})
		time.Sleep(time.Second)
		pool := wire.NewPool(&wire.Dialer{Network: c.Network.StartHost("second-operator")})
		defer pool.Close()
		var coordinator *pb.NodeRecord
		for _, node := range nodes {
			description, err := wire.MethodDescribe.Call(t.Context(), pool, wire.Target{Address: node.Config.Listen}, &pb.Empty{})
			require.NoError(t, err)
			if description.Node.StoreId >= coordinator.GetStoreId() {
				coordinator = description.Node
			}
		}
		reserve := func(attempt int) error {
			_, err := wire.MethodReserve.Call(t.Context(), pool, wire.Target{Address: coordinator.Address}, &pb.Reservation{ClusterId: fmt.Sprint("second", attempt),
				CoordinatorAddress: coordinator.Address, CoordinatorStoreId: coordinator.StoreId, IsCoordinator: true, StoreId: coordinator.StoreId})
			return err
		}
		require.NoError(t, reserve(0))
		result := make(chan error, 1)
		go func() { result <- operator.Init(t.Context(), 1) }()
		// The second call never gets its other nodes, and reserves its coordinator again whenever it can.
		for attempt := 1; len(result) == 0; attempt++ {
			_ = reserve(attempt)
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, <-result)
	})
}

func TestDiskCopiedBeforeTheInitStartsAnewAtTheFirstAddressOfItsOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		nodes, operator := c.StartUninitializedNodes("new", []*virtualcluster.Disk{virtualcluster.NewDisk(), virtualcluster.NewDisk(), virtualcluster.NewDisk()})
		first := nodes[0]
		time.Sleep(time.Second)
		require.NoError(t, first.Stop())
		image := c.CopyDisk(first)
		first.Start()
		require.NoError(t, operator.Init(t.Context(), 1))
		c.WaitForReadiness(first, http.StatusOK)
		require.NoError(t, first.Stop())
		original := c.AddNode("moved", first.Disk, first.Config.Join...)
		c.WaitForReadiness(original, http.StatusOK)
		time.Sleep(10 * time.Second)

		first.Config.FS, first.Disk = image, image
		first.Start()
		time.Sleep(20 * time.Second)
		require.Len(t, first.ListQuarantined(t), 1)
		c.WaitForReadiness(first, http.StatusOK)
		c.WaitForReadiness(original, http.StatusOK)
	})
}
