package wire_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

type countingWriter struct{ atomic.Int64 }

func (w *countingWriter) Write(data []byte) (int, error) {
	w.Add(int64(len(data)))
	return len(data), nil
}

func TestProxyTreatsPagesButNotCallsAsBulkData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageSize = 1 << 20
		var sentSize countingWriter
		network := simnet.New(1)
		host := network.StartHost("node")
		dialer := &wire.Dialer{Network: network.StartHost("client")}
		getIdentity := func() *pb.Identity { return &pb.Identity{ClusterId: "test", NodeId: 1} }
		f := startFixture(t, host, "node:1", wire.ServerConfig{Identity: getIdentity}, dialer)
		proxy := &wire.Proxy{
			Network: host, MaxTunnelCount: 2, FindAddress: func(uint64) (string, bool) { return f.target.Address, true },
			NewBulkWriter: func(_ context.Context, caller *wire.Conn) io.Writer { return io.MultiWriter(&sentSize, caller) },
		}
		proxy.Register(f.server)
		f.server.HandleChannel(pb.Channel_CHANNEL_PAGE, wire.RoleRead, func(_ context.Context, conn *wire.Conn) {
			_, _ = conn.Write(make([]byte, pageSize))
		})
		f.target.NodeID, f.target.ProxyAddress = 1, f.target.Address

		_, err := f.echo(t.Context(), make([]byte, 1000))
		require.NoError(t, err)
		require.Zero(t, sentSize.Load())

		conn, err := dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_PAGE)
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.ReadFull(conn, make([]byte, pageSize))
		require.NoError(t, err)
		require.InEpsilon(t, pageSize, sentSize.Load(), 0.1)
	})
}
