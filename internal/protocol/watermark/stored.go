package watermark

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/telwick/telwick/position"
)

// summaryHeadCount is the number of heads that Summarize keeps.
const summaryHeadCount = 256

// Summarize returns an independent copy whose size does not depend on the number of partitions. It finds the
// same recoveries, and keeps the heads that have advanced last, which a restore is the most likely to lose.
func (s *Set) Summarize() Set {
	heads := slices.Clone(s.heads)
	slices.SortStableFunc(heads, func(a, b SeenHead) int { return b.addTime.Compare(a.addTime) })
	heads = heads[:min(len(heads), summaryHeadCount)]
	slices.SortFunc(heads, compareHeads)
	return Set{entries: slices.Clone(s.entries), heads: heads}
}

// WithoutHeadsOf returns a copy of s without the heads that earlier has too. AddHeadsOf restores them.
func (s *Set) WithoutHeadsOf(earlier *Set) *Set {
	changed := s.Clone()
	changed.heads = slices.DeleteFunc(changed.heads, func(head SeenHead) bool {
		index, isPresent := slices.BinarySearchFunc(earlier.heads, head, compareHeads)
		return isPresent && earlier.heads[index].Head == head.Head && earlier.heads[index].Interval == head.Interval
	})
	return &changed
}

// AddHeadsOf adds the heads of other.
func (s *Set) AddHeadsOf(other *Set) {
	for _, head := range other.heads {
		s.mergeHead(head)
	}
}

// adoptCounters gives a set of release 0.2.0, which has no heads, one without a branch for each counter. It drops the
// counters of 0.3.0: those are the lowest of several partitions, so a version jump of the others may have skipped them.
func (s *Set) adoptCounters() {
	hasHeads := len(s.heads) > 0
	for _, e := range s.entries {
		if e.NextVersion != 0 && !hasHeads {
			s.mergeHead(SeenHead{Interval: e.Interval, RecoveryEpoch: e.RecoveryEpoch, Head: Head{Version: e.NextVersion}})
		}
	}
	s.update(position.All(), func(current *state) { current.NextVersion = 0 })
}

// storedEntry is an element of the JSON form of a set. The first one carries the heads.
type storedEntry struct {
	entry
	Heads []SeenHead `json:"heads,omitempty"`
}

// MarshalJSON encodes the set as an array of entries.
func (s Set) MarshalJSON() ([]byte, error) {
	stored, heads := make([]storedEntry, len(s.entries)), s.heads
	for i, e := range s.entries {
		stored[i], heads = storedEntry{e, heads}, nil
	}
	return json.Marshal(stored)
}

// UnmarshalJSON decodes the result of MarshalJSON.
func (s *Set) UnmarshalJSON(data []byte) error {
	var entries []storedEntry
	if err := json.Unmarshal(data, &entries); err != nil {
		return err
	}
	previousEnd, decoded := position.Start(), Set{}
	for _, e := range entries {
		if e.Interval.IsEmpty() || e.Interval.Start.Less(previousEnd) {
			return fmt.Errorf("the watermark interval %v is empty or out of order", e.Interval)
		}
		previousEnd, decoded.entries = e.Interval.End, append(decoded.entries, e.entry)
		for _, head := range e.Heads {
			if head.Interval.IsEmpty() {
				return fmt.Errorf("the interval %v of a head is empty", head.Interval)
			}
			decoded.mergeHead(head)
		}
	}
	*s = decoded
	return nil
}
