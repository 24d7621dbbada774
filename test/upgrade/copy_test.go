package upgrade

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func TestFollowingCopyOfTheReleaseIsTakenOverAndLockedOut(t *testing.T) {
	forEachServedRelease(t, checkFollowingCopyIsTakenOver)
}

func checkFollowingCopyIsTakenOver(t *testing.T, released, current build) {
	source, destination := startCluster(t, getRelease(t, release.Last)), startCluster(t, released)
	arguments := []string{"copy", "--follow", "--to", strings.Join(destination.Endpoints(), ","), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
	isCopied := func(key string) func() bool {
		released.requireSuccess(t, source, "put", key, "value")
		return func() bool {
			return bytes.Contains(released.requireSuccess(t, destination, "scan").stdout, []byte(key))
		}
	}
	interruptJob(t, released, source, isCopied("copied by the release"), arguments...)
	released.requireSuccess(t, source, "delete", "copied by the release")
	upgradeAtOnce(t, destination, current)
	waitForNewestLevel(t, destination, current)

	follower := current.newCommand(t, source, arguments...)
	require.NoError(t, follower.Start())
	testcluster.WaitUntil(t, "the copy has resumed", isCopied("copied by this build"))
	_, err := runCommand(released.newCommand(t, destination, "put", "key", "refused"))
	require.ErrorContains(t, err, `locked by the job "copy"`)
	released.requireSuccess(t, source, "cluster", "set", "read-only", "on")
	require.NoError(t, follower.Wait())
	current.requireSuccess(t, source, "diff", formatLocation(source), formatLocation(destination))
}
