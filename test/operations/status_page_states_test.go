package operations

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/test/testcluster"
)

func TestStatusPageShowsSettingsCutsHoldsMaintenanceAndScanRate(t *testing.T) {
	t.Parallel()
	const zone = "<i>a</i>"
	cluster := testcluster.Start(t, localcluster.Config{
		NodeCount: 5, PartitionCount: 4, Zones: []string{zone, "b", "c"}, ExtraArguments: []string{"--rack", "<b>rack</b>"},
	})
	putSampleKeys(t, cluster)
	b := openPage(t, cluster.Nodes()[0].GetURL("/"))
	b.waitForText("#summary", "Partitions 4 3 replicas each")
	isCutSectionVisible := func() bool { return evaluateScript[bool](b, `document.querySelector("#cuts").checkVisibility()`) }
	require.False(t, isCutSectionVisible())
	require.Contains(t, callProbe[[]string](b, `listCanvasTexts("history")`), "target 10 ms")

	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "write-latency-target", "50ms"))
	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "replicas", "5"))
	b.waitForText("#node-rows td:nth-child(5), #summary", "Partitions 4 5 replicas each.*(\n4){5}$")
	for _, chartID := range []string{"history", "scatter"} {
		require.Contains(t, callProbe[[]string](b, fmt.Sprintf("listCanvasTexts(%q)", chartID)), "target 50 ms")
	}

	require.NoError(t, cluster.Client.AddHolds(t.Context(), client.Hold{Case: "<b>case</b>", Key: []byte("a")}, client.Hold{Case: "2", Prefix: []byte("{b}")}))
	_, err := cluster.Admin.StartMaintenance(t.Context(), zone, time.Hour)
	require.NoError(t, err)
	cut, err := cluster.Client.CreateCut(t.Context(), client.CutOptions{TTL: time.Hour})
	require.NoError(t, err)
	b.waitForText("#summary", "Legal holds 2 see telwick hold list")
	b.waitForText("#cut-rows", "^"+cut.ID+" ")
	require.True(t, isCutSectionVisible())
	b.waitForText("#problems", "maintenance zone "+zone+" is in maintenance until ")
	b.saveScreenshot("maintenance")
	b.replaceInput("#filter", "maintenance")
	b.waitForText("#node-rows tr", `^(\d [a-z, ]+, maintenance \S+ `+zone+`/<b>rack</b> 4 [^\n]*\n?){2}$`)

	require.NoError(t, cluster.Client.DeleteCut(t.Context(), cut.ID))
	testcluster.WaitUntil(t, "the page hides the cuts", func() bool { return !isCutSectionVisible() })

	for _, getArguments := range []func() []string{
		func() []string { return []string{"scan"} },
		func() []string { return []string{"export", "--output", t.TempDir()} }, // It reads the pins of a cut.
	} {
		testcluster.WaitUntil(t, "the page shows a scan rate", func() bool {
			runCommand(t, cluster.NewCommand(t.Context(), getArguments()...))
			return !strings.Contains(b.getText("#summary"), "Scanned records/s 0 ")
		})
		b.waitForText("#summary", "Scanned records/s 0 5 s average")
	}
}

func TestStatusPageKeepsTheDataSizeUntilALeaderHasEstimatedItsPartition(t *testing.T) {
	page := openGeneratedPage(t, generateStatus(3, 4))
	page.changeStatus(func(status *admin.Status) { status.Partitions[0].Size, status.Partitions[0].IsSizePending = 0, true })
	require.Contains(t, page.getText("#summary"), "Data, one copy 800.0 MiB as of ")
}

func TestStatusPageNamesThePeriodsOfItsEventsAndRates(t *testing.T) {
	page := openGeneratedPage(t, generateStatus(3, 4))
	note := page.waitForText("#events-start", `^None since .*\d:\d\d:\d\d.*, when this node's page was first opened`)
	page.changeStatus(func(status *admin.Status) { status.Partitions[0].Leader = 3 })
	require.Equal(t, strings.Replace(note, "None", "Recorded", 1), page.getText("#events-start"))
	require.Regexp(t, `Scanned records/s \S+ 5 s average`, page.getText("#summary"))
}

func TestStatusPageLinksTheSlowestNodeAndThePartitionsOfADownNode(t *testing.T) {
	status := generateStatus(5, 3)
	status.Nodes[1].WriteP99Seconds, status.Nodes[2].Zone = 0.2, "2"
	status.Nodes[4] = admin.NodeStatus{ID: 5, Address: "db5:7401", State: admin.StateDown}
	status.Problems = []health.Problem{health.NewProblem(health.KindDown, 5, "is down")}
	status.Partitions[0].Replicas, status.Partitions[1].Replicas, status.Partitions[2].Replicas = []uint64{1, 2, 5}, []uint64{1, 2, 3}, []uint64{3, 4, 5}
	page := openGeneratedPage(t, status)
	require.Equal(t, "1\n2\n3\n4\n5", page.getText("#node-grid span"))
	require.Equal(t, []string{"2", "3", "4"}, callProbe[[]string](page.browser, `listCanvasTexts("map")`))
	require.Contains(t, callProbe[[]string](page.browser, `listCanvasTexts("scatter")`), "node 2")
	require.Regexp(t, "worst node 200.0 ms node 2$", page.getText("#summary"))
	page.runSteps(chromedp.Click(chromedp.CSS("#summary button")))
	page.waitForText(nodeIDCells, "^2$")

	page.runSteps(chromedp.Click(chromedp.CSS("#problems button")))
	page.waitForText("#node-partitions", "^Partitions with a replica on node 5: 2, 4$")
	page.runSteps(chromedp.Click(chromedp.CSS("#node-partitions button:last-child")))
	page.waitForText("#partition", "^Partition 4 .* replicas on nodes 3, 4, 5")
	page.saveScreenshot("down-node")
}
