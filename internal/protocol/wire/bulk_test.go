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

func TestProxyAndDialerPacePagesButNotCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageSize = 1 << 20
		var sentSize countingWriter
		receivedSize := 0
		network := simnet.New(1)
		host := network.StartHost("node")
		dialer := &wire.Dialer{Network: network.StartHost("client"), PacePageReads: func(size int) { receivedSize += size }}
		getIdentity := func() *pb.Identity { return &pb.Identity{ClusterId: "test", NodeId: 1} }
		f := startFixture(t, host, "node:1", wire.ServerConfig{Identity: getIdentity}, dialer)
		proxy := &wire.Proxy{
			Network: host, MaxTunnelCount: 2, FindAddress: func(uint64) (string, bool) { return f.target.Address, true },
			NewPacedWriter: func(_ context.Context, writer io.Writer) io.Writer { return io.MultiWriter(&sentSize, writer) },
		}
		proxy.Register(f.server)
		f.server.HandleChannel(pb.Channel_CHANNEL_PAGE, wire.RoleRead, func(_ context.Context, conn *wire.Conn) {
			_, _ = conn.Write(make([]byte, pageSize))
		})
		f.target.NodeID, f.target.ProxyAddress = 1, f.target.Address

		_, err := f.echo(t.Context(), make([]byte, 1000))
		require.NoError(t, err)
		require.Zero(t, sentSize.Load())
		require.Zero(t, receivedSize)

		conn, err := dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_PAGE)
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.ReadFull(conn, make([]byte, pageSize))
		require.NoError(t, err)
		require.InEpsilon(t, pageSize, sentSize.Load(), 0.1)
		require.Equal(t, pageSize, receivedSize)
	})
}
