// Package jobtest holds the clusters, commands and faults that the tests of the jobs share.
package jobtest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/kvclient"
)

const Timeout = time.Minute

var binary string

// GetBinary returns the executable that Main built.
func GetBinary() string {
	localcluster.TrackSources()
	return binary
}

// minParallelTests keeps the package within the default timeout on two cores, since its tests mostly wait.
const minParallelTests = 5

// Main builds the binary, and runs the tests of a package.
func Main(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(max(minParallelTests, runtime.GOMAXPROCS(0)))); err != nil {
		log.Fatal(err)
	}
	directory, err := os.MkdirTemp("", "telwick-jobs")
	if err == nil {
		binary, err = localcluster.BuildBinary(directory)
	}
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	// Imports keep their checkpoints in the cache directory, on Linux and on macOS.
	for _, name := range []string{"XDG_CACHE_HOME", "HOME"} {
		os.Setenv(name, filepath.Join(directory, "home"))
	}
	blobtest.IsolateCredentials()
	m.Run()
}

// RecordMap maps keys to values.
type RecordMap map[string]string

// MakeStableRecords returns photo records, a tag that spans several pages, and unusual bytes.
func MakeStableRecords(count int) RecordMap {
	records := RecordMap{"binary/\xff\x00": "\xfe\n", "empty": "", "large": strings.Repeat("x", kvclient.MaxValueSize)}
	for i := 0; len(records) < count; i++ {
		key := photo.FormatKey(uint64(i))
		if i%4 == 0 {
			key = fmt.Sprintf("{u%d}/%s", i%3, key)
		}
		records[key] = string(photo.AppendValue(nil, uint64(i), 1))
	}
	return records
}

// AssertSameRecords names keys, where a comparison of the maps would print megabytes.
func AssertSameRecords(t *testing.T, expected, actual RecordMap) {
	t.Helper()
	var wrongKeys []string
	for key, value := range expected {
		if actualValue, isPresent := actual[key]; !isPresent || actualValue != value {
			wrongKeys = append(wrongKeys, key)
		}
	}
	assert.Empty(t, wrongKeys[:min(len(wrongKeys), 5)], "%d keys are missing or have another value", len(wrongKeys))
	assert.Equal(t, len(expected), len(actual), "record count")
}

func (r RecordMap) SelectPrefix(prefix string) RecordMap {
	selected := maps.Clone(r)
	maps.DeleteFunc(selected, func(key, _ string) bool { return !strings.HasPrefix(key, prefix) })
	return selected
}

type TestCluster struct {
	*localcluster.Cluster
	Client *kvclient.Client
}

func StartCluster(t testing.TB, nodeCount, partitionCount int) *TestCluster {
	return StartClusterWith(t, localcluster.Config{NodeCount: nodeCount, PartitionCount: partitionCount}, nil)
}

// StartClusterWith takes the network of the test's own client, or nil.
func StartClusterWith(t testing.TB, config localcluster.Config, network kvclient.Network) *TestCluster {
	config.Binary, config.Directory = cmp.Or(config.Binary, GetBinary()), t.TempDir()
	processes, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	connection, err := kvclient.New(kvclient.Config{Endpoints: processes.Endpoints(), Timeout: Timeout, Network: network})
	require.NoError(t, err)
	t.Cleanup(func() {
		connection.Close()
		assert.NoError(t, processes.Close())
		for _, node := range processes.Nodes() {
			if t.Failed() {
				t.Logf("log of %s:\n%s", node.Address, node.ReadLogTail())
			}
		}
	})
	return &TestCluster{processes, connection}
}

func (c *TestCluster) GetEndpoints() string { return strings.Join(c.Endpoints(), ",") }
func (c *TestCluster) GetURL() string       { return "telwick://" + c.GetEndpoints() }

func (c *TestCluster) PutRecords(t testing.TB, records RecordMap) {
	for keys := range slices.Chunk(slices.Collect(maps.Keys(records)), 2000) {
		var mutations []kvclient.Mutation
		for _, key := range keys {
			mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Value: []byte(records[key])})
		}
		_, err := c.Client.Batch(t.Context(), mutations)
		require.NoError(t, err)
	}
}

func (c *TestCluster) DeleteKeys(t *testing.T, keys ...string) {
	var mutations []kvclient.Mutation
	for _, key := range keys {
		mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Delete: true})
	}
	_, err := c.Client.Batch(t.Context(), mutations)
	require.NoError(t, err)
}

func (c *TestCluster) ReadRecords(t *testing.T) RecordMap {
	records := RecordMap{}
	for record, err := range c.Client.Scan(t.Context(), kvclient.ScanOptions{}) {
		require.NoError(t, err)
		records[string(record.Key)] = string(record.Value)
	}
	return records
}

type CommandResult struct{ Stdout, Stderr string }

// Run runs telwick against c, and requires expectedCode.
func (c *TestCluster) Run(t testing.TB, expectedCode int, arguments ...string) CommandResult {
	t.Helper()
	return StartCommand(t, c.NewCommand(t.Context(), arguments...)).WaitForExit(t, expectedCode)
}

type RunningCommand struct {
	*exec.Cmd
	stdout, Stderr bytes.Buffer
}

func StartCommand(t testing.TB, command *exec.Cmd) *RunningCommand {
	running := &RunningCommand{Cmd: command}
	command.Stdout, command.Stderr = &running.stdout, &running.Stderr
	require.NoError(t, command.Start())
	return running
}

// WaitForExit requires expectedCode, which is -1 for a signal.
func (c *RunningCommand) WaitForExit(t testing.TB, expectedCode int) CommandResult {
	t.Helper()
	_ = c.Wait() // The exit code tells the outcome.
	require.Equal(t, expectedCode, c.ProcessState.ExitCode(), "%v\nstdout: %.2000s\nstderr: %s", c.Args[1:], &c.stdout, &c.Stderr)
	return CommandResult{c.stdout.String(), c.Stderr.String()}
}

// outputLine is a line of an export, a diff or an audit, decoded without the product's reader.
type outputLine struct {
	Key, Value, Change, Finding string
	KeyBase64                   []byte `json:"key_base64"`
	ValueBase64                 []byte `json:"value_base64"`
}

// ParseLines maps each key to its value, change or finding, and requires that no key is repeated.
func ParseLines(t *testing.T, text string) RecordMap {
	records := RecordMap{}
	for text := range strings.Lines(text) {
		var line outputLine
		require.NoError(t, json.Unmarshal([]byte(text), &line))
		key := line.Key + string(line.KeyBase64)
		_, isRepeated := records[key]
		require.False(t, isRepeated, "key %q is repeated", key)
		records[key] = line.Value + string(line.ValueBase64) + line.Change + line.Finding
	}
	return records
}

func ReadMatchingFiles(t *testing.T, pattern string) string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	var text strings.Builder
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		text.Write(content)
	}
	return text.String()
}

func OpenExport(t testing.TB, location string) *archive.Export {
	export, err := archive.Open(t.Context(), location, Timeout)
	require.NoError(t, err)
	return export
}

// ReadExport returns the records in files, and requires that no key is repeated.
func ReadExport(t *testing.T, export *archive.Export, files []archive.File) RecordMap {
	records := RecordMap{}
	for _, file := range files {
		cursor := export.NewCursor(file.Interval)
		for row, err := cursor.Next(t.Context()); row != nil || err != nil; row, err = cursor.Next(t.Context()) {
			require.NoError(t, err)
			_, isRepeated := records[string(row.Key)]
			require.False(t, isRepeated, "key %q is repeated", row.Key)
			records[string(row.Key)] = string(row.Value)
		}
		cursor.Close()
	}
	return records
}

func WriteTemporaryFile(t testing.TB, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// StartUntil starts a job, and returns once hasProgress holds.
func (c *TestCluster) StartUntil(t testing.TB, hasProgress func() bool, arguments ...string) *RunningCommand {
	command := StartCommand(t, c.NewCommand(t.Context(), arguments...))
	WaitUntil(t, arguments[0]+" has made progress", hasProgress)
	return command
}

func (c *RunningCommand) Kill(t *testing.T) {
	require.NoError(t, c.Process.Kill())
	c.WaitForExit(t, -1)
}

func HasExportedRecords(t *testing.T, location string) bool {
	export, err := archive.Open(t.Context(), location, Timeout)
	return err == nil && archive.CountRecords(export.Files) > 0
}

func HasSavedProgress(t *testing.T, checkpointPath string) bool {
	checkpoint := ReadCheckpoint(t, checkpointPath)
	return checkpoint.RecordCount > 0 || checkpoint.GetProgress() > 0
}

func MakeSmallRecords(count int, value string) RecordMap {
	records := RecordMap{}
	for i := range count {
		records[fmt.Sprint("key", i)] = value
	}
	return records
}

func (r RecordMap) FormatLines() string {
	var lines []byte
	for key, value := range r {
		lines = jsonl.AppendRecord(lines, []byte(key), []byte(value), 0)
	}
	return string(lines)
}

func WaitUntil(t testing.TB, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !isTrue(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}
