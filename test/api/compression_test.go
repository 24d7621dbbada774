package api

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcgzip "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func TestHTTPScanHonoursAcceptEncoding(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		const path = "/v1/scan?prefix={encoded}"
		c.loadRecords(t, "{encoded}", 500, 1000)
		plain := c.send(t, http.MethodGet, path, "", "Accept-Encoding", "br, gzip;q=0")
		require.Empty(t, plain.header.Get("Content-Encoding"))
		require.Empty(t, c.send(t, http.MethodGet, path, "", "Accept-Encoding", "gzip").header.Get("Content-Encoding"), "on loopback")
		expected := decodeJSON[httpPage](t, plain.requireOK(t))
		require.Len(t, expected.Records, 500)
		for name, newReader := range map[string]func(io.Reader) (io.Reader, error){
			"gzip": func(input io.Reader) (io.Reader, error) { return gzip.NewReader(input) },
			"zstd": func(input io.Reader) (io.Reader, error) { return zstd.NewReader(input, zstd.WithDecoderConcurrency(1)) },
		} {
			result := c.send(t, http.MethodGet, path, "", "Accept-Encoding", name+", identity;q=0.5")
			require.Equal(t, name, result.header.Get("Content-Encoding"))
			require.Equal(t, "Accept-Encoding", result.header.Get("Vary"))
			require.Less(t, len(result.body), len(plain.body)/4)
			reader, err := newReader(strings.NewReader(result.requireOK(t)))
			require.NoError(t, err)
			body, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, expected.Records, decodeJSON[httpPage](t, string(body)).Records)
		}
	})
}

type countingConn struct {
	net.Conn
	receivedSize *atomic.Int64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.receivedSize.Add(int64(size))
	return size, err
}

func TestGRPCChannelWithCompression(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		var receivedSize atomic.Int64
		service := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0, grpc.WithDefaultCallOptions(grpc.UseCompressor(grpcgzip.Name)),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				return countingConn{conn, &receivedSize}, err
			})))
		ctx, key, value := t.Context(), []byte("{gzip}"+strings.Repeat("k", 4090)), []byte(strings.Repeat("abcd", 1<<18))
		_, err := service.Put(ctx, &telwickv1.PutRequest{Key: key, Value: value})
		require.NoError(t, err)

		page, err := service.Scan(ctx, &telwickv1.ScanRequest{Prefix: key})
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
		require.Equal(t, value, page.Records[0].Value)
		require.Less(t, receivedSize.Load(), int64(len(value)/10))

		record, err := service.Get(ctx, &telwickv1.GetRequest{Key: key})
		require.NoError(t, err)
		require.Equal(t, value, record.Value)
		_, err = service.Batch(ctx, &telwickv1.BatchRequest{Mutations: []*telwickv1.Mutation{{Key: key, Delete: true}}})
		require.NoError(t, err)

		_, err = service.Put(ctx, &telwickv1.PutRequest{Key: key, Value: make([]byte, 8<<20)})
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, "request body is larger than the limit")
	})
}

func TestPagesNameTheNodeOfTheNextToken(t *testing.T) {
	c := getSharedCluster(t, false)
	c.loadRecords(t, "{owner}", 3, 10)
	service := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0))
	// A leader can change between the requests.
	waitUntil(t, "both interfaces name the leader", func() bool {
		leaderID := decodeJSON[struct{ Leader json.RawMessage }](t, c.run(t, "partition", "locate", "{owner}", "--json").requireSuccess(t)).Leader
		nodes := decodeJSON[struct{ Nodes []nodeAddresses }](t, c.run(t, "cluster", "status", "--json").requireSuccess(t)).Nodes
		page, err := service.Scan(t.Context(), &telwickv1.ScanRequest{Prefix: []byte("{owner}"), Limit: 1})
		require.NoError(t, err)
		httpAddress := c.readHTTPPage(t, 1, url.Values{"prefix": {"{owner}"}, "limit": {"1"}}).NextAddress
		return slices.ContainsFunc(nodes, func(node nodeAddresses) bool {
			return bytes.Equal(node.ID, leaderID) && node.Address == page.NextAddress && node.HTTPAddress == httpAddress
		})
	})
}

type nodeAddresses struct {
	ID          json.RawMessage
	Address     string
	HTTPAddress string `json:"http_address"`
}

func TestCompressedScanRequestAdmitsTheLongestKeys(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		service := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0, grpc.WithDefaultCallOptions(grpc.UseCompressor(grpcgzip.Name))))
		prefix := "{longest}" + strings.Repeat("k", 4086)
		_, err := service.Scan(t.Context(), &telwickv1.ScanRequest{
			Prefix: []byte(prefix), StartKey: []byte(prefix + "a"), Contains: make([]byte, 1024),
			Token: position.OfKey([]byte(prefix + "b")).Token(), End: position.OfKey([]byte(prefix + "c")).Token(),
		})
		require.NoError(t, err)
	})
}
