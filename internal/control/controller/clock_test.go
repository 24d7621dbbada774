package controller

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// Node 1 has just started with a fast clock, and node 3 is down.
func TestRestartedControllerInheritsTheTimeInATie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, table, hooks := simnet.New(1), directory.New(), &testhook.Hooks{ClockOffset: func() time.Duration { return 2 * time.Hour }}
		update := &pb.DirectoryUpdate{Version: 1, Nodes: []*pb.NodeRecord{{Id: 3, Address: "n3:7400"}}}
		for nodeID := uint64(1); nodeID <= 2; nodeID++ {
			address := fmt.Sprint("n", nodeID, ":7400")
			update.Nodes = append(update.Nodes, &pb.NodeRecord{Id: nodeID, Address: address})
			server := wire.NewServer(wire.ServerConfig{Identity: func() *pb.Identity { return &pb.Identity{NodeId: nodeID, Address: address} }})
			wire.MethodGetTime.Handle(server, func(context.Context, *pb.Empty) (*pb.NodeTime, error) {
				if nodeID == 1 {
					return &pb.NodeTime{UnixNs: hooks.Now().UnixNano()}, nil
				}
				return &pb.NodeTime{UnixNs: time.Now().UnixNano(), ClusterUnixNs: time.Now().UnixNano()}, nil
			})
			listener, err := network.StartHost(fmt.Sprint("n", nodeID)).Listen(address)
			require.NoError(t, err)
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
		}
		table.Apply(update)
		pool := wire.NewPool(&wire.Dialer{Network: network.StartHost("host")})
		defer pool.Close()
		estimate := &clusterclock.Estimate{Hooks: hooks}
		measureClock(t.Context(), &rpc.Router{Table: table, Pool: pool}, estimate)
		require.WithinDuration(t, time.Now(), estimate.Now(), time.Second)
	})
}
