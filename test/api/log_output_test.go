package api

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

// createFullPipe returns the only reader of a named pipe that accepts no more bytes.
func createFullPipe(t *testing.T) *os.File {
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	pipe := os.NewFile(uintptr(descriptor), path)
	t.Cleanup(func() { _ = pipe.Close() })
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, 512))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	return pipe
}

func redirectStderr(path string) []string { return []string{"sh", "-c", `exec "$@" 2>"$0"`, path} }

func TestNodesServeWhileTheirLogIsBlockedOrClosed(t *testing.T) {
	t.Parallel()
	pipe := createFullPipe(t)
	c := startCluster(t, localcluster.Config{WrapCommand: func(int) []string { return redirectStderr(pipe.Name()) }})
	c.putOverHTTP(t, "key", "blocked")
	require.NoError(t, c.Nodes()[2].Terminate())

	require.NoError(t, pipe.Close())
	droppedPattern := regexp.MustCompile(`\ntelwick_log_lines_dropped_total [1-9]`)
	waitUntil(t, "the node counts dropped lines", func() bool {
		return droppedPattern.MatchString(c.send(t, http.MethodGet, "/metrics", "").requireOK(t))
	})
	c.run(t, "put", "key", "closed").requireSuccess(t)
	require.NoError(t, c.Nodes()[0].Terminate())
}

func TestFailedServerExitsWhileItsLogIsBlocked(t *testing.T) {
	t.Parallel()
	arguments := append(redirectStderr(createFullPipe(t).Name()), getBinary(), "server", "--data-dir", t.TempDir(), "--memory", "1MiB")
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	require.NoError(t, command.Start())
	defer time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() }).Stop()
	require.EqualError(t, command.Wait(), "exit status 2")
}
