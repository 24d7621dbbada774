package upgrade

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/testcluster"
)

func TestSegmentsOfAnImportShareTheDeletionLimitBelowLevel1(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster, export, keys := startCluster(t, release), t.TempDir(), testcluster.MakeKeys("extra/", 100)
	release.requireSuccess(t, cluster, "put", "key", "value")
	release.requireSuccess(t, cluster, "export", "--output", export)
	runSegmentWithExtraKey := func(index uint64) error {
		key := keys[slices.IndexFunc(keys, func(key string) bool { return position.Segment(index, 2).Contains(position.OfKey([]byte(key))) })]
		release.requireSuccess(t, cluster, "put", key, "value")
		_, err := runCommand(current.newCommand(t, cluster, "import", export, "--delete", "--max-deletes", "1",
			"--segment", fmt.Sprintf("%d/2", index), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")))
		return err
	}
	require.NoError(t, runSegmentWithExtraKey(0))
	var violation error
	if runSegmentWithExtraKey(1) == nil {
		require.NotContains(t, string(release.requireSuccess(t, cluster, "scan").stdout), "extra/")
		violation = errors.New("the segments deleted 2 keys with --max-deletes 1")
	}
	knownissue.ExpectFailure(t, violation)
}
