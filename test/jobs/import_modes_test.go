package jobs

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

func makeRecordsWithPrefix(prefix string, count int, value string) jobtest.RecordMap {
	records := jobtest.RecordMap{}
	for i := range count {
		records[fmt.Sprint(prefix, i)] = value
	}
	return records
}

func TestImportOfABackupIntoItsLiveSourceIsRefused(t *testing.T) {
	t.Parallel()
	cluster, older, newer := jobtest.StartCluster(t, 3, 3), jobtest.MakeSmallRecords(500, "old"), jobtest.MakeSmallRecords(400, "new")
	export, checkpoint := cluster.ExportRecords(t, jobtest.MergeRecords(older, jobtest.RecordMap{"{gone}/1": "old", "lost": "old"})), filepath.Join(t.TempDir(), "checkpoint")
	cluster.PutRecords(t, newer)
	cluster.DeleteKeys(t, "{gone}/1", "lost")
	live := jobtest.MergeRecords(older, newer)
	// The second refusal shows that the first left no checkpoint to resume.
	for _, selection := range [][]string{nil, nil, {"--prefix", "key1"}, {"--key", "key1"}, {"--segment", "1/2", "--job-id", "job"}, {"--allow-partial"}} {
		refusal := cluster.Run(t, 2, slices.Concat([]string{"import", export, "--checkpoint", checkpoint}, selection)...).Stderr
		assert.Regexp(t, `such as "key\d+".*--if-absent.*--overwrite.*--delete`, refusal)
	}
	for _, flags := range [][]string{
		{"--overwrite", "--if-absent"}, {"--delete", "--if-absent"}, {"--overwrite", "--max-deletes", "1"}, {"--delete", "--max-deletes", "-1"},
	} {
		cluster.Run(t, 2, append([]string{"import", export}, flags...)...)
	}
	assert.Contains(t, cluster.Run(t, 2, "import", jobtest.WriteTemporaryFile(t, "a.csv", "key,value\na,b\n"), "--delete").Stderr, "--delete applies to an export")
	dryRun := cluster.Run(t, 0, "import", export, "--dry-run")
	assert.Equal(t, "would create 2 records, overwrite 400, leave 100 unchanged\n", dryRun.Stdout)
	assert.Contains(t, dryRun.Stderr, "would be refused")
	jobtest.AssertSameRecords(t, live, cluster.ReadRecords(t))

	cluster.Run(t, 0, "import", export, "--prefix", "{gone}")
	cluster.Run(t, 0, "import", export, "--key", "lost")
	cluster.Run(t, 0, "import", export, "--if-absent")
	live["{gone}/1"], live["lost"] = "old", "old"
	jobtest.AssertSameRecords(t, live, cluster.ReadRecords(t))
	cluster.PutRecords(t, jobtest.RecordMap{"added": "new"})
	cluster.Run(t, 0, "import", export, "--overwrite")
	jobtest.AssertSameRecords(t, jobtest.MergeRecords(live, older, jobtest.RecordMap{"added": "new"}), cluster.ReadRecords(t))
}

func TestImportWithDeleteReachesTheStateOfAnIncrement(t *testing.T) {
	t.Parallel()
	records, source, destination := jobtest.MakeStableRecords(2000), jobtest.StartCluster(t, 3, 3), jobtest.StartCluster(t, 3, 2)
	deleted := makeRecordsWithPrefix("deleted/", 100, "old")
	base := source.ExportRecords(t, jobtest.MergeRecords(records, deleted))
	source.DeleteKeys(t, slices.Collect(maps.Keys(deleted))...)
	changes := jobtest.RecordMap{"empty": "changed", "added": "new"}
	increment := source.ExportRecords(t, changes, "--base", base)
	destination.Run(t, 0, "import", base)
	unchanged, err := destination.Client.Get(t.Context(), []byte("large"))
	require.NoError(t, err)

	assert.Contains(t, destination.Run(t, 2, "import", increment).Stderr, "--delete")
	assert.Contains(t, destination.Run(t, 2, "import", increment, "--delete", "--max-deletes", "99").Stderr, "would remove 100 of")
	assert.Contains(t, destination.Run(t, 0, "import", increment, "--overwrite", "--dry-run").Stderr, "--delete removes them")
	dryRun := destination.Run(t, 0, "import", increment, "--delete", "--max-deletes", "99", "--dry-run")
	assert.Equal(t, "would create 1 records, overwrite 1, leave 1999 unchanged, delete 100\n", dryRun.Stdout)
	assert.Contains(t, dryRun.Stderr, "would be refused")
	destination.Run(t, 0, "diff", base, destination.GetURL())

	before := sumMetrics(t, destination)
	assert.Equal(t, "imported 2 records, deleted 100, left 1999 unchanged\n", destination.Run(t, 0, "import", increment, "--delete").Stdout)
	after := sumMetrics(t, destination)
	getIncrease := func(name string) float64 { return after[name] - before[name] }
	assert.Positive(t, getIncrease("telwick_write_duration_seconds_count"))
	assert.GreaterOrEqual(t, getIncrease("telwick_bulk_writes_total"), getIncrease("telwick_write_duration_seconds_count"), "every write must be a bulk write")
	jobtest.AssertSameRecords(t, jobtest.MergeRecords(records, changes), destination.ReadRecords(t))
	actual, err := destination.Client.Get(t.Context(), []byte("large"))
	require.NoError(t, err)
	assert.Equal(t, unchanged.Version, actual.Version)
}

func TestImportDeletesOnlySelectedKeysThatTheExportIsKnownToLack(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 4), jobtest.MergeRecords(makeRecordsWithPrefix("a/", 300, "old"), makeRecordsWithPrefix("{b}/", 50, "old"))
	export, prefixExport := cluster.ExportRecords(t, records), cluster.ExportRecords(t, nil, "--prefix", "a/")
	extra := jobtest.MergeRecords(makeRecordsWithPrefix("a/extra", 40, "new"), makeRecordsWithPrefix("{b}/extra", 40, "new"), makeRecordsWithPrefix("c/", 40, "new"))
	check := func(expectedCode int, isDeleted func(key string) bool, arguments ...string) {
		t.Helper()
		cluster.PutRecords(t, extra)
		cluster.RunSegments(t, expectedCode, 2, slices.Concat([]string{"import", "--delete"}, arguments)...)
		expected := maps.Clone(extra)
		maps.DeleteFunc(expected, func(key, _ string) bool { return isDeleted(key) })
		jobtest.AssertSameRecords(t, jobtest.MergeRecords(records, expected), cluster.ReadRecords(t))
	}
	isNone := func(string) bool { return false }
	check(0, func(string) bool { return true }, export)
	check(0, func(key string) bool { return key[0] == 'a' }, export, "--prefix", "a/")
	check(0, func(key string) bool { return key[0] == '{' }, export, "--prefix", "{b}")
	check(0, func(key string) bool { return key[0] == 'a' }, prefixExport)
	check(1, isNone, prefixExport, "--prefix", "c/", "--max-deletes", "1000")
	check(0, isNone, export, "--key", "a/1")
	check(2, isNone, export, "--prefix", "c/")
	check(2, isNone, export, "--key", "c/1")
	check(2, isNone, export, "--prefix", "{b}", "--max-deletes", "39")
	check(0, func(key string) bool { return key[0] == '{' }, export, "--prefix", "{b}", "--max-deletes", "40")
	cluster.Run(t, 0, "import", export, "--delete", "--key", "c/1", "--max-deletes", "1")
	assert.Len(t, cluster.ReadRecords(t).SelectPrefix("c/"), 39)

	damaged := jobtest.OpenExport(t, export).FindFiles(position.OfPrefix([]byte("{b}")))[0]
	require.NoError(t, os.Truncate(filepath.Join(export, damaged.Name), damaged.Size/2))
	check(0, func(key string) bool { return !damaged.Interval.Contains(position.OfKey([]byte(key))) }, export, "--allow-partial")
	manifestPaths, err := filepath.Glob(filepath.Join(prefixExport, "manifest*.json"))
	require.NoError(t, err)
	for _, path := range manifestPaths {
		require.NoError(t, os.Remove(path))
	}
	check(2, isNone, prefixExport, "--allow-partial")
}

func TestImportWithDeleteRefusesTheWrongClusterAndResumesWithinItsLimit(t *testing.T) {
	t.Parallel()
	cluster, records, extra := jobtest.StartCluster(t, 3, 3), jobtest.MakeSmallRecords(1000, "value"), makeRecordsWithPrefix("other/", 1500, "value")
	export, checkpoint := cluster.ExportRecords(t, records), filepath.Join(t.TempDir(), "checkpoint")
	cluster.PutRecords(t, extra)
	arguments := []string{"import", export, "--delete", "--checkpoint", checkpoint}
	assert.Contains(t, cluster.Run(t, 2, arguments...).Stderr, "would remove 1500 of the destination's 2500 keys")
	jobtest.AssertSameRecords(t, jobtest.MergeRecords(records, extra), cluster.ReadRecords(t))

	arguments = append(arguments, "--max-deletes", "1500")
	cluster.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, append(arguments, "--max-rate", "100")...).Kill(t)
	assert.Contains(t, cluster.Run(t, 2, "import", export, "--checkpoint", checkpoint).Stderr, "already has selected keys")
	cluster.PutRecords(t, makeRecordsWithPrefix("later/", 1500, "value"))
	assert.Contains(t, cluster.Run(t, 2, arguments...).Stderr, "would exceed its limit of 1500 deletions")
	assert.Contains(t, cluster.Run(t, 0, append(arguments, "--max-deletes", "3000")...).Stdout, "after resuming")
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}

func TestImportKeepsWhatOthersWriteWhileItRunsOrIsInterrupted(t *testing.T) {
	t.Parallel()
	cluster, records, newer := jobtest.StartCluster(t, 3, 3), jobtest.MakeSmallRecords(3000, "old"), jobtest.MakeSmallRecords(1000, "new")
	export, checkpoint := cluster.ExportRecords(t, records), filepath.Join(t.TempDir(), "checkpoint")
	arguments := []string{"import", export, "--checkpoint", checkpoint}
	startAndWrite := func() *jobtest.RunningCommand {
		cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
		command := cluster.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) },
			append(arguments, "--max-rate", "20", "--job-name", "restore")...)
		cluster.PutRecords(t, newer)
		return command
	}
	command := startAndWrite()
	cluster.Run(t, 0, "job", "set-rate", cluster.WaitForJob(t, "restore", 1).ID, "0")
	assert.Contains(t, command.WaitForExit(t, 1).Stderr, "keep the values that another client wrote")
	jobtest.AssertSameRecords(t, jobtest.MergeRecords(records, newer), cluster.ReadRecords(t))

	startAndWrite().Kill(t)
	assert.Contains(t, cluster.Run(t, 1, arguments...).Stderr, "1000 keys keep the values")
	jobtest.AssertSameRecords(t, jobtest.MergeRecords(records, newer), cluster.ReadRecords(t))

	startAndWrite().Kill(t)
	assert.Contains(t, cluster.Run(t, 0, append(arguments, "--overwrite")...).Stdout, "after resuming")
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))

	// An earlier release saved no mode, and its import must finish as the overwriting one that it began as.
	startAndWrite().Kill(t)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal([]byte(jobtest.ReadMatchingFiles(t, checkpoint)), &fields))
	require.Contains(t, fields, "import")
	delete(fields, "import")
	content, err := json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(checkpoint, content, 0o600))
	cluster.Run(t, 0, arguments...)
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}

func TestASuspendedImportStopsOnceAnotherHasTakenItsCheckpoint(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 3), jobtest.MakeSmallRecords(3000, "old")
	export := cluster.ExportRecords(t, records)
	for _, input := range [][]string{{export, "--delete"}, {jobtest.WriteTemporaryFile(t, "records.jsonl", records.FormatLines())}} {
		directory := t.TempDir()
		checkpoint := filepath.Join(directory, "checkpoint")
		arguments := slices.Concat([]string{"import", "--checkpoint", checkpoint}, input)
		cluster.DeleteKeys(t, slices.Collect(maps.Keys(cluster.ReadRecords(t)))...)
		first := cluster.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, append(arguments, "--max-rate", "10")...)
		require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
		cluster.Run(t, 0, arguments...)
		live := jobtest.MergeRecords(jobtest.MakeSmallRecords(len(records), "new"), makeRecordsWithPrefix("added/", 500, "new"))
		cluster.PutRecords(t, live)
		require.NoError(t, first.Process.Signal(syscall.SIGCONT))
		assert.Contains(t, first.WaitForExit(t, 3).Stderr, "another process has taken it over")

		jobtest.AssertSameRecords(t, live, cluster.ReadRecords(t))
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		assert.Empty(t, entries)
	}
}

func TestCheckpointOfAFinishedImportDoesNotRestoreDeletedKeys(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 3), jobtest.MakeSmallRecords(1000, "old")
	export, expected := cluster.ExportRecords(t, records), maps.Clone(records)
	delete(expected, "key1")
	for _, finishingFlags := range [][]string{nil, {"--if-absent"}} {
		checkpoint := filepath.Join(t.TempDir(), "checkpoint")
		arguments := []string{"import", export, "--checkpoint", checkpoint}
		cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
		cluster.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, append(arguments, "--max-rate", "20")...).Kill(t)
		content := jobtest.ReadMatchingFiles(t, checkpoint)
		if finishingFlags == nil {
			cluster.Run(t, 0, arguments...)
		} else {
			cluster.Run(t, 0, append([]string{"import", export}, finishingFlags...)...)
		}
		cluster.DeleteKeys(t, "key1")
		require.NoError(t, os.WriteFile(checkpoint, []byte(content), 0o600))
		assert.Contains(t, cluster.Run(t, 2, arguments...).Stderr, "already has selected keys")
		jobtest.AssertSameRecords(t, expected, cluster.ReadRecords(t))
	}
}
