package upgrade

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/release"
)

// pausedReader is a process that has started to scan, and waits for its input or for room in its output.
type pausedReader struct {
	command   *exec.Cmd
	stdin     io.Closer
	stdout    *bufio.Reader
	stderr    strings.Builder
	firstLine []byte
}

func startPausedReader(t *testing.T, command *exec.Cmd) *pausedReader {
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	r := &pausedReader{command: command, stdin: stdin, stdout: bufio.NewReader(stdout)}
	command.Stderr = &r.stderr
	require.NoError(t, command.Start())
	if r.firstLine, err = r.stdout.ReadBytes('\n'); err != nil {
		require.Fail(t, "the reader has printed no line", "%v: %s", command.Wait(), &r.stderr)
	}
	return r
}

// finish returns the rest of the output, and the exit code.
func (r *pausedReader) finish(t *testing.T) (output string, exitCode int) {
	require.NoError(t, r.stdin.Close())
	rest, err := io.ReadAll(r.stdout)
	require.NoError(t, err)
	_ = r.command.Wait() // The exit code shows the error.
	return string(rest), r.command.ProcessState.ExitCode()
}

// startClusterAtLevel returns a cluster of this build with more records than a paused scan reads ahead.
func startClusterAtLevel(t *testing.T, level feature.Level) restoreCluster {
	released, current := getBuilds(t)
	c := newRestoreCluster(startClusterOfSize(t, released, 5, 1))
	if level == feature.Level2 {
		released.requireSuccess(t, c.Cluster, "cluster", "set", "max-feature-level", "2")
	}
	c.importRecords(t, released, "kept", 2*restoredRecordCount, 60_000)
	upgradeAtOnce(t, c.Cluster, current)
	if level != feature.Level2 {
		waitForNewestLevel(t, c.Cluster, current)
	}
	require.EqualValues(t, level, getStatus(t, c.Cluster, current).FeatureLevel)
	return c
}

// The Python client of the release is in python/tests/test_released_client.py.
func TestClientsOfTheLastReleaseNoticeLostWritesAtEachLevel(t *testing.T) {
	checkClientsNoticeLostWrites(t, release.Last, feature.Level2, feature.Newest)
}

func TestClientsOfTheThirdReleaseNoticeLostWrites(t *testing.T) {
	checkClientsNoticeLostWrites(t, release.Third, feature.Newest)
}

func checkClientsNoticeLostWrites(t *testing.T, r release.Release, levels ...feature.Level) {
	t.Parallel()
	released, program := getRelease(t, r), r.BuildProgram(t, "testdata/scan_reader.go")
	for _, level := range levels {
		for _, event := range []string{"restart", "restore", "recovery"} {
			t.Run(fmt.Sprintf("level %d/%s", level, event), func(t *testing.T) {
				t.Parallel()
				c := startClusterAtLevel(t, level)
				var goReader, commandReader *pausedReader
				writeAndStartReaders := func() {
					c.importRecords(t, released, "lost", restoredRecordCount, 1)
					goReader = startPausedReader(t, exec.CommandContext(t.Context(), program, c.Endpoints()...))
					commandReader = startPausedReader(t, released.newCommand(t, c.Cluster, "scan"))
				}
				switch event {
				case "restart":
					writeAndStartReaders()
					c.RestartAll(t)
					c.importRecords(t, released, "later", restoredRecordCount, 1)
				case "restore":
					c.disks.SnapshotDisks(t)
					c.waitUntilReady(t)
					writeAndStartReaders()
					c.restoreDisks(t)
				case "recovery":
					c.disks.LoseWrites(t, writeAndStartReaders)
				}
				isLost := event != "restart"
				output, _ := goReader.finish(t)
				assert.Equal(t, fmt.Sprintf("ScanPages=%t FindRollbacks=%t", isLost, isLost), output, "%s", &goReader.stderr)
				_, exitCode := commandReader.finish(t)
				assert.Equal(t, map[bool]int{true: 3}[isLost], exitCode, "%s", &commandReader.stderr)
				assert.Equal(t, isLost, strings.Contains(commandReader.stderr.String(), "may have lost writes"), "%s", &commandReader.stderr)

				var checkpoint client.Checkpoint
				require.NoError(t, json.Unmarshal(goReader.firstLine, &checkpoint))
				intervals, err := c.NewClient(t, client.Config{}).FindRollbacks(t.Context(), &checkpoint)
				require.NoError(t, err)
				assert.Equal(t, isLost, len(intervals) > 0, "this build with the stored checkpoint")
			})
		}
	}
}
