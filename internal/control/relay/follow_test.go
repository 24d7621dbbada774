package relay

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	testControllerID = 1
	testFollowerID   = 3
)

// startFollower runs the relay of the last of three nodes at version 1. handleWatch answers for the other two.
func startFollower(t *testing.T, handleWatch func(ctx context.Context, nodeID uint64) error) *Relay {
	network, first := simnet.New(1), &pb.DirectoryUpdate{ClusterId: "test", Version: 1}
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	var dialer *wire.Dialer
	for nodeID := uint64(1); nodeID <= testFollowerID; nodeID++ {
		host, address := network.StartHost(fmt.Sprint("n", nodeID)), fmt.Sprintf("n%d:7400", nodeID)
		first.Nodes = append(first.Nodes, &pb.NodeRecord{Id: nodeID, Address: address})
		getIdentity := func() *pb.Identity { return &pb.Identity{ClusterId: "test", NodeId: nodeID, Address: address} }
		server := wire.NewServer(wire.ServerConfig{Identity: getIdentity})
		wire.MethodWatch.Handle(server, func(ctx context.Context, request *pb.DirectoryRequest) (*pb.DirectoryUpdate, error) {
			if request.KnownVersion == 2 {
				return &pb.DirectoryUpdate{}, wakeup.Sleep(ctx, watchTimeout)
			}
			return &pb.DirectoryUpdate{ClusterId: "test", Version: 2}, handleWatch(ctx, nodeID)
		})
		listener, err := host.Listen(address)
		require.NoError(t, err)
		goroutines.Go(func() { _ = server.Serve(listener) })
		t.Cleanup(server.Close)
		t.Cleanup(host.Kill)
		dialer = &wire.Dialer{Network: host, Identity: getIdentity}
	}
	first.Routes = []*pb.Route{{Partition: pb.NewDescriptor(pb.SystemPartitionID, position.All(), []uint64{1, 2, 3}), LeaderNodeId: testControllerID, Term: 1}}

	store, err := identity.Open(identity.Config{FS: vfs.NewMem(), Directory: "/member", Address: dialer.Identity().Address})
	require.NoError(t, err)
	require.NoError(t, store.Update(func(state *pb.MemberState) error {
		state.ClusterId, state.NodeId = "test", testFollowerID
		return nil
	}))
	r, err := Open(Config{Identity: store, OnUpdate: func(*pb.DirectoryUpdate) {}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	r.Router.Pool = wire.NewPool(dialer)
	t.Cleanup(r.Router.Pool.Close)
	r.Apply(first)
	goroutines.Go(func() { r.followDirectory(t.Context()) })
	return r
}

// In a new cluster, the controller's node can refuse the first watch, and the fallback can be as stale as the caller.
func TestNodeReturnsToItsSourcesFromAStaleFallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		r := startFollower(t, func(ctx context.Context, nodeID uint64) error {
			switch elapsed := time.Since(startTime); {
			case nodeID != testControllerID && elapsed >= 2*time.Second:
				<-ctx.Done()
				return ctx.Err()
			case elapsed < 20*time.Second:
				return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d has no directory", nodeID)
			}
			return nil
		})
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 1, r.Table.GetVersion())
		r.ObserveReport(2)
		time.Sleep(minStallTimeout + 100*time.Millisecond)
		require.EqualValues(t, 2, r.Table.GetVersion())
	})
}

func TestStallTimeoutGrowsUntilASlowUpdateArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startFollower(t, func(ctx context.Context, _ uint64) error { return wakeup.Sleep(ctx, 10*time.Second) })
		r.ObserveReport(2)
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 2, r.Table.GetVersion())
	})
}
