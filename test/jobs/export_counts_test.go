package jobs

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestIncrementCountsTheKeysOfItsBaseThatAreGone(t *testing.T) {
	t.Parallel()
	cluster, records, base := jobtest.StartCluster(t, 3, 3), jobtest.MakeStableRecords(6000), t.TempDir()
	// The first base has all of one segment's keys in its update.
	cluster.Run(t, 0, "export", "--output", base, "--segment", "0/2", "--no-wait")
	cluster.PutRecords(t, records)
	cluster.DeleteCuts(t)
	cluster.Run(t, 0, "export", "--output", base, "--segment", "1/2")
	// The changes are listed by key, proved by versions, and sent in complete pages.
	for night, changeCount := range []int{10, 5, 600, 600, 2900, 700} {
		cluster.ChangeRecords(t, records, changeCount)
		cluster.PutRecords(t, jobtest.RecordMap{"short-lived": ""})
		cluster.DeleteKeys(t, "short-lived", "never written")
		if changeCount > 1000 {
			cluster.RewriteEverySegment(t)
		}
		increment := t.TempDir()
		arguments := []string{"export", "--output", increment, "--base", base}
		var output string
		switch night {
		case 3:
			cluster.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, increment) }, append(arguments, "--max-rate", "100")...).Kill(t)
			output = cluster.Run(t, 0, arguments...).Stdout
		case 5:
			output = cluster.RunSegments(t, 0, 3, arguments...).Stdout
		default:
			output = cluster.Run(t, 0, arguments...).Stdout
		}
		cluster.AssertDeletedKeyCount(t, changeCount, base, increment, output)
		base = increment
	}
}

func TestIncrementOfAPrefixCountsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 2), jobtest.MakeStableRecords(2000)
	cluster.PutRecords(t, records)
	for _, prefix := range []string{"{u1}", "photo/"} {
		base, increment, selected := t.TempDir(), t.TempDir(), records.SelectPrefix(prefix)
		cluster.RunSegments(t, 0, 3, "export", "--output", base, "--prefix", prefix)
		cluster.ChangeRecords(t, records, 600)
		output := cluster.Run(t, 0, "export", "--output", increment, "--prefix", prefix, "--base", base).Stdout
		cluster.AssertDeletedKeyCount(t, len(selected)-len(records.SelectPrefix(prefix)), base, increment, output)
	}
}

func TestExportWithoutRecordsNeedsAllowEmpty(t *testing.T) {
	t.Parallel()
	cluster, records, location := jobtest.StartCluster(t, 3, 2), jobtest.MakeSmallRecords(50, "value"), t.TempDir()
	refusalCount := 0
	requireRefusal := func(arguments ...string) {
		t.Helper()
		assert.Contains(t, cluster.Run(t, 1, append([]string{"export", "--output", location}, arguments...)...).Stderr, "--allow-empty")
		entries, err := os.ReadDir(location)
		require.NoError(t, err)
		// Each refused run adds its first checkpoint and a last one that discards the export. Neither lists a file.
		refusalCount++
		require.Len(t, entries, 2*refusalCount)
		for index, entry := range entries {
			require.Regexp(t, `^checkpoint-\d+\.json$`, entry.Name())
			content, err := os.ReadFile(filepath.Join(location, entry.Name()))
			require.NoError(t, err)
			var checkpoint struct {
				Files       []archive.File `json:"files"`
				IsDiscarded bool           `json:"discarded"`
			}
			require.NoError(t, json.Unmarshal(content, &checkpoint))
			require.Empty(t, checkpoint.Files, entry.Name())
			require.Equal(t, index%2 == 1, checkpoint.IsDiscarded, entry.Name())
		}
	}
	requireRefusal()
	requireRefusal("--format", "jsonl")
	cluster.PutRecords(t, records)
	requireRefusal("--prefix", "mistyped")

	base, unchanged := t.TempDir(), t.TempDir()
	cluster.Run(t, 0, "export", "--output", base)
	cluster.Run(t, 0, "export", "--output", unchanged, "--base", base)
	cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
	requireRefusal("--base", unchanged)
	output := cluster.Run(t, 0, "export", "--output", location, "--base", unchanged, "--allow-empty").Stdout
	cluster.AssertDeletedKeyCount(t, len(records), unchanged, location, output)
}

func TestSegmentedExportWithoutRecordsNeedsAllowEmpty(t *testing.T) {
	t.Parallel()
	cluster, location := jobtest.StartCluster(t, 3, 2), t.TempDir()
	for _, command := range cluster.StartSegments(t, 3, "export", "--output", location) {
		assert.Contains(t, command.WaitForExit(t, 1).Stderr, "--allow-empty")
	}
	assert.False(t, jobtest.OpenExport(t, location).IsFinished())
	cluster.Run(t, 0, "export", "--output", location, "--segment", "1/3", "--allow-empty")
	jobtest.AssertFinishedExport(t, location, jobtest.RecordMap{})

	// One record is enough, whichever segment has it.
	location = t.TempDir()
	cluster.PutRecords(t, jobtest.RecordMap{"key": "value"})
	cluster.RunSegments(t, 0, 3, "export", "--output", location)
	jobtest.AssertFinishedExport(t, location, jobtest.RecordMap{"key": "value"})
}

func TestIncrementReadsNoDataFileOfItsBaseUnlessKeysWereDeleted(t *testing.T) {
	t.Parallel()
	cluster, records, server := jobtest.StartCluster(t, 3, 2), jobtest.MakeStableRecords(6000), blobtest.StartServer(t)
	cluster.PutRecords(t, records)
	base := server.NewURL()
	cluster.Run(t, 0, "export", "--output", base)
	var readCount atomic.Int64
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if strings.Contains(request.URL.Path, "/data-") {
			readCount.Add(1)
		}
		serve(response, request)
	})
	cluster.PutRecords(t, records)
	assert.Contains(t, cluster.Run(t, 0, "export", "--output", t.TempDir(), "--base", base).Stdout, "; 0 keys of the base are gone")
	assert.Zero(t, readCount.Load())

	cluster.DeleteKeys(t, "empty")
	assert.Contains(t, cluster.Run(t, 0, "export", "--output", t.TempDir(), "--base", base).Stdout, "; 1 keys of the base are gone")
	assert.Positive(t, readCount.Load())
}

func TestIncrementRefusesABaseThatLacksUnchangedRecords(t *testing.T) {
	t.Parallel()
	cluster, base, later := jobtest.StartCluster(t, 3, 1), t.TempDir(), t.TempDir()
	cluster.PutPrefixedRecords(t, "first/", 100)
	cluster.Run(t, 0, "export", "--output", base, "--workers", "1")
	cluster.PutPrefixedRecords(t, "second/", 100)
	cluster.Run(t, 0, "export", "--output", later, "--workers", "1")
	manifest := jobtest.OpenExport(t, base).Manifest
	manifest.Files[0].Marks = jobtest.OpenExport(t, later).Files[0].Marks
	content, err := json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(base, fmt.Sprintf("manifest-copy-%.16s.json", jobtest.OpenExport(t, base).ManifestSHA256))))
	require.NoError(t, os.WriteFile(filepath.Join(base, archive.ManifestName), content, 0o600))
	cluster.DeleteKeys(t, testcluster.MakeKeys(strings.Repeat("k", 4000), 200)...) // The replicas forget which keys were written.
	assert.Contains(t, cluster.Run(t, 2, "export", "--output", t.TempDir(), "--base", base).Stderr, "lacks records that the cluster reports as unchanged")
}
