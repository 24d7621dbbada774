package api

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/bench/localcluster"
)

func TestCLIPointCommands(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		key := t.Name()
		c.run(t, "get", key).requireFailure(t, 1, "not found")
		version := strings.TrimSpace(c.run(t, "put", key, "first", "--if-absent").requireSuccess(t))
		require.Equal(t, "first", c.run(t, "get", "--timeout", "20s", key).requireSuccess(t))
		require.JSONEq(t, fmt.Sprintf(`{"key": %q, "value": "first", "version": %q}`, key, version), c.run(t, "get", key, "--json").requireSuccess(t))
		c.run(t, "put", "--if-absent", key, "second").requireFailure(t, 1, "condition")

		c.runWithInput(t, "\x00\xff\n", "put", key, "--if-version", version).requireSuccess(t)
		c.run(t, "delete", key, "--if-version", version).requireFailure(t, 1, "condition")
		c.runWithInput(t, strings.Repeat("v", limits.MaxValueSize+1), "put", key).requireFailure(t, 2, "1048576")
		require.Equal(t, "\x00\xff\n", c.run(t, "get", key).requireSuccess(t))

		c.runWithInput(t, "ignored", "put", key, "").requireSuccess(t)
		require.Empty(t, c.run(t, "get", key).requireSuccess(t))
		for range 2 {
			require.Empty(t, c.run(t, "delete", key).requireSuccess(t))
		}
		c.run(t, "get", key).requireFailure(t, 1, "not found")
	})
}

func listLineKeys(t *testing.T, lines string) (keys []string) {
	t.Helper()
	for line := range strings.Lines(lines) {
		keys = append(keys, decodeJSON[map[string]string](t, line)["key"])
	}
	return keys
}

func TestCLIScan(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		for _, prefix := range []string{t.Name(), "{" + t.Name() + "}"} {
			expected := listKeysInPositionOrder(c.loadRecords(t, prefix, 100, 10))
			scan := func(arguments ...string) commandResult {
				return c.run(t, append([]string{"scan", "--prefix", prefix}, arguments...)...)
			}
			require.Equal(t, expected, listLineKeys(t, scan().requireSuccess(t)))
			require.ElementsMatch(t, expected, listLineKeys(t, scan("--workers", "5").requireSuccess(t)))
			require.Equal(t, "100\n", scan("--count").requireSuccess(t))
			require.NotContains(t, scan("--keys-only").requireSuccess(t), `"value`)
			require.Equal(t, expected, listLineKeys(t, scan("--segment", "0/2").requireSuccess(t)+scan("--segment", "1/2").requireSuccess(t)))

			token := ""
			for start := 0; start < 100; start += 40 {
				result := scan("--limit", "40", "--workers", "3", "--token", token)
				require.Equal(t, expected[start:min(start+40, 100)], listLineKeys(t, result.requireSuccess(t)))
				token = strings.TrimSpace(result.stderr)
				if start == 0 {
					require.Equal(t, expected[:40], listLineKeys(t, scan("--end", token).requireSuccess(t)))
				}
			}
			require.Empty(t, token, "a scan that reaches its end prints no token")
		}
	})
}

func TestCLIScanPrintsBinaryDataAsBase64(t *testing.T) {
	t.Parallel()
	c, key := getSharedCluster(t, false), "{"+t.Name()+"}\xff"
	version := c.putOverHTTP(t, key, "\xfe")
	require.JSONEq(t, fmt.Sprintf(`{"key_base64": %q, "value_base64": "/g==", "version": "%d"}`, encodeBase64(key), version),
		c.run(t, "scan", "--prefix", key).requireSuccess(t))
}

func TestCLIRefusesInvalidUsage(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	for commandLine, expectedMessage := range map[string]string{
		"gte": "unknown command", "cluster": "subcommand", "cluster stats": "unknown command", "get": "1 arg", "get a b": "need --json",
		"get a --bogus": "--bogus", "get a --timeout 5": "--timeout", "get a --timeout 0s": "--timeout", "get a --endpoints host": "HOST:PORT",
		"get a --certs-dir /nonexistent": "/nonexistent", "get " + strings.Repeat("k", limits.MaxKeySize+1): "4096",
		"put a b --if-absent --if-version 1": "if-absent", "put a b --if-version -1": "--if-version",
		"scan --token abc": "token", "scan --end abc": "end", "scan --segment 2/2": "segment", "scan --limit 0": "--limit", "scan --workers 0": "--workers",
		"dev --nodes 2": "at least 3", "dev --base-port 65535": "base port", "completion cmd": "unknown command",
	} {
		c.run(t, strings.Fields(commandLine)...).requireFailure(t, 2, expectedMessage)
	}
	c.run(t, "put", "", "v").requireFailure(t, 2, "empty")
}

func TestCLIExitsWith3WhenUnavailable(t *testing.T) {
	t.Parallel()
	// The listener accepts no connection, so requests get no answer.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for _, commandLine := range []string{"get a", "put a b", "delete a", "scan", "scan --count"} {
		arguments := append(strings.Fields(commandLine), "--endpoints", listener.Addr().String(), "--timeout", "200ms")
		runBinary(t, arguments...).requireFailure(t, 3, "no progress")
	}
}

func TestCLIVersionAndCompletion(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `^telwick \S+ go\S+ \w+/\w+\n$`, runBinary(t, "version").requireSuccess(t))
	for _, shell := range []string{"bash", "zsh", "fish"} {
		require.Contains(t, runBinary(t, "completion", shell).requireSuccess(t), "__complete")
	}
	require.Contains(t, runBinary(t, "__complete", "scan", "--seg").requireSuccess(t), "--segment")
	require.Contains(t, runBinary(t, "__complete", "cluster", "set", "dead").requireSuccess(t), "dead-after")
}

// startDev runs `telwick dev` until it has printed its endpoints.
func startDev(t *testing.T, arguments ...string) (command *exec.Cmd, endpoints string) {
	t.Helper()
	command = exec.CommandContext(t.Context(), getBinary(), append([]string{"dev"}, arguments...)...)
	return command, startDevCommand(t, command)
}

func startDevCommand(t *testing.T, command *exec.Cmd) (endpoints string) {
	t.Helper()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	var stderr strings.Builder
	command.Stderr = &stderr
	require.NoError(t, command.Start())
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		t.Fatalf("dev ended with %v: %s", command.Wait(), &stderr)
	}
	return strings.TrimSpace(strings.TrimPrefix(line, "export TELWICK_ENDPOINTS="))
}

func isListening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestDevKeepsItsDataAndStopsItsNodes(t *testing.T) {
	t.Parallel()
	basePort, err := localcluster.FindFreeBasePort(3)
	require.NoError(t, err)
	arguments := []string{"--data-dir", t.TempDir(), "--base-port", fmt.Sprint(basePort)}
	dev, endpoints := startDev(t, arguments...)
	require.Equal(t, fmt.Sprintf("127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d", basePort, basePort+1, basePort+2), endpoints)
	runBinary(t, "put", "key", "value", "--endpoints", endpoints).requireSuccess(t)
	runBinary(t, append([]string{"dev"}, arguments...)...).requireFailure(t, 3, "already in use")
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
	require.False(t, slices.ContainsFunc(strings.Split(endpoints, ","), isListening))

	dev, _ = startDev(t, arguments...)
	require.Equal(t, "value", runBinary(t, "get", "key", "--endpoints", endpoints).requireSuccess(t))
	require.NoError(t, dev.Process.Signal(syscall.SIGKILL))
	require.Error(t, dev.Wait())
	waitUntil(t, "the nodes have ended with their parent", func() bool { return !slices.ContainsFunc(strings.Split(endpoints, ","), isListening) })
}

func TestDevRestartsEveryStoredNode(t *testing.T) {
	t.Parallel()
	const nodeCount = 4
	basePort, err := localcluster.FindFreeBasePort(nodeCount)
	require.NoError(t, err)
	arguments := []string{"--data-dir", t.TempDir(), "--base-port", fmt.Sprint(basePort)}
	dev, expectedEndpoints := startDev(t, append(arguments, "--nodes", fmt.Sprint(nodeCount))...)
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())

	dev, endpoints := startDev(t, arguments...)
	require.Equal(t, expectedEndpoints, endpoints)
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
	runBinary(t, slices.Concat([]string{"dev", "--nodes", "3"}, arguments)...).requireFailure(t, 2, "--data-dir holds 4 nodes")
}

func TestDevDeletesItsTemporaryDataOnSIGHUP(t *testing.T) {
	t.Parallel()
	// Under nohup, the child would otherwise inherit an ignored SIGHUP.
	_, stop := signal.NotifyContext(t.Context(), syscall.SIGHUP)
	defer stop()
	dev, directory := exec.CommandContext(t.Context(), getBinary(), "dev", "--base-port", "0"), t.TempDir()
	dev.Env = append(os.Environ(), "TMPDIR="+directory)
	startDevCommand(t, dev)
	require.NoError(t, dev.Process.Signal(syscall.SIGHUP))
	require.NoError(t, dev.Wait())
	remainingPaths, err := filepath.Glob(filepath.Join(directory, "telwick-dev-*"))
	require.NoError(t, err)
	require.Empty(t, remainingPaths)
}
