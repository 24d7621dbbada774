package formats

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/job/archive/archivetest"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// forEachFixtureSet runs test on a copy of each set, in which the data archive is unpacked.
func forEachFixtureSet(t *testing.T, test func(t *testing.T, directory string)) {
	t.Parallel()
	sets := listFiles(t, "testdata/*")
	require.NotEmpty(t, sets)
	for _, set := range sets {
		t.Run(filepath.Base(set), func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(set)))
			runTar(t, "-xzf", filepath.Join(directory, dataArchive), "-C", directory)
			test(t, directory)
		})
	}
}

func readFile(t *testing.T, elements ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return content
}

func TestDataTokenAndCheckpointStillOpen(t *testing.T) {
	forEachFixtureSet(t, func(t *testing.T, directory string) {
		cluster := startStoredCluster(t, directory, nil)
		require.Equal(t, buildRecords(), scanRecords(t, cluster.store, kvclient.ScanOptions{}))
		settings, err := cluster.admin.GetSettings(t.Context())
		require.NoError(t, err)
		require.Equal(t, "17m", settings.Values["dead-after"])

		expected := buildRecords()
		firstUnread := fmt.Sprintf("%sphoto/%02d", taggedPrefix, tokenRecordCount)
		maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, taggedPrefix) || key < firstUnread })
		from, err := position.ParseToken(string(readFile(t, directory, tokenFile)))
		require.NoError(t, err)
		options := kvclient.ScanOptions{Prefix: []byte(taggedPrefix), Interval: &position.Interval{Start: from, End: position.End()}}
		require.Equal(t, expected, scanRecords(t, cluster.store, options))

		resumed := kvclient.ParallelOptions{ScanOptions: kvclient.ScanOptions{Prefix: options.Prefix}, Workers: 1, MaxCheckpointAge: math.MaxInt64}
		require.NoError(t, json.Unmarshal(readFile(t, directory, checkpointFile), &resumed.Checkpoint))
		actual := map[string]string{}
		require.NoError(t, cluster.store.ScanParallel(t.Context(), resumed, func(_ context.Context, page *kvclient.Page) error {
			for _, record := range page.Records {
				actual[string(record.Key)] = string(record.Value)
			}
			return nil
		}))
		require.Equal(t, expected, actual)

		// No node may have taken its data for damaged, and copied it from another.
		checks, err := cluster.admin.CheckCluster(t.Context(), nil)
		require.NoError(t, err)
		require.Empty(t, checks.Differences)
		cluster.stop()
		require.Empty(t, listFiles(t, filepath.Join(directory, "*/set-aside-*")))
		require.Empty(t, listFiles(t, filepath.Join(directory, "*/v*/store/set-aside/*")))
	})
}

func TestExportsStillImportAndNewerOnesAreRefused(t *testing.T) {
	forEachFixtureSet(t, func(t *testing.T, directory string) {
		for _, format := range exportFormats {
			cluster, path := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1}), filepath.Join(directory, format)
			importArguments := []string{"import", path, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
			manifest := readFile(t, path, "manifest.json")
			require.NoError(t, os.WriteFile(filepath.Join(path, "manifest.json"), raiseFormatVersion(t, manifest), 0o644))
			for _, arguments := range [][]string{{"verify", path}, importArguments} {
				_, stderr, err := cluster.RunCommand(t.Context(), nil, arguments...)
				require.Error(t, err)
				require.Contains(t, stderr, "version 999")
			}
			require.Empty(t, scanRecords(t, cluster.NewInternalClient(t), kvclient.ScanOptions{}))

			require.NoError(t, os.WriteFile(filepath.Join(path, "manifest.json"), manifest, 0o644))
			_, _, err := cluster.RunCommand(t.Context(), nil, importArguments...)
			require.NoError(t, err)
			require.Equal(t, buildRecords(), scanRecords(t, cluster.NewInternalClient(t), kvclient.ScanOptions{}))
		}
	})
}

func raiseFormatVersion(t *testing.T, document []byte) []byte {
	raised := regexp.MustCompile(`version": ?\d+`).ReplaceAll(document, []byte(`version": 999`))
	require.NotEqual(t, document, raised)
	return archivetest.UpdateChecksum(raised)
}

// The packages that own the files inside a data directory test the versions of those files.
func TestNewerDataTokenAndCheckpointAreRefused(t *testing.T) {
	forEachFixtureSet(t, func(t *testing.T, directory string) {
		require.ErrorContains(t, json.Unmarshal(raiseFormatVersion(t, readFile(t, directory, checkpointFile)), &kvclient.Checkpoint{}), "version 999")
		_, payload, _ := strings.Cut(string(readFile(t, directory, tokenFile)), ".")
		_, err := position.ParseToken("t999." + payload)
		require.ErrorContains(t, err, "format version")

		dataDirectory := filepath.Join(directory, "db1")
		require.NoError(t, os.Rename(listFiles(t, filepath.Join(dataDirectory, "v*"))[0], filepath.Join(dataDirectory, "v999")))
		expectedFiles := listFiles(t, filepath.Join(dataDirectory, "*"))
		err = server.Run(t.Context(), server.Config{DataDirectory: dataDirectory, Listen: "db1:7400", Insecure: true, Network: simnet.New(1).StartHost("db1")})
		require.ErrorContains(t, err, "version 999")
		require.Equal(t, expectedFiles, listFiles(t, filepath.Join(dataDirectory, "*")))
	})
}

// Between the passes of this export's two segments, four keys were renamed and three overwritten. The catch-up
// only added the new keys of the first segment, so release 0.3.0 restores these records too.
func TestJSONLinesExportWithACatchUpStillImports(t *testing.T) {
	t.Parallel()
	const path = "testdata/eebdd1a/jsonl-catch-up"
	require.NotEmpty(t, listFiles(t, filepath.Join(path, "catchup-*.jsonl")))
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})
	_, stderr, err := cluster.RunCommand(t.Context(), nil, "import", path, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
	require.NoError(t, err, stderr)
	require.Equal(t, map[string]string{
		"moved0": "first", "moved1": "first", "moved2": "first", "moved3": "first",
		"key0": "first", "key1": "first", "key2": "first", "key3": "first", "key4": "second", "key5": "first", "key6": "second", "key7": "first",
	}, scanRecords(t, cluster.NewInternalClient(t), kvclient.ScanOptions{}))
}
