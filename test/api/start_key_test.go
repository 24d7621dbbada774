package api

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func (c *testCluster) requireKeysFrom(t *testing.T, prefix, startKey string, expected []string) {
	t.Helper()
	var goKeys, grpcKeys []string
	store, options := c.newClient(t), client.ScanOptions{Prefix: []byte(prefix), StartKey: []byte(startKey), PageRecords: 7}
	for record, err := range store.Scan(t.Context(), options) {
		require.NoError(t, err)
		goKeys = append(goKeys, string(record.Key))
	}
	service := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0))
	for page := new(telwickv1.ScanResponse); !page.Done; {
		var err error
		page, err = service.Scan(t.Context(), &telwickv1.ScanRequest{Prefix: options.Prefix, StartKey: options.StartKey, Limit: 7, Token: page.NextToken})
		require.NoError(t, err)
		for _, record := range page.Records {
			grpcKeys = append(grpcKeys, string(record.Key))
		}
	}
	require.Equal(t, expected, goKeys)
	require.Equal(t, expected, grpcKeys)
	require.Equal(t, expected, listPageKeys(c.scanOverHTTP(t, url.Values{"prefix": {prefix}, "start_key": {startKey}, "limit": {"7"}})))
	require.Equal(t, expected, listLineKeys(t, c.run(t, "scan", "--prefix", prefix, "--start-key", startKey).requireSuccess(t)))
}

func TestScanStartsAtAKey(t *testing.T) {
	t.Parallel()
	c, tag := getSharedCluster(t, false), "{"+t.Name()+"}"
	prefix := tag + "/m"
	tagged, untagged := listKeysInPositionOrder(c.loadRecords(t, prefix, 30, 10)), listKeysInPositionOrder(c.loadRecords(t, t.Name(), 30, 10))
	c.requireKeysFrom(t, t.Name(), untagged[10], untagged[10:])
	c.requireKeysFrom(t, prefix, tagged[10], tagged[10:])
	c.requireKeysFrom(t, prefix, tagged[10]+"absent", tagged[11:])
	c.requireKeysFrom(t, prefix, tag+"/a", tagged)
	c.requireKeysFrom(t, prefix, tag+"/z", nil)

	page, err := c.newClient(t).ReadPage(t.Context(), position.Start(), client.ScanOptions{Prefix: []byte(prefix), StartKey: []byte(tagged[10])})
	require.NoError(t, err)
	require.Equal(t, tagged[10], string(page.Records[0].Key))
	// A token continues without the start key.
	token := strings.TrimSpace(c.run(t, "scan", "--prefix", prefix, "--start-key", tagged[10], "--limit", "5").stderr)
	require.Equal(t, tagged[15:], listLineKeys(t, c.run(t, "scan", "--prefix", prefix, "--token", token).requireSuccess(t)))

	c.run(t, "scan", "--prefix", prefix, "--start-key", "00010").requireFailure(t, 2, "lacks the tag")
	c.send(t, http.MethodGet, "/v1/scan?"+url.Values{"prefix": {prefix}, "start_key": {"{other}"}}.Encode(), "").requireError(t, http.StatusBadRequest)
	_, err = c.newClient(t).ReadPage(t.Context(), position.Start(), client.ScanOptions{Prefix: []byte(prefix), StartKey: []byte("00010")})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}
