package watermark

import (
	"time"

	"github.com/telwick/telwick/position"
)

// MaxWitnessCount leaves a witness when a zone and one further node are down.
const MaxWitnessCount = 5

// Witness names the uptime of a node; see lineage.Uptime. While that lasts, not every disk has been restored.
type Witness struct {
	NodeID   uint64 `json:"node_id,omitempty"`
	UptimeID uint64 `json:"uptime_id,omitempty,string"`
}

// Witnesses ends with zero values if there are fewer.
type Witnesses [MaxWitnessCount]Witness

// Start identifies the start of a scan or a job without comparing the clocks of two machines.
type Start struct {
	// Time is zero in any other process than the one that started.
	Time time.Time `json:"-"`
	// Witnesses had their uptime at the start.
	Witnesses Witnesses `json:"witnesses,omitzero"`
}

// Follows reports whether the local time t is known to be at or before the start. The monotonic clock
// stops while this machine is suspended, and the wall clock can be set back, so both must agree.
func (s Start) Follows(t time.Time) bool {
	return !t.IsZero() && !s.Time.IsZero() && !t.After(s.Time) && !t.Round(0).After(s.Time.Round(0))
}

// listUnanswered returns the parts of interval without a first watermark, or whose first watermark needs a witness.
func (s *Set) listUnanswered(interval position.Interval) []position.Interval {
	var unanswered position.Set
	for _, e := range s.clipEntries(interval) {
		if e.NeedsWitness {
			unanswered.Add(e.Interval)
		}
	}
	return unanswered.Intervals()
}

// listLateAnswers returns the entries in interval whose first watermark needs a witness.
func (s *Set) listLateAnswers(interval position.Interval) (late []entry) {
	for _, e := range s.clipEntries(interval) {
		if e.NeedsWitness && !e.IsUnanswered {
			late = append(late, e)
		}
	}
	return late
}

// resolveLateAnswer records the result of a search for a witness, which has followed listLateAnswers.
func (s *Set) resolveLateAnswer(interval position.Interval, hasWitness bool) {
	s.update(interval, func(current *state) {
		if current.NeedsWitness {
			current.NeedsWitness, current.Start, current.IsRebooted = false, Start{}, !hasWitness
		}
	})
}

// setWitnesses lets another process identify the start at startTime.
func (s *Set) setWitnesses(startTime time.Time, witnesses Witnesses) {
	s.update(position.All(), func(current *state) {
		if current.Time.Equal(startTime) {
			current.Witnesses = witnesses
		}
	})
}
