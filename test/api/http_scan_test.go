package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

type httpRecord struct {
	Key, Value []byte
	Version    uint64 `json:",string"`
}

type httpPage struct {
	Records     []httpRecord
	NextToken   string `json:"next_token"`
	Done        bool
	ClusterID   string `json:"cluster_id"`
	NextAddress string `json:"next_address"`
}

func (c *testCluster) readHTTPPage(t *testing.T, nodeIndex int, query url.Values) httpPage {
	t.Helper()
	body := c.sendTo(t, nodeIndex, http.MethodGet, "/v1/scan?"+query.Encode(), nil).requireOK(t)
	fields := decodeJSON[map[string]json.RawMessage](t, body)
	for _, name := range []string{"records", "next_token", "done", "cluster_id"} {
		require.NotContains(t, []string{"", "null", `""`}, string(fields[name]), name)
	}
	page := decodeJSON[httpPage](t, body)
	require.Regexp(t, `^[A-Za-z0-9._~][A-Za-z0-9._~-]*$`, page.NextToken)
	return page
}

// scanOverHTTP reads each page from another node, and checks that the last token yields an empty page.
func (c *testCluster) scanOverHTTP(t *testing.T, query url.Values) (pages []httpPage) {
	t.Helper()
	query = maps.Clone(query)
	for len(pages) == 0 || !pages[len(pages)-1].Done {
		page := c.readHTTPPage(t, len(pages)%len(c.Nodes()), query)
		require.True(t, page.Done || page.NextToken != query.Get("token"), "the page did not advance")
		query.Set("token", page.NextToken)
		pages = append(pages, page)
	}
	afterLast := c.readHTTPPage(t, 0, query)
	require.True(t, afterLast.Done)
	require.Empty(t, afterLast.Records)
	require.Equal(t, pages[0].ClusterID, afterLast.ClusterID)
	return pages
}

func listPageKeys(pages []httpPage) (keys []string) {
	for _, page := range pages {
		for _, record := range page.Records {
			keys = append(keys, string(record.Key))
		}
	}
	return keys
}

func listKeysInPositionOrder(records map[string]string) []string {
	return slices.SortedFunc(maps.Keys(records), func(a, b string) int {
		return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b)))
	})
}

func TestHTTPScanKeepsItsBounds(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		for _, prefix := range []string{t.Name() + " +&\xff/", "{" + t.Name() + "}/"} {
			expected := c.loadRecords(t, prefix, 60, 100)
			recordSize := len(prefix) + 5 + 100
			for query, maxRecordCount := range map[string]int{
				"limit=1": 1, "limit=7": 7, "max_bytes=1": 1, fmt.Sprint("max_bytes=", 3*recordSize+1): 3,
				"limit=99999999999999999999": 60, "token=&end=&segment=&limit=&max_bytes=&keys_only=": 60,
			} {
				parameters, err := url.ParseQuery(query + "&prefix=" + url.QueryEscape(prefix))
				require.NoError(t, err)
				pages := c.scanOverHTTP(t, parameters)
				require.Equal(t, listKeysInPositionOrder(expected), listPageKeys(pages), query)
				for _, page := range pages {
					require.LessOrEqual(t, len(page.Records), maxRecordCount, query)
					for _, record := range page.Records {
						require.Equal(t, expected[string(record.Key)], string(record.Value))
						require.NotZero(t, record.Version)
					}
				}
			}
		}
	})
}

func TestHTTPScanRangesTileTheOrder(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	partitions := decodeJSON[[]struct{ Start, End string }](t, c.run(t, "partition", "list", "--json").requireSuccess(t))
	for _, prefix := range []string{t.Name(), "{" + t.Name() + "}"} {
		expected := listKeysInPositionOrder(c.loadRecords(t, prefix, 200, 10))
		var bySegment, byPartition []httpPage
		for i := range 7 {
			bySegment = append(bySegment, c.scanOverHTTP(t, url.Values{"prefix": {prefix}, "segment": {fmt.Sprint(i, "/7")}, "keys_only": {"true"}})...)
		}
		for _, partition := range partitions {
			byPartition = append(byPartition, c.scanOverHTTP(t, url.Values{"prefix": {prefix}, "token": {partition.Start}, "end": {partition.End}})...)
		}
		require.Equal(t, expected, listPageKeys(bySegment))
		require.Equal(t, expected, listPageKeys(byPartition))
		for _, page := range bySegment {
			require.False(t, slices.ContainsFunc(page.Records, func(record httpRecord) bool { return record.Value != nil }))
		}
	}
}

func TestHTTPScanRefusesBadParameters(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	token := position.Segment(3, 4).Start.Token()
	queries := []string{
		"token=abc", "token=" + token[:len(token)-1], "token=" + token + "A", "end=abc", "token=" + token + "&segment=0/4",
		"token=" + token + "&end=" + position.Segment(1, 4).Start.Token(), "token=" + token + "&prefix=%7Btag%7D",
		"segment=4/4", "segment=0/0", "segment=-1/4", "segment=1", "segment=a/b", "limit=0", "limit=-1", "limit=1.5", "max_bytes=x",
		"keys_only=maybe", "tokn=" + token, "limit=1&limit=2", "prefix=%zz", "prefix=" + strings.Repeat("p", position.MaxKeySize+1),
	}
	for i := range token {
		replacement := map[bool]string{false: "A", true: "B"}[token[i] == 'A']
		queries = append(queries, "token="+token[:i]+replacement+token[i+1:])
	}
	for _, query := range queries {
		c.send(t, http.MethodGet, "/v1/scan?"+query, "").requireError(t, http.StatusBadRequest)
	}
}
