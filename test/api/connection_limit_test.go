package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

// A node with descriptorLimit admits admittedClientCount Go clients.
const (
	descriptorLimit     = 256
	admittedClientCount = descriptorLimit / 8
)

// runWithFewDescriptors runs test, without and with TLS, on nodes that have descriptorLimit.
func runWithFewDescriptors(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	config := localcluster.Config{WrapCommand: func(int) []string {
		return []string{"sh", "-c", `ulimit -n "$0" && exec "$@"`, fmt.Sprint(descriptorLimit)}
	}}
	t.Run("plaintext", func(t *testing.T) { test(t, startCluster(t, config)) })
	t.Run("tls", func(t *testing.T) {
		config.CertsDirectory = filepath.Join(t.TempDir(), "certs")
		runBinary(t, "certs", "create", "--certs-dir", config.CertsDirectory).requireSuccess(t)
		test(t, startCluster(t, config))
	})
}

func (c *testCluster) requireEveryNodeUp(t *testing.T) {
	status := decodeJSON[struct{ Nodes []struct{ State string } }](t, c.run(t, "cluster", "status", "--json").requireSuccess(t))
	require.Len(t, status.Nodes, len(c.Nodes()))
	for _, node := range status.Nodes {
		require.Equal(t, "up", node.State)
	}
}

func TestIdleConnectionsLeaveDescriptorsForFilesPeersAndOperators(t *testing.T) {
	runWithFewDescriptors(t, func(t *testing.T, c *testCluster) {
		node := c.Nodes()[0]
		for i := range descriptorLimit + 50 {
			// Most connections make one request, and the others send nothing.
			address, request := node.HTTPAddress, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
			switch i % 20 {
			case 0:
				request = ""
			case 1, 2, 3:
				address, request = node.Address, ""
			}
			conn, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer conn.Close()
			if request != "" && c.tlsConfig != nil {
				conn = tls.Client(conn, c.tlsConfig)
			}
			_, _ = io.WriteString(conn, request)
		}
		c.loadRecords(t, "key", 1000, 10_000)
		require.NoError(t, c.Nodes()[1].Kill())
		require.NoError(t, c.Nodes()[1].Start(t.Context()))
		require.NoError(t, c.Nodes()[1].WaitUntilReady(t.Context()))
		c.requireEveryNodeUp(t)
		require.Regexp(t, `telwick_connections_refused_total\{class="gateway"\} [1-9]`, c.send(t, http.MethodGet, "/metrics", "").requireOK(t))
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), "too many open files")
	})
}

func TestAdmittedClientsKeepWritingWhileTheExcessIsRefused(t *testing.T) {
	runWithFewDescriptors(t, func(t *testing.T, c *testCluster) {
		// So many keys reach every leader.
		const keyCount = 50
		var writers sync.WaitGroup
		defer writers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var servedCount atomic.Int64
		for range 4 * admittedClientCount {
			store := c.newClient(t)
			writers.Go(func() {
				var err error
				for i := 0; err == nil; i++ {
					if i == keyCount {
						servedCount.Add(1)
					}
					_, err = store.Put(ctx, fmt.Append(nil, i%keyCount), nil)
				}
			})
		}
		// A client can have a second connection to a node, for its directory lookups.
		waitUntil(t, "the admitted clients have written every key", func() bool { return servedCount.Load() >= admittedClientCount/2 })
		c.requireEveryNodeUp(t)
		require.Regexp(t, `telwick_connections_refused_total\{class="client"\} [1-9]`, c.send(t, http.MethodGet, "/metrics", "").requireOK(t))
	})
}
