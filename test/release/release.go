// Package release gives tests the telwick executables of earlier releases.
//
// Each is built from the git history, and cached in the user's cache directory. A test is skipped
// if the history lacks the commit.
package release

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/prerequisite"
)

// Release is one published version.
type Release struct{ Version, Commit string }

// The releases whose stored data must open.
var (
	First  = Release{"0.1.0", "598f80943cb66f2d48cea8ade1d16b0d6d77921c"}
	Second = Release{"0.2.0", "195fd36b5f1790139635e0c581edae248c444098"}
	// Third is the earliest release whose clients are served.
	Third = Release{"0.3.0", "eebdd1ab9b233888884532bdccade533e5f2fc8b"}
	// Last runs beside this build.
	Last = Release{"0.4.0", "9b9cc543d64620d4c7b25816053449a3e166c593"}
)

// These are read before a TestMain can redirect HOME, which would hide the built releases and the caches of Go.
var (
	environment                       = os.Environ()
	cacheDirectory, cacheDirectoryErr = os.UserCacheDir()
)

// buildMutex keeps parallel tests from building one release twice.
var buildMutex sync.Mutex

// GetBinary returns the path of the release's executable, for localcluster.Config.Binary or exec.Cmd.Path.
func (r Release) GetBinary(t testing.TB) string {
	t.Helper()
	r.skipWithoutCommit(t)
	buildMutex.Lock()
	defer buildMutex.Unlock()
	binary, err := r.buildBinary()
	require.NoError(t, err)
	return binary
}

// BuildProgram builds the Go file at path with the packages of the release, and returns the executable.
func (r Release) BuildProgram(t testing.TB, path string) string {
	t.Helper()
	r.skipWithoutCommit(t)
	directory := t.TempDir()
	path, err := filepath.Abs(path)
	require.NoError(t, errors.Join(err, r.extractSource(directory)))
	_, err = runCommand("go", "-C", directory, "build", "-trimpath", "-buildvcs=false", "-o", "program", path)
	require.NoError(t, err)
	return filepath.Join(directory, "program")
}

func (r Release) skipWithoutCommit(t testing.TB) {
	t.Helper()
	if _, err := runCommand("git", "cat-file", "-e", r.Commit); err != nil {
		prerequisite.Skipf(t, "the history lacks release %s: %v", r.Version, err)
	}
}

func (r Release) extractSource(directory string) error {
	rootDirectory, err := runCommand("git", "rev-parse", "--show-toplevel")
	archivePath := filepath.Join(directory, "source.tar")
	if err == nil {
		_, err = runCommand("git", "-C", rootDirectory, "archive", "--output", archivePath, r.Commit)
	}
	if err == nil {
		_, err = runCommand("tar", "-xf", archivePath, "-C", directory)
	}
	return err
}

func (r Release) buildBinary() (string, error) {
	if cacheDirectoryErr != nil {
		return "", cacheDirectoryErr
	}
	binary := filepath.Join(cacheDirectory, "telwick-test", r.Commit+"-"+runtime.GOARCH)
	if _, err := os.Stat(binary); err == nil {
		return binary, nil
	}
	if err := os.MkdirAll(filepath.Dir(binary), 0o700); err != nil {
		return "", err
	}
	sourceDirectory, err := os.MkdirTemp(filepath.Dir(binary), "source-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(sourceDirectory)
	if err := r.extractSource(sourceDirectory); err != nil {
		return "", err
	}
	if _, err := runCommand("go", "-C", sourceDirectory, "build", "-buildvcs=false", "-ldflags=-w", "-o", "telwick", "./cmd/telwick"); err != nil {
		return "", err
	}
	return binary, os.Rename(filepath.Join(sourceDirectory, "telwick"), binary)
}

func runCommand(arguments ...string) (string, error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = environment
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), nil
}
