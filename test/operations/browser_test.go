package operations

import (
	"context"
	"flag"
	"fmt"
	"html"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/server/dashboard"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

var screenshotPath = flag.String("screenshot", "", "save a PNG of the status page of 1,000 nodes at this path")

// renderPage returns the document at url after its scripts have run for a second of virtual time.
func renderPage(t *testing.T, url string, extraArguments ...string) string {
	requireTools(t, "chromium")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
		"--window-size=1360,1300", "--virtual-time-budget=1000", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium refuses to start as root otherwise.
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	return runCommand(t, exec.CommandContext(ctx, "chromium", append(append(arguments, extraArguments...), url)...))
}

// getElement returns the HTML inside the element with id, which must not nest its own tag.
func getElement(t *testing.T, document, id string) string {
	match := regexp.MustCompile(`(?s)<(\w+) id="` + id + `"[^>]*>(.*)`).FindStringSubmatch(document)
	require.NotNil(t, match, "no element %q", id)
	content, _, _ := strings.Cut(match[2], "</"+match[1]+">")
	return content
}

func TestStatusPageShowsARealCluster(t *testing.T) {
	t.Parallel()
	const markupZone = "<b>zone</b>"
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 4, Zones: []string{"a", "b", markupZone}})
	cluster.PutKeys(t, testcluster.MakeKeys("key", 100), func(int) []byte { return nil })
	document := renderPage(t, cluster.Nodes()[0].GetURL("/"))
	require.Equal(t, "Healthy", getElement(t, document, "health"))
	require.Regexp(t, `3 / 3.*Partitions</dt><dd>4<.*Write p99, worst node</dt><dd>[\d.]+ ms`, getElement(t, document, "summary"))
	require.Contains(t, getElement(t, document, "node-rows"), html.EscapeString(markupZone))

	require.NoError(t, cluster.Nodes()[2].Kill())
	testcluster.WaitUntil(t, "the page shows the failure", func() bool {
		document = renderPage(t, cluster.Nodes()[0].GetURL("/"))
		return getElement(t, document, "health") == "Degraded"
	})
	require.Regexp(t, "4 of 4 partitions are under-replicated.*node 3 is down", getElement(t, document, "problems"))
}

func TestPageOfAnotherOriginCannotWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})
	site := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `<html><p id="result"></p><script>
			fetch(%q, {method: "POST", mode: "no-cors", body: '{"mutations": [{"key": "YQ==", "value": ""}]}'})
				.finally(() => { result.textContent = "finished"; });</script>`, cluster.Nodes()[0].GetURL("/v1/batch"))
	}))
	defer site.Close()
	require.Equal(t, "finished", getElement(t, renderPage(t, site.URL), "result"))
	_, err := cluster.Client.Get(t.Context(), []byte("a"))
	require.ErrorIs(t, err, client.ErrNotFound)
}

// buildLargeStatus returns the status of 1,000 nodes and 50,000 partitions, with one node down.
func buildLargeStatus() *admin.Status {
	const nodeCount, partitionCount, downNodeID = 1000, 50_000, 777
	random := rand.New(rand.NewPCG(1, 1))
	status := &admin.Status{ClusterID: "model", PartitionCount: partitionCount, UnavailablePartitionIDs: []uint64{}, AwaitedNodeIDs: []uint64{}}
	status.SystemPartition.IsAvailable = true
	status.Problems = []health.Problem{health.NewProblem(health.KindDown, downNodeID, "is down"), health.NewProblem(health.KindDiskFull, 888, "has a nearly full disk")}
	for id := uint64(1); id <= nodeCount; id++ {
		status.Nodes = append(status.Nodes, admin.NodeStatus{
			ID: id, Address: fmt.Sprintf("db%d:7400", id), Zone: fmt.Sprint("zone-", id%3), State: admin.StateUp, ReplicaCount: 150, LeaderCount: 50,
			Size: 30 << 30, WritesPerSecond: 1500, ScannedRecordsPerSecond: 50_000 + 40_000*random.Float32(), WriteP99Seconds: 0.003 + 0.004*random.Float32(),
		})
	}
	status.Nodes[downNodeID-1] = admin.NodeStatus{ID: downNodeID, Address: "db777:7400", State: admin.StateDown}
	for i := range uint64(partitionCount) {
		first := 1 + random.Uint64N(nodeCount-2)
		partition := admin.Partition{ID: i + 2, Start: position.Segment(i, partitionCount).Start, Leader: first, Replicas: []uint64{first, first + 1, first + 2}, Size: 200 << 20}
		if first <= downNodeID && downNodeID <= first+2 {
			partition.IsUnderReplicated = true
			status.UnderReplicatedPartitionCount++
		}
		if i%1237 == 0 {
			partition.Move = &admin.Move{From: first, To: nodeCount}
			status.MovingPartitionCount++
		}
		status.Partitions = append(status.Partitions, partition)
	}
	return status
}

// interactionScript follows the page's script. It points at the map, then sorts and filters the nodes.
const interactionScript = `
setTimeout(() => {
  const { left, top } = getElement("map").getBoundingClientRect();
  getElement("map").dispatchEvent(new PointerEvent("pointermove", { clientX: left + 600, clientY: top + 100 }));
  getElement("node-columns").firstChild.click();
  Object.assign(getElement("filter"), { value: "DB77" }).dispatchEvent(new Event("input"));
}, 500);`

func TestStatusPageStaysUsableWith1000Nodes(t *testing.T) {
	t.Parallel()
	status := buildLargeStatus()
	mux := http.NewServeMux()
	for pattern, handler := range dashboard.NewHandlers(func(context.Context) (*admin.Status, error) { return status, nil }) {
		mux.Handle(pattern, handler)
	}
	site := httptest.NewServer(mux)
	defer site.Close()
	var arguments []string
	if *screenshotPath != "" {
		arguments = append(arguments, "--screenshot="+*screenshotPath)
	}
	document := renderPage(t, site.URL, arguments...)
	require.Equal(t, 1000, strings.Count(getElement(t, document, "node-grid"), "<span"))
	rows := strings.Split(getElement(t, document, "node-rows"), "<tr>")[1:]
	require.Len(t, rows, 50)
	require.Contains(t, rows[0], "db777:7400", "the node with a problem comes first")
	require.Regexp(t, `degraded.*disk full.*db888:7400`, rows[1])
	require.Contains(t, getElement(t, document, "problems"), "node 888 has a nearly full disk")
	require.Contains(t, getElement(t, document, "moves"), "and 33 more")

	interactive := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/status.js" {
			mux.ServeHTTP(response, request)
			return
		}
		response.Header().Set("Content-Type", "text/javascript")
		fmt.Fprint(response, readRepositoryFile(t, "internal/server/dashboard/assets/status.js"), interactionScript)
	}))
	defer interactive.Close()
	document = renderPage(t, interactive.URL)
	require.Regexp(t, `^Partition \d+ · starts at 41\.\d+% · 200.0 MiB`, getElement(t, document, "partition"))
	rows = strings.Split(getElement(t, document, "node-rows"), "<tr>")[1:]
	require.Len(t, rows, 11)
	require.Contains(t, rows[0], "db77:7400")
}
