package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/testcluster"
)

func hasFiles(t *testing.T, directory, pattern string) func() bool {
	return func() bool {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		return len(paths) > 0
	}
}

// The last release has no catch-up for JSON Lines, so its manifest would lack a record that moves between the segments.
func TestLastReleaseLeavesTheManifestOfASharedJSONLinesExportToThisOne(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster, export, keys := startCluster(t, release), t.TempDir(), testcluster.MakeKeys("moving/", 100)
	oldKey, newKey := keys[0], keys[len(keys)-1]
	arguments := []string{"export", "--output", export, "--format", "jsonl", "--segment"}
	release.requireSuccess(t, cluster, "put", oldKey, "value")
	release.requireSuccess(t, cluster, "put", "unmoved", "value")
	waiting := current.newCommand(t, cluster, append(arguments, "1/2", "--timeout", "5m")...)
	require.NoError(t, waiting.Start())
	testcluster.WaitUntil(t, "segment 1 is read", hasFiles(t, export, "segment-0001.json"))
	require.NoError(t, waiting.Process.Signal(syscall.SIGSTOP))
	release.requireSuccess(t, cluster, "put", newKey, "value")
	release.requireSuccess(t, cluster, "delete", oldKey)
	_, err := runCommand(release.newCommand(t, cluster, append(arguments, "0/2")...))
	assert.ErrorContains(t, err, "upgrade it")
	require.NoError(t, waiting.Process.Signal(syscall.SIGCONT))
	require.NoError(t, waiting.Wait())
	current.requireSuccess(t, cluster, "diff", export, formatLocation(cluster))
}

func TestSegmentedExportsAndIncrementsThatTheLastReleaseBeganFinish(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster, lines := startLoadedCluster(t, release)
	inPass, inCatchUp, increment := t.TempDir(), t.TempDir(), t.TempDir()
	release.requireSuccess(t, cluster, "export", "--output", inPass, "--segment", "0/2")
	interruptJob(t, release, cluster, hasFiles(t, inPass, "data-10001*"), "export", "--output", inPass, "--segment", "1/2")
	current.requireSuccess(t, cluster, "export", "--output", inPass, "--segment", "1/2")

	release.requireSuccess(t, cluster, "export", "--output", inCatchUp, "--segment", "0/2")
	path := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(lines, []byte(`"value":"0`), []byte(`"value":"1`)), 0o600))
	release.requireSuccess(t, cluster, "import", path, "--checkpoint", path+".checkpoint")
	catchUp := release.newCommand(t, cluster, "export", "--output", inCatchUp, "--segment", "1/2", "--max-rate", fmt.Sprint(fileRecordCount/4))
	require.NoError(t, catchUp.Start())
	testcluster.WaitUntil(t, "the catch-up has a file", hasFiles(t, inCatchUp, "catchup-*.native"))
	require.NoError(t, catchUp.Process.Kill())
	require.Error(t, catchUp.Wait())
	current.requireSuccess(t, cluster, "export", "--output", inCatchUp, "--segment", "0/2")

	interruptJob(t, release, cluster, hasFiles(t, increment, "data-*"), "export", "--output", increment, "--base", inPass)
	require.Contains(t, string(current.requireSuccess(t, cluster, "export", "--output", increment, "--base", inPass).stdout), "did not count the keys")
	for _, b := range []build{release, current} {
		b.requireSuccess(t, cluster, "verify", inPass)
		b.requireSuccess(t, cluster, "diff", inCatchUp, formatLocation(cluster))
		b.requireSuccess(t, cluster, "diff", increment, formatLocation(cluster))
	}
}
