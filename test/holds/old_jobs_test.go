package holds

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/release"
)

func TestJobsThatWouldDropHoldsAreRefused(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, newRecords()), startCluster(t, nil)
	runBinary := func(path string, expectedCode int, arguments ...string) string {
		command := source.NewCommand(t.Context(), arguments...)
		command.Path = path
		return jobtest.StartCommand(t, command).WaitForExit(t, expectedCode).Stderr
	}
	third := release.Third.GetBinary(t)
	runBinary(third, 0, "export", "--output", t.TempDir())
	source.addSampleHolds(t)
	require.Contains(t, runBinary(third, 2, "export", "--output", t.TempDir()), "the cluster has legal holds")
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	require.Contains(t, runBinary(third, 2, "copy", "--to", destination.GetEndpoints(), "--checkpoint", checkpointPath), "the cluster has legal holds")
	runBinary(third, 0, "scan")
	runBinary(release.Last.GetBinary(t), 0, "export", "--output", t.TempDir())
}
