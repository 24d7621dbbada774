package api

import (
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// getMetric returns the value of a metric without labels on the first node.
func (c *testCluster) getMetric(t *testing.T, name string) float64 {
	t.Helper()
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(c.send(t, http.MethodGet, "/metrics", "").requireOK(t))
	require.NotNil(t, match, "no metric %s", name)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return value
}

func (c *testCluster) stallGRPCReader(t *testing.T, options ...grpc.CallOption) {
	connection := c.dialGRPC(t, 0, grpc.WithStaticStreamWindowSize(64<<10))
	for range 2 {
		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, telwickv1.KeyValue_Scan_FullMethodName, options...)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&telwickv1.ScanRequest{Prefix: []byte("{large}")}))
	}
}

// Together, the stalled readers ask for many times the gateway's budget, which is 16 MiB here.
func TestReadersThatStopDoNotBlockOtherScans(t *testing.T) {
	const readerCount, requestsPerReader = 20, 30
	for protocol, stallReader := range map[string]func(*testing.T, *testCluster){
		"http": func(t *testing.T, c *testCluster) {
			conn, err := net.Dial("tcp", c.Nodes()[0].HTTPAddress)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			for range requestsPerReader { // One response would fit in the socket's buffers.
				_, err = io.WriteString(conn, "GET /v1/scan?prefix={large} HTTP/1.1\r\nHost: localhost\r\n\r\n")
				require.NoError(t, err)
			}
		},
		"grpc":           func(t *testing.T, c *testCluster) { c.stallGRPCReader(t) },
		"grpc with gzip": func(t *testing.T, c *testCluster) { c.stallGRPCReader(t, grpc.UseCompressor("gzip")) },
	} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			c := startSmallCluster(t)
			incompressible := make([]byte, 1_000_000)
			_, _ = rand.Read(incompressible)
			c.send(t, http.MethodPut, getKeyPath("{large}"), string(incompressible)).requireOK(t)
			expected := listKeysInPositionOrder(c.loadRecords(t, "small", 100, 100))
			for range readerCount {
				stallReader(t, c)
			}
			waitUntil(t, "a stalled reader has lost its memory", func() bool {
				require.Equal(t, expected, listPageKeys(c.scanOverHTTP(t, url.Values{"prefix": {"small"}})))
				return c.getMetric(t, "telwick_gateway_aborted_transfers_total") > 0
			})
		})
	}
}
