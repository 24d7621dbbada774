package segments

import (
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestSegmentedExportSurvivesKillsAndRefusesOtherJobs(t *testing.T) {
	t.Parallel()
	records, cluster, other := jobtest.MakeSmallRecords(9000, "value"), jobtest.StartCluster(t, 3, 4), jobtest.StartCluster(t, 3, 1)
	cluster.PutRecords(t, records)
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		t.Parallel()
		getArguments := func(segment string, extra ...string) []string {
			return append([]string{"export", "--output", location, "--segment", segment, "--no-wait"}, extra...)
		}
		startSlowSegment := func(index uint64) *jobtest.RunningCommand {
			return cluster.StartUntil(t, func() bool {
				export, err := archive.Open(t.Context(), location, jobtest.Timeout)
				return err == nil && len(export.FindFiles(position.Segment(index, 3))) > 0
			}, getArguments(fmt.Sprint(index, "/3"), "--max-rate", "150")...)
		}
		killed, paused := startSlowSegment(0), startSlowSegment(1)
		assert.Contains(t, cluster.Run(t, 2, getArguments("0/3")...).Stderr, "another export is writing segment 0/3")
		killed.Kill(t)
		require.NoError(t, paused.Process.Signal(syscall.SIGSTOP))

		assert.Contains(t, cluster.Run(t, 2, getArguments("3/4")...).Stderr, "--segment I/3")
		assert.Contains(t, cluster.Run(t, 2, "export", "--output", location).Stderr, "--segment I/3")
		assert.Contains(t, cluster.Run(t, 2, getArguments("2/3", "--format", "jsonl")...).Stderr, "format")
		assert.Contains(t, cluster.Run(t, 2, getArguments("2/3", "--max-checkpoint-age", "1ms")...).Stderr, "ago")
		assert.Contains(t, other.Run(t, 2, getArguments("2/3")...).Stderr, "belongs to cluster")

		assert.Contains(t, cluster.Run(t, 0, getArguments("2/3")...).Stdout, "unfinished segments: 2")
		assert.Contains(t, cluster.Run(t, 0, getArguments("2/3")...).Stdout, "already exported")
		cluster.Run(t, 0, getArguments("0/3")...)
		unfinished := jobtest.OpenExport(t, location)
		assert.False(t, unfinished.IsFinished())
		assert.InDelta(t, 0.2, archive.FindMissing(unfinished.Files).Fraction(), 0.14)

		assert.Contains(t, cluster.Run(t, 0, getArguments("1/3")...).Stdout, "the export is finished")
		require.NoError(t, paused.Process.Signal(syscall.SIGCONT))
		paused.WaitForExit(t, 3)
		assert.Contains(t, cluster.Run(t, 2, getArguments("1/3")...).Stderr, "finished export")
		jobtest.AssertFinishedExport(t, location, records)
	})
}

func TestSegmentsThatStartTogetherWriteOneExport(t *testing.T) {
	t.Parallel()
	records, cluster := jobtest.MakeStableRecords(500), jobtest.StartCluster(t, 3, 4)
	cluster.PutRecords(t, records)
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		cluster.RunSegments(t, 0, 12, "export", "--output", location, "--format", "jsonl")
		jobtest.AssertFinishedExport(t, location, records)
	})
	location := t.TempDir()
	cluster.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, location) }, "export", "--output", location, "--max-rate", "20").Kill(t)
	assert.Contains(t, cluster.Run(t, 2, "export", "--output", location, "--segment", "0/2").Stderr, "without --segment")
}

func TestManifestFollowsAKillOrARaceOfTheLastSegments(t *testing.T) {
	t.Parallel()
	records, cluster, server := jobtest.MakeSmallRecords(100, "value"), jobtest.StartCluster(t, 3, 2), blobtest.StartServer(t)
	cluster.PutRecords(t, records)
	interceptManifest := func(shouldServe func() bool) {
		server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
			if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, archive.ManifestName) && !shouldServe() {
				blobtest.WriteError(response, http.StatusServiceUnavailable, "SlowDown")
			} else {
				serve(response, request)
			}
		})
	}
	var hasRefused atomic.Bool
	interceptManifest(func() bool {
		hasRefused.Store(true)
		return false
	})
	location := server.NewURL()
	cluster.Run(t, 0, "export", "--output", location, "--segment", "0/2", "--no-wait")
	cluster.StartUntil(t, hasRefused.Load, "export", "--output", location, "--segment", "1/2").Kill(t)
	assert.False(t, jobtest.OpenExport(t, location).IsFinished())

	var requestCount atomic.Int64
	haveBothArrived := make(chan struct{})
	release := sync.OnceFunc(func() { close(haveBothArrived) })
	defer release()
	interceptManifest(func() bool {
		if requestCount.Add(1) == 2 {
			release()
		}
		<-haveBothArrived
		return true
	})
	arguments := []string{"export", "--output", location, "--segment", "1/2"}
	first := cluster.StartUntil(t, func() bool { return requestCount.Load() > 0 }, arguments...)
	assert.Contains(t, cluster.Run(t, 0, arguments...).Stdout, "the export is finished")
	assert.Contains(t, first.WaitForExit(t, 0).Stdout, "the export is finished")
	jobtest.AssertFinishedExport(t, location, records)
}

func TestRecoveryBetweenSegmentsPreventsTheManifest(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 5, 2)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(100, "value"))
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	// The recovered partition is in the finished segment of one export, and in the unstarted one of the other.
	locations := []string{t.TempDir(), t.TempDir()}
	for index, location := range locations {
		cluster.Run(t, 0, "export", "--output", location, "--segment", fmt.Sprint(index, "/2"), "--no-wait")
	}
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: jobtest.Timeout})
	defer operator.Close()
	nodes := (&testcluster.Cluster{Cluster: cluster.Cluster, Admin: operator}).MapNodes(t)
	partitions, err := operator.ListPartitions(t.Context())
	require.NoError(t, err)
	recovered, intact := partitions[0], partitions[1]
	lostIDs := recovered.Replicas[1:]
	spareIDs := slices.DeleteFunc(slices.Collect(maps.Keys(nodes)), func(id uint64) bool {
		return slices.Contains(lostIDs, id) || slices.Contains(intact.Replicas, id)
	})
	for _, nodeID := range lostIDs {
		if slices.Contains(intact.Replicas, nodeID) {
			cluster.Run(t, 0, "partition", "move", fmt.Sprint(intact.ID), "--from", fmt.Sprint(nodeID), "--to", fmt.Sprint(spareIDs[0]))
			spareIDs = spareIDs[1:]
		}
	}
	for _, nodeID := range lostIDs {
		require.NoError(t, nodes[nodeID].Kill())
	}
	cluster.Run(t, 0, "cluster", "recover", "--yes")

	for index, location := range locations {
		for range 2 {
			assert.Contains(t, cluster.Run(t, 3, "export", "--output", location, "--segment", fmt.Sprint(1-index, "/2")).Stderr, "it was recovered")
		}
		assert.False(t, jobtest.OpenExport(t, location).IsFinished())
	}
	cluster.RunSegments(t, 0, 2, "export", "--output", t.TempDir())
}

func TestSegmentedImportsEqualOneProcess(t *testing.T) {
	t.Parallel()
	records, cluster, export := jobtest.MakeStableRecords(1000), jobtest.StartCluster(t, 3, 4), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", export)
	for _, input := range []string{export, jobtest.WriteTemporaryFile(t, "records.jsonl", records.FormatLines())} {
		for _, prefix := range []string{"{u1}", "empty"} {
			cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
			cluster.RunSegments(t, 0, 3, "import", input, "--prefix", prefix)
			jobtest.AssertSameRecords(t, records.SelectPrefix(prefix), cluster.ReadRecords(t))
		}
		for _, prefix := range []string{"{absent}", "absent"} {
			for _, command := range cluster.StartSegments(t, 3, "import", input, "--prefix", prefix) {
				command.WaitForExit(t, 1)
			}
		}
		cluster.DeleteKeys(t, "empty")
		cluster.Run(t, 0, "import", input, "--segment", "1/3", "--job-id", rand.Text())
		expected := maps.Clone(records)
		maps.DeleteFunc(expected, func(key, _ string) bool { return !position.Segment(1, 3).Contains(position.OfKey([]byte(key))) })
		jobtest.AssertSameRecords(t, expected, cluster.ReadRecords(t))
		cluster.RunSegments(t, 0, 3, "import", input, "--overwrite")
		jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
	}
}

func TestSegmentedComparisonsEqualOneProcess(t *testing.T) {
	t.Parallel()
	records, cluster, export := jobtest.MakeStableRecords(1000), jobtest.StartCluster(t, 3, 4), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", export)
	cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))[:200]...)
	cluster.PutRecords(t, jobtest.RecordMap{"empty": "changed", "new": ""})
	assert.Equal(t, cluster.Run(t, 1, "diff", export, cluster.GetURL()).Stdout, cluster.RunSegments(t, 1, 5, "diff", export, cluster.GetURL()).Stdout)

	holds := jobtest.WriteTemporaryFile(t, "holds.csv", "key,prefix\nabsent,\nnew,\n,{u1}\n,{absent}\n,absent\n,empty\n,large\n,binary\n")
	arguments := []string{"audit", "--holds", holds, "--baseline", export, "--check-values"}
	expected := jobtest.ParseLines(t, cluster.Run(t, 1, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\nabsent\n")).Stdout)
	assert.Equal(t, expected, jobtest.ParseLines(t, cluster.RunSegments(t, 1, 5, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\nabsent\n")).Stdout))
	assert.Equal(t, slices.Sorted(strings.Lines(cluster.Run(t, 1, arguments...).Stdout)),
		slices.Sorted(strings.Lines(cluster.RunSegments(t, 1, 5, arguments...).Stdout)))
}

func TestSegmentsOfACopyShareItsDeletionLimit(t *testing.T) {
	t.Parallel()
	records, source, destination := jobtest.RecordMap{"only": "value"}, jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 3)
	copySegments := func(expectedCode int, extra ...string) jobtest.CommandResult {
		arguments := []string{"copy", "--to", destination.GetEndpoints(), "--delete", "--overwrite", "--checkpoint", filepath.Join(t.TempDir(), "SEGMENT")}
		return source.RunSegments(t, expectedCode, 4, append(arguments, extra...)...)
	}
	extraRecords := jobtest.MakeSmallRecords(2000, "")
	destination.PutRecords(t, extraRecords)
	assert.Equal(t, 4, strings.Count(copySegments(2).Stderr, "the source is empty"))
	source.PutRecords(t, records)
	assert.Equal(t, 4, strings.Count(copySegments(0, "--dry-run").Stderr, "would be refused"))
	assert.Equal(t, 4, strings.Count(copySegments(2).Stderr, "would remove 2000"))
	jobtest.AssertSameRecords(t, extraRecords, destination.ReadRecords(t))
	copySegments(0, "--max-deletes", "2000")
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))

	maps.Copy(records, extraRecords)
	source.PutRecords(t, records)
	directory := t.TempDir()
	arguments := []string{"copy", "--to", destination.GetEndpoints(), "--delete", "--job-id", "job", "--checkpoint", filepath.Join(directory, "1")}
	source.StartUntil(t, func() bool { return len(destination.ReadRecords(t)) > 1 }, append(arguments, "--segment", "1/2", "--max-rate", "100")...).Kill(t)
	source.Run(t, 2, append(arguments, "--segment", "0/2")...)
	source.RunSegments(t, 0, 2, append(arguments[:7], filepath.Join(directory, "SEGMENT"))...)
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
}
