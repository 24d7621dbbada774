package jobtest

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/jobregistry"
	"github.com/telwick/telwick/internal/kvclient"
)

type StoredCheckpoint struct {
	Scan        *kvclient.Checkpoint
	RecordCount int `json:"record_count"`
}

// ReadCheckpoint returns the zero value if the file does not exist yet.
func ReadCheckpoint(t *testing.T, path string) (checkpoint StoredCheckpoint) {
	if content, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, json.Unmarshal(content, &checkpoint))
	}
	return checkpoint
}

func (c StoredCheckpoint) GetProgress() float64 {
	if c.Scan == nil {
		return 0
	}
	return c.Scan.Progress()
}

// Interrupt ends the task follow.
func (c *RunningCommand) Interrupt(t *testing.T) {
	require.NoError(t, c.Process.Signal(syscall.SIGTERM))
	c.WaitForExit(t, 3)
}

// StartSegments starts count processes, and replaces SEGMENT in arguments with the index of each.
// An import or a copy without --job-id gets a new one.
func (c *TestCluster) StartSegments(t testing.TB, count int, arguments ...string) (commands []*RunningCommand) {
	if (arguments[0] == "import" || arguments[0] == "copy") && !slices.Contains(arguments, "--job-id") {
		arguments = slices.Concat(arguments, []string{"--job-id", rand.Text()})
	}
	for index := range count {
		own := []string{}
		for _, argument := range arguments {
			own = append(own, strings.ReplaceAll(argument, "SEGMENT", fmt.Sprint(index)))
		}
		commands = append(commands, StartCommand(t, c.NewCommand(t.Context(), append(own, "--segment", fmt.Sprintf("%d/%d", index, count))...)))
	}
	return commands
}

// RunSegments requires that expectedCode is the highest exit code, and returns the concatenated output.
func (c *TestCluster) RunSegments(t *testing.T, expectedCode, count int, arguments ...string) (result CommandResult) {
	t.Helper()
	var codes []int
	for _, command := range c.StartSegments(t, count, arguments...) {
		_ = command.Wait() // The exit code tells the outcome.
		codes = append(codes, command.ProcessState.ExitCode())
		result = CommandResult{result.Stdout + command.stdout.String(), result.Stderr + command.Stderr.String()}
	}
	require.Equal(t, expectedCode, slices.Max(codes), "%v: %s", arguments, result.Stderr)
	return result
}

func AssertFinishedExport(t *testing.T, location string, records RecordMap) {
	t.Helper()
	export := OpenExport(t, location)
	require.NoError(t, export.CheckComplete())
	assert.True(t, export.IsConsistent)
	listing, err := export.Store.List(t.Context())
	require.NoError(t, err)
	assert.Len(t, listing, len(export.Files)+len(export.ListUpdateFiles())+2, "the manifest and its copy")
	AssertSameRecords(t, records, ReadExport(t, export, export.Files))
}

// CheckImport requires that importing path without flags changes nothing and prints refusal, unless that
// is empty, and that the import with flags stores expected. It leaves c empty.
func (c *TestCluster) CheckImport(t *testing.T, path, keyFlags, refusal, flags string, expected RecordMap) {
	t.Helper()
	arguments := append([]string{"import", path}, strings.Fields(keyFlags)...)
	if refusal != "" {
		assert.Regexp(t, refusal, c.Run(t, 2, arguments...).Stderr)
		assert.Empty(t, c.ReadRecords(t))
	}
	if expected != nil {
		c.Run(t, 0, append(arguments, strings.Fields(flags)...)...)
		actual := c.ReadRecords(t)
		assert.Equal(t, expected, actual)
		c.DeleteKeys(t, slices.Collect(maps.Keys(actual))...)
	}
}

// ExportRecords returns an export of records, and leaves them in c.
func (c *TestCluster) ExportRecords(t testing.TB, records RecordMap, arguments ...string) (location string) {
	c.PutRecords(t, records)
	location = t.TempDir()
	c.Run(t, 0, append([]string{"export", "--output", location}, arguments...)...)
	return location
}

func MergeRecords(parts ...RecordMap) RecordMap {
	merged := RecordMap{}
	for _, part := range parts {
		maps.Copy(merged, part)
	}
	return merged
}

func (c *TestCluster) ListJobs(t *testing.T) (jobs []jobregistry.Job) {
	require.NoError(t, json.Unmarshal([]byte(c.Run(t, 0, "job", "list", "--json").Stdout), &jobs))
	return jobs
}

// WaitForJob returns the job called name once it advances with processCount processes.
func (c *TestCluster) WaitForJob(t *testing.T, name string, processCount int) (found jobregistry.Job) {
	t.Helper()
	WaitUntil(t, "the job "+name+" is listed", func() bool {
		time.Sleep(100 * time.Millisecond)
		return slices.ContainsFunc(c.ListJobs(t), func(job jobregistry.Job) bool {
			found = job
			return job.Name == name && job.ProcessCount == processCount && job.Progress > 0 && job.RecordsPerSecond > 0
		})
	})
	return found
}

func (c *TestCluster) FindNodeWithMetric(t *testing.T, line string) (found *localcluster.Node) {
	WaitUntil(t, "a node has the metric "+line, func() bool {
		return slices.ContainsFunc(c.Nodes(), func(node *localcluster.Node) bool {
			response, err := (&http.Client{Timeout: time.Second}).Get("http://" + node.HTTPAddress + "/metrics")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body) // The next round reads it again.
			found = node
			return strings.Contains(string(body), line)
		})
	})
	return found
}
