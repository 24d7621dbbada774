package jobregistry

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestReportsAndMetricsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := New()
		addReport := func(id int, progress float64) error {
			_, err := registry.addReport(&pb.JobReport{JobId: fmt.Sprint(id), Name: fmt.Sprint(id), Kind: "scan",
				ProcessId: uint64(id), SegmentCount: 1, Progress: progress})
			return err
		}
		require.Error(t, addReport(0, math.NaN()))
		for id := range maxProcessCount {
			require.NoError(t, addReport(id, 0))
		}
		require.Error(t, addReport(maxProcessCount, 0))
		assert.Len(t, registry.SummarizeByName(), maxMetricJobCount)

		time.Sleep(ReportLifetime + time.Millisecond)
		require.NoError(t, addReport(maxProcessCount, 0))
		assert.Len(t, registry.listReports(), 1)
	})
}

func TestLateReportDoesNotReviveAFinishedJob(t *testing.T) {
	registry, running := New(), &pb.JobReport{JobId: "a", Kind: "export", ProcessId: 1, SegmentCount: 1}
	finished := &pb.JobReport{JobId: "a", Kind: "export", ProcessId: 1, SegmentCount: 1, State: pb.JobState_JOB_STATE_FINISHED, AgeMs: 10}
	assert.Empty(t, Summarize([]*pb.JobReport{running, finished}), "on two nodes")
	for _, report := range []*pb.JobReport{finished, running} {
		_, err := registry.addReport(report)
		require.NoError(t, err)
	}
	assert.Empty(t, Summarize(registry.listReports()), "on one node")
}

func TestFinishedProcessDoesNotHideItsSuccessor(t *testing.T) {
	for name, finishedLag := range map[string]*float64{"after a pass": nil, "after a cut-over": new(0.0)} {
		jobs := Summarize([]*pb.JobReport{
			{JobId: "a", ProcessId: 1, SegmentCount: 1, Progress: 1, LagSeconds: finishedLag, State: pb.JobState_JOB_STATE_FINISHED, AgeMs: 2000},
			{JobId: "a", ProcessId: 2, SegmentCount: 1, Progress: 0.5, LagSeconds: new(15.0)},
		})
		assert.Equal(t, []Job{{ID: "a", Progress: 0.5, ProcessCount: 1, SegmentCount: 1, LagSeconds: new(15.0)}}, jobs, name)
	}
}

func TestFinishedProcessDoesNotStandInForAKilledSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := New()
		addReport := func(report *pb.JobReport) {
			report.JobId, report.Kind, report.SegmentCount = "a", "copy", 2
			_, err := registry.addReport(report)
			require.NoError(t, err)
			time.Sleep(ReportInterval)
		}
		addReport(&pb.JobReport{ProcessId: 1, Progress: 1, LagSeconds: new(0.0), State: pb.JobState_JOB_STATE_FINISHED})
		addReport(&pb.JobReport{ProcessId: 2}) // It is killed in its first pass.
		for range 2 * ReportLifetime / ReportInterval {
			addReport(&pb.JobReport{ProcessId: 3, SegmentIndex: 1, Progress: 1, LagSeconds: new(0.0)})
		}
		assert.Equal(t, []Job{{ID: "a", Kind: "copy", Progress: 0.5, ProcessCount: 1, SegmentCount: 2}}, Summarize(registry.listReports()))
	})
}

func TestLagOfAFinishedSegmentGrowsWhileAnotherFollows(t *testing.T) {
	jobs := Summarize([]*pb.JobReport{
		{JobId: "a", ProcessId: 1, SegmentCount: 2, LagSeconds: new(0.5), State: pb.JobState_JOB_STATE_FINISHED, AgeMs: 20000},
		{JobId: "a", ProcessId: 2, SegmentCount: 2, SegmentIndex: 1, LagSeconds: new(0.25)},
	})
	require.Len(t, jobs, 1)
	assert.Equal(t, new(20.5), jobs[0].LagSeconds)
}

func TestSummaryCountsEachProcessOnce(t *testing.T) {
	jobs := Summarize([]*pb.JobReport{
		{JobId: "a", ProcessId: 1, SegmentCount: 4, Progress: 0.1, RecordsPerSecond: 7, AgeMs: 3000},
		{JobId: "a", ProcessId: 1, SegmentCount: 4, Progress: 0.5, RecordsPerSecond: 10},
		{JobId: "a", ProcessId: 2, SegmentCount: 4, SegmentIndex: 1, Progress: 1, RecordsPerSecond: 5, State: pb.JobState_JOB_STATE_FINISHED},
		{JobId: "b", ProcessId: 3, SegmentCount: 1, AgeMs: 1000},
		{JobId: "b", ProcessId: 3, SegmentCount: 1, State: pb.JobState_JOB_STATE_STOPPED},
	})
	assert.Equal(t, []Job{{ID: "a", Progress: 0.375, RecordsPerSecond: 10, ProcessCount: 1, SegmentCount: 4}}, jobs)
}

func TestCancellationReachesAPausedProcessButNotARerun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := New()
		isCancelled := func(processID uint64) bool {
			command, err := registry.addReport(&pb.JobReport{JobId: "a", Kind: "scan", ProcessId: processID, SegmentCount: 1})
			require.NoError(t, err)
			return command.Cancel
		}
		assert.False(t, isCancelled(1))
		require.NoError(t, registry.addCommand(&pb.JobCommand{JobId: "a", Cancel: true}))
		assert.False(t, isCancelled(2))
		time.Sleep(2 * ReportLifetime)
		assert.True(t, isCancelled(1))
	})
}

func TestLatestRateWinsAfterARestart(t *testing.T) {
	registry := New()
	sendReport := func(processID uint64, maxRate float64, rateVersion int64) float64 {
		command, err := registry.addReport(&pb.JobReport{JobId: "a", Kind: "scan", ProcessId: processID, SegmentCount: 1, MaxRate: maxRate, RateVersion: rateVersion})
		require.NoError(t, err)
		return command.GetMaxRate()
	}
	futureVersion := time.Now().Add(time.Hour).UnixNano()
	assert.Equal(t, 200.0, sendReport(1, 200, futureVersion))
	assert.Equal(t, 200.0, sendReport(2, 8000, 0))
	assert.Equal(t, 200.0, sendReport(3, 500, 1))
	require.NoError(t, registry.addCommand(&pb.JobCommand{JobId: "a", MaxRate: new(300.0)}))
	assert.Equal(t, 300.0, sendReport(1, 200, futureVersion))
}

func TestFollowingJobIsCompleteWithAllSegmentsAndStalledWithAnyOne(t *testing.T) {
	const segmentCount = 10
	var reports []*pb.JobReport
	for index := range uint32(segmentCount) {
		reports = append(reports, &pb.JobReport{JobId: "a", ProcessId: uint64(index), SegmentIndex: index, SegmentCount: segmentCount, Progress: 1, LagSeconds: new(1.0)})
	}
	assert.Equal(t, []Job{{ID: "a", Progress: 1, ProcessCount: segmentCount, SegmentCount: segmentCount, LagSeconds: new(1.0)}}, Summarize(reports))
	reports[3].IsStalled = true
	assert.True(t, Summarize(reports)[0].IsStalled)
	reports[3].IsStalled, reports[3].State = false, pb.JobState_JOB_STATE_STOPPED
	assert.True(t, Summarize(reports)[0].IsStalled)
}
