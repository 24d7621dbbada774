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
)

func TestDiskCopiedBeforeTheJoinDoesNotEvictTheRunningNode(t *testing.T) {
	for _, isOriginalStopped := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			c.blockLinks("original", "n0", "n1", "n2")
			original := c.addNode("original", newFaultyDisk())
			time.Sleep(time.Second)
			require.NoError(t, original.stop())
			image := c.copyDisk(original)
			c.network.Heal()
			original.start()
			c.waitForReadiness(original, http.StatusOK)
			time.Sleep(10 * time.Second)

			if isOriginalStopped {
				require.NoError(t, original.stop())
			}
			c.waitForReadiness(c.addNode("copy", image), http.StatusOK)
			if isOriginalStopped {
				original.start()
			}
			status := c.getStatusAfter(10 * time.Second)
			require.Empty(t, status.Problems)
			require.Len(t, status.Nodes, 5)
			require.Equal(t, "original:7400", status.Nodes[3].Address)
		})
	}
}

// startUninitializedNodes starts a node on each disk that joins only the others, and returns a client of them.
func (c *testCluster) startUninitializedNodes(hostPrefix string, disks []*faultyDisk) (nodes []*testNode, operator *admin.Client) {
	var endpoints []string
	for i := range disks {
		endpoints = append(endpoints, fmt.Sprintf("%s%d:7400", hostPrefix, i))
	}
	for i, disk := range disks {
		nodes = append(nodes, c.addNode(fmt.Sprint(hostPrefix, i), disk, endpoints...))
	}
	operator = admin.New(admin.Config{Endpoints: endpoints, Network: c.network.StartHost(hostPrefix + "-operator")})
	c.Cleanup(operator.Close)
	return nodes, operator
}

func TestInitSucceedsAtNewAddressesAfterAFailedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		disks := []*faultyDisk{newFaultyDisk(), newFaultyDisk(), newFaultyDisk(), newFaultyDisk()}
		nodes, operator := c.startUninitializedNodes("old", disks)
		// Whichever node coordinates, it reserves one other.
		c.blockLinks("old0", "old2", "old3")
		c.blockLinks("old1", "old2", "old3")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.Error(t, operator.Init(ctx, 1))
		for _, node := range nodes {
			require.NoError(t, node.stop())
		}

		_, operator = c.startUninitializedNodes("new", disks)
		require.NoError(t, operator.Init(t.Context(), 1))
	})
}

func TestDecommissionedNodeLeavesALossToTheMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.waitForReadiness(c.addNode("n3", newFaultyDisk()), http.StatusOK)
		require.NoError(t, c.admin.Decommission(t.Context(), 4, func(int) {}))
		time.Sleep(5 * time.Second)
		require.NoError(t, c.nodes[0].stop())
		require.NoError(t, c.nodes[1].stop())

		operator := admin.New(admin.Config{Endpoints: []string{"n3:7400"}, Network: c.network.StartHost("other-operator")})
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
		nodes, operator := c.startUninitializedNodes("new", []*faultyDisk{newFaultyDisk(), newFaultyDisk(), newFaultyDisk()})
		time.Sleep(time.Second)
		pool := wire.NewPool(&wire.Dialer{Network: c.network.StartHost("second-operator")})
		defer pool.Close()
		var coordinator *pb.NodeRecord
		for _, node := range nodes {
			description, err := wire.MethodDescribe.Call(t.Context(), pool, wire.Target{Address: node.config.Listen}, &pb.Empty{})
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
		nodes, operator := c.startUninitializedNodes("new", []*faultyDisk{newFaultyDisk(), newFaultyDisk(), newFaultyDisk()})
		first := nodes[0]
		time.Sleep(time.Second)
		require.NoError(t, first.stop())
		image := c.copyDisk(first)
		first.start()
		require.NoError(t, operator.Init(t.Context(), 1))
		c.waitForReadiness(first, http.StatusOK)
		require.NoError(t, first.stop())
		original := c.addNode("moved", first.disk, first.config.Join...)
		c.waitForReadiness(original, http.StatusOK)
		time.Sleep(10 * time.Second)

		first.config.FS, first.disk = image, image
		first.start()
		time.Sleep(20 * time.Second)
		require.Len(t, first.listQuarantined(t), 1)
		c.waitForReadiness(first, http.StatusOK)
		c.waitForReadiness(original, http.StatusOK)
	})
}
