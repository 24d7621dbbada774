package dashboard

import (
	"cmp"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/position"
)

// recentRecoveryAge is how long a recovery that may have lost writes counts as a problem. The list keeps it for good.
const recentRecoveryAge = 24 * time.Hour

// recovery joins the intervals that one action has left with one quorum. It omits their bounds, which can contain keys.
type recovery struct {
	Time   time.Time         `json:"time"`
	Kind   loss.RecoveryKind `json:"kind"`
	Quorum string            `json:"quorum"`
	// Share is that of the hash space.
	Share    float64 `json:"share"`
	IsRecent bool    `json:"is_recent"`
}

// summarizeRecoveries returns the newest first.
func summarizeRecoveries(intervals []loss.Recovery, now time.Time) []recovery {
	summaries, indexes := []recovery{}, map[recovery]int{}
	for _, interval := range slices.Backward(intervals) {
		key := recovery{Time: interval.Time, Kind: interval.Kind, Quorum: interval.Quorum, IsRecent: now.Sub(interval.Time) < recentRecoveryAge}
		if _, isListed := indexes[key]; !isListed {
			indexes[key], summaries = len(summaries), append(summaries, key)
		}
		summaries[indexes[key]].Share += position.Interval{Start: interval.Start, End: interval.End}.Fraction()
	}
	return summaries
}

// findRebuiltPositions returns the positions of the recoveries in next that previous lacks.
func findRebuiltPositions(previous, next []loss.Recovery) *position.Set {
	positions, known := position.NewSet(), map[time.Time]*position.Set{}
	for _, r := range previous {
		if known[r.Time] == nil {
			known[r.Time] = position.NewSet()
		}
		if r.Kind == loss.KindPartition {
			known[r.Time].Add(position.Interval{Start: r.Start, End: r.End})
		}
	}
	for _, r := range next {
		if r.Kind == loss.KindPartition {
			for _, added := range cmp.Or(known[r.Time], position.NewSet()).Complement(position.Interval{Start: r.Start, End: r.End}).Intervals() {
				positions.Add(added)
			}
		}
	}
	return positions
}
