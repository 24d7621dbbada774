package guards

import (
	"fmt"
	"path/filepath"
	"testing"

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
	makeArguments := func(segment string) []string {
		return []string{"import", export, "--segment", segment, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
	}
	existingKeys := makeKeysIn(position.Segment(1, 2), existingPrefix, 1)
	cluster.putValue(t, existingKeys, "existing")
	cluster.runCommand(t, 2, makeArguments("1/2")...)
	output, _ := cluster.newCommand(t, makeArguments("0/2")...).CombinedOutput()
	if count := cluster.countValues(t)["imported"]; count > 0 {
		return fmt.Errorf("segment 0/2 of a refused import wrote %d records", count)
	}
	require.Contains(t, string(output), "already has selected keys")

	cluster.DeleteKeys(t, existingKeys)
	cluster.runCommand(t, 0, makeArguments("0/2")...)
	cluster.runCommand(t, 0, makeArguments("1/2")...)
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
