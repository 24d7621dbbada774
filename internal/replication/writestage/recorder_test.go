package writestage

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// getTime converts the milliseconds of a test case.
func getTime(milliseconds int) time.Time { return time.UnixMilli(int64(1_000_000 + milliseconds)) }

func readCounter(t *testing.T, counter prometheus.Counter) float64 {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return metric.GetCounter().GetValue()
}

func TestStagesDivideTheLatency(t *testing.T) {
	var manySyncs [][2]int
	for i := range 3 * minPeriodCount {
		manySyncs = append(manySyncs, [2]int{2 * i, 2*i + 1})
	}
	for name, test := range map[string]struct {
		syncs, rounds                                   [][2]int
		cycle, queue, propose, commit, lastRound, reply int
		expected                                        map[Stage]int
	}{
		"every stage": {syncs: [][2]int{{-9, -8}, {6, 10}, {11, 12}}, queue: 1, propose: 3, commit: 15, lastRound: 21, reply: 21,
			expected: map[Stage]int{Loop: 1, Proposal: 2, Cycle: 3, Sync: 4, Follower: 5, Apply: 6}},
		"a late cycle": {cycle: 4, queue: 11, propose: 11, commit: 11, lastRound: 11, reply: 11, expected: map[Stage]int{Cycle: 4, Loop: 7}},
		"behind the previous sync": {syncs: [][2]int{{-5, 15}, {16, 36}}, commit: 36, lastRound: 36, reply: 36,
			expected: map[Stage]int{Cycle: 1, Sync: 35}},
		"a long round delays the acknowledgement": {syncs: [][2]int{{0, 2}}, rounds: [][2]int{{3, 13}}, commit: 13, lastRound: 13, reply: 13,
			expected: map[Stage]int{Sync: 2, Follower: 1, Loop: 10}},
		"the last round is long": {syncs: [][2]int{{0, 2}}, commit: 2, lastRound: 2, reply: 14,
			expected: map[Stage]int{Sync: 2, Loop: 12}},
		"the round started before the arrival": {rounds: [][2]int{{-20, 4}}, syncs: [][2]int{{4, 6}}, queue: -20, propose: -20, commit: 11, lastRound: 11, reply: 11,
			expected: map[Stage]int{Loop: 4, Sync: 2, Follower: 5}},
		"the sync of the entry is forgotten": {syncs: manySyncs, commit: 2000, lastRound: 2000, reply: 2000,
			expected: map[Stage]int{Follower: 2000}},
	} {
		t.Run(name, func(t *testing.T) {
			recorder := NewRecorder(nil)
			for _, bounds := range test.syncs {
				recorder.ObserveSync(getTime(bounds[0]), getTime(bounds[1]))
			}
			for _, bounds := range test.rounds {
				recorder.ObserveRound(getTime(bounds[0]), getTime(bounds[1]))
			}
			var expected Durations
			for stage, milliseconds := range test.expected {
				expected[stage] = time.Duration(milliseconds) * time.Millisecond
			}
			timeline := Timeline{ArrivalTime: getTime(0), QueueTime: getTime(test.queue), ProposeTime: getTime(test.propose), CommitTime: getTime(test.commit),
				CycleTime: getTime(test.cycle)}
			assert.Equal(t, expected, recorder.computeDurations(&timeline, getTime(test.lastRound), getTime(test.reply)))
		})
	}
}

func TestOnlySlowWritesAreCountedByTheirLongestStage(t *testing.T) {
	recorder := NewRecorder(nil)
	recorder.ObserveSync(getTime(0), getTime(2))
	for _, latency := range []int{9, 12} {
		timeline := Timeline{ArrivalTime: getTime(0), QueueTime: getTime(0), ProposeTime: getTime(0), CommitTime: getTime(latency)}
		recorder.ObserveWrite(&timeline, getTime(latency), getTime(latency), 3, 10*time.Millisecond)
	}
	assert.InDelta(t, 3, readCounter(t, recorder.writeCounts[Follower]), 0)
	assert.InDelta(t, 0, readCounter(t, recorder.writeCounts[Sync]), 0)
	assert.InDelta(t, 0.030, readCounter(t, recorder.seconds[Follower]), 1e-9)
	assert.InDelta(t, 0.006, readCounter(t, recorder.seconds[Sync]), 1e-9)
}

func BenchmarkObserveWrite(b *testing.B) {
	for name, latency := range map[string]int{"fast": 5, "slow": 20} {
		b.Run(name, func(b *testing.B) {
			recorder := NewRecorder(nil)
			for i := range minPeriodCount {
				recorder.ObserveSync(getTime(20-2*minPeriodCount+2*i), getTime(21-2*minPeriodCount+2*i))
			}
			timeline, replyTime := Timeline{ArrivalTime: getTime(0), QueueTime: getTime(0), ProposeTime: getTime(0), CommitTime: getTime(latency)}, getTime(latency)
			for b.Loop() {
				recorder.ObserveWrite(&timeline, replyTime, replyTime, 1, 10*time.Millisecond)
			}
		})
	}
}
