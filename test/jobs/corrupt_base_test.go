package jobs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

func TestIncrementRefusesAChainWithATruncatedOrMissingFile(t *testing.T) {
	t.Parallel()
	cluster, full, first, second := jobtest.StartCluster(t, 3, 1), t.TempDir(), t.TempDir(), t.TempDir()
	cluster.PutRecords(t, jobtest.MakeSmallRecords(100, "value"))
	cluster.Run(t, 0, "export", "--output", full)
	cluster.Run(t, 0, "export", "--output", first, "--base", full)

	name := jobtest.OpenExport(t, full).Files[0].Name
	require.NoError(t, os.Truncate(filepath.Join(full, name), 1))
	assert.Contains(t, cluster.Run(t, 2, "export", "--output", second, "--base", first).Stderr, name)
	require.NoError(t, os.Remove(filepath.Join(full, name)))
	assert.Contains(t, cluster.Run(t, 2, "export", "--output", second, "--base", first, "--segment", "0/2").Stderr, name)
}
