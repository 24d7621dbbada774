package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func convertKeys(keys []string) [][]byte {
	converted := make([][]byte, len(keys))
	for i, key := range keys {
		converted[i] = []byte(key)
	}
	return converted
}

func encodeKeys(t *testing.T, keys []string) string {
	body, err := json.Marshal(map[string]any{"keys": convertKeys(keys)})
	require.NoError(t, err)
	return string(body)
}

// requireGetMany checks that Go, HTTP and gRPC return the expected values, with the same versions.
func (c *testCluster) requireGetMany(t *testing.T, keys []string, expected map[string]string) {
	t.Helper()
	records, err := c.newClient(t).GetMany(t.Context(), convertKeys(keys))
	require.NoError(t, err)
	httpRecords := decodeJSON[struct {
		Records []*struct {
			Key, Value []byte
			Version    uint64 `json:",string"`
		}
	}](t, c.send(t, http.MethodPost, "/v1/get", encodeKeys(t, keys)).requireOK(t)).Records
	response, err := telwickv1.NewKeyValueClient(c.dialGRPC(t, 1)).GetMany(t.Context(), &telwickv1.GetManyRequest{Keys: convertKeys(keys)}, grpc.MaxCallRecvMsgSize(32<<20))
	require.NoError(t, err)
	require.Equal(t, []int{len(keys), len(keys), len(keys)}, []int{len(records), len(httpRecords), len(response.Records)})
	for i, key := range keys {
		grpcRecord := response.Records[i]
		value, isPresent := expected[key]
		require.Equal(t, []bool{isPresent, isPresent, isPresent}, []bool{records[i] != nil, httpRecords[i] != nil, grpcRecord.Version != 0}, key)
		if isPresent {
			for _, actual := range []client.Record{*records[i], client.Record(*httpRecords[i]), {Key: grpcRecord.Key, Value: grpcRecord.Value, Version: grpcRecord.Version}} {
				require.True(t, string(actual.Key) == key && string(actual.Value) == value && actual.Version == records[i].Version, "the record of %q differs", key)
			}
		}
	}
}

func TestGetMany(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		tag, emptyKey := "{"+t.Name()+"}", t.Name()+"empty"
		expected := c.loadRecords(t, tag, 400, 100)
		keys := []string{tag + "absent", emptyKey, tag + "00007", t.Name() + "absent"}
		for key, value := range c.loadRecords(t, t.Name(), 400, 100) {
			expected[key] = value
		}
		for key := range expected {
			keys = append(keys, key)
		}
		c.putOverHTTP(t, emptyKey, "")
		expected[emptyKey] = ""
		for _, count := range []int{0, 1, 4, len(keys)} {
			c.requireGetMany(t, keys[:count], expected)
		}

		require.Equal(t, []string{keys[2], keys[1]}, listLineKeys(t, c.run(t, "get", "--json", keys[2], keys[1]).requireSuccess(t)))
		result := c.run(t, "get", "--json", keys[0], keys[1])
		require.Equal(t, 1, result.exitCode)
		require.Equal(t, keys[1:2], listLineKeys(t, result.stdout))
		require.Contains(t, result.stderr, "1 of 2 keys are absent")
		c.run(t, "get", keys[2], keys[1]).requireFailure(t, 2, "need --json")
	})
}

func TestGetManyOfLargeValues(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for _, prefix := range []string{"{tag}", "untagged"} {
		var keys []string
		expected := map[string]string{}
		for i := range client.MaxGetManySize/client.MaxValueSize + 1 {
			keys = append(keys, fmt.Sprint(prefix, i))
			expected[keys[i]] = strings.Repeat(string(rune('a'+i)), client.MaxValueSize)
			c.putOverHTTP(t, keys[i], expected[keys[i]])
		}
		c.requireGetMany(t, keys[1:], expected)
		_, err := c.newClient(t).GetMany(t.Context(), convertKeys(keys))
		require.ErrorIs(t, err, client.ErrTooLarge)
		require.Contains(t, c.send(t, http.MethodPost, "/v1/get", encodeKeys(t, keys)).requireError(t, http.StatusRequestEntityTooLarge), "16777216")
	}
}

func TestGetManyRefusesBadInput(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	for _, body := range []string{``, `{}`, `{"keys":null}`, `{"keys":"YQ=="}`, `{"keys":["a b"]}`, `{"keys":[""]}`, `{"keys":[null]}`, `{"keys":[],"cut":"1"}`, `{"keys":[]}{}`} {
		require.Equal(t, http.StatusBadRequest, c.send(t, http.MethodPost, "/v1/get", body).status, body)
	}
	require.JSONEq(t, `{"records":[null]}`, c.send(t, http.MethodPost, "/v1/get", "\uFEFF{\"keys\": [\"AAEC\"]}\r\n").requireOK(t))
	for _, keys := range [][]string{slices.Repeat([]string{"key"}, client.MaxGetManyKeys+1), {strings.Repeat("k", client.MaxKeySize+1)}} {
		c.send(t, http.MethodPost, "/v1/get", encodeKeys(t, keys)).requireError(t, http.StatusRequestEntityTooLarge)
		require.Equal(t, codes.InvalidArgument, getCode(telwickv1.NewKeyValueClient(c.dialGRPC(t, 0)).GetMany(t.Context(), &telwickv1.GetManyRequest{Keys: convertKeys(keys)})))
		_, err := c.newClient(t).GetMany(t.Context(), convertKeys(keys))
		require.ErrorIs(t, err, client.ErrTooLarge)
	}
}

// Each commit gives the first and the last key the same value. A node that reads each key on its own returns different ones.
func TestGetManyReadsATagAtOneMoment(t *testing.T) {
	t.Parallel()
	const readerCount, commitCount = 4, 300
	c := getSharedCluster(t, false)
	keys := convertKeys(listKeysInPositionOrder(c.loadRecords(t, "{"+t.Name()+"}", client.MaxGetManyKeys, 10)))
	store, lastIndex := c.newClient(t), len(keys)-1
	commit := func(number int) error {
		value := strconv.AppendInt(nil, int64(number), 10)
		_, err := store.Commit(t.Context(), []client.Mutation{{Key: keys[0], Value: value}, {Key: keys[lastIndex], Value: value}})
		return err
	}
	require.NoError(t, commit(0))
	tasks, ctx := errgroup.WithContext(t.Context())
	tasks.Go(func() (err error) {
		for number := 1; number <= commitCount && err == nil; number++ {
			err = commit(number)
		}
		return err
	})
	for range readerCount {
		tasks.Go(func() error {
			for {
				records, err := store.GetMany(ctx, keys)
				if err != nil {
					return err
				}
				if first, last := string(records[0].Value), string(records[lastIndex].Value); first != last {
					return fmt.Errorf("the first key has the value of commit %s, and the last that of commit %s", first, last)
				} else if first == strconv.Itoa(commitCount) {
					return nil
				}
			}
		})
	}
	require.NoError(t, tasks.Wait())
}
