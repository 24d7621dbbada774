package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

func TestSegmentsOfAnImportShareTheDeletionLimitBelowLevel1(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster, export, keys := startCluster(t, release), t.TempDir(), testcluster.MakeKeys("extra/", 100)
	release.requireSuccess(t, cluster, "put", "key", "exported")
	release.requireSuccess(t, cluster, "export", "--output", export)
	release.requireSuccess(t, cluster, "put", "key", "changed")
	makeArguments := func(flags ...string) []string {
		return append([]string{"import", export, "--delete", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}, flags...)
	}
	for index := range uint64(2) {
		key := keys[slices.IndexFunc(keys, func(key string) bool { return position.Segment(index, 2).Contains(position.OfKey([]byte(key))) })]
		release.requireSuccess(t, cluster, "put", key, "value")
		previousRecords := release.requireSuccess(t, cluster, "scan").stdout
		arguments := makeArguments("--max-deletes", "2", "--segment", fmt.Sprintf("%d/2", index))
		require.Contains(t, current.requireSuccess(t, cluster, append(arguments, "--dry-run")...).stderr, "would be refused: segments cannot share the limit")
		_, err := runCommand(current.newCommand(t, cluster, arguments...))
		require.ErrorContains(t, err, "exit status 2")
		require.ErrorContains(t, err, "segments cannot share the limit")
		require.Equal(t, previousRecords, release.requireSuccess(t, cluster, "scan").stdout)
	}
	current.requireSuccess(t, cluster, makeArguments("--max-deletes", "2")...)
	current.requireSuccess(t, cluster, "diff", export, formatLocation(cluster))
}
