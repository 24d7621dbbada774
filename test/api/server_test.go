package api

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/internal/bench/localcluster"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func TestNodeIsAliveButUnavailableBeforeInitAndWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{SkipInit: true})
	c.send(t, http.MethodGet, "/healthz", "").requireOK(t)
	require.Contains(t, c.send(t, http.MethodGet, "/metrics", "").requireOK(t), "\ntelwick_ready 0\n")
	for _, path := range []string{"/readyz", "/v1/kv/key", "/v1/scan", "/status.json"} {
		require.Contains(t, c.send(t, http.MethodGet, path, "").requireError(t, http.StatusServiceUnavailable), "cluster init")
	}
	require.Equal(t, grpc_health_v1.HealthCheckResponse_NOT_SERVING, c.getGRPCHealth(t))
	_, err := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0)).Get(t.Context(), &telwickv1.GetRequest{Key: []byte("key")})
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.IsType(t, &errdetails.RetryInfo{}, status.Convert(err).Details()[0])

	c.run(t, "cluster", "init").requireSuccess(t)
	for nodeIndex := range c.Nodes() {
		c.sendTo(t, nodeIndex, http.MethodPut, "/v1/kv/key", nil).requireOK(t)
		c.sendTo(t, nodeIndex, http.MethodGet, "/readyz", nil).requireOK(t)
	}
	c.run(t, "cluster", "init").requireFailure(t, 1, "already")

	require.NoError(t, c.Nodes()[1].Kill())
	require.NoError(t, c.Nodes()[2].Kill())
	t.Run("without a quorum", func(t *testing.T) {
		for _, request := range []string{"GET /v1/kv/key", "PUT /v1/kv/key", "GET /v1/scan"} {
			t.Run(request, func(t *testing.T) {
				t.Parallel()
				method, path, _ := strings.Cut(request, " ")
				c.send(t, method, path, "").requireError(t, http.StatusServiceUnavailable)
			})
		}
	})
	c.send(t, http.MethodGet, "/healthz", "").requireOK(t)
}

func TestRollingRestartFailsNoHTTPWriteOnAnotherNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{ExtraArguments: []string{"--log-format", "json"}})
	for _, node := range c.Nodes()[1:] {
		restarted := make(chan error, 1)
		go func() {
			restarted <- errors.Join(node.Terminate(), node.Start(t.Context()), node.WaitUntilReady(t.Context()))
		}()
		for i := 0; len(restarted) == 0; i++ {
			c.putOverHTTP(t, fmt.Sprint("key", i), "value")
		}
		require.NoError(t, <-restarted)
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		for line := range strings.Lines(string(log)) {
			require.NotEqual(t, "ERROR", decodeJSON[struct{ Level string }](t, line).Level, line)
		}
	}
}

func TestDataDirectoryAdmitsOneServer(t *testing.T) {
	t.Parallel()
	address, err := localcluster.FindFreeAddress()
	require.NoError(t, err)
	node := getSharedCluster(t, false).Nodes()[0]
	runBinary(t, "server", "--data-dir", node.DataDirectory, "--listen", address, "--http-listen=").requireFailure(t, 3, "another server")
	runBinary(t, "server", "--data-dir", t.TempDir(), "--listen", node.Address, "--http-listen=").requireFailure(t, 3, "already in use")
}
