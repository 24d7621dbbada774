package jobs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIncrementRefusesAChainWithATruncatedOrMissingFile(t *testing.T) {
	t.Parallel()
	cluster, full, first, second := startCluster(t, 3, 1), t.TempDir(), t.TempDir(), t.TempDir()
	cluster.putRecords(t, makeSmallRecords(100, "value"))
	cluster.run(t, 0, "export", "--output", full)
	cluster.run(t, 0, "export", "--output", first, "--base", full)

	name := openExport(t, full).Files[0].Name
	require.NoError(t, os.Truncate(filepath.Join(full, name), 1))
	assert.Contains(t, cluster.run(t, 2, "export", "--output", second, "--base", first).stderr, name)
	require.NoError(t, os.Remove(filepath.Join(full, name)))
	assert.Contains(t, cluster.run(t, 2, "export", "--output", second, "--base", first, "--segment", "0/2").stderr, name)
}
