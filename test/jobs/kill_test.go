package jobs

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/test/jobtest"
)

const (
	killCount         = 20
	stableRecordCount = 12_000
	// At killedRate, killCount runs of maxKillDelay each cannot finish stableRecordCount records.
	killedRate   = "500"
	maxKillDelay = 800 * time.Millisecond
)

// killRepeatedly runs a rate-limited job killCount times with random worker counts, and kills it at
// a random moment. It continues until hasProgress holds, so that the final run is a resume.
func killRepeatedly(t *testing.T, cluster *jobtest.TestCluster, hasProgress func() bool, arguments ...string) {
	for i := 0; i < killCount || !hasProgress(); i++ {
		require.Less(t, i, 2*killCount, "the job saved no progress")
		command := jobtest.StartCommand(t, cluster.NewCommand(t.Context(),
			slices.Concat(arguments, []string{"--max-rate", killedRate, "--workers", strconv.Itoa(1 + rand.N(8))})...))
		time.Sleep(rand.N(maxKillDelay) + time.Duration(max(0, i+1-killCount))*maxKillDelay)
		require.NoError(t, command.Process.Kill())
		command.WaitForExit(t, -1)
	}
}

// runConcurrently runs subtests at once whatever -parallel is, because they mostly sleep.
func runConcurrently(t *testing.T, subtests map[string]func(*testing.T)) {
	var group sync.WaitGroup
	for name, subtest := range subtests {
		group.Go(func() { t.Run(name, subtest) })
	}
	group.Wait()
}

func TestJobsSurviveKillsUnderFaults(t *testing.T) {
	stable := jobtest.MakeStableRecords(stableRecordCount)
	source := jobtest.StartCluster(t, 4, 4)
	source.PutRecords(t, stable)
	faults := jobtest.StartFaults(t, source, true)
	directory := t.TempDir()
	native, lines := filepath.Join(directory, "native"), filepath.Join(directory, "lines")
	restored := native // The export in object storage replaces it, if there is one.
	runConcurrently(t, map[string]func(*testing.T){
		"export native": func(t *testing.T) { exportWithKills(t, source, stable, native, "native") },
		"export jsonl": func(t *testing.T) {
			exportWithKills(t, source, stable, lines, "jsonl")
			jobtest.AssertSameRecords(t, stable, splitChurn(t, jobtest.ParseLines(t, jobtest.ReadMatchingFiles(t, filepath.Join(lines, "*.jsonl")))))
		},
		"export to s3": func(t *testing.T) {
			location := blobtest.NewURL(t)
			exportWithKills(t, source, stable, location, "native")
			restored = location
		},
	})
	require.False(t, t.Failed())
	t.Run("audit and diff", func(t *testing.T) { auditWithKills(t, source, stable, restored) })
	runConcurrently(t, map[string]func(*testing.T){
		"restore": func(t *testing.T) { restoreWithKills(t, restored) },
		"copy":    func(t *testing.T) { copyWithKills(t, source, stable, faults) },
	})
	faults.RequireEveryFault(t)
	assert.Positive(t, faults.Counts.Writes.Load())
}

// listCommittedFiles returns the files of an unfinished export from which a resume can continue. A JSON Lines pass that
// loses its cut before its first commit never has a file: the updates then hold all progress.
func listCommittedFiles(t *testing.T, location, format string) []archive.File {
	export := jobtest.OpenExport(t, location)
	if format == "jsonl" {
		return slices.Concat(export.Files, export.CatchUpFiles)
	}
	return export.Files
}

func exportWithKills(t *testing.T, source *jobtest.TestCluster, stable jobtest.RecordMap, location, format string) {
	arguments := []string{"export", "--output", location, "--format", format}
	killRepeatedly(t, source, func() bool { return archive.CountRecords(listCommittedFiles(t, location, format)) > 0 }, arguments...)
	committed := listCommittedFiles(t, location, format)
	assert.Contains(t, source.Run(t, 1, "verify", location).Stderr, "missing interval")

	source.Run(t, 0, arguments...)
	export := jobtest.OpenExport(t, location)
	assert.True(t, export.IsConsistent)
	if format == "jsonl" { // JSON Lines start again if the restarts of the nodes lose their cut.
		committed = slices.DeleteFunc(committed, func(file archive.File) bool { return file.CutID != export.Cut.ID })
	}
	assert.Subset(t, export.Files, committed, "a resume keeps the committed files")
	listing, err := export.Store.List(t.Context())
	require.NoError(t, err)
	assert.Len(t, listing, len(export.Files)+len(export.UpdateFiles)+2, "only the manifest, its copy and its files remain")
	records := jobtest.ReadExport(t, export, export.Files)
	jobtest.AssertSameRecords(t, stable, splitChurn(t, records))
	assert.Equal(t, fmt.Sprintln(len(records)), source.Run(t, 0, "verify", location).Stdout)
}

// auditWithKills checks the tools that keep no state: neither a kill nor a fault changes a result.
func auditWithKills(t *testing.T, source *jobtest.TestCluster, stable jobtest.RecordMap, baseline string) {
	report := filepath.Join(t.TempDir(), "report.json")
	holds := jobtest.WriteTemporaryFile(t, "holds.csv", "key,prefix\nabsent,photo/\n,{u1}/photo/\n")
	audit := []string{"audit", "--holds", holds, "--baseline", baseline, "--check-values", "--report", report}
	diff := []string{"diff", baseline, source.GetURL()}
	for range killCount {
		for _, arguments := range [][]string{audit, diff, {"verify", baseline}} {
			command := jobtest.StartCommand(t, source.NewCommand(t.Context(), arguments...))
			time.Sleep(rand.N(100 * time.Millisecond))
			require.NoError(t, command.Process.Kill())
			_ = command.Wait() // It may have finished first.
			assert.Contains(t, []int{-1, 0, 1}, command.ProcessState.ExitCode(), command.Stderr.String())
		}
	}
	assert.Equal(t, jobtest.RecordMap{"absent": "missing"}, jobtest.ParseLines(t, source.Run(t, 1, audit...).Stdout))
	assert.EqualValues(t, 1+len(stable.SelectPrefix("photo/"))+len(stable.SelectPrefix("{u1}/")), readReport(t, report).Totals.Checked)
	for key := range jobtest.ParseLines(t, source.Run(t, 1, diff...).Stdout) {
		assert.Contains(t, key, jobtest.ChurnMarker)
	}
}

func restoreWithKills(t *testing.T, location string) {
	destination := jobtest.StartCluster(t, 4, 3)
	faults := jobtest.StartFaults(t, destination, false)
	export := jobtest.OpenExport(t, location)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint.json")
	arguments := []string{"import", location, "--checkpoint", checkpoint}
	killRepeatedly(t, destination, func() bool { return jobtest.ReadCheckpoint(t, checkpoint).GetProgress() > 0 }, arguments...)

	var writtenCount int64
	_, err := fmt.Sscanf(destination.Run(t, 0, arguments...).Stdout, "imported %d records after resuming", &writtenCount)
	require.NoError(t, err)
	records := jobtest.ReadExport(t, export, export.Files)
	assert.LessOrEqual(t, writtenCount, int64(len(records))) // export.RecordCount omits the keys that an update adds.
	assert.NoFileExists(t, checkpoint)
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
	destination.Run(t, 0, "diff", location, destination.GetURL())
	faults.RequireEveryFault(t)
}

func copyWithKills(t *testing.T, source *jobtest.TestCluster, stable jobtest.RecordMap, sourceFaults *jobtest.FaultInjector) {
	destination := jobtest.StartCluster(t, 4, 5)
	destination.PutRecords(t, jobtest.RecordMap{"extra": "1", "empty": "stale"})
	faults := jobtest.StartFaults(t, destination, false)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint.json")
	arguments := []string{"copy", "--to", destination.GetEndpoints(), "--delete", "--overwrite", "--checkpoint", checkpoint}
	killRepeatedly(t, source, func() bool { return jobtest.ReadCheckpoint(t, checkpoint).GetProgress() > 0 }, arguments...)
	source.Run(t, 0, arguments...)
	jobtest.AssertSameRecords(t, stable, splitChurn(t, destination.ReadRecords(t)))

	sourceFaults.Stop()
	require.NoError(t, os.Remove(checkpoint))
	source.Run(t, 0, arguments...)
	source.Run(t, 0, "diff", source.GetURL(), destination.GetURL())
	faults.RequireEveryFault(t)
}

func TestLastLineWinsAcrossKills(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 4, 3)
	faults := jobtest.StartFaults(t, cluster, false)
	var content strings.Builder
	expected := jobtest.RecordMap{}
	for line := range stableRecordCount {
		// Nearby lines share keys, so a batch conflicts with some of those in flight.
		key := strconv.Itoa(line/4 + rand.N(2)*rand.N(200))
		expected[key] = strconv.Itoa(line)
		fmt.Fprintf(&content, `{"key":%q,"value":%q}`+"\n", key, expected[key])
	}
	checkpoint := filepath.Join(t.TempDir(), "checkpoint.json")
	arguments := []string{"import", jobtest.WriteTemporaryFile(t, "records.jsonl", content.String()), "--checkpoint", checkpoint}
	killRepeatedly(t, cluster, func() bool { return jobtest.ReadCheckpoint(t, checkpoint).RecordCount > 0 }, arguments...)
	remainingCount := stableRecordCount - jobtest.ReadCheckpoint(t, checkpoint).RecordCount
	assert.Equal(t, fmt.Sprintf("imported %d records after resuming\n", remainingCount),
		cluster.Run(t, 0, slices.Concat(arguments, []string{"--max-rate", "20000"})...).Stdout)
	jobtest.AssertSameRecords(t, expected, cluster.ReadRecords(t))
	faults.RequireEveryFault(t)
}
