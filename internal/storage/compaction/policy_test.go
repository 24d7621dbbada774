package compaction

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	testSizes = Sizes{Block: 1, Segment: 1000, Memtable: 1, MinRewrite: 10}
	testTime  = time.Unix(1e9, 0)
)

func TestEachTriggerMakesASegmentDue(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*State, *Segment)
		isDue  bool
	}{
		"few writes":           {func(*State, *Segment) {}, false},
		"many writes":          {func(_ *State, s *Segment) { s.StaleBytes = 500 }, true},
		"idle node":            {func(state *State, _ *Segment) { state.WriteRate = 0 }, true},
		"low space":            {func(state *State, _ *Segment) { state.Space = NewDiskSpace(1, 1<<30) }, true},
		"scans":                {func(_ *State, s *Segment) { s.ScannedBytes = 1100 * RewriteCostRatio }, true},
		"old delta":            {func(state *State, _ *Segment) { state.CurrentEpoch += DueEpochAge }, true},
		"expired delta":        {func(state *State, s *Segment) { state.Expired.Epoch, s.StaleBytes = 6, 1 }, true},
		"expired cut file":     {func(state *State, s *Segment) { state.Expired.FileNumber, s.IsCut = 7, true }, true},
		"recent cut file":      {func(state *State, s *Segment) { state.Expired.FileNumber, s.IsCut = 6, true }, false},
		"expired and clean":    {func(state *State, s *Segment) { state.Expired.Epoch, s.StaleBytes = 6, 0 }, false},
		"frozen":               {func(_ *State, s *Segment) { s.IsFrozen = true }, true},
		"frozen after failure": {func(_ *State, s *Segment) { s.IsFrozen, s.RetryTime = true, testTime.Add(1) }, false},
	} {
		state := State{
			Now: testTime, Sizes: testSizes, Space: NewDiskSpace(0, 0), WriteRate: RewriteBudget, CurrentEpoch: 5,
			Segments: []Segment{{FileNumber: 7, FileBytes: 1000, StaleBytes: 100, OldestEpoch: 5}},
		}
		test.change(&state, &state.Segments[0])
		_, isDue := NewPolicy(state).PickSegment()
		require.Equal(t, test.isDue, isDue, name)
	}
}

func TestMergesStopAtCutFilesAndOtherGenerations(t *testing.T) {
	segments := slices.Repeat([]Segment{{FileNumber: 1, FileBytes: 10, IngestTime: testTime}}, 8)
	segments[0].ActiveGeneration, segments[3].ActiveGeneration, segments[5].IsCut = 1, 2, true
	require.Empty(t, PlanMerges(segments, testSizes, testTime))
	require.Equal(t, []Merge{{0, 3}, {3, 5}, {6, 8}}, PlanMerges(segments, testSizes, testTime.Add(MergeDelay)))
}

func TestWindowExpiresWhenTheClockGoesBack(t *testing.T) {
	schedule, earlier := NewPurgeSchedule(testTime), testTime.Add(-time.Hour)
	require.False(t, schedule.IsSealDue(testTime, time.Hour))
	require.True(t, schedule.IsSealDue(earlier, time.Hour))
	schedule.Seal(PurgeMark{Epoch: 1}, earlier, false)
	schedule.ExpireIfDue(earlier, time.Hour)
	require.Equal(t, PurgeMark{Epoch: 1}, schedule.Expired)
	require.False(t, schedule.IsSealDue(earlier, time.Hour))
}

func TestUniformWritesCauseRewritesAtAConstantRate(t *testing.T) {
	const segmentCount, fileBytes, bytesPerStep = 100, 1_600_000, 1000
	state := State{
		Now: testTime, Sizes: Sizes{Segment: fileBytes, Memtable: 1}, Space: NewDiskSpace(0, 0), WriteRate: RewriteBudget * minStaleShare,
		Segments: slices.Repeat([]Segment{{FileNumber: 1, FileBytes: fileBytes}}, segmentCount),
	}
	// One step is the writes that one rewrite merges at minStaleShare.
	const stepCount = 10 * segmentCount
	totalCount := 0
	for range stepCount {
		for i := range state.Segments {
			state.Segments[i].StaleBytes += bytesPerStep
		}
		rewriteCount := 0
		for index, isDue := NewPolicy(state).PickSegment(); isDue; index, isDue = NewPolicy(state).PickSegment() {
			state.Segments[index].StaleBytes = 0
			rewriteCount++
		}
		require.LessOrEqual(t, rewriteCount, 3)
		totalCount += rewriteCount
	}
	require.InEpsilon(t, stepCount, totalCount, 0.1)
}

func TestFailingRewriteCausesNoLag(t *testing.T) {
	state := State{CurrentEpoch: 40, Segments: []Segment{{HasSealedDeltas: true, RetryTime: testTime}, {HasSealedDeltas: true, OldestEpoch: 10}}}
	require.EqualValues(t, 30, NewPolicy(state).ComputeRewriteLag())
}
