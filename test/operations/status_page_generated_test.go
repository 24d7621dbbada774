package operations

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/jobregistry"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/server/dashboard"
	"github.com/telwick/telwick/position"
)

const (
	nodeIDCells      = "#node-rows td:first-child"
	degradedNodeRows = "#node-rows tr:has(.degraded)"
)

// generateStatus returns a healthy cluster with two jobs. Its partition IDs start at 2.
func generateStatus(nodeCount, partitionCount uint64) *admin.Status {
	random := rand.New(rand.NewPCG(1, 1))
	status := &admin.Status{ClusterID: "generated", PartitionCount: int(partitionCount), ReplicaCount: 3, Problems: []health.Problem{}, Jobs: []jobregistry.Job{
		{ID: "a1", Name: "nightly", Kind: "export", Progress: 0.9999, RecordsPerSecond: 250_000, ProcessCount: 3, SegmentCount: 4},
		{ID: "b2", Kind: "copy", Progress: 1, MaxRate: 5000, ProcessCount: 1, SegmentCount: 1, LagSeconds: new(2.5)},
	}}
	for id := uint64(1); id <= nodeCount; id++ {
		status.Nodes = append(status.Nodes, admin.NodeStatus{
			ID: id, Address: fmt.Sprintf("db%d:7401", id), HTTPAddress: fmt.Sprintf("db%d:7501", id), Zone: fmt.Sprint("zone-", id%3),
			State: admin.StateUp, ReplicaCount: 150, LeaderCount: 50, Size: 30 << 30, DiskFreeBytes: 70 << 30, WritesPerSecond: 1500,
			ScannedRecordsPerSecond: 50_000 + 40_000*random.Float32(), WriteP99Seconds: 0.003 + 0.004*random.Float32(),
		})
	}
	for i := range partitionCount {
		first, interval := 1+random.Uint64N(nodeCount-2), position.Segment(i, partitionCount)
		status.Partitions = append(status.Partitions, admin.Partition{
			ID: i + 2, Start: interval.Start, End: interval.End, Leader: first, Replicas: []uint64{first, first + 1, first + 2}, Size: 200 << 20,
		})
	}
	return status
}

// generatedPage shows a generated status through the real handlers and assets.
type generatedPage struct {
	*browser
	status atomic.Pointer[admin.Status]
}

func openGeneratedPage(t *testing.T, status *admin.Status) *generatedPage {
	t.Parallel()
	page, mux := &generatedPage{}, http.NewServeMux()
	page.status.Store(status)
	for pattern, handler := range dashboard.NewHandlers(func(context.Context) (*admin.Status, error) { return page.status.Load(), nil }) {
		mux.Handle(pattern, handler)
	}
	site := httptest.NewServer(mux)
	t.Cleanup(site.Close)
	page.browser = openPage(t, site.URL)
	page.waitForText("#cluster", "generated")
	return page
}

// changeStatus returns once the page has rendered the changed status.
func (p *generatedPage) changeStatus(change func(*admin.Status)) {
	status := *p.status.Load()
	status.Nodes, status.Partitions = slices.Clone(status.Nodes), slices.Clone(status.Partitions)
	status.ClusterID += "x"
	change(&status)
	p.status.Store(&status)
	p.waitForText("#cluster", status.ClusterID)
}

// callProbe returns the result of a call of a function in testdata/status_page_probes.js.
func callProbe[Result any](b *browser, call string) Result {
	b.t.Helper()
	probes := readRepositoryFile(b.t, "test/operations/testdata/status_page_probes.js")
	return runAction(b, chromedp.Evaluate[Result](probes+call, chromedp.EvalAwaitPromise))
}

func TestStatusPageStaysUsableWith1000Nodes(t *testing.T) {
	const downNodeID = 777
	status := generateStatus(1000, 50_000)
	status.Nodes[downNodeID-1] = admin.NodeStatus{ID: downNodeID, Address: "db777:7401", State: admin.StateDown}
	status.Problems = []health.Problem{health.NewProblem(health.KindDown, downNodeID, "is down")}
	for nodeID := uint64(851); nodeID <= 1000; nodeID++ {
		status.Problems = append(status.Problems, health.NewProblem(health.KindDiskFull, nodeID, "has a nearly full disk"))
	}
	slices.Reverse(status.Problems) // As in a real status, a node that is down comes last.
	for i := range status.Partitions {
		partition := &status.Partitions[i]
		partition.IsUnderReplicated = slices.Contains(partition.Replicas, downNodeID)
		if i%1237 == 0 {
			partition.Move = &admin.Move{From: partition.Leader, To: 1000}
			status.MovingPartitionCount++
		}
	}
	page := openGeneratedPage(t, status)
	require.Equal(t, 1000, evaluateScript[int](page.browser, `document.querySelectorAll("#node-grid span").length`))
	rows := strings.Split(page.getText("#node-rows tr"), "\n")
	require.Len(t, rows, 50)
	require.Equal(t, "777 down db777:7401 0 0 – – – – –", rows[0])
	require.Contains(t, rows[1], "851 disk full db851:7401")
	require.Regexp(t, "^down node 777 is down .* and 51 more", page.getText("#problems"))
	require.Equal(t, "down: 1 · disk full: 150", page.getText("#problem-counts"))
	require.Contains(t, page.getText("#moves"), "and 33 more")

	page.runSteps(chromedp.Click(chromedp.CSS("#map")))
	page.waitForText("#partition", `^Partition \d+ · starts at (48|51)\.\d+% · 200.0 MiB`)
	page.replaceInput("#search-text", "60000"+kb.Enter)
	page.waitForText("#search-result", "^No data partition has the ID 60000")
	page.replaceInput("#search-text", " 40502 "+kb.Enter)
	page.waitForText("#partition", "^Partition 40502 · starts at 81.000%")
	page.replaceInput("#filter", "DB77")
	require.Equal(t, strings.Fields("777 77 770 771 772 773 774 775 776 778 779"), strings.Fields(page.getText(nodeIDCells)))
	page.waitForText("#summary", "worst node 7.0 ms")
	page.saveScreenshot("1000-nodes")
	page.replaceInput("#filter", "1")
	require.Equal(t, "1", page.getText(nodeIDCells))

	const key = "é +&#\xff"
	index := slices.IndexFunc(status.Partitions, func(p admin.Partition) bool { return position.OfKey([]byte(key)).Less(p.End) })
	page.runSteps(chromedp.SetValue(chromedp.CSS("#search-kind"), "encoded-key"))
	page.replaceInput("#search-text", "é +&#%FF"+kb.Enter)
	page.waitForText("#partition", fmt.Sprintf("^Partition %d ", status.Partitions[index].ID))
}

func TestStatusPageBadgeNamesEachStateWithEnoughContrast(t *testing.T) {
	page := openGeneratedPage(t, generateStatus(3, 2))
	for _, state := range []struct {
		badge  string
		change func(*admin.Status)
	}{
		{"Healthy", func(*admin.Status) {}},
		{"Locked", func(s *admin.Status) { s.LockedBy = new("<b>copy</b>") }},
		{"Read-only", func(s *admin.Status) { s.IsReadOnly = true }},
		{"Maintenance", func(s *admin.Status) { s.Maintenance = &setting.Maintenance{Zone: "zone-1"} }},
		{"Degraded", func(s *admin.Status) {
			s.Problems = []health.Problem{{Kind: health.KindAlarm, Message: "<b>alarm</b>"}}
		}},
		{"Partly unavailable", func(s *admin.Status) { s.UnavailablePartitionCount = 1 }},
		{"Unavailable", func(s *admin.Status) { s.UnavailablePartitionCount = 2 }},
	} {
		page.changeStatus(state.change)
		page.waitForText("#health", "^"+state.badge+"$")
		require.GreaterOrEqual(t, callProbe[float64](page.browser, `measureContrast("#health")`), 4.5, state.badge)
	}
	require.Regexp(t, `^maintenance zone zone-1 .* read-only .* the job "<b>copy</b>" .* <b>alarm</b>$`, page.getText("#problems"))
}

func TestStatusPageListsASlowNodeFirstAfterItsLeadersHaveLeft(t *testing.T) {
	status := generateStatus(3, 2)
	status.Nodes[2].LeaderCount, status.Nodes[2].WriteP99Seconds = 0, 0
	status.Problems = []health.Problem{{Kind: health.KindDiskSlow, NodeID: 3}, {Kind: health.KindOverloaded, NodeID: 3}}
	page := openGeneratedPage(t, status)
	require.Regexp(t, "^3 disk slow, overloaded ", page.getText(degradedNodeRows+":first-child"))
}

func TestStatusPageRefreshUpdatesDetailsAndKeepsSelectionAndFocus(t *testing.T) {
	page := openGeneratedPage(t, generateStatus(5, 4))
	page.replaceInput("#search-text", "2"+kb.Enter)
	page.waitForText("#partition", "^Partition 2 .* 200.0 MiB")
	evaluateScript[chromedp.Void](page.browser, `const link = document.querySelector("tr[data-key='4'] a"); link.focus(); getSelection().selectAllChildren(link)`)
	page.changeStatus(func(status *admin.Status) {
		status.Nodes[3].State, status.Partitions[0].Leader, status.UnavailablePartitionIDs = admin.StateDown, 0, []uint64{2}
		status.Nodes[0].HTTPAddress, status.Nodes[1].HTTPAddress = "", "127.0.0.1:7500"
	})
	require.Equal(t, "4\n1\n2\n3\n5", page.getText(nodeIDCells))
	require.Equal(t, []string{"db4:7401", "http://db4:7501/"}, evaluateScript[[]string](page.browser, "[String(getSelection()), document.activeElement.href]"))
	require.Regexp(t, "^Partition 2 .* size unknown · leader none .* unavailable$", page.getText("#partition"))
	require.Equal(t, "db4:7401\ndb3:7401\ndb5:7401", page.getText("#node-rows a"), "only a reachable HTTP address has a link")
}

func TestStatusPageSeparatesLatenciesBesideASpike(t *testing.T) {
	page := openGeneratedPage(t, generateStatus(3, 2))
	page.waitForText("#summary", `worst node \d\.\d ms node \d$`)
	page.changeStatus(func(status *admin.Status) { status.Nodes[2].WriteP99Seconds = 4 })
	page.waitForText("#summary", "worst node 4000.0 ms node 3$")
	page.saveScreenshot("latency-spike")
	require.Greater(t, callProbe[float64](page.browser, "measureAxisDistance(3, 10, 4000)"), 10.0)
}

func TestStatusPageRefreshesSoonAfterASlowReply(t *testing.T) {
	page := openGeneratedPage(t, generateStatus(3, 2))
	page.runSteps(chromedp.Navigate(runAction(page.browser, chromedp.Location()) + "assets/status.css")) // A document without scripts.
	require.Equal(t, []int{1900, 1000}, callProbe[[]int](page.browser, "listRefreshDelays([100, 4000])"))
}

func TestStatusPageWorksWithOnlyAKeyboard(t *testing.T) {
	page := openGeneratedPage(t, generateStatus(3, 20))
	page.changeStatus(func(status *admin.Status) { status.Partitions[9].Leader = 2 })
	tabAndType := func(selector, keys string) {
		for tabCount := 0; !evaluateScript[bool](page.browser, fmt.Sprintf("document.activeElement.matches(%q)", selector)); tabCount++ {
			require.Less(t, tabCount, 30, "the Tab key does not reach %s", selector)
			page.runSteps(chromedp.KeyEvent(kb.Tab))
		}
		page.runSteps(chromedp.KeyEvent(keys))
	}
	tabAndType("#map", kb.End+kb.ArrowLeft+kb.ArrowLeft+kb.ArrowRight)
	page.waitForText("#partition", "^Partition 20 ")
	tabAndType("#search-text", "5"+kb.Enter)
	page.waitForText("#partition", "^Partition 5 ")
	tabAndType("th button", kb.Enter+kb.Enter)
	page.waitForText(nodeIDCells, "^3\n2\n1$")
	require.Equal(t, "ID", page.getText("th[aria-sort=descending]"))
	tabAndType("#events button", kb.Enter)
	page.waitForText("#partition", "^Partition 11 .* leader 2 ")
	page.saveScreenshot("keyboard")
}

func TestStatusPageWorksOnANarrowTouchScreen(t *testing.T) {
	status := generateStatus(5, 3)
	status.Jobs[0].Name = strings.Repeat("long", 16)
	status.Problems = []health.Problem{health.NewProblem(health.KindDiskSlow, 4, "has a slow disk: a log sync has not returned for 2s")}
	page := openGeneratedPage(t, status)
	_, err := chromedp.Call(page.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}},
	})
	require.NoError(t, err)
	page.runSteps(chromedp.EmulateViewport(420, 800, chromedp.EmulateMobile, chromedp.EmulateTouch), chromedp.Tap(chromedp.CSS("#map")))
	page.waitForText("#partition", "^Partition 3 ")
	require.Equal(t, status.Jobs[0].Name+" 99.9% export a1 3 / 4 250K unlimited –\n– Following copy b2 1 / 1 0 5K 2.5 s", page.getText("#job-rows tr"))
	require.Equal(t, 420, evaluateScript[int](page.browser, "document.documentElement.scrollWidth"))
	offsets := callProbe[[]float64](page.browser, `scrollTableRight("#nodes")`)
	require.Positive(t, offsets[0], "the ID column stays visible")
	require.Negative(t, offsets[1], "the other columns scroll")
	page.saveScreenshot("420-px")
}
