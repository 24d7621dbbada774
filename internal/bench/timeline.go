package bench

import (
	"maps"
	"slices"
	"time"
)

// Period describes the writes that were due in one part of the measured phase. It shows what each fault has cost.
type Period struct {
	Start       time.Time `json:"start"`
	Write       Latency   `json:"write_latency"`
	FailedCount int64     `json:"failed_writes"`
	// LatenessP99 is the load generator's own delay.
	LatenessP99 float64 `json:"writer_lateness_p99_ms"`
}

func summarizeTimeline(m *measurement, periodLength time.Duration) []Period {
	periods := []Period{}
	for _, index := range slices.Sorted(maps.Keys(m.Periods)) {
		period := m.Periods[index]
		periods = append(periods, Period{
			Start: m.time.Add(time.Duration(index)*periodLength - m.duration).UTC().Round(time.Millisecond),
			Write: summarizeLatency(period.WriteLatency), FailedCount: period.FailedWrites, LatenessP99: period.Lateness.GetPercentile(99),
		})
	}
	return periods
}
