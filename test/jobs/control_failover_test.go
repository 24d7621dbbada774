package jobs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/jobtest"
)

// A job reports to one node, so no other node knows it until its next report.
func TestJobIsControlledRightAfterItsNodeFails(t *testing.T) {
	t.Parallel()
	restart := func(node *localcluster.Node) error {
		require.NoError(t, node.Kill())
		return node.Start(t.Context())
	}
	failures := map[string]func(*localcluster.Node) error{"kill": (*localcluster.Node).Kill, "pause": (*localcluster.Node).Pause, "restart": restart}
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const processCount = 3
			cluster := jobtest.StartCluster(t, 5, 2)
			cluster.PutRecords(t, jobtest.MakeSmallRecords(10_000, "value"))
			arguments := []string{"export", "--output", t.TempDir(), "--job-name", "nightly", "--max-rate", "30", "--timeout", "5m"}
			commands := cluster.StartSegments(t, processCount, arguments...)
			job := cluster.WaitForJob(t, "nightly", processCount)
			failNodeOfJob := func() {
				metric := fmt.Sprintf(`telwick_job_processes{job_name="nightly",kind="export"} %d`, processCount)
				require.NoError(t, fail(cluster.FindNodeWithMetric(t, metric)))
			}

			failNodeOfJob()
			cluster.Run(t, 0, "job", "set-rate", job.ID, "60")
			jobs := cluster.ListJobs(t)
			require.Len(t, jobs, 1)
			assert.Equal(t, processCount, jobs[0].ProcessCount)
			assert.InDelta(t, 60, jobs[0].MaxRate, 0.01)

			failNodeOfJob()
			cluster.Run(t, 0, "job", "cancel", job.ID)
			for _, command := range commands {
				assert.Contains(t, command.WaitForExit(t, 3).Stderr, "job cancel")
			}
		})
	}
}

func TestJobIsListedRightAfterItsNodeFails(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(5000, "value"))
	jobtest.StartCommand(t, cluster.NewCommand(t.Context(), "scan", "--count", "--job-name", "nightly", "--max-rate", "5"))
	cluster.WaitForJob(t, "nightly", 1)
	require.NoError(t, cluster.FindNodeWithMetric(t, `job_name="nightly"`).Kill())
	assert.Len(t, cluster.ListJobs(t), 1)
}

func TestAbsentJobIsNotReportedAsAbsentWhileANodeMayHoldIt(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	// Without a quorum, no controller confirms that the nodes are down.
	for _, node := range cluster.Nodes()[1:] {
		require.NoError(t, node.Kill())
	}
	assert.Contains(t, cluster.Run(t, 3, "job", "cancel", "absent").Stderr, "may report to nodes 2, 3")
}
