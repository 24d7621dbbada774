package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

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

func TestSegmentedExportsAndIncrementsThatTheLastReleaseBeganFinish(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster, lines := startLoadedCluster(t, released)
	inPass, inCatchUp, increment := t.TempDir(), t.TempDir(), t.TempDir()
	released.requireSuccess(t, cluster, "export", "--output", inPass, "--segment", "0/2")
	interruptJob(t, released, cluster, hasFiles(t, inPass, "data-10001*"), "export", "--output", inPass, "--segment", "1/2")
	current.requireSuccess(t, cluster, "export", "--output", inPass, "--segment", "1/2")

	released.requireSuccess(t, cluster, "export", "--output", inCatchUp, "--segment", "0/2")
	path := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(lines, []byte(`"value":"0`), []byte(`"value":"1`)), 0o600))
	released.requireSuccess(t, cluster, "import", path, "--checkpoint", path+".checkpoint")
	catchUp := released.newCommand(t, cluster, "export", "--output", inCatchUp, "--segment", "1/2", "--max-rate", fmt.Sprint(fileRecordCount/4))
	require.NoError(t, catchUp.Start())
	testcluster.WaitUntil(t, "the catch-up has a file", hasFiles(t, inCatchUp, "catchup-*.native"))
	require.NoError(t, catchUp.Process.Kill())
	require.Error(t, catchUp.Wait())
	current.requireSuccess(t, cluster, "export", "--output", inCatchUp, "--segment", "0/2")

	interruptJob(t, released, cluster, hasFiles(t, increment, "data-*"), "export", "--output", increment, "--base", inPass)
	require.Contains(t, string(current.requireSuccess(t, cluster, "export", "--output", increment, "--base", inPass).stdout), "did not count the keys")
	for _, b := range []build{released, current} {
		b.requireSuccess(t, cluster, "verify", inPass)
		b.requireSuccess(t, cluster, "diff", inCatchUp, formatLocation(cluster))
		b.requireSuccess(t, cluster, "diff", increment, formatLocation(cluster))
	}
}
