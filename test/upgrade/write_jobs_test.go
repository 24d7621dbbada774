package upgrade

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func addCheckpointFlag(t *testing.T, arguments ...string) []string {
	return slices.Concat(arguments, []string{"--checkpoint", filepath.Join(t.TempDir(), "checkpoint")})
}

func TestWritingJobsOfBothReleasesRunOrAreRefusedAtEachStepOfAnUpgrade(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	source, destination, export := startCluster(t, released), startCluster(t, released), t.TempDir()
	released.requireSuccess(t, source, "put", "key", "value")
	released.requireSuccess(t, source, "export", "--output", export)
	endpoints := strings.Join(destination.Endpoints(), ",")
	jobs := [][]string{{"import", export, "--delete", "--endpoints", endpoints}, {"copy", "--to", endpoints, "--delete", "--overwrite"}}
	// checkJobs requires that each job of b restores the source, or else prints refusal and changes nothing.
	checkJobs := func(b build, refusal string, flags ...string) {
		t.Helper()
		for _, job := range jobs {
			released.requireSuccess(t, destination, "put", "key", "changed")
			released.requireSuccess(t, destination, "put", "extra", "value")
			before := released.requireSuccess(t, destination, "scan").stdout
			_, err := runCommand(b.newCommand(t, source, addCheckpointFlag(t, slices.Concat(job, flags)...)...))
			if refusal == "" {
				require.NoError(t, err)
				released.requireSuccess(t, source, "diff", export, formatLocation(destination))
			} else {
				require.ErrorContains(t, err, refusal)
				require.Equal(t, before, released.requireSuccess(t, destination, "scan").stdout)
			}
		}
	}
	released.requireSuccess(t, destination, "cluster", "set", "max-feature-level", "2")
	for _, node := range destination.Nodes() {
		checkJobs(current, "")
		require.NoError(t, node.Terminate())
		startNode(t, node, current)
		checkJobs(released, "")
	}
	checkJobs(current, "")

	current.requireSuccess(t, destination, "cluster", "set", "max-feature-level", "auto")
	waitForNewestLevel(t, destination, current)
	checkJobs(released, "")
	third := getRelease(t, release.Third)
	checkJobs(third, "")
	checkJobs(third, "no longer coordinates the segments", "--segment", "0/2")
	checkJobs(current, "")
}

func TestWritingJobsAreRefusedBelowLevel2(t *testing.T) {
	t.Parallel()
	third, current := getRelease(t, release.Third), getCurrentBuild(t)
	source, destination, export := startCluster(t, current), startCluster(t, third), t.TempDir()
	current.requireSuccess(t, source, "put", "key", "value")
	current.requireSuccess(t, source, "export", "--output", export)
	third.requireSuccess(t, destination, "put", "key", "changed")
	third.requireSuccess(t, destination, "put", "extra", "value")
	before, endpoints := third.requireSuccess(t, destination, "scan").stdout, strings.Join(destination.Endpoints(), ",")
	for _, job := range [][]string{{"import", export, "--delete", "--endpoints", endpoints}, {"copy", "--to", endpoints, "--delete", "--overwrite"}} {
		_, err := runCommand(current.newCommand(t, source, addCheckpointFlag(t, job...)...))
		require.ErrorContains(t, err, "needs feature level 2")
		require.Equal(t, before, third.requireSuccess(t, destination, "scan").stdout)
	}
	third.requireSuccess(t, destination, "put", "key", "not locked")
}

func TestSegmentOfTheReleaseIsTakenOverUnderAJobID(t *testing.T) {
	forEachServedRelease(t, checkSegmentIsTakenOver)
}

func checkSegmentIsTakenOver(t *testing.T, released, current build) {
	source, _ := startLoadedCluster(t, released)
	destination, export := startCluster(t, released), t.TempDir()
	released.requireSuccess(t, source, "export", "--output", export)
	arguments := addCheckpointFlag(t, "import", export, "--segment", "0/2")
	if released.name != release.Third.Version {
		arguments = append(arguments, "--job-id", "restore")
	}
	first := released.newCommand(t, destination, append(arguments, "--max-rate", "20")...)
	require.NoError(t, first.Start())
	testcluster.WaitUntil(t, "a record is written", func() bool {
		return bytes.Contains(released.requireSuccess(t, destination, "scan", "--keys-only").stdout, []byte("key"))
	})
	require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
	upgradeAtOnce(t, destination, current)
	waitForNewestLevel(t, destination, current)

	require.Contains(t, string(current.requireSuccess(t, destination, append(arguments, "--job-id", "restore")...).stdout), "after resuming")
	current.requireSuccess(t, destination, addCheckpointFlag(t, "import", export, "--segment", "1/2", "--job-id", "restore")...)
	require.NoError(t, first.Process.Signal(syscall.SIGCONT))
	require.EqualError(t, first.Wait(), "exit status 3")
	current.requireSuccess(t, destination, "diff", export, formatLocation(destination))
}
