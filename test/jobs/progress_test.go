package jobs

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

func TestEveryJobShowsProgressWithinOneTag(t *testing.T) {
	t.Parallel()
	cluster, export, records := jobtest.StartCluster(t, 3, 2), t.TempDir(), jobtest.MakeSmallRecords(100, "value")
	for key, value := range jobtest.MakeSmallRecords(5000, "value") {
		records["{tag}"+key] = value
	}
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", export)
	for name, arguments := range map[string][]string{
		"export": {"export", "--output", t.TempDir()},
		"import": {"import", export, "--overwrite"},
		"copy":   {"copy", "--to", jobtest.StartCluster(t, 3, 1).GetEndpoints(), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")},
		"diff":   {"diff", export, cluster.GetURL()},
		"audit":  {"audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\n"+strings.Join(slices.Collect(maps.Keys(records)), "\n"))},
		"scan":   {"scan", "--prefix", "{tag}"},
		"count":  {"scan", "--count"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The job takes 50 s, of which it spends 49 at one hash.
			command := jobtest.StartCommand(t, cluster.NewCommand(t.Context(), append(arguments, "--job-name", name, "--max-rate", "100")...))
			defer command.Kill(t)
			previous, riseCount := 0.0, 0
			jobtest.WaitUntil(t, "the progress has risen three times", func() bool {
				progress := cluster.WaitForJob(t, name, 1).Progress
				if progress > previous+0.005 && progress < 0.9 {
					riseCount++
				}
				previous = progress
				return riseCount > 3
			})
		})
	}
}

func TestLagGrowsWhileACopyIsBehindOrStalled(t *testing.T) {
	t.Parallel()
	isSmall, isLarge := func(lag float64) bool { return lag < 1.5 }, func(lag float64) bool { return lag > 5 }
	for _, cause := range []string{"behind", "stalled"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			source, destination := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 1)
			command := jobtest.NewCopyJob(t, source, destination, "--follow", "--max-rate", "50").Start(t)
			assert.InDelta(t, 1, source.WaitForLag(t, "small", isSmall), 0)
			if cause == "stalled" {
				for _, node := range destination.Nodes() {
					require.NoError(t, node.Pause())
				}
			}
			records := source.PutPrefixedRecords(t, "key", 10_000)
			assert.Less(t, source.WaitForLag(t, "large", isLarge), 0.9)
			assert.Greater(t, source.ReadLagMetric(t), 4.0)

			for _, node := range destination.Nodes() {
				require.NoError(t, node.Resume())
			}
			source.Run(t, 0, "job", "set-rate", source.ListJobs(t)[0].ID, "0")
			source.WaitForLag(t, "small", isSmall)
			jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
			source.SetReadOnly(t)
			assert.Regexp(t, `follow: lag [45]\.\d\d s`, command.WaitForExit(t, 0).Stderr)
		})
	}
}

func TestLagOfAJobIsThatOfItsSlowestSegment(t *testing.T) {
	t.Parallel()
	source, destination := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 1)
	var commands []*jobtest.RunningCommand
	for index := range 2 {
		commands = append(commands, jobtest.NewCopyJob(t, source, destination, "--follow", "--job-id", "job", "--segment", fmt.Sprint(index, "/2")).Start(t))
	}
	source.WaitForLag(t, "small", func(lag float64) bool { return lag < 1.5 })
	require.NoError(t, commands[0].Process.Signal(syscall.SIGSTOP))
	source.WaitForLag(t, "above the lifetime of a report", func(lag float64) bool { return lag > 8 })
	require.NoError(t, commands[0].Process.Signal(syscall.SIGCONT))
	source.WaitForLag(t, "small", func(lag float64) bool { return lag < 1.5 })
	source.SetReadOnly(t)
	for _, command := range commands {
		command.WaitForExit(t, 0)
	}
}
