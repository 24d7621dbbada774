package upgrade

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

type changePage struct {
	Records       []struct{ Key, Value []byte }
	DeletedKeys   [][]byte `json:"deleted_keys"`
	UnchangedKeys [][]byte `json:"unchanged_keys"`
	ListsAllKeys  bool     `json:"lists_all_keys"`
	Start, End    string
	Watermark     string
	NextToken     string `json:"next_token"`
	Done          bool
}

// httpMirror follows a cluster as docs/changes.md describes, and sends each request to the next node, as a load balancer would.
type httpMirror struct {
	nodes        []*localcluster.Node
	records      map[string]string
	watermarks   []string
	requestCount int
}

// runPass returns the number of records that it has received.
func (m *httpMirror) runPass(t *testing.T) (recordCount int) {
	t.Helper()
	var watermarks []string
	for _, since := range m.watermarks {
		for page := (changePage{}); !page.Done; {
			page = m.fetchPage(t, url.Values{"since": {since}, "token": {page.NextToken}, "limit": {"40"}})
			m.applyPage(t, page)
			recordCount += len(page.Records)
			if page.Watermark != "" {
				watermarks = append(watermarks, page.Watermark)
			}
		}
	}
	m.watermarks = watermarks
	return recordCount
}

func (m *httpMirror) fetchPage(t *testing.T, query url.Values) (page changePage) {
	t.Helper()
	m.requestCount++
	node := m.nodes[m.requestCount%len(m.nodes)]
	response, err := http.Get(node.GetURL("/v1/changes?" + query.Encode()))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", node.Binary, body)
	require.NoError(t, json.Unmarshal(body, &page))
	return page
}

func (m *httpMirror) applyPage(t *testing.T, page changePage) {
	start, err := position.ParseToken(page.Start)
	require.NoError(t, err)
	end, err := position.ParseToken(page.End)
	require.NoError(t, err)
	maps.DeleteFunc(m.records, func(key, _ string) bool {
		isKey := func(listed []byte) bool { return string(listed) == key }
		isInPage := position.Interval{Start: start, End: end}.Contains(position.OfKey([]byte(key)))
		return slices.ContainsFunc(page.DeletedKeys, isKey) || (page.ListsAllKeys && isInPage && !slices.ContainsFunc(page.UnchangedKeys, isKey))
	})
	for _, record := range page.Records {
		m.records[string(record.Key)] = string(record.Value)
	}
}

func TestHTTPWatermarksAndTokensPassBetweenBothBuilds(t *testing.T) {
	t.Parallel()
	const changeCount = 10
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 3, PartitionCount: 2})
	keys, expected := testcluster.MakeKeys("key/", 400), map[string]string{}
	putKeys := func(keys []string, value string) {
		cluster.PutKeys(t, keys, func(int) []byte { return []byte(value) })
		for _, key := range keys {
			expected[key] = value
		}
	}
	putKeys(keys, "initial")
	mirror := &httpMirror{nodes: cluster.Nodes(), records: map[string]string{}, watermarks: []string{""}}
	changeAndFollow := func() (recordCount int) {
		t.Helper()
		cluster.DeleteKeys(t, keys[:1])
		delete(expected, keys[0])
		keys = keys[1:]
		putKeys(keys[:changeCount], fmt.Sprint(len(keys)))
		recordCount = mirror.runPass(t)
		require.Equal(t, expected, mirror.records)
		return recordCount
	}
	changeAndFollow()
	for _, node := range cluster.Nodes() {
		require.NoError(t, node.Terminate())
		startNode(t, node, current)
		for range cluster.Nodes() {
			changeAndFollow()
		}
	}
	waitForNewestLevel(t, cluster, current)
	changeAndFollow()
	require.Equal(t, changeCount, changeAndFollow())
}
