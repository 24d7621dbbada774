package guards

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

type testCluster struct{ *testcluster.Cluster }

func startCluster(t *testing.T, partitionCount int) testCluster {
	return testCluster{testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: partitionCount})}
}

func (c testCluster) getEndpoints() string { return strings.Join(c.Endpoints(), ",") }

func (c testCluster) putValue(t *testing.T, keys []string, value string) {
	c.PutKeys(t, keys, func(int) []byte { return []byte(value) })
}

// countValues returns the number of keys that have each value.
func (c testCluster) countValues(t *testing.T) map[string]int {
	lines, _, err := c.RunCommand(t.Context(), nil, "scan")
	require.NoError(t, err)
	records, err := testcluster.ParseRecords(lines)
	require.NoError(t, err)
	counts := map[string]int{}
	for _, record := range records {
		counts[string(record.Value)]++
	}
	return counts
}

// newCommand gives the command its own cache directory, as on a host of its own.
func (c testCluster) newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command, directory := c.NewCommand(t.Context(), arguments...), t.TempDir()
	command.Env = append(command.Env, "HOME="+directory, "XDG_CACHE_HOME="+directory)
	return command
}

// runCommand returns both outputs of a command that must exit with expectedCode.
func (c testCluster) runCommand(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	command := c.newCommand(t, arguments...)
	output, _ := command.CombinedOutput()
	require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "%q: %s", arguments, output)
	return string(output)
}

func (c testCluster) startCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := c.newCommand(t, arguments...)
	require.NoError(t, command.Start())
	t.Cleanup(func() { killCommand(command) })
	return command
}

// killCommand ignores errors, because command may have exited.
func killCommand(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

// makeKeysIn returns count keys with prefix whose positions are in interval.
func makeKeysIn(interval position.Interval, prefix string, count int) (keys []string) {
	for index := 0; len(keys) < count; index++ {
		if key := fmt.Sprint(prefix, index); interval.Contains(position.OfKey([]byte(key))) {
			keys = append(keys, key)
		}
	}
	return keys
}
