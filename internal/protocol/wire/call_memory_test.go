package wire_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// dialCalls opens a CALL connection that the test drives by itself.
func (f *fixture) dialCalls(t *testing.T) *wire.Conn {
	conn, err := f.dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_CALL)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func startLimitedFixture(t *testing.T, config wire.ServerConfig) *fixture {
	network := simnet.New(1)
	return startFixture(t, network.StartHost("server"), "server:1", config, &wire.Dialer{Network: network.StartHost("client")})
}

func TestLargeRequestIsRefusedWhileAnotherHoldsTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		f := startLimitedFixture(t, wire.ServerConfig{CallMemory: size})
		frame := append(wire.BeginFrame(nil), make([]byte, size)...)
		wire.FinishFrame(frame)
		holder := f.dialCalls(t)
		_, err := holder.Write(frame[:100])
		require.NoError(t, err)
		waitForDelivery()

		large := bytes.Repeat([]byte{1}, size/4)
		_, err = f.echo(t.Context(), large)
		requireCode(t, pb.Code_CODE_OVERLOADED, err)
		actual, err := f.echo(t.Context(), []byte("after the skipped frame"))
		require.NoError(t, err)
		require.Equal(t, "after the skipped frame", string(actual))

		require.NoError(t, holder.Close())
		waitForDelivery()
		actual, err = f.echo(t.Context(), large)
		require.NoError(t, err)
		require.Equal(t, large, actual)
	})
}

func TestLargeResponsesAreRefusedBeyondTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, callCount = 1 << 20, 8
		f := startLimitedFixture(t, wire.ServerConfig{CallMemory: 2 * size})
		wire.MethodGet.HandleAsync(f.server, func(_ *pb.GetRequest, reply func(*pb.GetResponse, error)) {
			reply(&pb.GetResponse{Results: []*pb.GetResult{{Value: make([]byte, size)}}}, nil)
		})
		results := make(chan error, callCount)
		for range callCount {
			wire.MethodGet.Start(f.pool, f.target, &pb.GetRequest{}, 0, func(_ *pb.GetResponse, err error) { results <- err })
		}
		require.NoError(t, <-results)
		for range callCount - 1 {
			requireCode(t, pb.Code_CODE_OVERLOADED, <-results)
		}
		waitForDelivery()
		_, err := f.echo(t.Context(), nil)
		require.NoError(t, err)
	})
}

func TestConnectionLimitRefusesClientsAndAdmitsNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLimitedFixture(t, wire.ServerConfig{MaxClientConnections: 1})
		first := f.dialCalls(t)
		waitForDelivery()
		_, err := f.dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_CALL)
		requireCode(t, pb.Code_CODE_OVERLOADED, err)

		node := *f
		node.dialer = &wire.Dialer{Network: f.dialer.Network, Identity: func() *pb.Identity { return &pb.Identity{NodeId: 2} }}
		node.dialCalls(t)

		require.NoError(t, first.Close())
		waitForDelivery()
		f.dialCalls(t)
	})
}

func TestSilentConnectionsAreBoundedUntilTheyTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLimitedFixture(t, wire.ServerConfig{MaxClientConnections: 1})
		for range 2 {
			silent, err := f.dialer.Network.Dial(t.Context(), f.target.Address)
			require.NoError(t, err)
			defer silent.Close()
		}
		waitForDelivery()
		_, err := f.dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_CALL)
		requireCode(t, pb.Code_CODE_UNAVAILABLE, err)
		time.Sleep(time.Minute)
		f.dialCalls(t)
	})
}

func waitForDelivery() { time.Sleep(time.Second) }

func TestRequestWithTooManyFieldsIsRefusedUndecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLimitedFixture(t, wire.ServerConfig{})
		_, err := wire.MethodGet.Call(t.Context(), f.pool, f.target, &pb.GetRequest{Keys: make([][]byte, 100_000)})
		requireCode(t, pb.Code_CODE_TOO_LARGE, err)
		_, err = wire.MethodGet.Call(t.Context(), f.pool, f.target, &pb.GetRequest{Keys: slices.Repeat([][]byte{[]byte("key")}, limits.MaxBatchMutations)})
		require.NoError(t, err)
	})
}
