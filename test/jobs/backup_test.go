package jobs

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

func TestExportIsExclusiveAndResumesOnlyTheSameJob(t *testing.T) {
	t.Parallel()
	records := jobtest.MakeStableRecords(3000)
	cluster, other := jobtest.StartCluster(t, 3, 4), jobtest.StartCluster(t, 3, 1)
	cluster.PutRecords(t, records)
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		first := cluster.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, location) }, "export", "--output", location, "--max-rate", "40")
		assert.Contains(t, cluster.Run(t, 2, "export", "--output", location).Stderr, "another export is writing")
		require.NoError(t, first.Process.Signal(os.Interrupt))
		assert.Contains(t, first.WaitForExit(t, 3).Stderr, "Run the same command to resume")

		unfinished := jobtest.OpenExport(t, location)
		listing, err := unfinished.Store.List(t.Context())
		require.NoError(t, err)
		assert.Contains(t, other.Run(t, 2, "export", "--output", location).Stderr, "belongs to cluster")
		assert.Contains(t, cluster.Run(t, 2, "export", "--output", location, "--format", "jsonl").Stderr, "has the format native")
		assert.Contains(t, cluster.Run(t, 2, "export", "--output", location, "--max-checkpoint-age", "1ms").Stderr, "the limit is 1ms")
		assert.Contains(t, other.Run(t, 2, "import", location).Stderr, "unfinished export")
		other.Run(t, 2, "diff", location, cluster.GetURL())
		laterListing, err := unfinished.Store.List(t.Context())
		require.NoError(t, err)
		assert.Equal(t, listing, laterListing, "a refusal changes nothing")
		assert.Empty(t, other.ReadRecords(t))

		missing := archive.FindMissing(unfinished.Files).Intervals()[0]
		assert.Contains(t, other.Run(t, 0, "import", location, "--allow-partial").Stdout, "missing interval ["+missing.Start.Token())
		partial := other.ReadRecords(t)
		jobtest.AssertSameRecords(t, jobtest.ReadExport(t, unfinished, unfinished.Files), partial)
		other.DeleteKeys(t, slices.Collect(maps.Keys(partial))...)

		assert.Equal(t, "exported 3000 records\n", cluster.Run(t, 0, "export", "--output", location).Stdout)
		finished := jobtest.OpenExport(t, location)
		assert.Contains(t, cluster.Run(t, 2, "export", "--output", location).Stderr, "already holds a finished export")
		assert.Equal(t, finished.ManifestSHA256, jobtest.OpenExport(t, location).ManifestSHA256)
		cluster.Run(t, 0, "diff", location, cluster.GetURL())
	})
}

func TestRestoreFromACorruptExport(t *testing.T) {
	t.Parallel()
	records := jobtest.MakeStableRecords(3000)
	source, destination := jobtest.StartCluster(t, 3, 8), jobtest.StartCluster(t, 3, 2)
	source.PutRecords(t, records)
	location := t.TempDir()
	source.Run(t, 0, "export", "--output", location, "--max-rate", "4000")
	export := jobtest.OpenExport(t, location)

	// The damaged file holds neither the tag nor the key that are restored.
	index := slices.IndexFunc(export.Files, func(file archive.File) bool {
		return file.RecordCount > 0 && !file.Interval.Overlaps(position.OfPrefix([]byte("{u2}"))) && !file.Interval.Contains(position.OfKey([]byte("large"))) &&
			!file.Interval.Contains(position.OfKey([]byte("absent")))
	})
	corrupt := export.Files[index]
	intact := jobtest.ReadExport(t, export, slices.Delete(slices.Clone(export.Files), index, index+1))
	content := []byte(jobtest.ReadMatchingFiles(t, filepath.Join(location, corrupt.Name)))
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(filepath.Join(location, corrupt.Name), content, 0o600))

	assert.Contains(t, source.Run(t, 1, "verify", location).Stderr, corrupt.Name)
	assert.Contains(t, destination.Run(t, 2, "import", location).Stderr, corrupt.Name)
	source.Run(t, 2, "diff", location, source.GetURL())
	assert.Empty(t, destination.ReadRecords(t))

	destination.Run(t, 0, "import", location, "--prefix", "{u2}")
	destination.Run(t, 0, "import", location, "--key", "large")
	destination.Run(t, 1, "import", location, "--key", "absent")
	expected := records.SelectPrefix("{u2}")
	expected["large"] = records["large"]
	jobtest.AssertSameRecords(t, expected, destination.ReadRecords(t))

	intact["large"] = "newer"
	destination.PutRecords(t, jobtest.RecordMap{"large": "newer"})
	assert.Contains(t, destination.Run(t, 0, "import", location, "--allow-partial", "--if-absent").Stdout, archive.FormatInterval(corrupt.Interval))
	jobtest.AssertSameRecords(t, intact, destination.ReadRecords(t))
}

func TestExportOfStoredBlocksOmitsSupersededBytes(t *testing.T) {
	t.Parallel()
	records := jobtest.MakeStableRecords(6000)
	cluster := jobtest.StartCluster(t, 3, 1)
	cluster.PutRecords(t, records)
	jobtest.WaitUntil(t, "the records are stored in blocks", func() bool {
		cleanCount := 0
		for page, err := range cluster.Client.ScanPages(t.Context(), kvclient.ScanOptions{}) {
			require.NoError(t, err)
			cleanCount += len(page.CleanBlocks())
		}
		return cleanCount > 50
	})
	deleted, overwritten := photo.FormatKey(1), photo.FormatKey(2)
	delete(records, deleted)
	records[overwritten], records["inserted"] = "new", "new"
	cluster.DeleteKeys(t, deleted)
	cluster.PutRecords(t, jobtest.RecordMap{overwritten: "new", "inserted": "new"})

	// A cursor yields every row of every block, so equal records leave no room for other bytes.
	location := t.TempDir()
	cluster.Run(t, 0, "export", "--output", location)
	export := jobtest.OpenExport(t, location)
	jobtest.AssertSameRecords(t, records, jobtest.ReadExport(t, export, export.Files))
}

func TestFewKeysInManyPartitions(t *testing.T) {
	t.Parallel()
	source, destination := jobtest.StartCluster(t, 3, 200), jobtest.StartCluster(t, 3, 1)
	empty, location := t.TempDir(), t.TempDir()
	source.Run(t, 0, "export", "--output", empty, "--format", "jsonl", "--allow-empty")
	assert.Equal(t, "0\n", source.Run(t, 0, "verify", empty).Stdout)

	source.PutRecords(t, jobtest.RecordMap{"a": "1", "b": "", "c": "3"})
	source.Run(t, 0, "export", "--output", location)
	assert.Equal(t, "3\n", source.Run(t, 0, "verify", location).Stdout)
	assert.Equal(t, jobtest.RecordMap{"a": "added", "b": "added", "c": "added"}, jobtest.ParseLines(t, source.Run(t, 1, "diff", empty, source.GetURL()).Stdout))
	source.Run(t, 0, "copy", "--to", destination.GetEndpoints(), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
	source.Run(t, 0, "diff", destination.GetURL(), location)
}

func TestImportText(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	var content strings.Builder
	for i := range 30_000 {
		fmt.Fprintf(&content, "k%d;%d\r\n", i%7000, i)
	}
	const header = "\ufeffPhotos\r\nKey;Value\r\n"
	invalid := jobtest.WriteTemporaryFile(t, "invalid.csv", header+content.String()+"a;b;c\r\n")
	assert.Contains(t, cluster.Run(t, 2, "import", invalid).Stderr, "line 30003: the row has 3 cells")
	cluster.Run(t, 2, "import", filepath.Join(t.TempDir(), "absent.csv"))
	danglingLink := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("absent", danglingLink))
	valid := jobtest.WriteTemporaryFile(t, "valid.csv", header+"a;b\r\n")
	assert.Contains(t, cluster.Run(t, 2, "import", valid, "--checkpoint", filepath.Join(danglingLink, "checkpoint")).Stderr, "cannot write the checkpoint")
	assert.Empty(t, cluster.ReadRecords(t))

	path := jobtest.WriteTemporaryFile(t, "records.csv", header+content.String())
	assert.Equal(t, "imported 7000 records, skipped 23000 existing keys\n", cluster.Run(t, 0, "import", path, "--if-absent").Stdout)
	assert.Equal(t, "5", cluster.ReadRecords(t)["k5"], "the first line wins with --if-absent")
	for range 2 { // A finished import leaves no checkpoint that would skip the second one.
		cluster.DeleteKeys(t, "k5")
		cluster.Run(t, 0, "import", path)
		assert.Equal(t, "28005", cluster.ReadRecords(t)["k5"])
	}

	command := cluster.NewCommand(t.Context(), "import", "-", "--prefix", "new")
	command.Stdin = strings.NewReader(`{"key":"new1","value_base64":"/w=="}` + "\n" + `{"key":"k5","value":""}`)
	assert.Equal(t, "imported 1 records\n", jobtest.StartCommand(t, command).WaitForExit(t, 0).Stdout)
	assert.Equal(t, jobtest.RecordMap{"new1": "\xff"}, cluster.ReadRecords(t).SelectPrefix("new"))

	command = cluster.NewCommand(t.Context(), "import", "/dev/stdin")
	command.Stdin = strings.NewReader(header + "a;b;c\r\n")
	assert.Contains(t, jobtest.StartCommand(t, command).WaitForExit(t, 2).Stderr, "earlier lines may have been imported")

	interrupted := jobtest.StartCommand(t, cluster.NewCommand(t.Context(), "import", path, "--max-rate", "500"))
	jobtest.WaitUntil(t, "the import has started", func() bool { return cluster.ReadRecords(t)["k500"] == "500" })
	require.NoError(t, interrupted.Process.Signal(os.Interrupt))
	assert.Contains(t, interrupted.WaitForExit(t, 3).Stderr, "Run the same command to resume")
	assert.Contains(t, cluster.Run(t, 0, "import", path).Stdout, "after resuming")
	assert.Equal(t, "28500", cluster.ReadRecords(t)["k500"])
}
