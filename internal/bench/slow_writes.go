package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"

	"github.com/telwick/telwick/internal/replication/writepolicy"
	"github.com/telwick/telwick/internal/replication/writestage"
)

// stageOutsideLeader has the writes that were slow only for their client.
const stageOutsideLeader = "outside_leader"

// SlowWrites says where the slow writes of a phase have waited.
type SlowWrites struct {
	// Shares has, for each stage, the fraction of all writes that were slow and waited longest in it.
	Shares map[string]float64 `json:"shares"`
	// LongestStage has the largest share. It is empty if no write was slow.
	LongestStage string `json:"longest_stage"`
}

func parseSlowWriteCounts(family *dto.MetricFamily) (counts [writestage.Count]int64) {
	for _, metric := range family.GetMetric() {
		for stage := range writestage.Count {
			if slices.ContainsFunc(metric.GetLabel(), func(label *dto.LabelPair) bool { return label.GetValue() == stage.String() }) {
				counts[stage] = int64(metric.GetCounter().GetValue())
			}
		}
	}
	return counts
}

func summarizeSlowWrites(m *measurement) SlowWrites {
	writeCount, outsideCount := float64(m.WriteLatency.Count()), m.WriteLatency.CountAbove(writepolicy.DefaultTarget)
	summary := SlowWrites{Shares: map[string]float64{}}
	for stage, count := range m.servers.SlowWriteCounts {
		summary.Shares[writestage.Stage(stage).String()] = divide(count, writeCount)
		outsideCount -= count
	}
	summary.Shares[stageOutsideLeader] = divide(max(outsideCount, 0), writeCount)
	if stages := summary.listStages(); len(stages) > 0 {
		summary.LongestStage = stages[0]
	}
	return summary
}

// listStages returns the stages that have slow writes, in descending order of their shares.
func (s SlowWrites) listStages() []string {
	stages := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Shares)), func(stage string) bool { return s.Shares[stage] == 0 })
	slices.SortStableFunc(stages, func(a, b string) int { return cmp.Compare(s.Shares[b], s.Shares[a]) })
	return stages
}

// String formats the shares for the text report.
func (s SlowWrites) String() string {
	var parts []string
	for _, stage := range s.listStages() {
		parts = append(parts, fmt.Sprintf("%s %.2f%%", stage, 100*s.Shares[stage]))
	}
	return strings.Join(parts, ", ")
}

// formatCause returns the end of the message of a missed latency gate.
func (s SlowWrites) formatCause() string {
	if s.LongestStage == "" {
		return ""
	}
	return "; the stage with the most slow writes is " + s.LongestStage
}
