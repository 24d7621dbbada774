package scan

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/testcluster"
)

// firstPageReader returns the records of the first page of prefix.
type firstPageReader func(prefix string, limit int) (recordCount int)

func newFirstPageReaders(t *testing.T, cluster *testcluster.Cluster, node *localcluster.Node) map[string]firstPageReader {
	conn, err := grpc.NewClient("passthrough:///"+node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return map[string]firstPageReader{
		testcluster.InterfaceGo: func(prefix string, limit int) int {
			page, err := cluster.Client.ReadPage(t.Context(), position.Start(), client.ScanOptions{Prefix: []byte(prefix), PageRecords: limit})
			require.NoError(t, err)
			return len(page.Records)
		},
		testcluster.InterfaceGRPC: func(prefix string, limit int) int {
			response, err := telwickv1.NewKeyValueClient(conn).Scan(t.Context(), &telwickv1.ScanRequest{Prefix: []byte(prefix), Limit: uint32(limit)})
			require.NoError(t, err)
			return len(response.Records)
		},
		testcluster.InterfaceHTTP: func(prefix string, limit int) int {
			query := url.Values{"prefix": {prefix}}
			if limit > 0 {
				query.Set("limit", fmt.Sprint(limit))
			}
			response, err := http.Get(node.GetURL("/v1/scan?" + query.Encode()))
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			var page struct{ Records []json.RawMessage }
			require.NoError(t, json.NewDecoder(response.Body).Decode(&page))
			return len(page.Records)
		},
	}
}

// A page that is too large for a listing is served whole, as any other page.
func TestSmallPagesOfOneTagAreListingsThroughEveryInterface(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1)
	cluster.PutKeys(t, testcluster.MakeKeys("{few}", 50), makeRandomValues(1000))
	cluster.PutKeys(t, testcluster.MakeKeys("{many}", 300), makeSmallValue)
	cluster.PutKeys(t, testcluster.MakeKeys("{large}", 3), makeRandomValues(150<<10))
	sumMetric := func(name string) (sum float64) {
		for _, node := range cluster.Nodes() {
			metrics, err := testcluster.ReadMetrics(node)
			require.NoError(t, err)
			sum += metrics[name]
		}
		return sum
	}
	for _, node := range cluster.Nodes() {
		for name, readFirstPage := range newFirstPageReaders(t, cluster, node) {
			for _, test := range []struct {
				prefix               string
				limit, expectedCount int
			}{{"{few}", 0, 50}, {"{few}", 1000, 50}, {"{many}", 200, 200}, {"{large}", 1, 1}} {
				previousCount := sumMetric("telwick_listings_total")
				require.Equal(t, test.expectedCount, readFirstPage(test.prefix, test.limit), "%s: %+v", name, test)
				// A node counts a page after its last byte.
				testcluster.WaitUntil(t, fmt.Sprintf("%s: %+v counts as a listing", name, test), func() bool { return sumMetric("telwick_listings_total") > previousCount })
			}
			require.Equal(t, 300, readFirstPage("{many}", 0), name)
			require.Equal(t, 201, readFirstPage("{many}", 201), name)
			require.Equal(t, 3, readFirstPage("{large}", 50), name)
		}
	}
	require.Zero(t, sumMetric(`telwick_page_refusals_total{code="too_large"}`))
}
