package consistency

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func createCut(t *testing.T, cluster *jobtest.TestCluster) kvclient.Cut {
	cut, err := cluster.Client.CreateCut(t.Context(), kvclient.CutOptions{})
	require.NoError(t, err)
	return cut
}

func TestExportAndAuditReadANamedCutAndLeaveItAsItIs(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 4)
	records := cluster.PutPrefixedRecords(t, "held/", 300)
	cut, atCut := createCut(t, cluster), maps.Clone(records)
	cluster.ChangeRecords(t, records, 20)
	native, lines, later, increment := newLocation(t), newLocation(t), newLocation(t), newLocation(t)
	cluster.Run(t, 0, "export", "--output", native, "--cut", cut.ID)
	cluster.RunSegments(t, 0, 2, "export", "--output", lines, "--cut", cut.ID, "--format", "jsonl")
	cluster.Run(t, 0, "export", "--output", later)
	cluster.Run(t, 0, "export", "--output", increment, "--cut", cut.ID, "--base", later)
	for _, location := range []string{native, lines, increment} {
		jobtest.AssertFinishedExport(t, location, atCut)
		assert.False(t, jobtest.OpenExport(t, location).StartTime.After(cut.Time), "a prune takes an export to have every write before its start")
	}

	audit, reportPath := []string{"audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "prefix\nheld/\nadded/\n"), "--baseline"}, newLocation(t)
	assert.Contains(t, cluster.Run(t, 1, append(audit, native)...).Stderr, "findings: 41")
	assert.Contains(t, cluster.Run(t, 1, append(audit, native, "--cut", cut.ID, "--report", reportPath)...).Stderr, "findings: 1")
	assert.Contains(t, jobtest.ReadMatchingFiles(t, reportPath), cut.ID)
	findings := cluster.Run(t, 1, append(audit, later, "--cut", cut.ID)...).Stdout
	assert.Equal(t, []int{20, 20}, []int{strings.Count(findings, `"missing"`), strings.Count(findings, `"changed"`)})
	jobtest.WaitUntil(t, "only the named cut remains", func() bool { return len(listCuts(t, cluster)) == 1 })
	assert.Equal(t, cut, listCuts(t, cluster)[0])

	cluster.DeleteCuts(t)
	cluster.Run(t, 3, append(audit, native, "--cut", cut.ID)...)
}

func TestExportOfANamedCutFailsOnceThatIsLost(t *testing.T) {
	t.Parallel()
	cluster, location := jobtest.StartCluster(t, 3, 8), newLocation(t)
	cluster.PutPrefixedRecords(t, "key/", 2000)
	cut, other := createCut(t, cluster), createCut(t, cluster)
	arguments := []string{"export", "--output", location}
	cluster.Run(t, 2, append(arguments, "--cut", "monday")...)
	cluster.Run(t, 2, append(arguments, "--cut", cut.ID, "--allow-inconsistent")...)
	assert.NoDirExists(t, location)
	cluster.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, location) }, append(arguments, "--cut", cut.ID, "--max-rate", "50", "--workers", "1")...).Kill(t)
	assert.Contains(t, cluster.Run(t, 2, arguments...).Stderr, "another --cut")
	assert.Contains(t, cluster.Run(t, 2, append(arguments, "--cut", other.ID)...).Stderr, "another --cut")

	recordCount := archive.CountRecords(jobtest.OpenExport(t, location).Files)
	running := cluster.StartUntil(t, func() bool { return archive.CountRecords(jobtest.OpenExport(t, location).Files) > recordCount },
		append(arguments, "--cut", cut.ID, "--max-rate", "200", "--workers", "1")...)
	cluster.DeleteCuts(t)
	assert.Contains(t, running.WaitForExit(t, 3).Stderr, "cannot be completed")
	assert.Contains(t, cluster.Run(t, 3, append(arguments, "--cut", cut.ID)...).Stderr, "cannot be completed")
	assert.False(t, jobtest.OpenExport(t, location).IsFinished())
}

func TestSegmentsShareOneCutAndReleaseWhatTheyHaveStored(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 4)
	records, export := cluster.PutPrefixedRecords(t, "key/", 300), jobtest.SegmentedExport{Cluster: cluster, Location: newLocation(t), Count: 2}
	export.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	cuts := listCuts(t, cluster)
	require.Len(t, cuts, 1)
	jobtest.WaitUntil(t, "the first segment is released", func() bool {
		_, err := cluster.Client.ReadPage(t.Context(), position.Start(), kvclient.ScanOptions{Cut: cuts[0].ID})
		return err != nil && assert.ErrorIs(t, err, kvclient.ErrCutLost)
	})
	cluster.ChangeRecords(t, maps.Clone(records), 50)
	export.Start(t, 1).WaitForExit(t, 0)
	jobtest.AssertFinishedExport(t, export.Location, records)
	assert.Equal(t, cuts[0].ID, jobtest.OpenExport(t, export.Location).Cut.ID)
	jobtest.WaitUntil(t, "the cut has ended", func() bool { return len(listCuts(t, cluster)) == 0 })
}

func TestIncrementCountsTheKeysThatAreDeletedBeforeItsUpdate(t *testing.T) {
	t.Parallel()
	cluster, base, increment := jobtest.StartCluster(t, 3, 4), newLocation(t), newLocation(t)
	records := cluster.PutPrefixedRecords(t, "key/", 1000)
	cluster.Run(t, 0, "export", "--output", base)
	deleteKeys := func(count int) {
		keys := slices.Collect(maps.Keys(records))[:count]
		cluster.DeleteKeys(t, keys...)
		maps.DeleteFunc(records, func(key, _ string) bool { return slices.Contains(keys, key) })
	}
	arguments := []string{"export", "--output", increment, "--base", base, "--no-wait", "--segment"}
	deleteKeys(30)
	cluster.Run(t, 0, append(arguments, "0/2")...)
	deleteKeys(40)
	cluster.DeleteCuts(t)
	cluster.AssertDeletedKeyCount(t, 70, base, increment, cluster.Run(t, 0, append(arguments, "1/2")...).Stdout)
	jobtest.AssertFinishedExport(t, increment, records)
}

func TestExportWhoseUpdateDeletesEveryRecordNeedsAllowEmpty(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	records, export := cluster.PutPrefixedRecords(t, "key/", 100), jobtest.SegmentedExport{Cluster: cluster, Location: newLocation(t), Count: 2}
	export.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
	cluster.DeleteCuts(t)
	export.Start(t, 1).WaitForExit(t, 1)
	export.Start(t, 1, "--allow-empty").WaitForExit(t, 0)
	jobtest.AssertFinishedExport(t, export.Location, nil)
}

func TestSegmentFailsIfAnotherFinishesTheExportWithoutACut(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	cluster.PutPrefixedRecords(t, "key/", 100)
	export := jobtest.SegmentedExport{Cluster: cluster, Location: newLocation(t), Count: 2}
	waiting := export.Start(t, 1)
	export.WaitForFiles(t, "segment-0001.json", 1)
	export.Start(t, 0, "--allow-inconsistent").WaitForExit(t, 0)
	assert.Contains(t, waiting.WaitForExit(t, 3).Stderr, "--allow-inconsistent")
	assert.False(t, jobtest.OpenExport(t, export.Location).IsConsistent)
}

func TestExportThatLosesEveryCutStopsAndCanFinishWithOrWithoutOne(t *testing.T) {
	t.Parallel()
	cluster, server := jobtest.StartCluster(t, 3, 2), blobtest.StartServer(t)
	records := cluster.PutPrefixedRecords(t, "key/", 100)
	var mutex sync.Mutex
	for _, format := range []string{"native", "jsonl"} {
		for _, flags := range [][]string{nil, {"--allow-inconsistent"}} {
			location := server.NewURL()
			server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
				if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "0000001.json") {
					mutex.Lock()
					defer mutex.Unlock()
					cluster.DeleteCuts(t) // It precedes the first page of each part.
				}
				serve(response, request)
			})
			arguments := []string{"export", "--output", location, "--format", format}
			assert.Regexp(t, "10 in a row were lost.*was deleted.*\n--allow-inconsistent", cluster.Run(t, 3, arguments...).Stderr)
			server.SetFault(nil)
			cluster.ChangeRecords(t, records, 5)
			cluster.Run(t, 0, append(arguments, flags...)...)
			cluster.Run(t, 0, "verify", location)
			if flags == nil {
				jobtest.AssertFinishedExport(t, location, records)
			} else {
				assert.False(t, jobtest.OpenExport(t, location).IsConsistent)
				assert.Len(t, jobtest.ReadState(t, location), len(records))
			}
		}
	}
}

func TestExportWithoutTheSystemPartitionNeedsAllowInconsistent(t *testing.T) {
	t.Parallel()
	processes := jobtest.StartCluster(t, 7, 1)
	cluster := &testcluster.Cluster{Cluster: processes.Cluster, Admin: admin.New(admin.Config{Endpoints: processes.Endpoints(), Timeout: jobtest.Timeout})}
	defer cluster.Admin.Close()
	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "balancer", "off"))
	keys := slices.Collect(maps.Keys(processes.PutPrefixedRecords(t, "key/", 100)))
	status, err := cluster.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	stoppedIDs := status.SystemPartition.Replicas[:len(status.SystemPartition.Replicas)/2+1]
	for _, nodeID := range stoppedIDs {
		for partition := cluster.LocatePartition(t, keys[0]); slices.Contains(partition.Replicas, nodeID); partition = cluster.LocatePartition(t, keys[0]) {
			index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool {
				return !slices.Contains(stoppedIDs, node.ID) && !slices.Contains(partition.Replicas, node.ID)
			})
			_, err := cluster.Admin.MovePartition(t.Context(), partition.ID, nodeID, status.Nodes[index].ID)
			require.NoError(t, err)
		}
	}
	nodes := cluster.MapNodes(t)
	for _, nodeID := range stoppedIDs {
		require.NoError(t, nodes[nodeID].Kill())
	}
	runExport := func(expectedCode int, location string, flags ...string) string {
		command := cluster.NewCommand(t.Context(), append([]string{"export", "--output", location, "--timeout", "8s"}, flags...)...)
		return jobtest.StartCommand(t, command).WaitForExit(t, expectedCode).Stderr
	}
	inconsistent, resumed := newLocation(t), newLocation(t)
	runExport(0, inconsistent, "--allow-inconsistent")
	assert.Len(t, jobtest.ReadState(t, inconsistent), len(keys))
	assert.Regexp(t, "the export has no cut: .+\n--allow-inconsistent", runExport(3, resumed))
	assert.False(t, jobtest.OpenExport(t, resumed).IsFinished())

	for _, nodeID := range stoppedIDs {
		require.NoError(t, nodes[nodeID].Start(t.Context()))
	}
	processes.DeleteKeys(t, keys[:10]...)
	runExport(0, resumed, "--timeout", jobtest.Timeout.String())
	assert.True(t, jobtest.OpenExport(t, resumed).IsConsistent)
	assert.Len(t, jobtest.ReadState(t, resumed), len(keys)-10)
}
