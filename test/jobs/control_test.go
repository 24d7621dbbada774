package jobs

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/test/jobtest"
)

func TestEveryKindOfJobObeysCancelAndSetRate(t *testing.T) {
	t.Parallel()
	records, cluster, destination, export := jobtest.MakeSmallRecords(5000, "value"), jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 1), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", export)
	assert.JSONEq(t, "[]", cluster.Run(t, 0, "job", "list", "--json").Stdout)
	cluster.Run(t, 1, "job", "cancel", "absent")
	cluster.Run(t, 2, "job", "set-rate", "absent", "fast")
	cluster.Run(t, 2, "scan", "--job-name", "two\nlines")
	for name, arguments := range map[string][]string{
		"export":      {"export", "--output", t.TempDir()},
		"import":      {"import", export, "--overwrite"},
		"import-text": {"import", jobtest.WriteTemporaryFile(t, "records.jsonl", records.FormatLines())},
		"copy":        {"copy", "--to", destination.GetEndpoints(), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")},
		"diff":        {"diff", export, cluster.GetURL()},
		"audit":       {"audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\n"+strings.Join(slices.Collect(maps.Keys(records)), "\n"))},
		"scan":        {"scan"},
		"count":       {"scan", "--count"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// At this rate, a job would outlast the timeout of the test.
			arguments = append(arguments, "--job-name", name, "--max-rate", "5")
			command := jobtest.StartCommand(t, cluster.NewCommand(t.Context(), arguments...))
			job := cluster.WaitForJob(t, name, 1)
			assert.Equal(t, arguments[0], job.Kind)
			cluster.Run(t, 0, "job", "cancel", job.ID)
			cancelled := command.WaitForExit(t, 3)
			assert.Contains(t, cancelled.Stderr, "job cancel")
			if _, token, hasToken := strings.Cut(cancelled.Stderr, "--token "); hasToken {
				arguments = append(arguments, "--token", strings.TrimSpace(token))
			}

			command = jobtest.StartCommand(t, cluster.NewCommand(t.Context(), arguments...))
			cluster.Run(t, 0, "job", "set-rate", cluster.WaitForJob(t, name, 1).ID, "0")
			resumed := command.WaitForExit(t, 0)
			switch job.Kind {
			case "scan":
				if name == "scan" {
					jobtest.AssertSameRecords(t, records, jobtest.ParseLines(t, cancelled.Stdout+resumed.Stdout))
				}
			case "import":
				assert.Contains(t, resumed.Stdout, "after resuming")
			case "export":
				jobtest.AssertFinishedExport(t, arguments[2], records)
			case "copy":
				jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
			}
		})
	}
}

func TestSegmentsAreControlledTogetherAcrossRestarts(t *testing.T) {
	t.Parallel()
	const maxRate = 150
	records, cluster, location := jobtest.MakeSmallRecords(30_000, "value"), jobtest.StartCluster(t, 3, 2), t.TempDir()
	cluster.PutRecords(t, records)
	startTime := time.Now()
	commands := cluster.StartSegments(t, 3, "export", "--output", location, "--job-name", "nightly", "--max-rate", "30")
	job := cluster.WaitForJob(t, "nightly", 3)
	assert.Contains(t, cluster.Run(t, 0, "cluster", "status", "--json").Stdout, job.ID)
	assert.Contains(t, cluster.Run(t, 0, "job", "list").Stdout, "3/3")

	cluster.FindNodeWithMetric(t, `telwick_job_progress_ratio{job_name="nightly",kind="export"} `)
	cluster.FindNodeWithMetric(t, `telwick_job_records_per_second{job_name="nightly",kind="export"} `)
	registryNode := cluster.FindNodeWithMetric(t, `telwick_job_processes{job_name="nightly",kind="export"} 3`)
	require.NoError(t, registryNode.Kill())
	cluster.Run(t, 0, "job", "set-rate", cluster.WaitForJob(t, "nightly", 3).ID, fmt.Sprint(maxRate))
	require.NoError(t, registryNode.Start(t.Context()))
	for _, node := range cluster.Nodes() {
		require.NoError(t, node.Kill())
	}
	// One node has no quorum, and so no controller.
	require.NoError(t, cluster.Nodes()[0].Start(t.Context()))
	jobtest.WaitUntil(t, "the job is listed again", func() bool {
		jobs := cluster.ListJobs(t)
		return len(jobs) == 1 && jobs[0].ProcessCount == 3 && jobs[0].MaxRate == maxRate
	})
	commands[0].Kill(t)
	cluster.Run(t, 0, "job", "cancel", job.ID)
	for _, command := range commands[1:] {
		command.WaitForExit(t, 3)
	}
	assert.Empty(t, cluster.ListJobs(t))
	assert.Less(t, float64(archive.CountRecords(jobtest.OpenExport(t, location).Files)), maxRate*(time.Since(startTime).Seconds()+1))

	for _, node := range cluster.Nodes()[1:] {
		require.NoError(t, node.Start(t.Context()))
	}
	remainingCount := int64(len(records)) - archive.CountRecords(jobtest.OpenExport(t, location).Files)
	startTime = time.Now()
	cluster.RunSegments(t, 0, 3, "export", "--output", location, "--job-name", "nightly", "--max-rate", "10000")
	assert.Greater(t, time.Since(startTime).Seconds()+1, float64(remainingCount)/10000)
	jobtest.AssertFinishedExport(t, location, records)
}
