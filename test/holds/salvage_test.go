package holds

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestSalvageCarriesTheHolds(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, newRecords()), startCluster(t, nil)
	source.Run(t, 0, "hold", "add", "--case", "released", "--key", "{u}/note")
	source.Run(t, 0, "hold", "remove", "--case", "released")
	source.addSampleHolds(t)
	source.Run(t, 0, "cluster", "check") // Each replica has applied every change.
	node := source.Nodes()[0]
	require.NoError(t, node.Kill())

	location, key := t.TempDir(), testcluster.GenerateKeyPair(t)
	result := source.Run(t, 0, "salvage", "--data-dir", node.DataDirectory, "--output", location, "--encrypt-to", key.Recipient, "--identity", key.Path)
	destination.Run(t, 0, "import", location, "--allow-partial", "--if-absent", "--identity", key.Path)
	require.Equal(t, sampleHolds, destination.listHolds(t))
	jobtest.AssertSameRecords(t, newRecords(), destination.ReadRecords(t))
	require.Contains(t, result.Stdout, fmt.Sprintf("salvaged %d records and 2 legal holds;", len(newRecords())))
	require.NotContains(t, result.Stderr, "legal holds")

	require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "v1/store/pebble")))
	location = t.TempDir()
	result = source.Run(t, 0, "salvage", "--data-dir", node.DataDirectory, "--output", location)
	require.Contains(t, result.Stderr, "its legal holds may be missing or outdated")
	require.Contains(t, listExportedHolds(t, jobtest.OpenExport(t, location)), sampleHolds[1])
}
