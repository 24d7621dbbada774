package openissues

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/server"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
)

func limitMemory(config *server.Config) { config.Memory = server.MinMemory }

// putValues writes count values of 100 KB under tag, and returns their keys.
func (c *cluster) putValues(tag string, count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, fmt.Append(nil, tag, index))
		_, err := c.Store.Put(c.Context(), keys[index], make([]byte, 100_000))
		require.NoError(c, err)
	}
	return keys
}

func (c *cluster) encodeGetMany(keys ...[]byte) io.Reader {
	body, err := json.Marshal(map[string][][]byte{"keys": keys})
	require.NoError(c, err)
	return bytes.NewReader(body)
}

func (c *cluster) sendGetMany(keys ...[]byte) (status int, body string) {
	return c.SendBody(c.Nodes[0], http.MethodPost, "/v1/get", c.encodeGetMany(keys...))
}

// runWithUnavailablePartition gives test a tag of a partition with a quorum, and a key of one without.
func runWithUnavailablePartition(t *testing.T, test func(c *cluster, availableTag string, unavailableKey []byte)) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[cluster](t, 6, 12, limitMemory)
		c.ApplySetting("balancer", "off")
		partitions := c.ListDataPartitions()
		index := slices.IndexFunc(partitions, func(partition admin.Partition) bool { return !slices.Contains(partition.Replicas, 1) })
		c.StopNodes(partitions[index].Replicas[:2]...)
		tags := c.FindTagsByPutStatus()
		test(c, tags[http.StatusOK], []byte(tags[http.StatusServiceUnavailable]))
	})
}

func TestBatchIsServedBesideGetsOfSeveralKeysThatAwaitAPartition(t *testing.T) {
	runWithUnavailablePartition(t, func(c *cluster, availableTag string, unavailableKey []byte) {
		keys := append(c.putValues(availableTag, 20), unavailableKey)
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() { c.sendGetMany(keys...) })
		time.Sleep(time.Second)
		batch, err := json.Marshal(map[string][]map[string][]byte{"mutations": {{"key": keys[0], "value": make([]byte, 50_000)}}})
		require.NoError(c, err)
		startTime := time.Now()
		violation := checkStatus(c.SendBody(c.Nodes[0], http.MethodPost, "/v1/batch", bytes.NewReader(batch)))
		if duration := time.Since(startTime); duration > 2*time.Second {
			violation = fmt.Errorf("a batch for a healthy partition took %v", duration)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestGetOfSeveralKeysIsServedBesideOneSlowReader(t *testing.T) {
	recoverytest.Run(t, 3, func(c *cluster) {
		keys := c.putValues("{tag}", 60)
		c.HTTPClient.Transport.(*http.Transport).DisableCompression = true
		response, err := c.HTTPClient.Post("http://"+c.Nodes[0].Config.HTTPListen+"/v1/get", "application/json", c.encodeGetMany(keys...))
		require.NoError(c, err)
		defer response.Body.Close()
		require.Equal(c, http.StatusOK, response.StatusCode)
		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() {
			for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = io.CopyN(io.Discard, response.Body, 20_000)
			}
		})
		status, body := c.sendGetMany(keys[:12]...)
		require.Contains(c, []int{http.StatusOK, http.StatusTooManyRequests}, status)
		knownissue.ExpectFailure(t, checkStatus(status, body))
	})
}

func TestPageOfHoldsFitsTheDefaultLimitOfAGRPCClient(t *testing.T) {
	recoverytest.Run(t, 3, func(c *cluster) {
		holds := make([]hold.Hold, 1200)
		for index := range holds {
			holds[index] = hold.Hold{Key: fmt.Append(nil, index, strings.Repeat("k", 4000)), Case: "case"}
		}
		require.NoError(c, c.Store.AddHolds(c.Context(), holds))
		conn, err := grpc.NewClient("passthrough:///"+c.Nodes[0].Config.Listen,
			grpc.WithContextDialer(c.Network.StartHost("grpc-client").Dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(c, err)
		defer conn.Close()
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		defer cancel()
		if _, err = telwickv1.NewKeyValueClient(conn).ListHolds(ctx, &telwickv1.ListHoldsRequest{}); err != nil {
			require.ErrorContains(c, err, "larger than max")
		}
		knownissue.ExpectFailure(t, err)
	})
}
