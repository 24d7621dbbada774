package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

const (
	fileRecordCount = 20_000
	// interruptedRate keeps a job running for longer than testcluster.Timeout.
	interruptedRate = 300
)

// upgradeAtOnce kills every node, and starts them all with next.
func upgradeAtOnce(t *testing.T, cluster *testcluster.Cluster, next build) {
	for _, node := range cluster.Nodes() {
		node.Binary = next.binary
	}
	cluster.RestartAll(t)
}

func startCluster(t *testing.T, b build) *testcluster.Cluster {
	return testcluster.Start(t, localcluster.Config{Binary: b.binary, NodeCount: 3, PartitionCount: 2})
}

// startLoadedCluster also returns the output of a full scan.
func startLoadedCluster(t *testing.T, b build) (*testcluster.Cluster, []byte) {
	cluster := startCluster(t, b)
	keys := slices.Concat(testcluster.MakeKeys("key", fileRecordCount/2), testcluster.MakeKeys("{tag}/", fileRecordCount/2))
	cluster.PutKeys(t, keys, func(index int) []byte { return fmt.Appendf(nil, "%0200d", index) })
	lines := b.requireSuccess(t, cluster, "scan").stdout
	require.Equal(t, fileRecordCount, bytes.Count(lines, []byte("\n")))
	return cluster, lines
}

// interruptJob runs a rate-limited job, and sends it SIGINT once hasProgress holds.
func interruptJob(t *testing.T, b build, cluster *testcluster.Cluster, hasProgress func() bool, arguments ...string) {
	const exitIncomplete = 3
	command := b.newCommand(t, cluster, slices.Concat(arguments, []string{"--max-rate", fmt.Sprint(interruptedRate)})...)
	require.NoError(t, command.Start())
	testcluster.WaitUntil(t, arguments[0]+" has made progress", hasProgress)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	_ = command.Wait() // The exit code is checked.
	require.Equal(t, exitIncomplete, command.ProcessState.ExitCode())
}

func TestDataDirectoriesTokensAndExportsOfTheReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster, expected := startLoadedCluster(t, release)
	release.requireSuccess(t, cluster, "cluster", "set", "dead-after", "17m")
	head := release.requireSuccess(t, cluster, "scan", "--limit", fmt.Sprint(fileRecordCount/2))
	native, lines, resumed := t.TempDir(), t.TempDir(), t.TempDir()
	release.requireSuccess(t, cluster, "export", "--output", native)
	release.requireSuccess(t, cluster, "export", "--output", lines, "--format", "jsonl")
	listExportedFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(resumed, "data-*"))
		require.NoError(t, err)
		return paths
	}
	interruptJob(t, release, cluster, func() bool { return len(listExportedFiles()) > 0 }, "export", "--output", resumed)
	filesOfRelease := listExportedFiles()

	upgradeAtOnce(t, cluster, current)
	for _, b := range []build{release, current} {
		require.True(t, bytes.Equal(expected, b.requireSuccess(t, cluster, "scan").stdout), "%s: the records or their versions differ", b.name)
		tail := b.requireSuccess(t, cluster, "scan", "--token", strings.TrimSpace(head.stderr))
		require.True(t, bytes.Equal(expected, slices.Concat(head.stdout, tail.stdout)), "%s: the token resumes at another position", b.name)
		require.Contains(t, string(b.requireSuccess(t, cluster, "cluster", "get").stdout), "17m")
	}
	current.requireSuccess(t, cluster, "export", "--output", resumed)
	require.True(t, slices.ContainsFunc(listExportedFiles(), func(path string) bool { return slices.Contains(filesOfRelease, path) }), "the export started over")
	for _, export := range []string{native, lines, resumed} {
		require.Contains(t, string(current.requireSuccess(t, cluster, "verify", export).stdout), fmt.Sprint(fileRecordCount))
		current.requireSuccess(t, cluster, "diff", export, formatLocation(cluster))
	}
	exportOfNewServers := t.TempDir()
	release.requireSuccess(t, cluster, "export", "--output", exportOfNewServers)
	current.requireSuccess(t, cluster, "diff", native, exportOfNewServers)
}

func TestJobsThatTheReleaseBeganFinishAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	source, lines := startLoadedCluster(t, release)
	export, textPath := t.TempDir(), filepath.Join(t.TempDir(), "records.jsonl")
	release.requireSuccess(t, source, "export", "--output", export)
	require.NoError(t, os.WriteFile(textPath, lines, 0o600))

	for name, job := range map[string][]string{
		"import of an export": {"import", export, "--endpoints"},
		"import of text":      {"import", textPath, "--endpoints"},
		"copy":                {"copy", "--to"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			destination := startCluster(t, release)
			checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
			arguments := slices.Concat(job, []string{strings.Join(destination.Endpoints(), ","), "--checkpoint", checkpointPath})
			interruptJob(t, release, source, func() bool {
				return bytes.Count(release.requireSuccess(t, destination, "scan", "--keys-only").stdout, []byte("\n")) > 2*interruptedRate
			}, arguments...)
			require.FileExists(t, checkpointPath)

			upgradeAtOnce(t, destination, current)
			current.requireSuccess(t, source, arguments...)
			current.requireSuccess(t, source, "diff", export, formatLocation(destination))
		})
	}
}

func formatLocation(cluster *testcluster.Cluster) string {
	return "telwick://" + strings.Join(cluster.Endpoints(), ",")
}
