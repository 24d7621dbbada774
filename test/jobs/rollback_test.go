package jobs

import (
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

// suspendedJobs holds one job of each kind, stopped after its first progress. A copy to the cluster would lock the others out.
type suspendedJobs struct {
	// writers can repeat their writes, and others cannot.
	writers, others []*jobtest.RunningCommand
	// written holds the records of writers.
	written jobtest.RecordMap
	release chan struct{}
}

// blockingStream is an input or output that signals its first use, and then waits for release.
type blockingStream struct {
	isUsed  atomic.Bool
	release <-chan struct{}
}

func (s *blockingStream) Write(data []byte) (int, error) {
	s.isUsed.Store(true)
	<-s.release
	return len(data), nil
}

func (s *blockingStream) Read([]byte) (int, error) {
	<-s.release
	return 0, io.EOF
}

// makePrefixedRecords returns enough records to keep a job at 200 a second busy for 5 s.
func makePrefixedRecords(prefix string) jobtest.RecordMap {
	records := jobtest.RecordMap{}
	for key, value := range jobtest.MakeSmallRecords(1000, strings.Repeat("v", 100)) {
		records[prefix+key] = value
	}
	return records
}

func suspendJobs(t *testing.T, cluster *jobtest.TestCluster) *suspendedJobs {
	jobs := &suspendedJobs{written: jobtest.RecordMap{}, release: make(chan struct{})}
	suspend := func(hasProgress func(*testing.T, string) bool, arguments ...string) *jobtest.RunningCommand {
		path := filepath.Join(t.TempDir(), "progress")
		command := cluster.StartUntil(t, func() bool { return hasProgress(t, path) }, append(arguments, path, "--max-rate", "200", "--timeout", "5m")...)
		require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
		return command
	}
	destination, emptyExport, export := jobtest.StartCluster(t, 3, 1), t.TempDir(), t.TempDir()
	destination.Run(t, 0, "export", "--output", emptyExport, "--allow-empty")
	exported, lines := makePrefixedRecords("written/export/"), makePrefixedRecords("written/text/")
	for _, records := range []jobtest.RecordMap{exported, lines} {
		maps.Copy(jobs.written, records)
	}
	destination.PutRecords(t, exported)
	destination.Run(t, 0, "export", "--output", export)
	jobs.writers = []*jobtest.RunningCommand{
		suspend(jobtest.HasSavedProgress, "import", export, "--prefix", "written/export/", "--checkpoint"),
		suspend(jobtest.HasSavedProgress, "import", jobtest.WriteTemporaryFile(t, "records.jsonl", lines.FormatLines()), "--checkpoint"),
	}
	jobs.others = []*jobtest.RunningCommand{
		suspend(jobtest.HasExportedRecords, "export", "--output"),
		suspend(jobtest.HasSavedProgress, "copy", "--to", destination.GetEndpoints(), "--overwrite", "--checkpoint"),
	}
	jobs.startStreamingJobs(t, cluster, emptyExport)
	return jobs
}

// startStreamingJobs starts the jobs that have no checkpoint, and blocks their standard streams.
func (j *suspendedJobs) startStreamingJobs(t *testing.T, cluster *jobtest.TestCluster, emptyExport string) {
	start := func(stdin io.Reader, stdout io.Writer, arguments ...string) {
		command := &jobtest.RunningCommand{Cmd: cluster.NewCommand(t.Context(), append(arguments, "--timeout", "5m")...)}
		command.Stdin, command.Stdout, command.Cmd.Stderr = stdin, stdout, &command.Stderr
		require.NoError(t, command.Start())
		j.others = append(j.others, command)
	}
	absentKeys := slices.Collect(maps.Keys(makePrefixedRecords(strings.Repeat("absent", 100))))
	holds := jobtest.WriteTemporaryFile(t, "holds.csv", "key\n"+strings.Join(absentKeys, "\n"))
	for _, arguments := range [][]string{{"scan"}, {"diff", emptyExport, cluster.GetURL()}, {"audit", "--holds", holds}} {
		stdout := &blockingStream{release: j.release}
		start(nil, stdout, arguments...)
		jobtest.WaitUntil(t, arguments[0]+" has written output", stdout.isUsed.Load)
	}
	start(io.MultiReader(strings.NewReader(makePrefixedRecords("{pipe}").FormatLines()), &blockingStream{release: j.release}),
		nil, "import", "-", "--max-rate", "2000")
	jobtest.WaitUntil(t, "the import has written a record", func() bool { return cluster.Run(t, 0, "scan", "--prefix", "{pipe}", "--limit", "1").Stdout != "" })
}

func (j *suspendedJobs) resume(t *testing.T) {
	for _, command := range slices.Concat(j.writers, j.others) {
		require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	}
	close(j.release)
}

// startClusterWithLargeRecords returns a cluster whose keys and values exceed the output buffers of any job.
func startClusterWithLargeRecords(t *testing.T, nodeCount int) *jobtest.TestCluster {
	cluster, records := jobtest.StartCluster(t, nodeCount, 1), makePrefixedRecords(strings.Repeat("long", 100))
	for keys := range slices.Chunk(slices.Collect(maps.Keys(records)), 100) {
		chunk := jobtest.RecordMap{}
		for _, key := range keys {
			chunk[key] = strings.Repeat("v", 40<<10)
		}
		cluster.PutRecords(t, chunk)
	}
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	return cluster
}

func TestJobsThatSpanARecoveryRepeatTheIntervalOrFail(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithLargeRecords(t, 5)
	var jobs *suspendedJobs
	cluster.LoseWrites(t, func() { jobs = suspendJobs(t, cluster) })
	jobs.resume(t)

	for _, command := range jobs.writers {
		assert.Contains(t, command.WaitForExit(t, 0).Stderr, "repeating the interval")
	}
	jobtest.AssertSameRecords(t, jobs.written, cluster.ReadRecords(t).SelectPrefix("written/"))
	for _, command := range jobs.others {
		assert.Contains(t, command.WaitForExit(t, 3).Stderr, archive.FormatInterval(position.All())+": it was recovered")
	}
	for _, resumable := range jobs.others[:2] {
		assert.Contains(t, cluster.Run(t, 3, resumable.Args[1:]...).Stderr, "it was recovered")
	}
	cluster.Run(t, 0, "export", "--output", t.TempDir())
}

func TestJobsThatSpanARestoreOfEveryDiskFail(t *testing.T) {
	t.Parallel()
	for name, laterWriteCount := range map[string]int{"lower versions": 0, "versions used again": 20_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithLargeRecords(t, 3)
			cluster.SnapshotDisks(t)
			// The writes of one job must not raise the restored counter past what another has seen.
			cluster.PutRecords(t, jobtest.MakeSmallRecords(5000, ""))
			jobs := suspendJobs(t, cluster)
			cluster.RestoreDisks(t)
			cluster.PutRecords(t, jobtest.MakeSmallRecords(laterWriteCount, ""))
			jobs.resume(t)

			for _, command := range slices.Concat(jobs.writers, jobs.others) {
				assert.Contains(t, command.WaitForExit(t, 3).Stderr, "versions went back")
			}
			for _, command := range jobs.writers {
				cluster.Run(t, 0, append(command.Args[1:], "--max-rate", "0")...)
			}
			jobtest.AssertSameRecords(t, jobs.written, cluster.ReadRecords(t).SelectPrefix("written/"))
			for _, resumable := range jobs.others[:2] {
				assert.Contains(t, cluster.Run(t, 3, resumable.Args[1:]...).Stderr, "versions went back")
			}
		})
	}
}
