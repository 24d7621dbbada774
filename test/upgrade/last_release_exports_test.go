package upgrade

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

func deleteCuts(t *testing.T, cluster *testcluster.Cluster, b build) {
	var cuts []struct{ ID string }
	require.NoError(t, json.Unmarshal(b.requireSuccess(t, cluster, "cut", "list", "--json").stdout, &cuts))
	require.NotEmpty(t, cuts)
	for _, cut := range cuts {
		b.requireSuccess(t, cluster, "cut", "delete", cut.ID)
	}
}

func TestSegmentedExportsAndIncrementsThatTheLastReleaseBeganFinish(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster, lines := startLoadedCluster(t, released)
	base, inPass, inUpdate, increment := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	released.requireSuccess(t, cluster, "export", "--output", base)
	taggedSegment, otherSegment := "0/2", "1/2"
	if position.Segment(1, 2).Contains(position.OfKey([]byte("{tag}/"))) {
		taggedSegment, otherSegment = otherSegment, taggedSegment
	}
	commands := map[string][]string{
		inPass:    {"export", "--output", inPass, "--no-wait", "--segment", "1/2"},
		inUpdate:  {"export", "--output", inUpdate, "--base", base, "--no-wait", "--segment", otherSegment},
		increment: {"export", "--output", increment, "--base", base},
	}

	// Only the tag changes, so the other segment can only be interrupted in its update of that one.
	released.requireSuccess(t, cluster, "export", "--output", inUpdate, "--base", base, "--no-wait", "--segment", taggedSegment)
	deleteCuts(t, cluster, released)
	path := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(lines, []byte(`"value":"0`), []byte(`"value":"1`)), 0o600))
	released.requireSuccess(t, cluster, "import", path, "--prefix", "{tag}/", "--overwrite", "--checkpoint", path+".checkpoint")
	interruptJob(t, released, cluster, hasFiles(t, inUpdate, "data-1000?01????????-*"), commands[inUpdate]...)
	released.requireSuccess(t, cluster, "export", "--output", inPass, "--no-wait", "--segment", "0/2")
	interruptJob(t, released, cluster, hasFiles(t, inPass, "data-10001*"), commands[inPass]...)
	interruptJob(t, released, cluster, hasFiles(t, increment, "data-*"), commands[increment]...)
	listDataFiles := func(export string) []string {
		paths, err := filepath.Glob(filepath.Join(export, "data-*"))
		require.NoError(t, err)
		return paths
	}
	filesOfRelease := map[string][]string{}
	for export := range commands {
		require.NoFileExists(t, filepath.Join(export, "manifest.json"))
		filesOfRelease[export] = listDataFiles(export)
	}
	deleteCuts(t, cluster, released) // Each export must then end with the writes below.
	released.requireSuccess(t, cluster, "put", "added", "value")
	released.requireSuccess(t, cluster, "delete", testcluster.MakeKeys("key", 1)[0])

	upgradeAtOnce(t, cluster, current)
	waitForNewestLevel(t, cluster, current)
	for export, command := range commands {
		current.requireSuccess(t, cluster, command...)
		require.True(t, slices.ContainsFunc(listDataFiles(export), func(path string) bool { return slices.Contains(filesOfRelease[export], path) }), "the export started over")
		for _, reader := range []build{current, released} {
			require.NotContains(t, reader.requireSuccess(t, cluster, "diff", export, formatLocation(cluster)).stderr, "not a cut")
		}
	}
}
