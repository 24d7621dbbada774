package wire_test

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a server whose MethodGet echoes the first key, and a pool that reaches it.
type fixture struct {
	server *wire.Server
	target wire.Target
	dialer *wire.Dialer
	pool   *wire.Pool
}

func startFixture(t testing.TB, network wire.Network, address string, config wire.ServerConfig, dialer *wire.Dialer) *fixture {
	listener, err := network.Listen(address)
	require.NoError(t, err)
	f := &fixture{server: wire.NewServer(config), target: wire.Target{Address: listener.Addr().String()}, dialer: dialer, pool: wire.NewPool(dialer)}
	wire.MethodGet.HandleAsync(f.server, func(request *pb.GetRequest, reply func(*pb.GetResponse, error)) {
		reply(&pb.GetResponse{Results: []*pb.GetResult{{Value: request.Keys[0]}}}, nil)
	})
	served := make(chan error, 1)
	go func() { served <- f.server.Serve(listener) }()
	t.Cleanup(func() {
		f.pool.Close()
		f.server.Close()
		require.NoError(t, <-served)
	})
	return f
}

func startLoopback(t testing.TB, serverTLS, clientTLS *tls.Config) *fixture {
	return startFixture(t, wire.TCP{}, "127.0.0.1:0", wire.ServerConfig{TLS: serverTLS}, &wire.Dialer{TLS: clientTLS})
}

func (f *fixture) echo(ctx context.Context, value []byte) ([]byte, error) {
	response, err := wire.MethodGet.Call(ctx, f.pool, f.target, &pb.GetRequest{Keys: [][]byte{value}})
	if err != nil {
		return nil, err
	}
	return response.Results[0].Value, nil
}

// createTLS returns the configurations of a new CA's node, and of its client with role.
func createTLS(t testing.TB, role wire.Role) (server, client *tls.Config) {
	directory := t.TempDir()
	clientDirectory := filepath.Join(directory, "client")
	require.NoError(t, certs.Create(directory, nil, 0))
	require.NoError(t, certs.Issue(directory, clientDirectory, certs.Request{Role: role}))
	nodeStore, err := certs.LoadNode(directory, nil)
	require.NoError(t, err)
	clientStore, err := certs.LoadClient(clientDirectory)
	require.NoError(t, err)
	return nodeStore.ServerTLS(), clientStore.ClientTLS()
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("plaintext", func(t *testing.T) { test(t, startLoopback(t, nil, nil)) })
	t.Run("tls", func(t *testing.T) {
		serverTLS, clientTLS := createTLS(t, wire.RoleNode)
		test(t, startLoopback(t, serverTLS, clientTLS))
	})
}

func requireCode(t testing.TB, expected pb.Code, err error) {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, expected, pb.ToError(err).Code, "error: %v", err)
}
