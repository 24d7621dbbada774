package watermark

import (
	"time"

	"github.com/telwick/telwick/position"
)

// MaxWitnessCount leaves a witness when a zone and one further node are down.
const MaxWitnessCount = 5

// Witness names a moment in the uptime of a node; see lineage.Uptime. While that uptime lasts, not every disk
// has been restored, and the node can tell how long ago that moment was.
type Witness struct {
	NodeID uint64 `json:"node_id,omitempty"`
	// Timestamp is the random ID of the uptime plus its duration in milliseconds.
	Timestamp uint64 `json:"timestamp,omitempty,string"`
}

// NewWitness returns the moment at which the uptime uptimeID of a node had lasted for duration.
func NewWitness(nodeID, uptimeID uint64, duration time.Duration) Witness {
	return Witness{NodeID: nodeID, Timestamp: uptimeID + uint64(duration.Milliseconds())}
}

// Witnesses ends with zero values if there are fewer.
type Witnesses [MaxWitnessCount]Witness

// Advance returns the same uptimes at a moment that is later by duration.
func (w Witnesses) Advance(duration time.Duration) Witnesses {
	for i, witness := range w {
		if witness != (Witness{}) {
			w[i] = NewWitness(witness.NodeID, witness.Timestamp, duration)
		}
	}
	return w
}

// MeasureAge returns an upper bound of the time since the moment of w, if the uptime uptimeID of a node, which has now lasted for duration, is one of w.
func (w Witnesses) MeasureAge(nodeID, uptimeID uint64, duration time.Duration) (age time.Duration, isWitness bool) {
	for _, witness := range w {
		if offset := witness.Timestamp - uptimeID; witness.NodeID == nodeID && offset <= uint64(duration.Milliseconds()) {
			return duration - time.Duration(offset)*time.Millisecond, true
		}
	}
	return 0, false
}

// Start identifies the start of a scan or a job without comparing the clocks of two machines.
type Start struct {
	// Time is zero in any other process than the one that started.
	Time time.Time `json:"-"`
	// Witnesses name the start, or an earlier moment.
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
