package jobs

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

// runOffline runs telwick without a cluster, and requires expectedCode.
func runOffline(t *testing.T, expectedCode int, arguments ...string) jobtest.CommandResult {
	t.Helper()
	return jobtest.StartCommand(t, exec.CommandContext(t.Context(), jobtest.GetBinary(), arguments...)).WaitForExit(t, expectedCode)
}

type listedBackup struct {
	Path, Kind, State, Base string
	StartTime               time.Time `json:"start_time"`
	EndTime                 time.Time `json:"end_time"`
	RecordCount             int       `json:"record_count"`
	Bytes                   int
	SyncTime                time.Time `json:"sync_time"`
}

func listBackups(t *testing.T, root string) (backups []listedBackup) {
	require.NoError(t, json.Unmarshal([]byte(runOffline(t, 0, "backup", "list", root, "--json").Stdout), &backups))
	return backups
}

func joinLocation(t *testing.T, root, name string) string {
	location, err := blob.Resolve(root, name)
	require.NoError(t, err)
	return location
}

func TestMergedChainReplacesItsInputAndServesAsBase(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 3), jobtest.MakeStableRecords(3000)
	cluster.PutRecords(t, records)
	blobtest.RunOnEachStore(t, func(t *testing.T, root string) {
		full, increment, merged, next := joinLocation(t, root, "full"), joinLocation(t, root, "increment"), joinLocation(t, root, "merged"), joinLocation(t, root, "next")
		cluster.Run(t, 0, "export", "--output", full, "--format", "jsonl")
		cluster.ChangeRecords(t, records, 50)
		// The update stores the writes to the first segment.
		cluster.Run(t, 0, "export", "--output", increment, "--base", full, "--segment", "0/2", "--no-wait")
		late := jobtest.MakeSmallRecords(40, root)
		cluster.PutRecords(t, late)
		maps.Copy(records, late)
		cluster.DeleteCuts(t)
		cluster.Run(t, 0, "export", "--output", increment, "--base", full, "--segment", "1/2", "--no-wait")
		require.NotEmpty(t, jobtest.OpenExport(t, increment).UpdateFiles)

		runOffline(t, 0, "backup", "merge", increment, "--output", merged)
		runOffline(t, 2, "backup", "merge", increment, "--output", merged)
		backups := listBackups(t, root)
		require.Len(t, backups, 3)
		assert.Equal(t, listedBackup{increment, "incremental", "finished", full, backups[2].StartTime, backups[2].EndTime, backups[1].RecordCount, backups[1].Bytes, time.Time{}}, backups[1])
		assert.Less(t, backups[1].RecordCount, 200)
		assert.Less(t, backups[1].Bytes, backups[2].Bytes)
		assert.Equal(t, []string{merged, "full", ""}, []string{backups[2].Path, backups[2].Kind, backups[2].Base})

		assert.Empty(t, runOffline(t, 0, "backup", "prune", root, "--keep", "1d").Stdout)
		assert.Equal(t, fmt.Sprintf("would delete %s\nwould delete %s\n", increment, full), runOffline(t, 0, "backup", "prune", root, "--keep", "1ms", "--dry-run").Stdout)
		assert.Equal(t, fmt.Sprintf("deleted %s\ndeleted %s\n", increment, full), runOffline(t, 0, "backup", "prune", root, "--keep", "1ms").Stdout)
		assert.Equal(t, fmt.Sprintln(len(records)), runOffline(t, 0, "verify", merged).Stdout)
		jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, merged))

		cluster.ChangeRecords(t, records, 50)
		cluster.Run(t, 0, "export", "--output", next, "--base", merged)
		jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, next))
		assert.Less(t, int(jobtest.OpenExport(t, next).RecordCount), 200)
	})
}

func TestMergeErasesKeysAndTheNextIncrementStoresTheLiveOnes(t *testing.T) {
	t.Parallel()
	cluster, root := jobtest.StartCluster(t, 3, 2), t.TempDir()
	full, merged, next := filepath.Join(root, "full"), filepath.Join(root, "merged"), filepath.Join(root, "next")
	kept, erased := jobtest.MakeSmallRecords(1000, "kept"), jobtest.RecordMap{"erased-gone": "erased", "erased-live": "erased"}
	for i := range 1000 {
		kept[fmt.Sprint("{tag}kept/", i)], erased[fmt.Sprint("{tag}erased/", i)] = "kept", strings.Repeat("erased", 100)
	}
	cluster.PutRecords(t, kept)
	cluster.PutRecords(t, erased)
	cluster.AllowDividedTags(t)
	var partition struct{ ID int }
	require.NoError(t, json.Unmarshal([]byte(cluster.Run(t, 0, "partition", "locate", "{tag}", "--json").Stdout), &partition))
	cluster.Run(t, 0, "partition", "split", fmt.Sprint(partition.ID))
	cluster.Run(t, 0, "export", "--output", full, "--segment", "0/2", "--no-wait")
	for i := range 20 {
		erased[fmt.Sprint("erased-late/", i)] = "erased"
	}
	cluster.PutRecords(t, erased.SelectPrefix("erased-late/"))
	cluster.DeleteCuts(t)
	cluster.Run(t, 0, "export", "--output", full, "--segment", "1/2", "--no-wait")
	require.NotEmpty(t, jobtest.OpenExport(t, full).UpdateFiles)
	require.Contains(t, formatBounds(jobtest.OpenExport(t, full)), "erased", "a partition's bound has an erased key")

	exclusions := jobtest.WriteTemporaryFile(t, "erase.csv", "Key;Prefix\r\nerased-gone;\r\nerased-live;erased-late/\r\nabsent;{tag}erased/\r\n")
	assert.Contains(t, runOffline(t, 0, "backup", "merge", full, "--output", merged, "--exclude", exclusions).Stdout,
		fmt.Sprintf("excluded %d; 1 keys or prefixes matched no record, the first on line 4", len(erased)))
	jobtest.AssertSameRecords(t, kept, jobtest.ReadState(t, merged))
	assert.NotContains(t, formatBounds(jobtest.OpenExport(t, merged))+jobtest.ReadMatchingFiles(t, filepath.Join(merged, "*")), "erased")

	cluster.DeleteKeys(t, "erased-gone")
	cluster.Run(t, 0, "export", "--output", next, "--base", merged)
	cluster.Run(t, 0, "diff", next, cluster.GetURL())
	assert.Less(t, int(jobtest.OpenExport(t, next).RecordCount), len(erased)+1100, "it repeats the tag, and few other keys")

	everything, empty := jobtest.WriteTemporaryFile(t, "all.csv", "prefix\nk\ne\n{\n"), filepath.Join(root, "empty")
	runOffline(t, 1, "backup", "merge", full, "--output", empty, "--exclude", everything)
	runOffline(t, 0, "backup", "merge", full, "--output", empty, "--exclude", everything, "--allow-empty")
	assert.Equal(t, "0\n", runOffline(t, 0, "verify", empty).Stdout)
}

// formatBounds returns the keys in the positions of a manifest.
func formatBounds(export *archive.Export) (keys string) {
	add := func(interval position.Interval) { keys += interval.Start.Key() + " " + interval.End.Key() + " " }
	for _, file := range append(export.Files, export.UpdateFiles...) {
		add(file.Interval)
		for _, mark := range file.Marks {
			add(mark.Interval)
		}
	}
	if export.Watermarks != nil {
		keys += fmt.Sprint(export.Watermarks)
	}
	return keys
}

func TestMergeResumesAndRefusesOtherJobs(t *testing.T) {
	t.Parallel()
	cluster, root, records := jobtest.StartCluster(t, 3, 4), t.TempDir(), jobtest.MakeSmallRecords(2000, "value")
	full, merged := filepath.Join(root, "full"), filepath.Join(root, "merged")
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", full)
	files := jobtest.OpenExport(t, full).Files
	lastPath := filepath.Join(full, files[len(files)-1].Name)
	require.NoError(t, os.Rename(lastPath, lastPath+".moved"))
	assert.Contains(t, runOffline(t, 2, "backup", "merge", full, "--output", merged).Stderr, "the file is missing")
	require.NoError(t, os.Rename(lastPath+".moved", lastPath))

	assert.Contains(t, cluster.Run(t, 2, "export", "--output", merged).Stderr, "backup merge")
	runOffline(t, 2, "backup", "merge", full, "--output", merged, "--exclude", jobtest.WriteTemporaryFile(t, "erase.csv", "key\nkey1\n"))
	runOffline(t, 2, "backup", "merge", merged, "--output", filepath.Join(root, "other"))
	runOffline(t, 0, "backup", "merge", full, "--output", merged)
	runOffline(t, 0, "verify", merged)
	jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, merged))
}

func TestMergeOfAContinuousBackupAtATimeServesAsBase(t *testing.T) {
	t.Parallel()
	cluster, root, records := jobtest.StartCluster(t, 3, 3), t.TempDir(), jobtest.MakeSmallRecords(2000, "value")
	base, changes := filepath.Join(root, "base"), filepath.Join(root, "changes")
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", base)
	cluster.ChangeRecords(t, records, 30)
	firstTime, firstRecords := cluster.RecordState(t, changes, base), maps.Clone(records)

	// A merge of the latest state stops at a missing file, and resumes after the backup has grown.
	resumed, filePath := filepath.Join(root, "resumed"), filepath.Join(base, jobtest.OpenExport(t, base).Files[0].Name)
	require.NoError(t, os.Rename(filePath, filePath+".moved"))
	runOffline(t, 2, "backup", "merge", changes, "--output", resumed)
	require.NoError(t, os.Rename(filePath+".moved", filePath))
	cluster.ChangeRecords(t, records, 30)
	lastTime := cluster.RecordState(t, changes, base)
	runOffline(t, 2, "backup", "merge", changes, "--output", resumed, "--at", archive.FormatTime(lastTime))
	assert.Contains(t, runOffline(t, 0, "backup", "merge", changes, "--output", resumed).Stderr, "earlier state")
	jobtest.AssertSameRecords(t, firstRecords, jobtest.ReadState(t, resumed))

	merged, next := filepath.Join(root, "merged"), filepath.Join(root, "next")
	runOffline(t, 2, "backup", "merge", changes, "--output", merged, "--at", archive.FormatTime(lastTime.Add(time.Hour)))
	runOffline(t, 2, "backup", "merge", base, "--output", merged, "--at", archive.FormatTime(firstTime))
	runOffline(t, 0, "backup", "merge", changes, "--output", merged, "--at", archive.FormatTime(firstTime))
	jobtest.AssertSameRecords(t, firstRecords, jobtest.ReadState(t, merged))
	assert.True(t, firstTime.Equal(jobtest.OpenExport(t, merged).EndTime))
	cluster.Run(t, 0, "export", "--output", next, "--base", merged)
	jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, next))
	assert.EqualValues(t, 60, jobtest.OpenExport(t, next).RecordCount)

	backups := listBackups(t, root)
	listed := backups[slices.IndexFunc(backups, func(backup listedBackup) bool { return backup.Path == changes })]
	assert.Equal(t, listedBackup{changes, "continuous", "finished", base, listed.StartTime, lastTime, 120, listed.Bytes, jobtest.OpenExport(t, changes).GetSyncTime()}, listed)
	runOffline(t, 0, "verify", changes, "--at", archive.FormatTime(listed.StartTime))
}

// The prune runs after the export has checked its base, and before the first checkpoint names it.
func TestExportFailsIfAPruneHasMissedIt(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(10, "value"))
	// With these flags, an export without changes reads no file of its base.
	for _, flags := range [][]string{{"--allow-empty"}, {"--segment", "0/2", "--no-wait"}} {
		server := blobtest.StartServer(t)
		root := server.NewURL()
		base := joinLocation(t, root, "base")
		cluster.Run(t, 0, "export", "--output", base)
		cluster.Run(t, 0, "export", "--output", joinLocation(t, root, "newest"))
		var prune sync.Once
		server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
			if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/late/") {
				prune.Do(func() {
					assert.NoError(t, exec.Command(jobtest.GetBinary(), "backup", "prune", root, "--keep", "1ms").Run())
				})
			}
			serve(response, request)
		})
		result := cluster.Run(t, 2, append([]string{"export", "--output", joinLocation(t, root, "late"), "--base", base}, flags...)...)
		assert.Contains(t, result.Stderr, "the file is missing")
	}
}

func TestPruneRefusesImplausibleDurations(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for _, keep := range []string{"", "0", "0s", "0d", "-1h", "-1d", "30", "1.5d", "999999d", "1 month"} {
		runOffline(t, 2, "backup", "prune", root, "--keep", keep)
	}
	runOffline(t, 2, "backup", "prune", root)
	runOffline(t, 2, "backup", "prune", root, "--keep", "30d", "--keep", "1d")
	runOffline(t, 0, "backup", "prune", root, "--keep", "30d")
	assert.Equal(t, "[]\n", runOffline(t, 0, "backup", "list", root, "--json").Stdout)
}

func TestMergeRefusesAnExclusionThatWasSortedAboveTheHeader(t *testing.T) {
	t.Parallel()
	input, output := jobtest.StartCluster(t, 3, 1).ExportRecords(t, jobtest.RecordMap{"autumn trip": "1", "kept": "2", "z": "3"}), t.TempDir()
	runMerge := func(exitCode int, exclusions string) string {
		return runOffline(t, exitCode, "backup", "merge", input, "--output", output, "--exclude", jobtest.WriteTemporaryFile(t, "erase.csv", exclusions)).Stderr
	}
	for _, exclusions := range []string{"autumn trip\nkey\nz\n", "autumn t\nprefix\nz\n"} {
		assert.Regexp(t, "--exclude: line 1: .*move the header to the top", runMerge(2, exclusions))
	}
	assert.Contains(t, runMerge(0, "Erasure requests\nkey\nz\n"), "skipping line 1 of --exclude as a title")
	jobtest.AssertSameRecords(t, jobtest.RecordMap{"autumn trip": "1", "kept": "2"}, jobtest.ReadState(t, output))
}
