package watermark

import (
	"slices"
	"sort"
	"time"

	"github.com/telwick/telwick/position"
)

// Set holds the history values that a scan or a job has seen, and its verdicts on them. It does no I/O. The
// zero value is empty. It is not safe for concurrent use, and a copy shares memory with the original: use Clone.
type Set struct {
	// Invariant: sorted, disjoint, and no interval is empty.
	entries []entry
	// heads is sorted by compareHeads.
	heads []SeenHead
}

type entry struct {
	Interval position.Interval `json:"interval"`
	state
}

// state combines the watermarks that contained a position.
type state struct {
	RecoveryEpoch uint64 `json:"recovery_epoch,omitempty,string"`
	// NextVersion is the version counter in a set of release 0.3.0 or earlier. See Set.adoptCounters.
	NextVersion uint64 `json:"next_version,omitempty,string"`
	// These three are the values of Cause.
	IsRecovered bool `json:"recovered,omitempty"`
	IsRestored  bool `json:"restored,omitempty"`
	IsRebooted  bool `json:"rebooted,omitempty"`
	// IsUnanswered lasts until the first watermark. RecoveryEpoch is that of a cached route meanwhile.
	IsUnanswered bool `json:"unanswered,omitempty"`
	// NeedsWitness lasts until a restore between the start and the first watermark is ruled out.
	NeedsWitness bool `json:"needs_witness,omitempty"`
	Start
}

func (s state) findCause() (cause Cause, isRolledBack bool) {
	switch {
	case s.IsRecovered:
		return CauseRecovery, true
	case s.IsRestored:
		return CauseRestore, true
	}
	return CauseReboot, s.IsRebooted
}

func (s state) combine(w Watermark) state {
	// A cached route can lack an earlier recovery, or have one that a restore has undone.
	isRouteOutdated := s.IsUnanswered && (w.RecoveryEpoch == 0 || s.Follows(w.MaxRecoveryTime))
	if w.RecoveryEpoch != s.RecoveryEpoch && !isRouteOutdated {
		s.IsRecovered = true
	}
	s.RecoveryEpoch, s.IsUnanswered = w.RecoveryEpoch, false
	if s.Follows(w.MaxBootTime) {
		s.NeedsWitness, s.Start = false, Start{}
	}
	return s
}

// begin adds the positions that s lacks as unanswered since startTime, with the recovery epochs of routes.
func (s *Set) begin(routes []Watermark, startTime time.Time) {
	for _, route := range routes {
		s.fillGaps(route.Interval, state{RecoveryEpoch: route.RecoveryEpoch, IsUnanswered: true, NeedsWitness: true, Start: Start{Time: startTime}})
	}
}

// Add records w. Concurrent requests may add their watermarks in any order.
func (s *Set) Add(w Watermark) {
	if w.Interval.IsEmpty() {
		return
	}
	s.fillGaps(w.Interval, state{RecoveryEpoch: w.RecoveryEpoch})
	s.update(w.Interval, func(current *state) { *current = current.combine(w) })
	s.AddHead(w)
}

// findOverlap returns the range of the entries that overlap interval, which is not empty.
func (s *Set) findOverlap(interval position.Interval) (first, limit int) {
	first = sort.Search(len(s.entries), func(i int) bool { return interval.Start.Less(s.entries[i].Interval.End) })
	return first, sort.Search(len(s.entries), func(i int) bool { return !s.entries[i].Interval.Start.Less(interval.End) })
}

// clipEntries returns a copy of the parts of the entries that are in interval.
func (s *Set) clipEntries(interval position.Interval) (clipped []entry) {
	if !interval.IsEmpty() {
		first, limit := s.findOverlap(interval)
		for _, e := range s.entries[first:limit] {
			clipped = append(clipped, entry{e.Interval.Intersect(interval), e.state})
		}
	}
	return clipped
}

// replace makes parts, which are sorted and may be empty, the entries of interval. It joins equal neighbours.
func (s *Set) replace(interval position.Interval, parts []entry) {
	if interval.IsEmpty() {
		return
	}
	first, limit := s.findOverlap(interval)
	first, limit = max(first-1, 0), min(limit+1, len(s.entries))
	nearby := Set{entries: s.entries[first:limit]}
	before := nearby.clipEntries(position.Interval{Start: position.Start(), End: interval.Start})
	after := nearby.clipEntries(position.Interval{Start: interval.End, End: position.End()})
	var joined []entry
	for _, e := range slices.Concat(before, parts, after) {
		switch last := len(joined) - 1; {
		case e.Interval.IsEmpty():
		case last >= 0 && joined[last].state == e.state && joined[last].Interval.End == e.Interval.Start:
			joined[last].Interval.End = e.Interval.End
		default:
			joined = append(joined, e)
		}
	}
	s.entries = slices.Replace(s.entries, first, limit, joined...)
}

func (s *Set) update(interval position.Interval, change func(*state)) {
	parts := s.clipEntries(interval)
	for i := range parts {
		change(&parts[i].state)
	}
	s.replace(interval, parts)
}

func (s *Set) fillGaps(interval position.Interval, initial state) {
	var parts []entry
	next := interval.Start
	for _, e := range s.clipEntries(interval) {
		parts, next = append(parts, entry{position.Interval{Start: next, End: e.Interval.Start}, initial}, e), e.Interval.End
	}
	s.replace(interval, append(parts, entry{position.Interval{Start: next, End: interval.End}, initial}))
}

// Remove forgets interval and its rollbacks, for a caller that repeats its work there.
func (s *Set) Remove(interval position.Interval) { s.replace(interval, nil) }

// MarkRestored records a restore in the part of interval that the set covers.
func (s *Set) MarkRestored(interval position.Interval) {
	s.update(interval, func(current *state) { current.IsRestored = true })
}

// ListRollbacks returns the parts of interval that may have lost writes, in order.
func (s *Set) ListRollbacks(interval position.Interval) (rollbacks []Rollback) {
	for _, e := range s.clipEntries(interval) {
		cause, isRolledBack := e.findCause()
		switch last := len(rollbacks) - 1; {
		case !isRolledBack:
		case last >= 0 && rollbacks[last].Interval.End == e.Interval.Start && rollbacks[last].Cause == cause:
			rollbacks[last].Interval.End = e.Interval.End
		default:
			rollbacks = append(rollbacks, Rollback{e.Interval, cause})
		}
	}
	return rollbacks
}

// Clone returns an independent copy.
func (s *Set) Clone() Set { return Set{entries: slices.Clone(s.entries), heads: slices.Clone(s.heads)} }

// Clip returns an independent copy with the entries in interval, and the heads that overlap it.
func (s *Set) Clip(interval position.Interval) (clipped Set) {
	clipped.Append(s, interval)
	return clipped
}

// Append adds the part of other that is in interval, which must follow every position of s.
func (s *Set) Append(other *Set, interval position.Interval) {
	s.entries = append(s.entries, other.clipEntries(interval)...)
	for _, head := range other.heads {
		if head.Interval.Overlaps(interval) {
			s.mergeHead(head)
		}
	}
}
