package operations

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// startUnreliableProxy returns the URL of a proxy to node that answers its second request with 503.
// It closes the connection of the first request of curl without a reply.
// Its first list of histories has firstListFields in place of the node's.
func startUnreliableProxy(t *testing.T, node *localcluster.Node, firstListFields map[string]any) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.HTTPAddress})
	var listCount atomic.Int32
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != "/v1/histories" || response.StatusCode != http.StatusOK || listCount.Add(1) > 1 {
			return nil
		}
		var list map[string]any
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&list), response.Body.Close()); err != nil {
			return err
		}
		maps.Copy(list, firstListFields)
		body, err := json.Marshal(list)
		response.Body = io.NopCloser(bytes.NewReader(body))
		response.Header.Del("Content-Length")
		return err
	}
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		requestNumber := requestCount.Add(1)
		if requestNumber == 1 && strings.HasPrefix(request.UserAgent(), "curl/") {
			panic(http.ErrAbortHandler)
		}
		if requestNumber == 2 {
			http.Error(response, `{"error": {"code": "unavailable", "message": "injected", "retryable": true}}`, http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestExamplesResumeAfterAKill(t *testing.T) {
	t.Parallel()
	for name, tools := range map[string][]string{"go": {"go"}, "python/scan.py": {"python3"}, "curl/scan.sh": {"curl", "jq", "flock", "truncate"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.RequireTools(t, tools...)
			program := filepath.Join(repository, "examples", name)
			getAddress := func(node *localcluster.Node) string {
				return startUnreliableProxy(t, node, map[string]any{"histories": []any{}, "is_partial": true}) // As during an outage.
			}
			if name == "go" {
				source := program
				program = filepath.Join(t.TempDir(), "scan")
				runCommand(t, exec.Command("go", "build", "-buildvcs=false", "-o", program, source))
				getAddress = func(node *localcluster.Node) string { return node.Address }
			}
			checkExample(t, program, getAddress)
			checkOverlappingRuns(t, program, getAddress)
			checkRerunWithoutACluster(t, program)
			checkLossBetweenRuns(t, program, getAddress, 1)
			checkLossBetweenRuns(t, program, getAddress, 2)
		})
	}
}

func interruptExample(t *testing.T, program, address, outputPath string) {
	interrupted := exec.CommandContext(t.Context(), program, address, outputPath, "1")
	interrupted.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, interrupted.Start())
	testcluster.WaitUntil(t, "the example has written some pages", func() bool {
		output, _ := os.ReadFile(outputPath)
		return strings.Count(string(output), "\n") >= 3
	})
	require.NoError(t, syscall.Kill(-interrupted.Process.Pid, syscall.SIGKILL))
	require.Error(t, interrupted.Wait())
}

func checkExample(t *testing.T, program string, getAddress func(*localcluster.Node) string) {
	// Nearly all keys share a tag, so most partitions yield an empty page.
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 12})
	expectedKeys := testcluster.SortKeys(testcluster.MakeKeys("{tag}\xff", 5000), testcluster.MakeKeys("key", 4))
	cluster.PutKeys(t, expectedKeys, func(int) []byte { return []byte("value") })
	outputPath := filepath.Join(t.TempDir(), "records.jsonl")

	interruptExample(t, program, getAddress(cluster.Nodes()[0]), outputPath)
	partial, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(outputPath, append(partial, `{"key": "torn`...), 0o600))
	cluster.DeleteKeys(t, expectedKeys[:1]) // An example that started over would lack this key.

	other := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})
	output, err := exec.CommandContext(t.Context(), program, getAddress(other.Nodes()[0]), outputPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "another cluster")

	runCommand(t, exec.CommandContext(t.Context(), program, getAddress(cluster.Nodes()[1]), outputPath))
	require.Equal(t, expectedKeys, readOutputKeys(t, outputPath))
	require.NoFileExists(t, outputPath+".checkpoint")

	_, _, err = other.RunCommand(t.Context(), nil, "import", outputPath)
	require.NoError(t, err)
	other.DeleteKeys(t, expectedKeys[:1])
	_, _, err = other.RunCommand(t.Context(), nil, "diff", "telwick://"+cluster.Endpoints()[0], "telwick://"+other.Endpoints()[0])
	require.NoError(t, err)
}

// checkOverlappingRuns starts the second run while the first still writes, as after a kill that reaches only a parent process.
func checkOverlappingRuns(t *testing.T, program string, getAddress func(*localcluster.Node) string) {
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})
	expectedKeys, outputPath := testcluster.MakeKeys("key", 60), filepath.Join(t.TempDir(), "records.jsonl")
	cluster.PutKeys(t, expectedKeys, func(int) []byte { return []byte("value") })

	first := exec.CommandContext(t.Context(), program, getAddress(cluster.Nodes()[0]), outputPath, "1")
	require.NoError(t, first.Start())
	testcluster.WaitUntil(t, "the example has written a page", func() bool {
		info, err := os.Stat(outputPath)
		return err == nil && info.Size() > 0
	})
	runCommand(t, exec.CommandContext(t.Context(), program, getAddress(cluster.Nodes()[0]), outputPath, "3"))
	require.NoError(t, first.Wait())
	require.Equal(t, expectedKeys, readOutputKeys(t, outputPath))
}

// checkLossBetweenRuns resumes one scan after a restore of every disk, which loses writes of the last
// partition only. With one partition, it resumes another after a recovery.
func checkLossBetweenRuns(t *testing.T, program string, getAddress func(*localcluster.Node) string, partitionCount int) {
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 5, PartitionCount: partitionCount})
	runTelwick := func(arguments ...string) {
		_, stderr, err := cluster.RunCommand(t.Context(), nil, arguments...)
		require.NoError(t, err, stderr)
	}
	runTelwick("cluster", "set", "balancer", "off")
	putKeys := func(keys []string) {
		cluster.PutKeys(t, keys, func(int) []byte { return []byte("value") })
	}
	changeDisks := func(change func(directory, snapshot string) error) {
		for _, node := range cluster.Nodes() {
			require.NoError(t, node.Kill())
		}
		for _, node := range cluster.Nodes() {
			require.NoError(t, change(node.DataDirectory, node.DataDirectory+".snapshot"))
			require.NoError(t, node.Start(t.Context()))
		}
	}
	requireFailedResume := func(node *localcluster.Node, loseWrites func()) {
		outputPath := filepath.Join(t.TempDir(), "records.jsonl")
		interruptExample(t, program, getAddress(node), outputPath)
		loseWrites()
		output, err := exec.CommandContext(t.Context(), program, getAddress(node), outputPath).CombinedOutput()
		assert.Error(t, err)
		assert.Contains(t, string(output), "lost writes")
	}

	putKeys(testcluster.MakeKeys("kept", 5000))
	changeDisks(func(directory, snapshot string) error { return os.CopyFS(snapshot, os.DirFS(directory)) })
	lastPartition := position.Segment(uint64(partitionCount-1), uint64(partitionCount))
	putKeys(slices.DeleteFunc(testcluster.MakeKeys("lost", 5000), func(key string) bool { return !lastPartition.Contains(position.OfKey([]byte(key))) }))
	requireFailedResume(cluster.Nodes()[0], func() {
		changeDisks(func(directory, snapshot string) error {
			return errors.Join(os.RemoveAll(directory), os.Rename(snapshot, directory))
		})
	})
	if partitionCount > 1 {
		return
	}

	nodes, partition := cluster.MapNodes(t), cluster.LocatePartition(t, "key")
	survivor, lostIDs := nodes[partition.Replicas[0]], partition.Replicas[1:]
	requireFailedResume(survivor, func() {
		for _, nodeID := range lostIDs {
			require.NoError(t, nodes[nodeID].Kill())
		}
		runTelwick("cluster", "recover", "--yes")
	})
	// A recovery that precedes a scan does not fail it.
	runCommand(t, exec.CommandContext(t.Context(), program, getAddress(survivor), filepath.Join(t.TempDir(), "records.jsonl")))
	if strings.HasPrefix(getAddress(survivor), "http:") {
		// A recovery between the first list of histories and the first page does.
		address := startUnreliableProxy(t, survivor, map[string]any{"recoveries": []any{}, "is_partial": true})
		output, err := exec.CommandContext(t.Context(), program, address, filepath.Join(t.TempDir(), "records.jsonl")).CombinedOutput()
		assert.Error(t, err)
		assert.Contains(t, string(output), "a recovery may have lost writes")
	}
}

func readOutputKeys(t *testing.T, outputPath string) (keys []string) {
	output, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		var record struct {
			Key   []byte `json:"key_base64"`
			Value []byte `json:"value_base64"`
		}
		require.NoError(t, json.Unmarshal([]byte(line), &record), line)
		require.Equal(t, "value", string(record.Value))
		keys = append(keys, string(record.Key))
	}
	return keys
}

// checkRerunWithoutACluster starts a new scan into the output of a finished one, at an address that never answers.
func checkRerunWithoutACluster(t *testing.T, program string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, outputPath := listener.Addr().String(), filepath.Join(t.TempDir(), "records.jsonl")
	if filepath.Ext(program) != "" {
		address = "http://" + address
	}
	require.NoError(t, os.WriteFile(outputPath, []byte("finished\n"), 0o600))
	rerun := exec.CommandContext(t.Context(), program, address, outputPath)
	rerun.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, rerun.Start())
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, syscall.Kill(-rerun.Process.Pid, syscall.SIGKILL))
	require.Error(t, rerun.Wait())
	content, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.Equal(t, "finished\n", string(content))
}
