package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/server/quarantine"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

// An earlier release would ignore the fields of log entries that it lacks, and so report wrong records without a problem.
func TestSalvageOfAnEarlierReleaseRefusesDataOfTheNewestLevel(t *testing.T) {
	forEachServedRelease(t, func(t *testing.T, released, current build) {
		upgraded := startCluster(t, released)
		upgradeAtOnce(t, upgraded, current)
		waitForNewestLevel(t, upgraded, current)
		created := startCluster(t, current)
		for _, cluster := range []*testcluster.Cluster{upgraded, created} {
			current.requireSuccess(t, cluster, "put", "key", "value")
			current.requireSuccess(t, cluster, "cluster", "check") // Every replica then has the record.
			killNodes(t, cluster.Nodes()...)
			requireRefusal := func(path string) {
				output := filepath.Join(t.TempDir(), "export")
				_, err := runCommand(released.newCommand(t, cluster, "salvage", "--data-dir", path, "--output", output))
				require.ErrorContains(t, err, "has format version 3")
				require.Contains(t, string(current.requireSuccess(t, cluster, "salvage", "--data-dir", path, "--output", output).stdout), "salvaged 1 record")
			}
			dataDirectory := cluster.Nodes()[0].DataDirectory
			requireRefusal(dataDirectory)
			quarantinedDirectory := filepath.Join(dataDirectory, quarantine.FormatStateName(time.Now()))
			require.NoError(t, os.Rename(filepath.Join(dataDirectory, "v1"), quarantinedDirectory))
			requireRefusal(quarantinedDirectory)

			require.NoError(t, os.Mkdir(filepath.Join(quarantinedDirectory, fmt.Sprint("v", feature.Newest+1)), 0o700))
			_, err := runCommand(current.newCommand(t, cluster, "salvage", "--data-dir", quarantinedDirectory, "--output", t.TempDir()))
			require.ErrorContains(t, err, "upgrade telwick")
		}
	})
}

func TestSalvageOfTheThirdReleaseRefusesDataOfLevel2(t *testing.T) {
	t.Parallel()
	last, current := getBuilds(t)
	cluster := startCluster(t, last)
	last.requireSuccess(t, cluster, "cluster", "set", "max-feature-level", "2")
	upgradeAtOnce(t, cluster, current)
	current.requireSuccess(t, cluster, "put", "key", "value")
	killNodes(t, cluster.Nodes()...)
	var violation error
	_, err := runCommand(getRelease(t, release.Third).newCommand(t, cluster, "salvage", "--data-dir", cluster.Nodes()[0].DataDirectory, "--output", t.TempDir()))
	if err == nil || !strings.Contains(err.Error(), "format version") {
		violation = errors.New("release 0.3.0 has read the directory")
	}
	knownissue.ExpectFailure(t, violation)
}
