package scan

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/mirror"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/testcluster"
)

// changeReader reads one page from node. It returns nil if the request is refused as invalid.
type changeReader func(*testing.T, *localcluster.Node, *telwickv1.ScanChangesRequest) *telwickv1.ScanChangesResponse

func readChangesOverHTTP(t *testing.T, node *localcluster.Node, request *telwickv1.ScanChangesRequest) *telwickv1.ScanChangesResponse {
	query := url.Values{
		"since": {request.Since}, "token": {request.Token}, "segment": {request.Segment}, "prefix": {string(request.Prefix)},
		"limit": {strconv.Itoa(int(request.Limit))},
	}
	call, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.GetURL("/v1/changes?"+query.Encode()), nil)
	require.NoError(t, err)
	reply, err := http.DefaultClient.Do(call)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	if reply.StatusCode == http.StatusBadRequest {
		return nil
	}
	response := &telwickv1.ScanChangesResponse{}
	require.NoError(t, protojson.Unmarshal(body, response), "%.200s", body)
	require.NotContains(t, string(body), ":null")
	return response
}

func readChangesOverGRPC(t *testing.T, node *localcluster.Node, request *telwickv1.ScanChangesRequest) *telwickv1.ScanChangesResponse {
	conn, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	response, err := telwickv1.NewKeyValueClient(conn).ScanChanges(t.Context(), request)
	if status.Code(err) != codes.InvalidArgument {
		require.NoError(t, err)
	}
	return response
}

// gatewayFollower keeps a mirror through a gateway, and asks another node for each page.
type gatewayFollower struct {
	read       changeReader
	nodes      []*localcluster.Node
	prefix     string
	records    mirror.Mirror
	watermarks []string
}

// passResult holds the keys of the mirror after a pass, and counts what the pages listed.
type passResult struct {
	keys                                      []string
	recordCount, deletedCount, unchangedCount int
}

func (f *gatewayFollower) runPass(t *testing.T) (result passResult) {
	var watermarks []string
	for _, since := range f.watermarks {
		for response := new(telwickv1.ScanChangesResponse); !response.Done; {
			f.nodes = append(f.nodes[1:len(f.nodes):len(f.nodes)], f.nodes[0])
			response = f.read(t, f.nodes[0], &telwickv1.ScanChangesRequest{Since: since, Token: response.NextToken, Prefix: []byte(f.prefix), Limit: 40})
			page := client.ChangePage{DeletedKeys: response.DeletedKeys, ListsAllKeys: response.ListsAllKeys, UnchangedKeys: response.UnchangedKeys}
			require.NoError(t, page.Interval.Start.UnmarshalText([]byte(response.Start)))
			require.NoError(t, page.Interval.End.UnmarshalText([]byte(response.End)))
			for _, record := range response.Records {
				page.Records = append(page.Records, client.Record{Key: record.Key, Value: record.Value, Version: record.Version})
			}
			result = passResult{
				append(result.keys, testcluster.ListKeys(f.records.ApplyPage(&page))...),
				result.recordCount + len(page.Records), result.deletedCount + len(page.DeletedKeys), result.unchangedCount + len(page.UnchangedKeys),
			}
			if response.Watermark != "" {
				watermarks = append(watermarks, response.Watermark)
			}
		}
	}
	f.watermarks = watermarks
	return result
}

func TestChangeScansThroughGateways(t *testing.T) {
	for prefix, read := range map[string]changeReader{"key/": readChangesOverHTTP, "{tag}/": readChangesOverGRPC} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			const partitionCount = 3
			cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: partitionCount, ExtraArguments: []string{"--memory", "256MiB"}})
			cluster.AllowDividedTags(t)
			keys, makeValue := testcluster.MakeKeys(prefix, 300), func(int) []byte { return nil }
			cluster.PutKeys(t, append(testcluster.MakeKeys("other/", 50), keys...), makeValue)
			f := &gatewayFollower{read: read, nodes: cluster.Nodes(), prefix: prefix, watermarks: []string{""}}
			require.Equal(t, passResult{keys: testcluster.SortKeys(keys), recordCount: 300}, f.runPass(t))
			assert.LessOrEqual(t, len(f.watermarks), partitionCount)

			cluster.DeleteKeys(t, keys[:10])
			cluster.PutKeys(t, keys[10:70], makeValue)
			_, err := cluster.Admin.SplitPartition(t.Context(), cluster.LocatePartition(t, keys[0]).ID)
			require.NoError(t, err)
			require.Equal(t, passResult{keys: testcluster.SortKeys(keys[10:]), recordCount: 60, deletedCount: 10}, f.runPass(t))

			cluster.DeleteKeys(t, keys[10:100])
			cluster.PutKeys(t, keys[100:105], makeValue)
			// Each node remembers 8 MiB of the keys written to followed replicas. The tag puts all of these into one.
			cluster.PutKeys(t, testcluster.MakeKeys("{tag}"+string(make([]byte, 4000)), 3000), makeValue)
			live := testcluster.SortKeys(keys[100:])
			result := f.runPass(t)
			require.Equal(t, live, result.keys)
			assert.Equal(t, 5, result.recordCount)
			assert.Positive(t, result.unchangedCount)
			require.Equal(t, passResult{keys: live}, f.runPass(t))

			for name, change := range map[string]func(*watermark.Mark, *watermark.Scope){
				"another cluster":        func(_ *watermark.Mark, scope *watermark.Scope) { *scope = "0" + *scope },
				"another recovery epoch": func(mark *watermark.Mark, _ *watermark.Scope) { mark.RecoveryEpoch++ },
				"another history":        func(mark *watermark.Mark, _ *watermark.Scope) { mark.Head.BranchID++ },
				"above the counter":      func(mark *watermark.Mark, _ *watermark.Scope) { mark.Version++ },
			} {
				for i, token := range f.watermarks {
					mark, scope, err := watermark.ParseToken(token)
					require.NoError(t, err)
					change(&mark, &scope)
					f.watermarks[i] = mark.FormatToken(scope)
				}
				require.Equal(t, passResult{keys: live, recordCount: len(live)}, f.runPass(t), name)
			}
			since := f.watermarks[0]
			for _, invalid := range []*telwickv1.ScanChangesRequest{{Since: since[:len(since)-2]}, {Since: since, Segment: "0/2"}, {Token: position.Start().Token()}} {
				invalid.Limit = 1
				assert.Nil(t, read(t, f.nodes[0], invalid), "%v", invalid)
			}
		})
	}
}

func TestStoredWatermarksSurviveRestartsAndNameTheirCluster(t *testing.T) {
	t.Parallel()
	keys, stored := testcluster.MakeKeys("key/", 100), []byte("{}")
	var records mirror.Mirror
	runPass := func(cluster *testcluster.Cluster) (result passResult) {
		options := client.ChangeOptions{Workers: 1}
		require.NoError(t, json.Unmarshal(stored, &options.Since))
		next, err := cluster.Client.ScanChanges(t.Context(), options, func(_ context.Context, page *client.ChangePage) error {
			result.keys = testcluster.SortKeys(result.keys, testcluster.ListKeys(records.ApplyPage(page)))
			result.recordCount += len(page.Records)
			return nil
		})
		require.NoError(t, err)
		stored, err = json.Marshal(next)
		require.NoError(t, err)
		return result
	}
	for clusterIndex := range 2 {
		cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 2})
		cluster.PutKeys(t, keys, func(int) []byte { return nil })
		cluster.DeleteKeys(t, testcluster.MakeKeys("absent/", 1+1000*clusterIndex)) // The second cluster has higher counters.
		require.Equal(t, passResult{keys: testcluster.SortKeys(keys), recordCount: 100}, runPass(cluster))
		cluster.DeleteKeys(t, keys[:10])
		cluster.RestartAll(t)
		require.Equal(t, passResult{keys: testcluster.SortKeys(keys[10:])}, runPass(cluster))
	}
}

func TestWatermarkOfAnotherPrefixHidesNoRecord(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 3})
	keys := map[string][]string{"a/": testcluster.MakeKeys("a/", 80), "b/": testcluster.MakeKeys("b/", 90), "{tag}": testcluster.MakeKeys("{tag}", 50)}
	keys[""] = testcluster.SortKeys(keys["a/"], keys["b/"], keys["{tag}"])
	cluster.PutKeys(t, keys[""], func(int) []byte { return nil })
	for _, prefixes := range [][2]string{{"a/", ""}, {"a/", "b/"}, {"{tag}", ""}, {"{tag}", "a/"}, {"a/", "{tag}"}} {
		expected := keys[prefixes[1]]
		for _, read := range []changeReader{readChangesOverHTTP, readChangesOverGRPC} {
			f := &gatewayFollower{read: read, nodes: cluster.Nodes(), prefix: prefixes[0], watermarks: []string{""}}
			f.runPass(t)
			f.prefix = prefixes[1]
			assert.Equal(t, len(expected), f.runPass(t).recordCount, "%q", prefixes)
			assert.Zero(t, f.runPass(t).recordCount, "%q", prefixes)
		}
		var since client.Watermarks
		var actual []string
		for _, prefix := range prefixes {
			var err error
			actual = nil
			options := client.ChangeOptions{Since: since, Prefix: []byte(prefix), Workers: 1}
			since, err = cluster.Client.ScanChanges(t.Context(), options, func(_ context.Context, page *client.ChangePage) error {
				actual = append(actual, testcluster.ListKeys(page.Records)...)
				return nil
			})
			require.NoError(t, err)
		}
		assert.ElementsMatch(t, expected, actual, "%q", prefixes)
	}
}

func TestChangeScanRefusesATokenOrAWatermarkInTheWrongParameter(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 2})
	cluster.PutKeys(t, testcluster.MakeKeys("key/", 100), func(int) []byte { return nil })
	for _, readChanges := range []changeReader{readChangesOverHTTP, readChangesOverGRPC} {
		read := func(since, token string, limit uint32) *telwickv1.ScanChangesResponse {
			return readChanges(t, cluster.Nodes()[0], &telwickv1.ScanChangesRequest{Since: since, Token: token, Limit: limit})
		}
		first := read("", "", 1)
		second := read("", first.NextToken, 1000)
		last := read("", second.NextToken, 1000)
		require.True(t, last.Done)
		formatAsReleased := func(token string) string {
			mark, _, err := watermark.ParseToken(token)
			require.NoError(t, err)
			return mark.FormatToken(watermark.Scope(last.ClusterId))
		}
		for name, parameters := range map[string][2]string{
			"the last token as since":          {last.NextToken, ""},
			"an earlier token as since":        {first.NextToken, ""},
			"a watermark as token":             {"", second.Watermark},
			"the token of another scan":        {second.Watermark, first.NextToken},
			"the last token of another scan":   {last.Watermark, last.NextToken},
			"the last token again":             {"", last.NextToken},
			"a released last token as since":   {formatAsReleased(last.NextToken), ""},
			"a released last token with since": {last.Watermark, formatAsReleased(last.NextToken)},
		} {
			assert.Nil(t, read(parameters[0], parameters[1], 1000), name)
		}
		assert.Len(t, read("", formatAsReleased(first.NextToken), 1000).GetRecords(), len(second.Records))
		assert.Len(t, read(formatAsReleased(last.Watermark), "", 1000).GetRecords(), len(last.Records))
	}
}
