package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSinglePassEndsEachJobAndRecordsItsTime(t *testing.T) {
	const keyCount, jobCount, pagesPerPass, stagger = 100, 2, 4, 200 * time.Millisecond
	ctx, store := t.Context(), newMemoryStore(defects{})
	writer, scanner := startWorker(t, store), startWorker(t, store)
	parameters := Parameters{KeyCount: keyCount, JobCount: jobCount, Stagger: stagger, SinglePass: true}
	for _, worker := range []*Remote{writer, scanner} {
		require.NoError(t, worker.Configure(ctx, Assignment{parameters, worker == writer, 0, []string{writer.Address}, 1}))
	}
	require.NoError(t, writer.LoadShard(ctx))
	require.NoError(t, scanner.StartPhase(ctx))
	waitForCounters(t, scanner, func(counters Counters) bool { return counters.FinishedJobs == jobCount })
	result, err := scanner.StopPhase(ctx)
	require.NoError(t, err)

	assert.Empty(t, result.Findings.Examples)
	assert.EqualValues(t, jobCount, result.PassDuration.Count())
	assert.EqualValues(t, jobCount*pagesPerPass, result.PageLatency.Count())
	assert.Positive(t, result.JobTimes[0])
	assert.Greater(t, result.JobTimes[1], stagger/jobCount)
}
