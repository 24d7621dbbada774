package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// build is one telwick executable.
type build struct{ name, binary string }

// getBuilds returns the last release and this build.
func getBuilds(t *testing.T) (last, current build) {
	t.Helper()
	return getRelease(t, release.Last), getCurrentBuild(t)
}

// forEachServedRelease runs test in parallel with each release whose clients are served.
func forEachServedRelease(t *testing.T, test func(t *testing.T, released, current build)) {
	runWithReleases(t, test, release.Third, release.Last)
}

func runWithReleases(t *testing.T, test func(t *testing.T, released, current build), releases ...release.Release) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.Version, func(t *testing.T) {
			t.Parallel()
			test(t, getRelease(t, r), getCurrentBuild(t))
		})
	}
}

func getCurrentBuild(t *testing.T) build { return build{"current", testcluster.GetBinary(t)} }

func getRelease(t *testing.T, r release.Release) build {
	t.Helper()
	return build{r.Version, r.GetBinary(t)}
}

type commandOutput struct {
	stdout []byte
	stderr string
}

// runCommand fails unless the exit code is 0.
func runCommand(command *exec.Cmd) (commandOutput, error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %.1000s%s", strings.Join(command.Args, " "), err, stdout, &stderr)
	}
	return commandOutput{stdout, stderr.String()}, err
}

// newCommand returns a command of this build for cluster.
func (b build) newCommand(t *testing.T, cluster *testcluster.Cluster, arguments ...string) *exec.Cmd {
	command := cluster.NewCommand(t.Context(), arguments...)
	command.Path, command.Args[0] = b.binary, b.name
	return command
}

func (b build) requireSuccess(t *testing.T, cluster *testcluster.Cluster, arguments ...string) commandOutput {
	t.Helper()
	output, err := runCommand(b.newCommand(t, cluster, arguments...))
	require.NoError(t, err)
	return output
}
