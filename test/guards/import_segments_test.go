package guards

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// checkRefusedImport imports keys with the prefix "photo/" in two segments, to a cluster that has one key
// with existingPrefix in the second. It returns an error if the first segment writes.
func checkRefusedImport(t *testing.T, existingPrefix string) error {
	cluster, keys, export := startCluster(t, 2), testcluster.MakeKeys("photo/", 100), t.TempDir()
	keys = append(keys, makeKeysIn(position.Segment(1, 2), "photo/shared", 1)...)
	cluster.putValue(t, keys, "imported")
	cluster.runCommand(t, 0, "export", "--output", export)
	cluster.DeleteKeys(t, keys)
	existingKeys := makeKeysIn(position.Segment(1, 2), existingPrefix, 1)
	cluster.putValue(t, existingKeys, "existing")
	cluster.runCommand(t, 2, makeImportArguments(t, export, "job", "1/2")...)
	output, _ := cluster.newCommand(t, makeImportArguments(t, export, "job", "0/2")...).CombinedOutput()
	if count := cluster.countValues(t)["imported"]; count > 0 {
		return fmt.Errorf("segment 0/2 of a refused import wrote %d records", count)
	}
	require.Contains(t, string(output), "already has selected keys")

	cluster.DeleteKeys(t, existingKeys)
	cluster.runCommand(t, 0, makeImportArguments(t, export, "job", "0/2")...)
	cluster.runCommand(t, 0, makeImportArguments(t, export, "job", "1/2")...)
	require.Equal(t, map[string]int{"imported": len(keys)}, cluster.countValues(t))
	return nil
}

func TestEverySegmentOfAnImportRefusesAKeyThatTheExportLacks(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRefusedImport(t, "foreign/"))
}

func TestEverySegmentOfAnImportRefusesAKeyThatTheExportHas(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRefusedImport(t, "photo/shared"))
}

func makeImportArguments(t *testing.T, export, jobID, segment string) []string {
	return []string{"import", export, "--job-id", jobID, "--segment", segment, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
}

// startClusterWithSecondSegment returns a cluster that has only segment 1/2 of an export of keys.
func startClusterWithSecondSegment(t *testing.T, keys []string) (cluster testCluster, export string) {
	cluster, export = startCluster(t, 2), t.TempDir()
	cluster.putValue(t, keys, "imported")
	cluster.runCommand(t, 0, "export", "--output", export)
	cluster.DeleteKeys(t, keys)
	cluster.runCommand(t, 0, makeImportArguments(t, export, "trial", "1/2")...)
	return cluster, export
}

func TestSegmentsFillAnEmptyClusterAfterATrialOfOne(t *testing.T) {
	t.Parallel()
	keys := testcluster.MakeKeys("photo/", 100)
	cluster, export := startClusterWithSecondSegment(t, keys)
	for index, segments := range [][]string{{"0/2", "1/2"}, {"0/2"}, {"1/2", "0/2"}} {
		cluster.DeleteKeys(t, keys)
		for _, segment := range segments {
			cluster.runCommand(t, 0, makeImportArguments(t, export, fmt.Sprint("job", index), segment)...)
		}
	}
	require.Equal(t, map[string]int{"imported": len(keys)}, cluster.countValues(t))
}

func TestEverySegmentOfAnImportRefusesTheKeysOfAnEarlierImport(t *testing.T) {
	t.Parallel()
	cluster, export := startClusterWithSecondSegment(t, testcluster.MakeKeys("photo/", 100))
	previousCount := cluster.countValues(t)["imported"]
	for _, segment := range []string{"0/2", "1/2"} {
		assert.Contains(t, cluster.runCommand(t, 2, makeImportArguments(t, export, "job", segment)...), "already has selected keys")
	}
	require.Equal(t, previousCount, cluster.countValues(t)["imported"])
}

func TestSegmentOfAnAdmittedImportAcceptsWhatClientsHaveWrittenToAnother(t *testing.T) {
	t.Parallel()
	changedKeys := makeKeysIn(position.Segment(1, 2), "changed/", 1)
	keys := append(testcluster.MakeKeys("photo/", 100), changedKeys...)
	cluster, export := startClusterWithSecondSegment(t, keys)
	cluster.putValue(t, append(makeKeysIn(position.Segment(1, 2), "added/", 1), changedKeys...), "client")
	cluster.runCommand(t, 2, makeImportArguments(t, export, "job", "0/2")...)
	cluster.runCommand(t, 0, makeImportArguments(t, export, "trial", "0/2")...)
	require.Equal(t, map[string]int{"imported": len(keys) - 1, "client": 2}, cluster.countValues(t))
}

func TestEverySegmentOfAnImportRefusesTheOriginalRecordsOfTheExport(t *testing.T) {
	t.Parallel()
	cluster, export := startCluster(t, 2), t.TempDir()
	deletedKeys := makeKeysIn(position.Segment(0, 2), "deleted/", 10)
	cluster.putValue(t, deletedKeys, "deleted")
	cluster.putValue(t, makeKeysIn(position.Segment(1, 2), "kept/", 10), "kept")
	cluster.runCommand(t, 0, "export", "--output", export)
	cluster.DeleteKeys(t, deletedKeys)
	for _, segment := range []string{"0/2", "1/2"} {
		assert.Contains(t, cluster.runCommand(t, 2, makeImportArguments(t, export, "job", segment)...), "already has selected keys")
	}
	require.Equal(t, map[string]int{"kept": 10}, cluster.countValues(t))
}
