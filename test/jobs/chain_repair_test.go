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

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

func downloadExport(t *testing.T, location, directory string) {
	store := jobtest.OpenExport(t, location).Store
	listing, err := store.List(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for name := range listing {
		content, err := blob.ReadFile(t.Context(), store, name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
}

func TestBaseIsFoundByItsChecksum(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 2), jobtest.MakeStableRecords(300)
	bucket, query, _ := strings.Cut(blobtest.StartServer(t).NewURL(), "?")
	baseURL, incrementURL := bucket+"/full?"+query, bucket+"/increment?"+query
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", baseURL)
	cluster.ChangeRecords(t, records, 10)
	// Another name of the endpoint makes the recorded location absolute.
	cluster.Run(t, 0, "export", "--output", incrementURL, "--base", strings.Replace(baseURL, "127.0.0.1", "localhost", 1))

	directory, elsewhere := t.TempDir(), t.TempDir()
	increment, base := filepath.Join(directory, "increment"), filepath.Join(directory, "renamed")
	downloadExport(t, incrementURL, increment)
	assert.Contains(t, cluster.Run(t, 0, "verify", increment).Stderr, "depends on its base at "+bucket+"/full")
	assert.NotContains(t, cluster.Run(t, 0, "verify", increment, "--base-dir", bucket+"?"+query).Stderr, "depends on")
	downloadExport(t, baseURL, base)
	assert.NotContains(t, cluster.Run(t, 0, "verify", increment).Stderr, "depends on")
	require.NoError(t, os.Truncate(filepath.Join(base, jobtest.OpenExport(t, base).Files[0].Name), 9))
	assert.Contains(t, cluster.Run(t, 1, "verify", increment).Stderr, "9 bytes, expected")

	downloadExport(t, baseURL, base)
	last := filepath.Join(elsewhere, "last")
	cluster.Run(t, 0, "export", "--output", last, "--base", increment)
	moved := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(directory, moved))
	assert.Contains(t, cluster.Run(t, 1, "verify", last).Stderr, "--base-dir")
	cluster.Run(t, 2, "verify", last, "--base-dir", directory)
	holds := jobtest.WriteTemporaryFile(t, "holds.csv", "prefix\nadded/\n")
	for _, arguments := range [][]string{
		{"verify", last}, {"diff", last, cluster.GetURL()}, {"audit", "--holds", holds, "--baseline", last},
		{"export", "--output", filepath.Join(elsewhere, "next"), "--base", last}, {"import", last, "--overwrite"},
	} {
		cluster.Run(t, 0, append(arguments, "--base-dir", t.TempDir(), "--base-dir", moved)...)
	}
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}

func TestPartialImportOfAChainReadsWhatRemains(t *testing.T) {
	t.Parallel()
	source, records, original := jobtest.StartCluster(t, 3, 8), jobtest.MakeStableRecords(2000), t.TempDir()
	source.PutRecords(t, records)
	source.Run(t, 0, "export", "--output", filepath.Join(original, "full"), "--workers", "7")
	before := maps.Clone(records)
	source.ChangeRecords(t, records, 50)
	source.Run(t, 0, "export", "--output", filepath.Join(original, "1"), "--base", filepath.Join(original, "full"), "--workers", "1")
	changed := maps.Clone(records)
	maps.DeleteFunc(changed, func(key, value string) bool { return before[key] == value })

	damagedFile := jobtest.OpenExport(t, filepath.Join(original, "full")).Files[1]
	undamaged := maps.Clone(records)
	maps.DeleteFunc(undamaged, func(key, _ string) bool {
		return damagedFile.Interval.ContainsKey(position.HashKey([]byte(key)), []byte(key))
	})

	destination := jobtest.StartCluster(t, 3, 1)
	for lostPattern, expected := range map[string]jobtest.RecordMap{
		"1/manifest.json": records, "full/manifest.json": records, "*/manifest.json": records,
		"1/manifest*": changed, "full/manifest*": changed, "full": changed, "full/" + damagedFile.Name: undamaged,
	} {
		directory := filepath.Join(t.TempDir(), "chain")
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		paths, err := filepath.Glob(filepath.Join(directory, lostPattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
		increment := filepath.Join(directory, "1")
		destination.Run(t, 1, "verify", increment)
		destination.Run(t, 2, "import", increment)
		if len(expected) == len(changed) {
			destination.Run(t, 2, "import", increment, "--allow-partial", "--delete")
		}
		output := destination.Run(t, 0, "import", increment, "--allow-partial").Stdout
		assert.Equal(t, len(expected) < len(records), strings.Contains(output, "missing"), "%s: %s", lostPattern, output)
		t.Log(lostPattern)
		jobtest.AssertSameRecords(t, expected, destination.ReadRecords(t))
		destination.DeleteKeys(t, slices.Collect(maps.Keys(expected))...)
	}
}

func TestOversizedManifestIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, archive.ManifestName)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"files": [%s{}]}`, strings.Repeat("{},", 2_000_000)), 0o600))
	_, err := archive.Open(t.Context(), directory, 0)
	require.ErrorIs(t, err, archive.ErrCorrupt)
	require.ErrorContains(t, err, "1000000 items")
	require.NoError(t, os.Truncate(path, 3<<30))
	_, err = archive.Open(t.Context(), directory, 0)
	require.ErrorContains(t, err, "3221225472 bytes; the limit is")
}
