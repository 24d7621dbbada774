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

	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

const (
	fileRecordCount = 20_000
	// interruptedRate keeps a job running for longer than testcluster.Timeout.
	interruptedRate = 300
)

// startLoadedCluster also returns the output of a full scan.
func startLoadedCluster(t *testing.T, b build) (*testcluster.Cluster, []byte) {
	cluster := startCluster(t, b)
	var input bytes.Buffer
	for index, key := range slices.Concat(testcluster.MakeKeys("key", fileRecordCount/2), testcluster.MakeKeys("{tag}/", fileRecordCount/2)) {
		fmt.Fprintf(&input, `{"key": %q, "value": "%0200d"}`+"\n", key, index)
	}
	inputPath := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(inputPath, input.Bytes(), 0o600))
	b.requireSuccess(t, cluster, "import", inputPath, "--checkpoint", inputPath+".checkpoint")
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

// forEachRelease runs test in parallel with each release whose files must open.
func forEachRelease(t *testing.T, test func(t *testing.T, released, current build)) {
	runWithReleases(t, test, release.First, release.Second, release.Third, release.Last)
}

func TestDataDirectoriesTokensAndExportsOfEachReleaseOpenWhole(t *testing.T) {
	forEachRelease(t, checkFilesOpenWhole)
}

func checkFilesOpenWhole(t *testing.T, released, current build) {
	cluster, expected := startLoadedCluster(t, released)
	released.requireSuccess(t, cluster, "cluster", "set", "dead-after", "17m")
	head := released.requireSuccess(t, cluster, "scan", "--limit", fmt.Sprint(fileRecordCount/2))
	native, lines, resumed := t.TempDir(), t.TempDir(), t.TempDir()
	released.requireSuccess(t, cluster, "export", "--output", native)
	released.requireSuccess(t, cluster, "export", "--output", lines, "--format", "jsonl")
	listExportedFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(resumed, "data-*"))
		require.NoError(t, err)
		return paths
	}
	interruptJob(t, released, cluster, func() bool { return len(listExportedFiles()) > 0 }, "export", "--output", resumed)
	filesOfRelease := listExportedFiles()

	upgradeAtOnce(t, cluster, current)
	waitForNewestLevel(t, cluster, current)
	lastRelease, _ := getBuilds(t)
	for _, b := range []build{getRelease(t, release.Third), lastRelease, current} {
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
	lastRelease.requireSuccess(t, cluster, "export", "--output", exportOfNewServers)
	current.requireSuccess(t, cluster, "diff", native, exportOfNewServers)
}

func TestJobsThatEachReleaseBeganFinishAfterAnUpgrade(t *testing.T) {
	forEachRelease(t, checkJobsFinish)
}

func checkJobsFinish(t *testing.T, released, current build) {
	source, lines := startLoadedCluster(t, released)
	export, textPath := t.TempDir(), filepath.Join(t.TempDir(), "records.jsonl")
	released.requireSuccess(t, source, "export", "--output", export)
	require.NoError(t, os.WriteFile(textPath, lines, 0o600))

	jobs := map[string][]string{
		"import of an export": {"import", export, "--endpoints"},
		"import of text":      {"import", textPath, "--endpoints"},
		"copy":                {"copy", "--to"},
	}
	destinations := map[string]*testcluster.Cluster{}
	for name, job := range jobs {
		destination, checkpointPath := startCluster(t, released), filepath.Join(t.TempDir(), "checkpoint")
		jobs[name], destinations[name] = slices.Concat(job, []string{strings.Join(destination.Endpoints(), ","), "--checkpoint", checkpointPath}), destination
		interruptJob(t, released, source, func() bool {
			return bytes.Count(released.requireSuccess(t, destination, "scan", "--keys-only").stdout, []byte("\n")) > 2*interruptedRate
		}, jobs[name]...)
		require.FileExists(t, checkpointPath)
		upgradeAtOnce(t, destination, current)
	}

	upgradeAtOnce(t, source, current)
	for name, destination := range destinations {
		waitForNewestLevel(t, destination, current)
		current.requireSuccess(t, source, jobs[name]...)
		current.requireSuccess(t, source, "diff", export, formatLocation(destination))
	}
}

func formatLocation(cluster *testcluster.Cluster) string {
	return "telwick://" + strings.Join(cluster.Endpoints(), ",")
}
