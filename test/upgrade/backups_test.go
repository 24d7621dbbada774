package upgrade

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func TestEncryptedContinuousBackupOfTheReleaseContinuesAndRestoresEachTime(t *testing.T) {
	forEachServedRelease(t, checkEncryptedBackupContinues)
}

func checkEncryptedBackupContinues(t *testing.T, released, current build) {
	cluster, base, changes := startCluster(t, released), t.TempDir(), t.TempDir()
	key, jobKey := testcluster.GenerateKeyPair(t), testcluster.GenerateKeyPair(t)
	encryption := []string{"--encrypt-to", key.Recipient, "--identity", jobKey.Path}
	released.requireSuccess(t, cluster, "put", "key", "base")
	released.requireSuccess(t, cluster, append([]string{"export", "--output", base}, encryption...)...)
	timesByValue := map[string]string{}
	follow := func(b build) {
		isRecorded := func(arguments ...string) bool {
			return b.newCommand(t, cluster, append([]string{"verify", changes, "--identity", key.Path}, arguments...)...).Run() == nil
		}
		hasChanged := false
		interruptJob(t, b, cluster, func() bool {
			if !hasChanged && isRecorded() {
				hasChanged = true
				b.requireSuccess(t, cluster, "put", "key", b.name)
				// A state is that of the last round before its time.
				timesByValue[b.name] = time.Now().Add(12 * time.Second).Format(time.RFC3339)
			}
			return hasChanged && isRecorded("--at", timesByValue[b.name])
		}, append([]string{"export", "--follow", "--output", changes, "--base", base}, encryption...)...)
	}
	follow(released)
	upgradeAtOnce(t, cluster, current)
	waitForNewestLevel(t, cluster, current)
	follow(current)

	for value, at := range timesByValue {
		current.requireSuccess(t, cluster, "import", changes, "--at", at, "--identity", key.Path, "--overwrite", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
		require.Equal(t, value, string(current.requireSuccess(t, cluster, "get", "key").stdout))
		current.requireSuccess(t, cluster, "delete", "key")
	}
}

func TestJobsOfTheReleaseWorkAtBothFeatureLevels(t *testing.T) {
	forEachServedRelease(t, checkJobsAtBothLevels)
}

func checkJobsAtBothLevels(t *testing.T, released, current build) {
	last := getRelease(t, release.Last)
	source, lines := startLoadedCluster(t, last)
	destination := startCluster(t, last)
	clusters := []*testcluster.Cluster{source, destination}
	for _, cluster := range clusters {
		released.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "2")
		upgradeAtOnce(t, cluster, current)
	}
	runJobs := func(level feature.Level) {
		require.EqualValues(t, level, getStatus(t, source, released).FeatureLevel)
		export, increment := t.TempDir(), t.TempDir()
		runAndCompare := func(cluster *testcluster.Cluster, arguments ...string) {
			released.requireSuccess(t, destination, "put", "extra", "value")
			released.requireSuccess(t, cluster, slices.Concat(arguments, []string{"--delete", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")})...)
			released.requireSuccess(t, source, "diff", formatLocation(source), formatLocation(destination))
		}
		released.requireSuccess(t, source, "export", "--output", export)
		released.requireSuccess(t, source, "put", "added", "value")
		require.Contains(t, string(released.requireSuccess(t, source, "export", "--output", increment, "--base", export).stdout), "exported 1 records")
		runAndCompare(destination, "import", increment)
		released.requireSuccess(t, source, "delete", "added")
		runAndCompare(source, "copy", "--overwrite", "--to", strings.Join(destination.Endpoints(), ","))
		require.Equal(t, lines, released.requireSuccess(t, source, "scan").stdout)
	}
	runJobs(feature.Level2)
	for _, cluster := range clusters {
		released.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "auto")
		waitForNewestLevel(t, cluster, current)
	}
	runJobs(feature.Newest)
}
