package server_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/knownissue"
)

// slowReader yields about 40 KiB/s.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return r.Reader.Read(buffer[:min(len(buffer), 4<<10)])
}

func formatBatch(valueSize int) string {
	return `{"mutations": [{"key": "YQ==", "value": "` + strings.Repeat("AAAA", valueSize/3) + `"}]}`
}

func TestLongBatchLeavesGatewayMemoryForValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		var batch sync.WaitGroup
		defer batch.Wait()
		batch.Go(func() {
			// Without a Content-Length, it leases the memory of the largest batch.
			status, body := c.SendBody(c.Nodes[0], http.MethodPost, "/v1/batch", slowReader{strings.NewReader(formatBatch(400_000))})
			assert.Equal(t, http.StatusOK, status, body)
		})
		time.Sleep(time.Second)
		status, body := c.SendBody(c.Nodes[0], http.MethodPut, "/v1/kv/photo", strings.NewReader(strings.Repeat("v", 50_000)))
		require.Equal(t, http.StatusOK, status, body)
		status, body = c.Send(c.Nodes[0], http.MethodGet, "/v1/kv/photo")
		require.Equal(t, http.StatusOK, status, body)
	})
}

func TestPartitionWithoutQuorumLeavesGatewayMemoryForOthers(t *testing.T) {
	for name, send := range map[string]func(c *testCluster, tag string) (int, string){
		"pages": func(c *testCluster, tag string) (int, string) {
			return c.Send(c.Nodes[0], http.MethodGet, "/v1/scan?prefix="+tag)
		},
		"puts": func(c *testCluster, tag string) (int, string) {
			return c.SendBody(c.Nodes[0], http.MethodPut, "/v1/kv/"+tag, strings.NewReader(strings.Repeat("v", 1<<20)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClusterOfSize(t, 5, 20)
				require.NoError(t, c.Nodes[3].Stop())
				require.NoError(t, c.Nodes[4].Stop())
				tagsByStatus := c.FindTagsByPutStatus()
				var blocked sync.WaitGroup
				defer blocked.Wait()
				for range 16 {
					blocked.Go(func() {
						status, body := send(c, tagsByStatus[http.StatusServiceUnavailable])
						isRefusedByReplica := status == http.StatusTooManyRequests && strings.Contains(body, "too many writes are pending")
						assert.True(t, status == http.StatusServiceUnavailable || isRefusedByReplica, body)
					})
				}
				time.Sleep(500 * time.Millisecond)
				startTime := time.Now()
				status, body := send(c, tagsByStatus[http.StatusOK])
				require.Equal(t, http.StatusOK, status, body)
				require.Less(t, time.Since(startTime), 4*time.Second, "virtual time, against the 5 s for which the others retry")
			})
		})
	}
}

// slowReadConn reads 500 KB/s.
type slowReadConn struct{ net.Conn }

func (c slowReadConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(size) * 2 * time.Microsecond)
	return size, err
}

// Together, the values exceed the gateway's budget, so calls wait while others are transferred.
func TestSlowGRPCReaderKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key, expected := startCluster(t), []byte("photo"), bytes.Repeat([]byte("v"), 1<<20)
		_, err := c.Store.Put(t.Context(), key, expected)
		require.NoError(t, err)
		host := c.Network.StartHost("slow-client")
		store := telwickv1.NewKeyValueClient(c.dialGRPC(c.Nodes[0], grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := host.Dial(ctx, address)
			return slowReadConn{conn}, err
		})))
		var callers errgroup.Group
		for range 26 {
			callers.Go(func() error {
				response, err := store.Get(t.Context(), &telwickv1.GetRequest{Key: key})
				for status.Code(err) == codes.ResourceExhausted {
					response, err = store.Get(t.Context(), &telwickv1.GetRequest{Key: key})
				}
				assert.True(t, bytes.Equal(expected, response.GetValue()), "the value differs")
				return err
			})
		}
		require.NoError(t, callers.Wait())
	})
}

// startSlowScanners makes each of 40 scanners read the first page of prefix at about 40 KiB/s.
func (c *testCluster) startSlowScanners(prefix string) (wait func()) {
	c.HTTPClient.Transport.(*http.Transport).DisableCompression = true
	var scanners sync.WaitGroup
	for range 40 {
		scanners.Go(func() {
			response, err := c.HTTPClient.Get("http://" + c.Nodes[0].Config.HTTPListen + "/v1/scan?prefix=" + prefix)
			if assert.NoError(c, err) {
				defer response.Body.Close()
				_, err = io.Copy(io.Discard, slowReader{response.Body})
				assert.NoError(c, err)
			}
		})
		time.Sleep(200 * time.Millisecond)
	}
	return scanners.Wait
}

func TestSlowReaderKeepsItsPageThroughPacketLoss(t *testing.T) {
	// readPage reads one page beside other scanners, while the link to the reader delivers nothing for lossDuration.
	readPage := func(lossDuration time.Duration) (err error) {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			_, putErr := c.Store.Put(t.Context(), []byte("{tag}"), make([]byte, 1<<20))
			require.NoError(t, putErr)
			conn := c.sendPartialRequest("GET /v1/scan?prefix={tag}", 0)
			response, readErr := http.ReadResponse(bufio.NewReader(conn), nil)
			require.NoError(t, readErr)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			time.AfterFunc(5*time.Second, func() {
				c.Network.Block("n0", "http-client")
				time.AfterFunc(lossDuration, c.Network.Heal)
			})
			var reader sync.WaitGroup
			reader.Go(func() { _, err = io.Copy(io.Discard, slowReader{response.Body}) })
			c.startSlowScanners("{tag}")()
			reader.Wait()
		})
		return err
	}
	require.NoError(t, readPage(0))
	knownissue.ExpectFailure(t, readPage(3*time.Second))
}

func TestLargeRecordIsServedBesideSlowScanners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		_, err := c.Store.Put(t.Context(), []byte("{tag}"), make([]byte, 1<<20))
		require.NoError(t, err)
		defer c.startSlowScanners("{tag}")()
		status, body := c.Send(c.Nodes[0], http.MethodGet, "/v1/scan?prefix={tag}")
		var violation error
		if status != http.StatusOK {
			require.Equal(t, http.StatusTooManyRequests, status, body)
			violation = errors.New(body)
		}
		knownissue.ExpectFailure(t, violation)
		status, body = c.Send(c.Nodes[0], http.MethodGet, "/v1/scan?token="+position.End().Token())
		require.Equal(t, http.StatusOK, status, body)
	})
}

func TestSlowScannersLeaveGatewayMemoryForOtherPages(t *testing.T) {
	const otherCount = 300
	for _, valueSize := range []int{10 << 10, 1 << 20} {
		t.Run(fmt.Sprint(valueSize), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				putRecords := func(prefix string, count, size int) {
					for i := range count {
						_, err := c.Store.Put(t.Context(), fmt.Append(nil, prefix, i), make([]byte, size))
						require.NoError(t, err)
					}
				}
				putRecords("{slow}", 1<<20/valueSize, valueSize)
				putRecords("{other}", otherCount, 1000)
				defer c.startSlowScanners("{slow}")()
				var page struct {
					Records   []struct{ Key string }
					NextToken string `json:"next_token"`
					Done      bool
				}
				keys := map[string]bool{}
				for !page.Done {
					status, body := c.Send(c.Nodes[0], http.MethodGet, "/v1/scan?prefix={other}&token="+page.NextToken)
					require.Equal(t, http.StatusOK, status, body)
					require.NoError(t, json.Unmarshal([]byte(body), &page))
					for _, record := range page.Records {
						require.NotContains(t, keys, record.Key)
						keys[record.Key] = true
					}
				}
				require.Len(t, keys, otherCount)
			})
		})
	}
}
