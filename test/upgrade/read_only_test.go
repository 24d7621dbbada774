package upgrade

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

func TestReadOnlyModeHoldsThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster := startCluster(t, release)
	requireReadOnly := func() {
		t.Helper()
		for _, b := range []build{release, current} {
			_, err := runCommand(b.newCommand(t, cluster, "put", "key", "refused"))
			require.ErrorContains(t, err, "read-only")
			require.Equal(t, "acknowledged", string(b.requireSuccess(t, cluster, "get", "key").stdout))
		}
		current.requireSuccess(t, cluster, "cluster", "check")
	}
	for index, node := range cluster.Nodes() {
		setter := []build{release, current, release}[index]
		setter.requireSuccess(t, cluster, "cluster", "set", "read-only", "off")
		setter.requireSuccess(t, cluster, "put", "key", "acknowledged")
		setter.requireSuccess(t, cluster, "cluster", "set", "read-only", "on")
		requireReadOnly()
		require.NoError(t, node.Terminate())
		startNode(t, node, current)
		requireReadOnly()
	}
	waitForNewestLevel(t, cluster, current)
	requireReadOnly()
	release.requireSuccess(t, cluster, "cluster", "set", "read-only", "off")
	release.requireSuccess(t, cluster, "put", "key", "accepted")
}

func TestOverlappingReadOnlyCommandsReportAMixedModeBelowLevel1(t *testing.T) {
	t.Parallel()
	const partitionCount = 16
	release, _ := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: release.binary, NodeCount: 3, PartitionCount: partitionCount})
	store := cluster.NewInternalClient(t)
	for round := range 30 {
		var onErr, offErr error
		var commands sync.WaitGroup
		commands.Go(func() {
			time.Sleep(time.Duration(round%10) * 500 * time.Microsecond) // The other command starts with a commit.
			onErr = cluster.Admin.SetSetting(t.Context(), "read-only", "on")
		})
		commands.Go(func() { offErr = cluster.Admin.SetSetting(t.Context(), "read-only", "off") })
		commands.Wait()
		if err := errors.Join(onErr, offErr); err != nil {
			require.ErrorContains(t, err, "overlapped")
		}
		isReadOnly := string(release.requireSuccess(t, cluster, "cluster", "get", "read-only").stdout) == "on\n"
		watermarks, err := store.FetchWatermarks(t.Context(), position.All())
		require.NoError(t, err)
		if slices.ContainsFunc(watermarks, func(w watermark.Watermark) bool { return w.IsReadOnly != isReadOnly }) {
			require.Error(t, map[bool]error{true: onErr, false: offErr}[isReadOnly], "a partition contradicts read-only=%t", isReadOnly)
		}
	}
}
