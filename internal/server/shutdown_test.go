package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/virtualcluster"
)

func (c *testCluster) dialGRPC(node *virtualcluster.Node, options ...grpc.DialOption) *grpc.ClientConn {
	defaults := []grpc.DialOption{
		grpc.WithContextDialer(c.Network.StartHost("grpc-client").Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64 << 10),
	}
	conn, err := grpc.NewClient("passthrough:///"+node.Config.Listen, append(defaults, options...)...)
	require.NoError(c, err)
	c.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestShutdownFinishesASlowUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		time.AfterFunc(time.Second, c.Nodes[0].Cancel)
		statusCode, body := c.SendBody(c.Nodes[0], http.MethodPut, "/v1/kv/photo", slowReader{strings.NewReader(strings.Repeat("v", 1<<20))})
		require.Equal(t, http.StatusOK, statusCode, body)
		require.NoError(t, c.Nodes[0].Stop())
	})
}

func TestShutdownDoesNotWaitForIdleOrStalledClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node, host := c.Nodes[0], c.Network.StartHost("http-client")
		for _, text := range []string{"", "PUT /v1/kv/a HTTP/1.1\r\nHost: n0\r\nContent-Length: 100000\r\n\r\n"} {
			conn, err := host.Dial(t.Context(), node.Config.HTTPListen)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			_, err = fmt.Fprint(conn, text)
			require.NoError(t, err)
		}
		_, err := c.Store.Put(t.Context(), []byte("photo"), make([]byte, 1<<20))
		require.NoError(t, err)
		conn := c.dialGRPC(node)
		unreadGet, err := conn.NewStream(t.Context(), &grpc.StreamDesc{}, telwickv1.KeyValue_Get_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, unreadGet.SendMsg(&telwickv1.GetRequest{Key: []byte("photo")}))
		watch, err := grpc_health_v1.NewHealthClient(conn).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		time.Sleep(time.Second)

		startTime := time.Now()
		require.NoError(t, node.Stop())
		require.Less(t, time.Since(startTime), 15*time.Second, "virtual time, against the minute that a request may take")
		for err == nil {
			_, err = watch.Recv()
		}
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "shutting down")
	})
}

func TestShutdownFinishesASlowSmallUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		conn := c.sendPartialRequest("PUT /v1/kv/a", 100)
		time.AfterFunc(time.Second, c.Nodes[0].Cancel)
		_, err := io.Copy(conn, iotest.OneByteReader(slowReader{strings.NewReader(strings.Repeat("v", 100))}))
		require.NoError(t, err)
		statusLine, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, err)
		require.Equal(t, "HTTP/1.1 200 OK\r\n", statusLine)
		require.NoError(t, c.Nodes[0].Stop())
	})
}

// sendPartialRequest sends only the headers of a request to the first node.
func (c *testCluster) sendPartialRequest(methodAndPath string, contentLength int) net.Conn {
	conn, err := c.Network.StartHost("http-client").Dial(c.Context(), c.Nodes[0].Config.HTTPListen)
	require.NoError(c, err)
	c.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: n0\r\nContent-Length: %d\r\n\r\n", methodAndPath, contentLength)
	require.NoError(c, err)
	return conn
}

func TestShutdownDoesNotWaitForStalledRequestsWithoutALease(t *testing.T) {
	for name, startRequest := range map[string]func(*testCluster){
		"small put":   func(c *testCluster) { c.sendPartialRequest("PUT /v1/kv/a", 1000) },
		"small batch": func(c *testCluster) { c.sendPartialRequest("POST /v1/batch", 1000) },
		"refused put": func(c *testCluster) { c.sendPartialRequest("PUT /v1/kv/a", 2<<20) },
		"gRPC call without a message": func(c *testCluster) {
			_, err := c.dialGRPC(c.Nodes[0]).NewStream(c.Context(), &grpc.StreamDesc{}, telwickv1.KeyValue_Put_FullMethodName)
			require.NoError(c, err)
		},
		"gRPC call without END_STREAM": func(c *testCluster) {
			stream, err := c.dialGRPC(c.Nodes[0]).NewStream(c.Context(), &grpc.StreamDesc{ClientStreams: true}, telwickv1.KeyValue_Put_FullMethodName)
			require.NoError(c, err)
			require.NoError(c, stream.SendMsg(&telwickv1.PutRequest{Key: []byte("a")}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				startRequest(c)
				time.Sleep(time.Second)
				startTime := time.Now()
				require.NoError(t, c.Nodes[0].Stop())
				require.Less(t, time.Since(startTime), 10*time.Second, "virtual time")
			})
		})
	}
}
