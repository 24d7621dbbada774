package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestSegmentedScansWithOtherSelectionsAreOtherJobs(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(5000, "value"))
	selections := [][]string{{}, {"--keys-only"}, {"--contains", "v"}, {"--format", "arrow"}, {"--format", "arrow", "--fields", "owner"}}
	for _, selection := range selections {
		cluster.StartSegments(t, 2, append([]string{"scan", "--max-rate", "2"}, selection...)...)
	}
	testcluster.WaitUntil(t, "every process has reported", func() bool {
		processCount := 0
		for _, job := range cluster.ListJobs(t) {
			processCount += job.ProcessCount
		}
		return processCount == 2*len(selections)
	})
	require.Len(t, cluster.ListJobs(t), len(selections))
}
