package wire_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

func TestHandshakeChecksIdentities(t *testing.T) {
	config := wire.ServerConfig{
		Identity: func() *pb.Identity { return &pb.Identity{ClusterId: "a", NodeId: 1} },
		AdmitPeer: func(caller *pb.Identity, _ pb.Channel, _ io.Closer) (wire.Admission, error) {
			if caller.NodeId == 9 {
				return nil, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "node 9 is lost")
			}
			return nil, nil
		},
	}
	var identity *pb.Identity
	f := startFixture(t, wire.TCP{}, "127.0.0.1:0", config, &wire.Dialer{Identity: func() *pb.Identity { return identity }})
	wire.MethodGetReplica.Handle(f.server, func(context.Context, *pb.PartitionRequest) (*pb.ReplicaReport, error) {
		return &pb.ReplicaReport{}, nil
	})
	call := func(caller *pb.Identity, expectedNodeID uint64) error {
		identity = caller
		_, err := wire.MethodGetReplica.Call(t.Context(), f.pool, wire.Target{Address: f.target.Address, NodeID: expectedNodeID}, &pb.PartitionRequest{})
		return err
	}
	require.NoError(t, call(nil, 1))
	require.NoError(t, call(&pb.Identity{ClusterId: "a", NodeId: 2}, 1))
	requireCode(t, pb.Code_CODE_WRONG_CLUSTER, call(&pb.Identity{ClusterId: "b"}, 1))
	requireCode(t, pb.Code_CODE_UNAVAILABLE, call(nil, 3))
	requireCode(t, pb.Code_CODE_FAILED_PRECONDITION, call(&pb.Identity{ClusterId: "a", NodeId: 9}, 0))
}

// exchangeBytes sends request on a new connection, and returns all that the server answers.
func exchangeBytes(t *testing.T, f *fixture, request []byte) []byte {
	conn, err := net.Dial("tcp", f.target.Address)
	require.NoError(t, err)
	defer conn.Close()
	_, _ = conn.Write(request)
	_ = conn.(*net.TCPConn).CloseWrite()
	response, _ := io.ReadAll(conn)
	return response
}

func TestOtherProtocolsReachNoHandler(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		for _, request := range []string{"", "x", "PUT /v1/kv/a HTTP/1.1\r\nHost: a\r\n\r\n", "\x89TWK\xff\xff\xff\xff", "\x89TWK\x01\x00\x00\x00\xff"} {
			require.NotContains(t, string(exchangeBytes(t, f, []byte(request))), "HTTP/1.1 200")
			_, err := f.echo(t.Context(), nil)
			require.NoError(t, err)
		}
	})
}

func TestRolesLimitMethodsAndChannels(t *testing.T) {
	for role := wire.RoleRead; role <= wire.RoleNode; role++ {
		t.Run(role.String(), func(t *testing.T) {
			serverTLS, clientTLS := createTLS(t, role)
			f := startLoopback(t, serverTLS, clientTLS)
			checkAccess := func(required wire.Role, err error) {
				if role >= required {
					require.NoError(t, err)
				} else {
					requireCode(t, pb.Code_CODE_PERMISSION_DENIED, err)
				}
			}
			for required := wire.RoleRead; required <= wire.RoleNode; required++ {
				method := wire.NewMethod[*pb.Empty, *pb.Empty](200, "Test", required)
				method.Handle(f.server, func(_ context.Context, request *pb.Empty) (*pb.Empty, error) { return request, nil })
				_, err := method.Call(t.Context(), f.pool, f.target, &pb.Empty{})
				checkAccess(required, err)
			}
			dial := func(channel pb.Channel, identity *pb.Identity) error {
				dialer := wire.Dialer{TLS: clientTLS, Identity: func() *pb.Identity { return identity }}
				conn, err := dialer.Dial(t.Context(), f.target, channel)
				if err == nil {
					_ = conn.Close()
				}
				return err
			}
			f.server.HandleChannel(pb.Channel_CHANNEL_RAFT, wire.RoleNode, func(context.Context, *wire.Conn) {})
			checkAccess(wire.RoleNode, dial(pb.Channel_CHANNEL_RAFT, nil))
			checkAccess(wire.RoleNode, dial(pb.Channel_CHANNEL_CALL, &pb.Identity{NodeId: 2}))
		})
	}
}

func TestCredentialMismatchesAreNotRetryable(t *testing.T) {
	serverTLS, clientTLS := createTLS(t, wire.RoleAdmin)
	_, foreignTLS := createTLS(t, wire.RoleAdmin)
	withoutCertificate, withForeignCertificate := clientTLS.Clone(), clientTLS.Clone()
	withoutCertificate.GetClientCertificate = nil
	withForeignCertificate.GetClientCertificate = foreignTLS.GetClientCertificate
	for name, configs := range map[string][2]*tls.Config{
		"plaintext client":      {serverTLS, nil},
		"plaintext server":      {nil, clientTLS},
		"server of another CA":  {serverTLS, foreignTLS},
		"client of another CA":  {serverTLS, withForeignCertificate},
		"no client certificate": {serverTLS, withoutCertificate},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := startLoopback(t, configs[0], configs[1]).echo(t.Context(), nil)
			requireCode(t, pb.Code_CODE_UNAUTHENTICATED, err)
		})
	}
}

func TestGRPCSharesThePort(t *testing.T) {
	serverTLS, clientTLS := createTLS(t, wire.RoleWrite)
	for expectedRole, f := range map[wire.Role]*fixture{wire.RoleNode: startLoopback(t, nil, nil), wire.RoleWrite: startLoopback(t, serverTLS, clientTLS)} {
		server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			caller, _ := peer.FromContext(ctx)
			assert.Equal(t, expectedRole, wire.GetAddressRole(caller.Addr))
			return handle(ctx, request)
		}))
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		go func() { _ = server.Serve(f.server.GRPCListener()) }()
		t.Cleanup(server.Stop)

		transportCredentials := insecure.NewCredentials()
		if f.dialer.TLS != nil {
			transportCredentials = credentials.NewTLS(f.dialer.TLS)
		}
		conn, err := grpc.NewClient(f.target.Address, grpc.WithTransportCredentials(transportCredentials))
		require.NoError(t, err)
		_, err = grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
}

func TestBulkWritesArriveInOrder(t *testing.T) {
	content := make([]byte, 8<<20)
	_, _ = rand.Read(content)
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		f.server.HandleChannel(pb.Channel_CHANNEL_PAGE, wire.RoleRead, func(_ context.Context, conn *wire.Conn) {
			assert.NoError(t, conn.QueueMessage(&pb.PageHeader{From: content[:300_000]}))
			buffers := append(slices.Collect(slices.Chunk(content[:500_000], 333)), nil, content[500_000:], nil)
			assert.NoError(t, conn.WriteBuffers(buffers))
		})
		conn, err := f.dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_PAGE)
		require.NoError(t, err)
		defer conn.Close()
		header := &pb.PageHeader{}
		require.NoError(t, conn.ReadMessage(header))
		require.True(t, bytes.Equal(content[:300_000], header.From))
		actual, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual))
	})
}

func TestHTTPRequestLearnsOfTheOtherPort(t *testing.T) {
	response, err := http.Get("http://" + startLoopback(t, nil, nil).target.Address + "/healthz")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Contains(t, string(body), "--http-listen")
}
