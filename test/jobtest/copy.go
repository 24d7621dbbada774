package jobtest

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// CopyJob is one checkpoint's command line.
type CopyJob struct {
	source, Destination *TestCluster
	CheckpointPath      string
	arguments           []string
}

func NewCopyJob(t *testing.T, source, destination *TestCluster, flags ...string) *CopyJob {
	path := filepath.Join(t.TempDir(), "checkpoint")
	return &CopyJob{source, destination, path, append([]string{"copy", "--to", destination.GetEndpoints(), "--checkpoint", path, "--timeout", "2m"}, flags...)}
}

func (j *CopyJob) Start(t *testing.T, flags ...string) *RunningCommand {
	return StartCommand(t, j.source.NewCommand(t.Context(), slices.Concat(j.arguments, flags)...))
}

func (j *CopyJob) Run(t *testing.T, expectedCode int, flags ...string) CommandResult {
	t.Helper()
	return j.Start(t, flags...).WaitForExit(t, expectedCode)
}

// StartSlowPass returns once the pass has saved progress.
func (j *CopyJob) StartSlowPass(t *testing.T) *RunningCommand {
	command := j.Start(t, "--max-rate", "100")
	WaitUntil(t, "the copy has saved progress", func() bool { return HasSavedProgress(t, j.CheckpointPath) })
	return command
}

// WaitUntilCurrent returns once the destination has every earlier write, and the checkpoint says so.
func (j *CopyJob) WaitUntilCurrent(t *testing.T) {
	for range 2 {
		MeasureLag(t, j.source, j.Destination, Timeout)
	}
	for range 2 {
		saved := j.ReadCheckpoint(t)
		WaitUntil(t, "the copy has saved its checkpoint", func() bool { return j.ReadCheckpoint(t) != saved })
	}
}

func (j *CopyJob) ReadCheckpoint(t *testing.T) string { return ReadMatchingFiles(t, j.CheckpointPath) }

func (c *TestCluster) SetReadOnly(t *testing.T) {
	c.Run(t, 0, "cluster", "set", "read-only", "on", "--timeout", "1m")
}

// MeasureLag returns the time from the acknowledgement of a write until destination has it.
func MeasureLag(t testing.TB, source, destination *TestCluster, timeout time.Duration) time.Duration {
	key := fmt.Append(nil, "marker/", rand.Uint64())
	source.PutRecords(t, RecordMap{string(key): ""})
	defer func() { assert.NoError(t, source.Client.Delete(t.Context(), key)) }()
	for startTime := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if _, err := destination.Client.Get(t.Context(), key); err == nil {
			return time.Since(startTime)
		}
		require.Less(t, time.Since(startTime), timeout, "the destination lacks a write")
	}
}

var lagMetric = regexp.MustCompile(`(?m)^telwick_job_lag_seconds\{job_name="",kind="copy"\} (\S+)$`)

func (c *TestCluster) ReadLagMetric(t *testing.T) (lag float64) {
	for _, node := range c.Nodes() {
		response, err := http.Get(node.GetURL("/metrics"))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		response.Body.Close()
		if match := lagMetric.FindSubmatch(body); match != nil {
			lag, err = strconv.ParseFloat(string(match[1]), 64)
			require.NoError(t, err)
		}
	}
	return lag
}

// WaitForLag returns the progress of the only job, once it has a lag for which isExpected is true.
func (c *TestCluster) WaitForLag(t *testing.T, description string, isExpected func(float64) bool) (progress float64) {
	t.Helper()
	WaitUntil(t, "the lag is "+description, func() bool {
		jobs := c.ListJobs(t)
		if len(jobs) != 1 || jobs[0].LagSeconds == nil {
			return false
		}
		progress = jobs[0].Progress
		return isExpected(*jobs[0].LagSeconds)
	})
	return progress
}

// LockInterval returns a writer whose writes have the generation of the new lock.
func (c *TestCluster) LockInterval(t *testing.T, interval position.Interval, generation uint64) kvclient.Writer {
	holder, err := kvclient.New(kvclient.Config{Endpoints: c.Endpoints(), Timeout: Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { holder.Close() })
	locks, _, err := holder.FetchLocks(t.Context(), interval)
	require.NoError(t, err)
	next := &pb.WriteLock{State: pb.LockState_LOCK_STATE_HELD, Generation: generation, JobName: "nightly"}
	require.NoError(t, holder.ReplaceLocks(t.Context(), locks, func(*pb.WriteLock) *pb.WriteLock { return next }))
	return kvclient.Writer{Client: holder, LockGeneration: generation}
}

// WriteAccess is what the status and the metrics say about refused writes.
type WriteAccess struct {
	ReadOnly, LockedBy                   string
	ReadOnlyPartitions, LockedPartitions float64
}

func (c *TestCluster) WaitForWriteAccess(t *testing.T, expected WriteAccess) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var status map[string]json.RawMessage
		require.NoError(collect, json.Unmarshal([]byte(c.Run(t, 0, "cluster", "status", "--json").Stdout), &status))
		actual := WriteAccess{ReadOnly: string(status["read_only"]), LockedBy: string(status["locked_by"])}
		for _, node := range c.Nodes() {
			metrics, err := testcluster.ReadMetrics(node)
			require.NoError(collect, err)
			actual.ReadOnlyPartitions += metrics["telwick_partitions_read_only"]
			actual.LockedPartitions += metrics["telwick_partitions_locked"]
		}
		assert.Equal(collect, expected, actual)
	}, Timeout, 100*time.Millisecond)
}

// ProxyWindow is the bytes in flight on one connection, as under Linux's default TCP buffer limit.
const (
	ProxyWindow    = 4 << 20
	ProxyChunkSize = 64 << 10
)
